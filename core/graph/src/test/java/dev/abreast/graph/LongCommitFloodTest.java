package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** One connection sends as many long statements as it may have open. */
final class LongCommitFloodTest {
  private static final Commit LONG = cypher("UNWIND range(1, 60000) AS a RETURN count(a)");

  @AutoClose private final PlayedLeader leader = new PlayedLeader(1, FeatureLevel.NEWEST);
  private final List<List<Outcome>> answers = new ArrayList<>();

  @Test
  void anotherConnectionsStatementPassesThem() {
    var _ = floodBehindARun();
    List<Outcome> other = leader.submit(cypher("RETURN 1"), 2);
    leader.finish();

    assertThat(other).hasSize(1);
    assertThat(answers).allMatch(List::isEmpty);
  }

  @Test
  void thoseBeyondTheShareAreRefusedTogether() {
    Runnable longRun = floodBehindARun();
    // The share recovers by this much before the workers look at them again.
    leader.nowMillis += 10_000;
    longRun.run();

    assertThat(leader.finish()).as("round trips to the log").isLessThan(20);
    assertThat(answers).noneMatch(List::isEmpty);
  }

  /** Returns the long run of the first, which has not begun. */
  private Runnable floodBehindARun() {
    answers.add(leader.submit(LONG, 1));
    leader.tasks.removeFirst().run();
    Runnable longRun = leader.tasks.removeFirst();
    while (answers.size() < 2048) {
      answers.add(leader.submit(LONG, 1));
      leader.runTasks();
    }
    return longRun;
  }

  private static Commit cypher(String text) {
    return Commit.of(new Change.Cypher(new Member(text)));
  }
}

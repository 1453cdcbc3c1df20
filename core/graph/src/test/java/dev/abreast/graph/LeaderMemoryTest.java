package dev.abreast.graph;

import static dev.abreast.graph.Graphs.liveBytes;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader with a small heap keeps of commits, while its log or a worker stands still. */
final class LeaderMemoryTest {
  private static final long HEAP_BYTES = 256 << 20;

  @AutoClose private final PlayedLeader leader = new PlayedLeader(1, FeatureLevel.NEWEST);
  private long bytesBefore;

  @BeforeEach
  void addTruck() {
    leader.heapBytes = HEAP_BYTES;
    leader.submit(Statements.commitOf("CREATE (:Truck {id: 1, km: 0})"));
    leader.finish();
    bytesBefore = liveBytes();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fewWaitingCommitsAreKeptDecodedAndAllApplyInOrder(boolean isFirstWorkerSlow) {
    var guard = new Guard.None(new Member("MATCH (l:Lock {id: 1}) RETURN l"));
    var letters = put(truck(2), "bases", Collections.nCopies(15_000, "A"));
    List<List<Outcome>> stored = new ArrayList<>();
    List<List<Outcome>> counted = new ArrayList<>();
    for (int i = 0; i < 150; i++) {
      stored.add(leader.submit(new Commit(List.of(guard), List.of(letters))));
      counted.add(
          leader.submit(
              Statements.commitOf("MATCH (t:Truck {id: 1}) SET t.km = t.km + 1 RETURN t.km")));
    }
    Runnable slow = isFirstWorkerSlow ? leader.tasks.removeFirst() : () -> {};
    leader.runTasks();

    assertThat(liveBytes() - bytesBefore).isLessThan(HEAP_BYTES / 6);

    slow.run();
    leader.finish();
    for (int i = 0; i < 150; i++) {
      assertThat(stored.get(i)).singleElement().isInstanceOf(Committed.class);
      assertThat(Statements.column(counted.get(i).getFirst())).containsExactly(i + 1L);
    }
  }

  @Test
  void commitsThatPassALongStatementAreNotAllKeptForIt() {
    String count =
        "UNWIND range(1, 20000) AS a WITH count(a) AS n MATCH (t:Truck {id: 1}) RETURN t.km";
    List<Outcome> slow = leader.submit(Statements.commitOf(count), 1);
    leader.tasks.removeFirst().run();
    String text = "x".repeat(1 << 20);
    for (long km = 1; km <= 80; km++) {
      leader.submit(Commit.of(put(truck(2), "note", text), put(truck(1), "km", km)), 2);
      assertThat(leader.logSettled()).isOne();
    }

    assertThat(liveBytes() - bytesBefore).isLessThan(HEAP_BYTES / 6);

    leader.finish();
    assertThat(Statements.column(slow.getFirst())).containsExactly(80L);
  }
}

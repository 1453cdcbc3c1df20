package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** How a leader shares its time for Cypher among subjects. The clock moves only when told to. */
final class LeaderShareTest {
  private static final Commit SHORT = Commit.of(counting(3000));
  private static final Commit LONG = Commit.of(counting(60_000));

  /** Its bytes buy it a budget of over a second of the share, which it uses up. */
  private static final Commit COSTLY =
      Commit.of(
          new Change.Cypher(
              new Member(
                  "UNWIND range(1, 3000) AS a UNWIND range(1, 3000) AS b RETURN count(b), size($text)",
                  Map.of("text", "x".repeat(400_000)))));

  @AutoClose private final PlayedLeader leader = new PlayedLeader(1, FeatureLevel.NEWEST);

  @Test
  void tryingAStatementAgainDoesNotLengthenTheWait() {
    String statement =
        "MATCH (u:User {id: $auth.sub, carrier: $carrier}) WITH u WHERE true UNWIND range(1, 20000) AS a RETURN count(a)";
    Commit commit =
        Commit.of(
            new Change.Cypher(new Member(statement, Map.of("auth.sub", "ann", "carrier", "bolt"))));
    var _ = decide("ann", Commit.of(cypher("CREATE (:User {id: 'ann', carrier: 'bolt'})")));
    var _ = decide("ann", COSTLY);
    long waitMillis = waitOf(decide("ann", commit));
    for (int i = 0; i < 200; i++) {
      assertThat(waitOf(decide("ann", commit))).isEqualTo(waitMillis);
    }
    leader.nowMillis += waitMillis;
    assertThat(decide("ann", commit)).isInstanceOf(Committed.class);
  }

  @Test
  void nobodyWaitsForWhatAnotherSubjectHasSpent() {
    var _ = decide("ann", COSTLY);
    assertThat(waitOf(decide("ann", SHORT))).isGreaterThan(1000);

    assertThat(decide("bob", SHORT)).isInstanceOf(Committed.class);
    assertThat(decide(CommitCodec.encode(SHORT))).isInstanceOf(Committed.class);
    assertThat(decide("eve", LONG)).isInstanceOf(Committed.class);
  }

  @Test
  void aSubjectThatSpendsAllItMayLeavesRoomAtEveryMoment() {
    for (int i = 0; i < 100; i++, leader.nowMillis += 100) {
      var _ = decide("ann", COSTLY);
      assertThat(decide("bob", SHORT)).isInstanceOf(Committed.class);
    }
  }

  @Test
  void manySubjectsTogetherGetNoMoreThanABackEnd() {
    int backEnd = 0;
    for (int i = 0; i < 500; i++, leader.nowMillis += 10) {
      backEnd += decide(CommitCodec.encode(LONG)) instanceof Committed ? 1 : 0;
    }
    leader.nowMillis += 60_000;
    int subjects = 0;
    for (int i = 0; i < 500; i++, leader.nowMillis += 10) {
      subjects += decide("user" + i, LONG) instanceof Committed ? 1 : 0;
    }
    assertThat(backEnd).isLessThan(100);
    // The one whose debt is overlooked comes on top.
    assertThat(subjects).isBetween(backEnd, backEnd + 1);
  }

  private static long waitOf(Outcome outcome) {
    assertThat(outcome).isInstanceOf(Failure.class);
    Failure failure = (Failure) outcome;
    assertThat(failure.code()).isEqualTo(ErrorCode.OVERLOADED);
    return failure.retryAfterMillis();
  }

  private Outcome decide(String subject, Commit commit) {
    return decide(Envelope.withSubject(CommitCodec.encode(commit), subject));
  }

  private Outcome decide(byte[] commit) {
    List<Outcome> answer = leader.submit(commit, 0);
    leader.finish();
    return answer.getFirst();
  }

  private static Change counting(int upTo) {
    return cypher("UNWIND range(1, " + upTo + ") AS a RETURN count(a)");
  }

  private static Change cypher(String text) {
    return new Change.Cypher(new Member(text));
  }
}

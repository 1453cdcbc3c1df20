package dev.abreast.live;

import static dev.abreast.live.Freight.LOADS;
import static dev.abreast.live.Freight.TRUCKS;
import static dev.abreast.live.Freight.truck;
import static dev.abreast.protocol.Protocol.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Definitions;
import dev.abreast.kit.check.GroupChecker.State;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.Response.Delta;
import dev.abreast.protocol.Response.Snapshot;
import dev.abreast.protocol.Response.Subscribed;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ResumeTest {
  private static final int CROWD = 80;

  @AutoClose private final TestNode node = new TestNode();
  private final Screen screen = node.connect();
  private State held;
  private long mark;

  @BeforeEach
  void watchAndDisconnect() {
    node.commit(truck(1, 50), truck(2, 60));
    Screen earlier = node.connect();
    earlier.subscribe(1, Map.of("trucks", TRUCKS, "loads", LOADS));
    node.settle();
    held = earlier.state(1);
    mark = ((Snapshot) earlier.read().getLast()).mark();
    earlier.close();
    node.pass(31_000);
  }

  @Test
  void aResumeGetsOnlyTheRowsThatItMissed() {
    node.commit(truck(2, 61));
    screen.resume(1, held);
    node.settle();

    Delta delta = (Delta) screen.read().getLast();
    assertThat(delta.base()).isEqualTo(held.revision());
    assertThat(delta.members()).containsOnlyKeys("trucks");
    assertThat(((MemberUpdate.Edit) delta.members().get("trucks")).add()).hasSize(1);
  }

  @Test
  void aResumeThatHasWaitedASecondGetsASnapshotAtHalfTheWork() {
    node.commit(truck(2, 61));
    node.slowLane.paused = true;
    screen.resume(1, held);
    node.pass(1_200);
    node.slowLane.paused = false;
    node.settle();

    assertThat(screen.read().getLast()).isInstanceOf(Response.Snapshot.class);
  }

  @Test
  void aCrowdsViewsAreEvaluatedWhileItWaitsForTheLatestRevision() {
    resumeCrowdOnANodeThatIsBehind();

    assertThat(screen.read()).isEmpty();
    assertThat(node.engine.stats().views()).isEqualTo(2);

    node.commit(truck(2, 61));

    IntStream.rangeClosed(1, CROWD)
        .forEach(id -> assertThat(screen.state(id).revision()).isEqualTo(node.revision()));
    screen.close();
    node.pass(31_000);
    assertThat(node.engine.stats().views()).isZero();
  }

  @Test
  void aCrowdThatWaitsInVainLeavesNoViews() {
    resumeCrowdOnANodeThatIsBehind();

    node.pass(60_000);

    assertThat(screen.read()).hasSize(CROWD).hasOnlyElementsOfType(Response.Refused.class);
    assertThat(node.engine.stats().views()).isZero();
  }

  @Test
  void aCrowdsStragglersGetSnapshotsAndLaterResumesDeltas() {
    resumeCrowdOnANodeThatIsBehind();
    node.commit(truck(2, 61));

    screen.resume(CROWD + 1, held);
    node.settle();
    assertThat(screen.read().getLast()).isInstanceOf(Snapshot.class);

    node.pass(1_200);
    screen.resume(CROWD + 2, held);
    node.settle();
    assertThat(screen.read().getLast()).isInstanceOf(Delta.class);
  }

  @Test
  void costlyResumesInARowGetSnapshotsUntilTheNodeHasRested() {
    node.commit(trucks(9000, 1));
    screen.subscribe(1, Map.of("trucks", new Member("MATCH (t:Truck) RETURN t.id, t.fuel")));
    node.settle();
    State costly = screen.state(1);
    node.commit(truck(2, 61));

    int id = 1;
    do {
      screen.resume(++id, costly);
      node.settle();
    } while (screen.read().getLast() instanceof Delta && id < 200);
    assertThat(id).isBetween(3, 199);

    node.pass(2_000);
    screen.resume(++id, costly);
    node.settle();
    assertThat(screen.read().getLast()).isInstanceOf(Delta.class);
  }

  private void resumeCrowdOnANodeThatIsBehind() {
    long latest = node.revision() + 1;
    node.cluster.acknowledged = () -> latest;
    node.cluster.lagMillis = 200;
    IntStream.rangeClosed(1, CROWD).forEach(id -> screen.resume(id, held));
    node.settle();
  }

  @Test
  void aLongLeapLeavesTheLaneAndGoesWholeIfThatIsShorter() {
    node.commit(trucks(3000, 1));
    screen.subscribe(1, Map.of("trucks", new Member("MATCH (t:Truck) RETURN t.id, t.fuel")));
    node.settle();
    var _ = screen.read();
    screen.setWritable(false);
    node.commit(trucks(2900, 2));
    node.commit(trucks(2900, 3));

    node.slowLane.paused = true;
    screen.setWritable(true);
    node.settle();
    assertThat(screen.read()).isEmpty();

    node.slowLane.paused = false;
    node.settle();
    assertThat(screen.readOnly(Delta.class).members().get("trucks"))
        .isInstanceOf(MemberUpdate.Whole.class);
  }

  private static String[] trucks(int count, int fuel) {
    return IntStream.range(0, count).mapToObj(id -> truck(id, fuel)).toArray(String[]::new);
  }

  @Test
  void withSomethingNewerSubscribedSaysSo() {
    node.commit(truck(1, 3));
    screen.resume(1, held);
    node.settle();

    assertThat(screen.read()).first().isEqualTo(new Subscribed(1, node.revision()));
  }

  @Test
  void withNothingNewerOnlySubscribedComesAndDeltasFollow() {
    screen.resume(1, held);
    node.pass(6000);
    assertThat(screen.read()).containsExactly(new Subscribed(1));

    node.commit(truck(1, 3));
    assertThat(screen.readOnly(Delta.class).base()).isEqualTo(held.revision());
  }

  @Test
  void anotherFingerprintOnAQuietClusterGetsASnapshotAtANewRevision() {
    screen.resume(1, new State(held.revision(), 0, "other", held.members(), held.results()));
    node.settle();

    assertThat(screen.read())
        .hasExactlyElementsOfTypes(Subscribed.class, Snapshot.class)
        .startsWith(new Subscribed(1, held.revision() + 1));
    assertThat(screen.state(1).revision()).isEqualTo(held.revision() + 1);
  }

  @ParameterizedTest
  @CsvSource({"60, Delta", "99, Snapshot"})
  void onlyANodeWithTheSameHistoryTakesTheRevisionForItsOwn(int fuel, String push) {
    try (var other = new TestNode()) {
      other.commit(truck(1, 50), truck(2, fuel));
      other.commit(truck(1, 3));
      Screen moved = other.connect();
      moved.send(
          new Request.Subscribe(
              1, held.members(), NONE, held.revision(), mark, held.fingerprint(), 2000, 0),
          held);
      other.settle();

      assertThat(moved.read().getLast().getClass().getSimpleName()).isEqualTo(push);
    }
  }

  @Test
  void aRevisionThatLeftHistoryGetsASnapshot() {
    node.commit(truck(1, 3));
    node.pass(61_000);
    node.commit(truck(1, 4));
    screen.resume(1, held);
    node.settle();

    assertThat(screen.read()).hasExactlyElementsOfTypes(Subscribed.class, Snapshot.class);
  }

  @Test
  void aNodeThatDoesNotReachTheRevisionSaysBehind() {
    screen.send(new Request.Subscribe(1, held.members(), NONE, 9, held.fingerprint(), 300));
    node.pass(500);

    assertThat(screen.readOnly(Response.Refused.class).failure().code())
        .isEqualTo(ErrorCode.BEHIND);
  }

  @Test
  void aFingerprintFollowsTheParametersAndNotTheirOrder() {
    assertThat(fingerprint(List.of("a", "b"), 1L))
        .isEqualTo(fingerprint(List.of("b", "a"), 1L))
        .isNotEqualTo(fingerprint(List.of("a", "b"), 1.0))
        .isNotEqualTo(fingerprint(List.of("a", "b"), "1"));
  }

  private String fingerprint(List<String> order, Object value) {
    var params = new LinkedHashMap<String, Object>();
    order.forEach(name -> params.put(name, value));
    var members = new LinkedHashMap<String, Member>();
    order.forEach(name -> members.put(name, new Member("RETURN $a AS a, $b AS b", params)));
    return node.engine
        .context
        .resolver
        .resolve(members, Caller.ANONYMOUS, Definitions.NONE)
        .fingerprint("test");
  }
}

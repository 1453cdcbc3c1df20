package dev.abreast.live;

import static dev.abreast.live.Freight.TRUCKS;
import static dev.abreast.live.Freight.fuelOf;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.terms.ViewCost;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class ReadTest {
  @AutoClose private final TestNode node = new TestNode();
  private final Screen screen = node.connect();

  @BeforeEach
  void commitTwice() {
    node.commit(truck(1, 50));
    node.commit(truck(1, 40));
  }

  @Test
  void aReadWithNoMinimumWaitsForWhatTheClusterHasAcknowledged() {
    node.cluster.acknowledged = () -> 3;
    read(TRUCKS, new Freshness.Latest());
    assertThat(screen.read()).isEmpty();

    node.commit(truck(1, 30));
    assertThat(servedAt()).isEqualTo(3);
  }

  @Test
  void aReadAtARevisionSeesThatOneUntilItLeavesHistory() {
    read(TRUCKS, new Freshness.Exactly(1));
    assertThat(servedAt()).isEqualTo(1);

    node.pass(61_000);
    node.commit();
    read(TRUCKS, new Freshness.Exactly(1));
    assertThat(refusal()).isEqualTo(ErrorCode.COMPACTED);
  }

  @Test
  void aNodeWithNoLeaderServesANamedRevisionOnlyToThoseWhoNameTheCluster() {
    node.cluster.silenceMillis = 3000;
    for (Freshness named : List.of(new Freshness.AtLeast(1), new Freshness.Exactly(2))) {
      read(TRUCKS, named);
      assertThat(refusal()).isEqualTo(ErrorCode.UNAVAILABLE);

      screen.send(new Request.Query(1, Map.of("m", TRUCKS), named, 2000, "test"));
      node.settle();
      assertThat(servedAt()).isEqualTo(2);
    }
    read(TRUCKS, new Freshness.AtLeast(0));
    assertThat(servedAt()).isEqualTo(2);
  }

  @Test
  void aMinimumThatDoesNotComeIsBehind() {
    read(TRUCKS, new Freshness.AtLeast(3));
    node.pass(1900);
    assertThat(screen.read()).isEmpty();

    node.pass(200);
    assertThat(refusal()).isEqualTo(ErrorCode.BEHIND);
    assertThat(node.engine.stats().reads()).isZero();
  }

  @Test
  void aCutOffNodeServesOnlyReadsThatNameARevision() {
    node.cluster.silenceMillis = 5000;

    read(TRUCKS, new Freshness.Latest());
    assertThat(refusal()).isEqualTo(ErrorCode.UNAVAILABLE);
    read(TRUCKS, new Freshness.AtLeast(0));
    assertThat(servedAt()).isEqualTo(2);
  }

  @Test
  void onlyAFreshReadOfTheClockHasAQuietClusterCommit() {
    var now = new Member("RETURN timestamp() AS now");
    node.pass(1500);

    read(TRUCKS, new Freshness.Latest());
    assertThat(servedAt()).isEqualTo(2);
    read(now, new Freshness.AtLeast(0));
    assertThat(servedAt()).isEqualTo(2);
    read(now, new Freshness.Latest());
    assertThat(screen.readOnly(Response.Result.class).timeMillis()).isEqualTo(node.wallMillis);
  }

  @Test
  void readsWaitUnevaluatedWhileTheSocketIsFull() {
    screen.setWritable(false);
    for (int id = 0; id < 100; id++) {
      screen.send(new Request.Query(id, Map.of("m", TRUCKS), new Freshness.Latest(), 2000));
    }
    node.commit(truck(1, 30));
    assertThat(screen.read()).isEmpty();

    screen.setWritable(true);
    node.settle();
    assertThat(screen.read()).hasSize(100).hasOnlyElementsOfType(Response.Result.class);
  }

  @Test
  void aReadWhoseGraphIsDroppedAfterItsWaitIsBehindAndNeverOlder() {
    screen.setWritable(false);
    read(TRUCKS, new Freshness.AtLeast(2));
    node.dropGraph();
    screen.setWritable(true);
    node.settle();
    assertThat(refusal()).isEqualTo(ErrorCode.BEHIND);

    node.replaceGraph(List.of());
    read(TRUCKS, new Freshness.AtLeast(2));
    assertThat(servedAt()).isEqualTo(2);
  }

  @Test
  void closingAConsoleEndsItsReads() {
    read(TRUCKS, new Freshness.AtLeast(99));
    screen.close();

    assertThat(node.engine.stats().reads()).isZero();
  }

  @Test
  void explainGivesAPlanForEachMember() {
    screen.send(new Request.Explain(1, Map.of("all", TRUCKS, "one", fuelOf(1))));
    node.settle();

    assertThat(screen.readOnly(Response.Explained.class).plans())
        .containsOnlyKeys("all", "one")
        .allSatisfy((_, plan) -> assertThat(plan).asString().contains("Truck"));
  }

  @Test
  void theMostExpensiveViewIsListedFirst() {
    node.commit(Freight.loads(0, 50, 1));
    screen.subscribe(1, Map.of("a", fuelOf(1), "b", Freight.PAIRS, "c", TRUCKS, "d", fuelOf(2)));
    node.settle();
    var costs = new ArrayList<ViewCost>();

    var shapes = new ArrayList<ViewCost>();
    node.engine.mostExpensive(2, ranking -> costs.addAll(ranking.views()));
    node.engine.mostExpensive(9, ranking -> shapes.addAll(ranking.shapes()));
    node.settle();

    assertThat(costs).hasSize(2);
    assertThat(costs.getFirst().member()).isEqualTo(Freight.PAIRS);
    assertThat(shapes)
        .filteredOn(shape -> shape.member().query().equals(fuelOf(1).query()))
        .extracting(ViewCost::views)
        .containsExactly(2);
  }

  private void read(Member member, Freshness freshness) {
    screen.send(new Request.Query(1, Map.of("m", member), freshness, 2000));
    node.settle();
  }

  private long servedAt() {
    return screen.readOnly(Response.Result.class).revision();
  }

  private ErrorCode refusal() {
    return screen.readOnly(Response.Refused.class).failure().code();
  }
}

package dev.abreast.live;

import static dev.abreast.live.Freight.fuelOf;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.budget.Account;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Member;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What still works on a node that is short of room. */
final class FullNodeTest {
  private static final LiveOptions SMALL = LiveOptions.forHeap(2 << 20);

  @Test
  void guardsAreWatchedThoughConsolesFillTheNode() {
    try (var node = new TestNode(SMALL.withMaxGroups(1))) {
      node.commit(truck(1, 5), truck(2, 6));
      node.connect().subscribe(1, Map.of("m", fuelOf(1)));
      node.settle();
      node.engine.context.memory.charge(0, SMALL.memoryBytes());
      while (node.engine.context.requests.reserve(16)) {}
      Screen console = node.connect();
      Screen guards = node.connect();
      guards.chargeTo(Account.forGuards());

      console.subscribe(1, Map.of("m", fuelOf(2)));
      guards.subscribe(1, Map.of("m", fuelOf(2)));
      node.settle();

      console.readOnly(Response.Refused.class);
      assertThat(guards.rows(1, "m")).containsExactly(List.of(6L));
    }
  }

  @Test
  void viewsThatNobodyUsesMakeWayForNewOnes() {
    try (var node = new TestNode(SMALL)) {
      node.commit("{'put':['Page',1],'set':{'text':'" + "x".repeat(10_000) + "'}}");
      Screen console = node.connect();
      for (long id = 0; id < 300; id++) {
        console.subscribe(
            id,
            Map.of(
                "m",
                new Member("MATCH (p:Page {id: 1}) RETURN p.text + $end", Map.of("end", "" + id))));
        node.settle();
        assertThat(console.read()).last().isInstanceOf(Response.Snapshot.class);
        console.send(new Request.Unsubscribe(id));
        node.settle();
      }
    }
  }

  @Test
  void stalledConsolesGetOneRightPushWhetherOrNotTheirRowsWereKept() {
    var prices =
        new Member(
            "MATCH (t:Truck {id: 1}) WITH t.fuel AS f, t.note AS n UNWIND range(1, 150) AS i RETURN i, f, n");
    try (var node = new TestNode(SMALL)) {
      node.commit(
          truck(1, 0), "{'put':['Truck',1],'set':{'note':'%s'}}".formatted("x".repeat(150)));
      List<Screen> screens = IntStream.range(0, 20).mapToObj(_ -> node.connect()).toList();
      for (Screen screen : screens) {
        screen.subscribe(1, Map.of("prices", prices, "quiet", fuelOf(2)));
        node.settle();
        screen.setWritable(false);
        node.commit(truck(1, node.revision()));
        node.pass(500);
      }

      for (Screen screen : screens) {
        screen.read();
        screen.setWritable(true);
        node.settle();
        assertThat(screen.readOnly(Response.Delta.class).members()).containsOnlyKeys("prices");
      }
    }
  }

  @Test
  void rowsThatStalledConsolesShareWithTheirViewDoNotCostThemTheirDeltas() {
    try (var node = new TestNode(SMALL)) {
      String note = "{'put':['Truck',%d],'set':{'note':'" + "x".repeat(150) + "'}}";
      node.commit(IntStream.range(0, 300).mapToObj(note::formatted).toArray(String[]::new));
      List<Screen> screens = IntStream.range(0, 20).mapToObj(_ -> node.connect()).toList();
      for (Screen screen : screens) {
        screen.subscribe(1, Map.of("m", new Member("MATCH (t:Truck) RETURN t.id, t.fuel, t.note")));
        node.settle();
        screen.setWritable(false);
        node.commit(truck(1, node.revision()));
        node.pass(500);
      }

      Screen oldest = screens.getFirst();
      oldest.read();
      oldest.setWritable(true);
      node.settle();
      assertThat(oldest.readOnly(Response.Delta.class).members().get("m"))
          .isInstanceOf(MemberUpdate.Edit.class);
    }
  }
}

package dev.abreast.live;

import static dev.abreast.live.Freight.load;
import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.graph.index.Indexes;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class IndexUpkeepTest {
  @AutoClose private final TestNode node = new TestNode();
  private final Screen screen = node.connect();

  @Test
  void anIdleIndexIsDroppedUnderARunningViewWhichHasItBuiltAgain() {
    node.commit(truck(1, 50), truck(2, 60), load(1, 50, 1));
    var matched =
        new Member(
            "MATCH (l:Load) WITH l.kg AS kg, count(*) AS n MATCH (t:Truck {fuel: kg}) RETURN t.id");
    screen.subscribe(1, Map.of("m", matched));
    node.settle();
    assertThat(screen.rows(1, "m")).containsExactly(List.of(1L));
    assertThat(node.indexes()).isEqualTo(1);

    node.pass(Indexes.IDLE_MILLIS + 5000);
    assertThat(node.indexes()).isZero();

    node.commit(load(2, 60, 1));
    assertThat(screen.rows(1, "m")).containsExactly(List.of(1L), List.of(2L));
    node.pass(2000);
    assertThat(node.indexes()).isEqualTo(1);
  }

  @Test
  void theLargeIndexesOfANamedQueryAreBuiltOnceItIsDefined() {
    node.commit(IntStream.range(0, 20_000).mapToObj(id -> truck(id, id)).toArray(String[]::new));
    node.commit(load(1, 50, 1));
    node.pass(2000);
    var fullest = new Member("MATCH (t:Truck) RETURN t.id ORDER BY t.fuel DESC LIMIT $rows");
    var ofWeight = new Member("MATCH (l:Load {kg: $kg}) RETURN l.id");
    node.define(
        Map.of(
            "fullest", new Definition.Query(fullest, false),
            "of_weight", new Definition.Query(ofWeight, false)));
    node.pass(2000);

    assertThat(node.indexes()).isEqualTo(1);
    var byFuel = IndexDefinition.ofOrder(Name.of("Truck"), Name.of("fuel"));
    assertThat(node.pinNewest().indexes().has(byFuel)).isTrue();
  }

  @Test
  void aViewThatCostsTooMuchWithoutAnIndexWaitsForIt() {
    var options = new LiveOptions(100, 1 << 28, 1 << 26, 100_000, LiveOptions.Pacing.DEFAULT);
    try (var small = new TestNode(options)) {
      Screen console = small.connect();
      String join =
          "MATCH (l:Load) WITH l.kg AS kg, count(*) AS n"
              + " MATCH (t:Truck) WHERE t.fuel >= kg AND t.fuel <= kg RETURN count(*)";
      console.subscribe(1, Map.of("m", new Member(join)));
      small.settle();
      small.commit(
          IntStream.range(0, 400)
              .mapToObj(id -> truck(id, id) + "," + load(id, id, id))
              .toArray(String[]::new));
      assertThat(console.isWatching(1)).isTrue();
      assertThat(console.rows(1, "m")).containsExactly(List.of(400L));
    }
  }
}

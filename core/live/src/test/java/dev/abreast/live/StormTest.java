package dev.abreast.live;

import static dev.abreast.live.Freight.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Member;
import dev.abreast.protocol.Response;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Many groups that come or go together. */
final class StormTest {
  @AutoClose private final TestNode node = new TestNode();
  private final Screen screen = node.connect();

  @Test
  void manyUnusedViewsGoSoonAndTheLastFewStay() {
    watchOwnViews(screen, 1500);
    node.settle();
    screen.close();

    node.pass(2_000);
    assertThat(node.engine.stats().views()).isEqualTo(1500);
    node.pass(3_000);
    assertThat(node.engine.stats().views()).isEqualTo(1000);
  }

  @Test
  void aLongViewThatManyShareIsNotLeftUntilACrowdHasPassed() {
    node.commit(IntStream.range(0, 1000).mapToObj(id -> truck(id, 1)).toArray(String[]::new));
    var pairs = new Member("MATCH (a:Truck), (b:Truck) RETURN sum((a.id * b.id) % 7)");
    LongStream.range(0, 200).forEach(id -> screen.subscribe(id, Map.of("pairs", pairs)));
    watchOwnViews(node.connect(), 3000);

    while (node.engine.stats().groupsStarting() > 200) {
      node.threads.step();
    }

    assertThat(screen.read()).hasAtLeastOneElementOfType(Response.Snapshot.class);
  }

  private static void watchOwnViews(Screen screen, int count) {
    for (long id = 0; id < count; id++) {
      screen.subscribe(
          id, Map.of("own", new Member("MATCH (t:Truck {id: $id}) RETURN t", Map.of("id", id))));
    }
  }
}

package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.live.terms.LiveOptions;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Being behind must not make a node slower still. */
final class FallingBehindTest {
  @Test
  void oneTurnRidsANodeOfTheLateViewsOfManyGroupsThatHaveEnded() {
    var lendsAll = new LiveOptions.Pacing(500, 0, 5_000, 1000, 1 << 16);
    try (var node = new TestNode(TestNode.OPTIONS.withPacing(lendsAll))) {
      node.commit(play(0, 0));
      Screen screen = node.connect();
      String query = "MATCH (t:Track {id: 0}) RETURN t.plays + $i";
      for (long i = 1; i <= 300; i++) {
        screen.subscribe(i, Map.of("m", new Member(query, Map.of("i", i))));
      }
      node.settle();
      node.workers.paused = true;
      IntStream.rangeClosed(1, 40).forEach(plays -> node.commit(play(0, plays)));
      node.coordinator.paused = true;
      node.pass(15_000);
      for (long i = 1; i <= 300; i++) {
        screen.send(new Request.Unsubscribe(i));
      }
      node.settle();

      node.threads.pools().forEach(pool -> pool.paused = pool != node.coordinator);
      node.threads.step();
      node.threads.pools().forEach(pool -> pool.paused = false);

      assertThat(node.engine.stats().views()).isZero();
    }
  }

  private static String play(int track, int plays) {
    return "{'put':['Track',%d],'set':{'plays':%d}}".formatted(track, plays);
  }
}

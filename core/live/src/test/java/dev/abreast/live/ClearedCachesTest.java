package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class ClearedCachesTest {
  @Test
  void onlyTheViewsThatAreInUseStay() {
    try (var node = new TestNode()) {
      Screen screen = node.connect();
      for (long id = 1; id <= 2; id++) {
        screen.subscribe(id, Map.of("m", new Member("MATCH (d:Driver {id: " + id + "}) RETURN d")));
      }
      node.settle();
      screen.send(new Request.Unsubscribe(1));
      node.settle();
      assertThat(node.engine.stats().views()).isEqualTo(2);

      node.engine.clearCaches();
      node.settle();

      assertThat(node.engine.stats().views()).isEqualTo(1);
    }
  }
}

package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class NodeLagNotifierTest {
  private long lagMillis;
  private final NodeLagNotifier news = new NodeLagNotifier(() -> lagMillis);

  @Test
  void aClientHearsOfEachSpellOnceAndOfItsEnd() {
    List<Long> heard = greet();
    lagBy(200, 1400, 1600, 9000, 1200, 1600, 100, 100, 2000);
    assertThat(heard).containsExactly(1600L, 0L, 2000L);
  }

  @Test
  void onlyNewcomersHearOfASmallLag() {
    List<Long> settled = greet();
    lagBy(700);
    List<Long> newcomer = greet();
    lagBy(900, 100);
    assertThat(settled).isEmpty();
    assertThat(newcomer).containsExactly(700L, 0L);
  }

  private List<Long> greet() {
    List<Long> heard = new ArrayList<>();
    news.add(
        json -> heard.add(((Response.NodeLag) ResponseJson.decode(json, 0, json.length)).millis()));
    return heard;
  }

  private void lagBy(long... readings) {
    for (long reading : readings) {
      lagMillis = reading;
      news.check();
    }
  }
}

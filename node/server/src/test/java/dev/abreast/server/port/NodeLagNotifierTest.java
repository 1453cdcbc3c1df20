package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class NodeLagNotifierTest {
  private long lagMillis;
  private boolean isOverworked;
  private long nanos;
  private final NodeLagNotifier news =
      new NodeLagNotifier(() -> lagMillis, () -> isOverworked, () -> nanos);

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

  @Test
  void anOverworkedNodeTellsATenthASecondAndOneThatIsCutOffTellsAll() {
    List<List<Long>> crowd = Stream.generate(this::greet).limit(1000).toList();
    isOverworked = true;
    lagBy(2000);
    nanos += 2_500_000_000L;
    lagBy(2000);
    assertThat(crowd.subList(0, 700)).containsOnly(List.of());
    assertThat(crowd.subList(700, 1000)).containsOnly(List.of(2000L));
    isOverworked = false;
    lagBy(2000, 0);
    assertThat(crowd).containsOnly(List.of(2000L, 0L));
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

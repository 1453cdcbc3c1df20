package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Member;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Which threads advance the views of an ordinary batch. The workers here never get a core. */
final class CrowdedCoresTest {
  private final TestNode node = new TestNode();
  private final Screen screen = node.connect();

  @AfterEach
  void close() {
    node.workers.paused = false;
    node.close();
  }

  @Test
  void aBatchIsSpreadWhileCoresAreFree() {
    assertThat(pushesWithoutWorkers(30, false)).isZero();
  }

  @Test
  void oneThreadDoesAllOfItWhileTheyAreCrowded() {
    assertThat(pushesWithoutWorkers(30, true)).isEqualTo(30);
  }

  @Test
  void aLargeBatchIsSpreadAllTheSame() {
    assertThat(pushesWithoutWorkers(300, true)).isBetween(1, 150);
  }

  private int pushesWithoutWorkers(int views, boolean areCoresCrowded) {
    for (long i = 1; i <= views; i++) {
      var own = new Member("MATCH (d:Driver {id: $i}) RETURN d.x", Map.of("i", i));
      screen.subscribe(i, Map.of("own", own));
    }
    writeToAll(views, 1);
    node.areCoresCrowded = areCoresCrowded;
    node.pass(LiveEngine.TIMER_MILLIS);
    screen.read();

    node.workers.paused = true;
    writeToAll(views, 2);
    return screen.read().size();
  }

  private void writeToAll(int drivers, int x) {
    LongStream.rangeClosed(1, drivers)
        .forEach(i -> node.apply("{'put':['Driver',%d],'set':{'x':%d}}".formatted(i, x)));
    node.settle();
  }
}

package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

class DrainTest {
  private record Result(Duration all, Duration slowest) {}

  @Test
  void othersWithTimeToSpareGetClientsAtTheTopRate() {
    assertThat(drain(10_000, 5000).all).isLessThan(Duration.ofSeconds(6));
  }

  @Test
  void slowOnesGetNoMoreThanTheyTake() {
    Result result = drain(10_000, 900);
    assertThat(result.slowest).isLessThan(Duration.ofMillis(1500));
    assertThat(result.all).isLessThan(Duration.ofSeconds(12));
  }

  @Test
  void allAreToldInTimeThoughNoneLeaves() {
    assertThat(drain(10_000, 0).all).isLessThanOrEqualTo(Drain.longest());
  }

  /** The other nodes take so many clients a second, in turn. Ends once all have been told. */
  private static Result drain(int clients, int perSecond) {
    var drain = new Drain(clients);
    Queue<Duration> told = new ArrayDeque<>();
    Duration now = Duration.ZERO;
    Duration slowest = Duration.ZERO;
    for (int untold = clients; untold > 0; now = now.plus(Drain.STEP)) {
      for (long i = perSecond * Drain.STEP.toMillis() / 1000; i > 0 && !told.isEmpty(); i--) {
        Duration took = now.minus(told.remove());
        slowest = took.compareTo(slowest) > 0 ? took : slowest;
        drain.onLeft(took);
      }
      for (int i = 0; i < drain.mostInStep() && untold > 0 && drain.begin(now); i++, untold--) {
        told.add(now);
      }
    }
    return new Result(now, slowest);
  }
}

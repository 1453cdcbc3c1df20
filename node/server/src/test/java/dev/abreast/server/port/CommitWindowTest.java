package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A connection as one queue of commits and pongs, in steps of a millisecond. */
class CommitWindowTest {
  private static final int USUAL = 8;
  private static final int MOST_PINGS = 16;

  private record Frame(boolean isPong, long sentMillis) {}

  private final CommitWindow window = new CommitWindow(0);
  private final Queue<Frame> unread = new ArrayDeque<>();

  /** Commits a millisecond, as all rates here. */
  private int capacity = 10;

  private int mostInFlight = Integer.MAX_VALUE;
  private int inFlight;
  private int open;
  private int pings;
  private long nowMillis;
  private long applied;
  private long refused;
  private long worstWaitMillis;

  private void run(int millis, int rate) {
    worstWaitMillis = 0;
    for (long end = nowMillis + millis; nowMillis < end; nowMillis++) {
      for (int i = 0; i < rate && inFlight < mostInFlight; i++) {
        inFlight++;
        unread.add(new Frame(false, nowMillis));
      }
      if (nowMillis % 10 == 0 && pings < MOST_PINGS) {
        pings++;
        unread.add(new Frame(true, nowMillis));
      }
      for (int i = 0; i < capacity && open > 0; i++) {
        window.remove(CommitWindow.WEIGHT_OF_QUERIES);
        open--;
        inFlight--;
        applied++;
      }
      read(MILLISECONDS.toNanos(nowMillis));
    }
  }

  private void read(long nowNanos) {
    while (!unread.isEmpty()
        && (unread.element().isPong || !window.isFull() || window.sheds(nowNanos))) {
      Frame frame = unread.remove();
      long waitMillis = nowMillis - frame.sentMillis;
      worstWaitMillis = Math.max(worstWaitMillis, waitMillis);
      if (frame.isPong) {
        pings--;
        window.onPong(MILLISECONDS.toNanos(waitMillis), nowNanos);
      } else if (window.isFull()) {
        window.onRefused(CommitWindow.WEIGHT_OF_QUERIES, nowNanos);
        inFlight--;
        refused++;
      } else {
        window.add(CommitWindow.WEIGHT_OF_QUERIES);
        open++;
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {16_384, Integer.MAX_VALUE})
  void aSurgeIsRefusedInsteadOfWaiting(int mostInFlight) {
    this.mostInFlight = mostInFlight;
    run(5000, USUAL);
    run(6000, 2 * USUAL);
    applied = 0;
    run(30_000, 2 * USUAL);
    assertThat(worstWaitMillis).isZero();
    assertThat(applied).isEqualTo(30_000L * capacity);

    run(3000, USUAL);
    refused = 0;
    run(1, 20_000);
    run(20_000, USUAL / 2);
    assertThat(refused).as("of a later burst").isZero();
  }

  @Test
  void aLoaderWaitsHoweverMuchItHasInFlight() {
    mostInFlight = 50_000;
    run(60_000, 1000);
    assertThat(worstWaitMillis).isGreaterThan(4000);
    assertThat(refused).isZero();
  }

  @Test
  void aBurstThatIsSentAtOnceWaitsHoweverLongItIs() {
    run(5000, USUAL);
    run(1, 300_000);
    run(40_000, 0);
    assertThat(inFlight).isZero();
    assertThat(refused).isZero();
  }

  @Test
  void theBacklogOfAStallWaitsWhileItDrains() {
    run(5000, USUAL);
    capacity = 0;
    run(2000, USUAL);
    capacity = 10;
    run(20_000, USUAL);
    assertThat(refused).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {16_384, Integer.MAX_VALUE})
  void aBacklogAtTheUsualRateWaitsEvenIfItStands(int mostInFlight) {
    this.mostInFlight = mostInFlight;
    run(5000, USUAL);
    capacity = USUAL / 2;
    run(8000, USUAL);
    capacity = USUAL;
    run(30_000, USUAL);
    assertThat(worstWaitMillis).isGreaterThan(1000);
    capacity = 2 * USUAL;
    run(10_000, USUAL);
    assertThat(refused).isZero();
  }
}

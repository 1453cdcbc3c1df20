package dev.abreast.server.port;

import static dev.abreast.server.port.AcceptQueue.LEAST_IN_A_TURN;
import static dev.abreast.server.port.AcceptQueue.LONGEST_GAP_NANOS;
import static dev.abreast.server.port.AcceptQueue.LONG_WAIT_NANOS;
import static dev.abreast.server.port.AcceptQueue.MOST_IN_A_TURN;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class AcceptQueueTest {
  private final Queue<Runnable> turns = new ArrayDeque<>();
  private final List<Integer> started = new ArrayList<>();
  private long nowNanos;
  private final AcceptQueue<Integer> queue = new AcceptQueue<>(turns::add, () -> nowNanos);

  @Test
  void aFewStartAtOnceAndTheRestInOrderAFewInEachTurn() {
    add(0, 100);
    assertThat(started).hasSize(LEAST_IN_A_TURN);
    turns.remove().run();
    assertThat(started).hasSize(2 * LEAST_IN_A_TURN);

    takeAllTurns();
    assertThat(started).isEqualTo(IntStream.range(0, 100).boxed().toList());
    assertThat(queue.add(100, () -> {})).isTrue();
  }

  @Test
  void aThreadWithLongTurnsStartsMoreInEach() {
    add(0, 100);
    started.clear();
    nowNanos += 10 * LONGEST_GAP_NANOS;
    turns.remove().run();
    assertThat(started).hasSize(10);

    nowNanos += 80 * LONGEST_GAP_NANOS;
    turns.remove().run();
    assertThat(started).hasSize(10 + MOST_IN_A_TURN);
  }

  @Test
  void afterALongWaitTheNewestGoFirstAndNoneIsForgotten() {
    add(0, 100);
    started.clear();
    nowNanos += LONG_WAIT_NANOS + 1;
    add(100, 102);
    takeAllTurns();

    assertThat(started).startsWith(101, 100, 99).hasSize(102 - LEAST_IN_A_TURN);
  }

  @Test
  void oneThatHasClosedIsNeverStarted() {
    add(0, 10);
    queue.remove(7);
    takeAllTurns();

    assertThat(started).hasSize(9).doesNotContain(7);
  }

  /**
   * Each handshake takes the thread 3 ms, and its client 100 ms more. A client gives up 2 s after
   * dialling, and dials again. In order of arrival, nearly every handshake would be in vain.
   */
  @Test
  void aCrowdThatGivesUpAndDialsAgainWastesFewHandshakes() {
    int crowd = 5000;
    var random = new Random(1);
    Map<Integer, Long> dialledNanos = new HashMap<>();
    Set<Integer> served = new HashSet<>();
    for (int turn = 0; served.size() < crowd && turn < 2 * crowd; turn++) {
      for (int i = 0; i < crowd; i++) {
        int client = i;
        Long since = dialledNanos.get(client);
        if (!served.contains(client)
            && (since == null ? random.nextInt(100) == 0 : nowNanos - since > millis(2000))) {
          long dialled = nowNanos;
          dialledNanos.put(client, dialled);
          queue.remove(client);
          queue.add(
              client,
              () -> {
                started.add(client);
                nowNanos += millis(3);
                if (nowNanos + millis(100) - dialled < millis(2000)) {
                  served.add(client);
                }
              });
        }
      }
      if (turns.isEmpty()) {
        nowNanos += millis(10);
      } else {
        turns.remove().run();
      }
    }

    assertThat(served).hasSize(crowd);
    assertThat(started).hasSizeLessThan(crowd + crowd / 10);
  }

  private static long millis(long millis) {
    return MILLISECONDS.toNanos(millis);
  }

  private void add(int from, int to) {
    IntStream.range(from, to).forEach(each -> queue.add(each, () -> started.add(each)));
  }

  private void takeAllTurns() {
    while (!turns.isEmpty()) {
      turns.remove().run();
    }
  }
}

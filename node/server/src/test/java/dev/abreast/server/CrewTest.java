package dev.abreast.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
final class CrewTest {
  private static final int WORKERS = 3;

  @AutoClose private final Crew crew = new Crew(WORKERS).start();

  @Test
  void theCoordinatorsTasksRunOneAtATimeAndInOrder() throws InterruptedException {
    List<Integer> ran = new ArrayList<>();
    List<Integer> given = IntStream.range(0, 10_000).boxed().toList();
    var done = new CountDownLatch(1);
    for (int i : given) {
      crew.routers.execute(() -> {});
      crew.coordinator.execute(() -> ran.add(i));
    }
    crew.coordinator.execute(done::countDown);
    done.await();
    assertThat(ran).isEqualTo(given);
  }

  @Test
  void workersThatDoNotEndHoldUpNeitherRoutingNorTheCoordinator() throws InterruptedException {
    var begun = new Semaphore(0);
    var gate = new Semaphore(0);
    for (int i = 0; i < 2 * WORKERS; i++) {
      crew.workers.execute(() -> {
        begun.release();
        gate.acquireUninterruptibly();
      });
    }
    begun.acquire(WORKERS);
    var turn = new CountDownLatch(1);
    crew.routers.execute(() -> crew.coordinator.execute(turn::countDown));
    turn.await();
    assertThat(begun.availablePermits()).isZero();
    gate.release(2 * WORKERS);
    begun.acquire(WORKERS);
  }

  @Test
  void noTaskIsLeftWaitingWhileThreadsSleep() throws InterruptedException {
    List<Executor> lines = List.of(crew.coordinator, crew.routers, crew.workers);
    var leaves = new Semaphore(0);
    for (int round = 0; round < 500; round++) {
      branch(lines, round, 4, leaves);
      leaves.acquire(1 << 4);
    }
    assertThat(leaves.availablePermits()).isZero();
  }

  /** A thread takes its priority from the one that starts it, as it does this mark. */
  @Test
  @SuppressWarnings("ThreadLocalUsage") // It serves one test.
  void noThreadTakesAfterWhoeverGivesItATask() {
    var mark = new InheritableThreadLocal<String>();
    mark.set("giver");
    assertThat(CompletableFuture.supplyAsync(mark::get, crew.coordinator).join()).isNull();
  }

  private static void branch(List<Executor> lines, int path, int depth, Semaphore leaves) {
    if (depth == 0) {
      leaves.release();
      return;
    }
    for (int next : new int[] {path / 2, path / 3}) {
      lines.get(next % lines.size()).execute(() -> branch(lines, next, depth - 1, leaves));
    }
  }
}

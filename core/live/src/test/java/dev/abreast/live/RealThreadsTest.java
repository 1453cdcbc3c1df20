package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.live.console.Lane;
import dev.abreast.live.terms.Host;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.oracle.RandomCommits;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Phaser;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The same promise as {@link RandomScheduleTest}, where tasks really overlap with the writer. */
final class RealThreadsTest {
  private final List<ExecutorService> pools = new ArrayList<>();
  private final Queue<Throwable> thrown = new ConcurrentLinkedQueue<>();

  /** The test's thread and every unfinished task are its parties. */
  private final Phaser tasks = new Phaser(1);

  private final Graph graph = new Graph();
  private final History history = new History();
  private final FakeCluster cluster = new FakeCluster(graph::revision);
  private volatile long wallMillis = TestNode.START_MILLIS;

  static LongStream seeds() {
    return RandomScheduleTest.seeds().limit(Math.max(1, Long.getLong("seeds", 120) / 10));
  }

  @AfterEach
  void stop() {
    pools.forEach(ExecutorService::close);
    graph.close();
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  @Timeout(300)
  void everyPushEqualsTheOracleAndEveryGroupEndsUpToDate(long seed) {
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var host = new Host(pool(1), pool(3), 3, pool(2), 2, () -> wallMillis, () -> wallMillis);
    var engine = new LiveEngine(graph, RandomScheduleTest.tinyBudgets(random), host, cluster);
    List<Executor> laneThreads = List.of(pool(1), pool(1));
    List<Lane> lanes = laneThreads.stream().map(engine::lane).toList();
    var screens = new ArrayList<Screen>();
    var clients =
        new RandomClients(
            seed,
            () -> {
              int lane = screens.size() % lanes.size();
              screens.add(new Screen(lanes.get(lane), laneThreads.get(lane), history));
              return screens.getLast();
            });
    var commits = new RandomCommits(seed);
    apply(engine, commits.population(wallMillis));
    // Each pair of labels then first appears while views are running.
    commits = seed % 2 == 0 ? commits.withSeveralLabels() : commits;

    for (int step = 0; step < 2000; step++) {
      wallMillis = TestNode.START_MILLIS + step;
      apply(engine, commits.next(history.newest()));
      if (step % 8 == 0) {
        clients.act(graph.revision());
        engine.onTimer();
      }
      if (step % 200 == 0) {
        tasks.arriveAndAwaitAdvance();
      }
    }
    clients.unstall();
    tasks.arriveAndAwaitAdvance();
    while (cluster.commitsAsked.getAndSet(0) > 0) {
      apply(engine, Commit.of());
      tasks.arriveAndAwaitAdvance();
    }

    assertThat(thrown).isEmpty();
    clients.checkUpToDate(history);
    screens.forEach(Screen::verify);
  }

  private void apply(LiveEngine engine, Commit commit) {
    if (graph.apply(wallMillis, commit) instanceof Committed committed) {
      engine.onRevision();
      history.add(commit, committed);
    }
  }

  private Executor pool(int threads) {
    ExecutorService pool = Executors.newFixedThreadPool(threads);
    pools.add(pool);
    return task -> {
      tasks.register();
      pool.execute(() -> {
        try {
          task.run();
        } catch (RuntimeException | Error e) {
          thrown.add(e);
        } finally {
          tasks.arriveAndDeregister();
        }
      });
    };
  }
}

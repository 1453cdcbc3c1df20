package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.GraphOptions;
import dev.abreast.live.terms.FairShare;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.live.terms.LiveStats;
import dev.abreast.live.upkeep.Views;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.Seeds;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every push equals the oracle at its revision, in whatever order the node's threads run. A seed
 * picks the queries, commits, requests, budgets and schedule. {@code -Dseeds=N} runs more, and
 * {@code -Dseed=N -Dseeds=1} replays one. {@code -Dtrace} prints a checksum of each schedule, which
 * must be the same in every JVM.
 */
final class RandomScheduleTest {
  private static final int STEPS = 500;

  /** A paced group may need two cuts to catch up, and waits for up to 10 s before each. */
  static final long PACED_MILLIS = 21_000;

  /** Seeds that have found a bug. */
  private static final long[] FINDERS = {10_888};

  static LongStream seeds() {
    return LongStream.concat(Seeds.of(120), LongStream.of(FINDERS));
  }

  static LongStream seedsWithPaths() {
    return LongStream.range(0, 16).map(n -> RandomClients.FIRST_SEED_WITH_PATHS + n);
  }

  static LongStream seedsWithRowViews() {
    return Seeds.of(40).map(seed -> ~seed);
  }

  static LongStream seedsWithPacing() {
    return Seeds.of(60).map(seed -> seed % 7 < 2 ? ~seed : seed);
  }

  static LiveOptions tinyBudgets(Random random) {
    var pacing =
        new LiveOptions.Pacing(
            1L << random.nextInt(12),
            1L << random.nextInt(4, 16),
            1L << random.nextInt(3, 11),
            random.nextInt(1, 6),
            1 << random.nextInt(2, 12));
    return TestNode.OPTIONS.withPacing(
        pacing.chunkViews() == 2
            ? pacing
            : pacing.shrunk(Long.numberOfTrailingZeros(pacing.viewWork()) + pacing.inboxChanges()));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void everyPushEqualsTheOracleAndEveryGroupEndsUpToDate(long seed) {
    run(seed, false);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void soTheyDoWhereWorkersEndWithinTheTurnThatCalledThem(long seed) {
    run(seed, true);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seedsWithPaths")
  void soTheyDoWithSearchesForPaths(long seed) {
    run(seed, seed % 2 == 0);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seedsWithRowViews")
  void soTheyDoWithRowViews(long seed) {
    run(seed, seed % 2 == 0);
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seedsWithPacing")
  void soTheyDoWhileGroupsArePaced(long seed) {
    run(seed, seed % 2 == 0, true);
  }

  private static void run(long seed, boolean quickWorkers) {
    run(seed, quickWorkers, false);
  }

  private static void run(long seed, boolean quickWorkers, boolean isPaced) {
    FairShare fairShare = isPaced ? FairShare.small(seed) : FairShare.DEFAULT;
    var random = new Random(seed * 0x9E3779B97F4A7C15L);
    var history = new GraphOptions(random.nextInt(4) == 0 ? 500 : 60_000, 1 << 30);
    try (var node = new TestNode(random, tinyBudgets(random).withFairShare(fairShare), history)) {
      var commits =
          seed % 3 == 0
              ? new RandomCommits(seed, true).withSeveralLabels()
              : new RandomCommits(seed);
      var clients = new RandomClients(seed, node::connect);
      clients.asksForGaps = isPaced;
      node.engine.context.forcedLevel = isPaced ? 0.25 * (1 << Math.floorMod(seed, 4)) : 0;
      node.apply(commits.population(node.wallMillis));
      int pace = 1 << random.nextInt(1, 7);

      for (int step = 0; step < STEPS; step++) {
        node.workers.isQuick = quickWorkers && random.nextBoolean();
        disturb(node, commits, clients, random);
        node.threads.run(random.nextInt(pace));
      }
      node.threads.pools().forEach(pool -> pool.paused = false);
      clients.unstall();
      node.settle();
      if (isPaced) {
        node.pass(PACED_MILLIS);
        clients.checkUpToDate(node.history);
        awaitEndOfPacing(node);
      }
      clients.checkUpToDate(node.history);
      node.pass(100);
      long notices = node.engine.stats().laggingNotices();
      node.pass(2000);
      assertThat(node.engine.stats().laggingNotices()).as("notices at rest").isEqualTo(notices);

      clients.close();
      node.settle();
      node.wallMillis += Views.LINGER_MILLIS;
      node.pass(100);
      node.wallMillis += Views.LINGER_MILLIS;
      node.pass(100);
      LiveStats left = node.engine.stats();
      assertThat(List.of(left.groups(), left.views(), left.watches(), left.memoryBytes()))
          .containsOnly(0L);
      assertThat(List.of(left.groupsStarting(), left.viewsAway(), left.reads())).containsOnly(0L);
      if (Boolean.getBoolean("trace")) {
        System.out.printf("seed %d had the schedule %x%n", seed, node.threads.checksum());
      }
    } catch (AssertionError e) {
      throw new AssertionError("replay with -Dseed=" + seed + " -Dseeds=1", e);
    }
  }

  static void awaitEndOfPacing(TestNode node) {
    node.engine.context.forcedLevel = 0;
    for (int seconds = 0; seconds == 0 || node.engine.stats().groupsPaced() > 0; seconds++) {
      assertThat(seconds).as("seconds of pacing").isLessThan(15);
      node.pass(1000);
    }
    node.pass(3 * RandomClients.LONGEST_GAP_MILLIS);
  }

  private static void disturb(
      TestNode node, RandomCommits commits, RandomClients clients, Random random) {
    int roll = random.nextInt(200);

    if (roll < 90) {
      node.wallMillis += random.nextInt(20);
      node.apply(commits.next(node.history.newest()));
    } else if (roll < 150) {
      clients.act(node.revision());
    } else if (roll < 175) {
      node.areCoresCrowded = roll % 2 == 0;
      node.tick();
    } else if (roll < 185) {
      node.commitIfAsked();
    } else if (roll < 199) {
      node.threads.pools().forEach(pool -> pool.paused = random.nextInt(8) == 0);
    } else {
      node.replaceGraph(
          random.nextBoolean() ? List.of() : List.of(commits.next(node.history.newest())));
    }
  }
}

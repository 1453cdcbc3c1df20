package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Policies;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.Verdicts;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomPolicies;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Where two mechanisms meet, one may break what the other assumes. So this runs {@link
 * CrossedQueries}, with and without policies, under commits that mostly move one number. The live
 * view, its diffs and a fresh read agree with the naive evaluator. It takes {@link Seeds}.
 */
final class CrossingsTest {
  private static final int QUERIES = 20;
  private static final int ADVANCES = 30;

  /** Each of these seeds shows another bug that a release has had. */
  private static final long[] FINDERS = {101, 106, 152, 160, 263};

  static LongStream seeds() {
    return LongStream.concat(Seeds.of(40), LongStream.of(FINDERS));
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void liveViewFreshReadAndNaiveEvaluatorAgree(long seed) {
    try (Graph graph = new Graph()) {
      new Trial(seed, graph).run();
    }
  }

  @ParameterizedTest(name = "seed {0}")
  @MethodSource("seeds")
  void aGuardThatWantsNoRowHasOneVerdictInACommitAndInAView(long seed) {
    var naive = new NaiveStore();
    var queries = new CrossedQueries(seed, new RandomPolicies(seed));
    var planner = new Planner(ViewLimits.DEFAULT, Tuning.small(seed), new Interest());
    try (Graph graph = new Graph()) {
      Commit population = new RandomCommits(seed).population(0);
      graph.apply(0, population);
      naive.apply(0, population);
      for (long now = 10_000; now <= 10_000 * QUERIES; now += 10_000) {
        var guard = new Guard.None(queries.next());
        Member query = guard.query();
        try {
          var _ = Cypher.parse(query).arguments(query.params());
        } catch (AbreastException _) {
          continue; // An argument has a type that its place refuses.
        }
        graph.apply(now, Commit.of());
        naive.apply(now, Commit.of());
        Failure expected =
            Verdicts.objection(guard, NaiveEvaluator.evaluate(query, naive.newest()));
        Result ofView = Watched.read(planner, planner.key(query), graph.pinNewest());
        assertThat(Verdicts.objection(guard, ofView.toMemberResult()))
            .as("%s", query)
            .isEqualTo(expected);
        if (!query.query().contains("CHEAPEST")) {
          Outcome outcome = graph.apply(now, new Commit(List.of(guard), List.of()));
          assertThat(outcome instanceof Failure failure ? failure.code() : null)
              .as("%s", query)
              .isIn(expected == null ? null : expected.code(), Verdicts.NEEDED.code());
        }
      }
    }
  }

  private static final class Trial {
    private final long seed;
    private final Graph graph;
    private final Random random;
    private final RandomPolicies rules;
    private final RandomCommits commits;
    private final Planner planner;
    private final NaiveStore naive = new NaiveStore();

    /** Null if the queries see the whole graph. */
    private final Policies policies;

    private long timeMillis;

    Trial(long seed, Graph graph) {
      this.seed = seed;
      this.graph = graph;
      random = new Random(~seed * 0x9E3779B97F4A7C15L);
      rules = new RandomPolicies(seed);
      boolean mixesLabels = seed % 4 == 1;
      var plain = new RandomCommits(seed, true);
      commits = mixesLabels ? plain.withSeveralLabels() : plain;
      policies =
          seed % 3 > 0
              ? null
              : pick(
                  rules.policies,
                  rules.policies.whereMixed(mixesLabels ? RandomPolicies.LABELS : Set.of()));
      planner = new Planner(ViewLimits.DEFAULT, tuning(), new Interest());
    }

    /** A node's thresholds, those that a small graph meets, or some of each. */
    private Tuning tuning() {
      Tuning small = Tuning.small(random.nextInt(1000));
      var mixed =
          new Tuning(
              pick(1, 1, 16),
              pick(2, 256),
              pick(8, 64, 1000),
              pick(1, 256),
              pick(1, 3, 1024),
              pick(0, 3, 1000),
              pick(1.5, 1000.0),
              pick(3, 32),
              small.listedWays(),
              pick(0, 0, 1, 64),
              pick(3, 256),
              pick(0, 0, 8),
              small.rowDrivers(),
              small.driverDegree());
      return pick(Tuning.DEFAULT, small, small, mixed, mixed);
    }

    void run() {
      apply(commits.population(timeMillis));
      var queries = new CrossedQueries(seed, rules);
      List<Subject> subjects = new ArrayList<>();
      while (subjects.size() < QUERIES) {
        Member member = queries.next();
        try {
          subjects.add(new Subject(member));
        } catch (AbreastException refusal) {
          assertThat(refusal.failure().code())
              .as("%s: %s", member, refusal)
              .isIn(ErrorCode.BAD_QUERY, ErrorCode.UNSUPPORTED, ErrorCode.TOO_LARGE);
        } catch (RuntimeException failure) {
          throw new AssertionError("seed " + seed + " can't plan " + member, failure);
        }
      }
      int nudgePercent = pick(30, 70, 90);
      for (int step = 0; step < ADVANCES; step++) {
        Snapshot snapshot = graph.pinNewest();
        if (seed % 2 == 0) {
          planner.tidy(snapshot, step * 1500L);
        }
        NaiveGraph visible = policies == null ? naive.newest() : rules.visiblePart(naive.newest());
        subjects.forEach(each -> each.check(snapshot, visible));
        do {
          timeMillis += random.nextInt(5) == 0 ? 1 : 0;
          NaiveGraph now = naive.newest();
          boolean nudges = random.nextInt(100) < nudgePercent && !now.edges().isEmpty();
          apply(nudges ? nudge(now) : commits.next(now));
        } while (random.nextInt(5) < 2);
      }
      subjects.forEach(each -> each.watched.close());
    }

    private Commit nudge(NaiveGraph now) {
      Update update = Update.setting(Map.of(pick("n", "n", "n", "n", "m"), random.nextLong(5)));
      return Commit.of(
          random.nextInt(3) == 0
              ? new Change.Link(Grammar.pick(List.copyOf(now.edges().keySet()), random), update)
              : new Change.Put(Grammar.pick(List.copyOf(now.vertices().keySet()), random), update));
    }

    private void apply(Commit commit) {
      graph.apply(timeMillis, commit);
      naive.apply(timeMillis, commit);
    }

    @SafeVarargs
    private <T> T pick(T... options) {
      return options[random.nextInt(options.length)];
    }

    private final class Subject {
      final Member member;
      final ViewKey key;
      final Watched watched;
      Result last;

      Subject(Member member) {
        this.member = member;
        key = planner.key(policies == null ? member : policies.applyTo(member, rules.use));
        if (random.nextInt(3) == 0) {
          planner.plans(key, graph.pinNewest()).variants.expectBusyKeys();
        }
        watched = new Watched(planner, key, graph);
        watched.copies = pick(1, 10);
        watched.budget = pick(Long.MAX_VALUE, Long.MAX_VALUE, 1L);
        if (random.nextInt(4) > 0) {
          watched.buildIndexes();
        }
      }

      void check(Snapshot snapshot, NaiveGraph visible) {
        if (random.nextInt(40) == 0) {
          watched.forget();
          if (random.nextBoolean()) {
            watched.view.stopSharing();
          }
        }
        try {
          MemberResult expected = NaiveEvaluator.evaluate(member, visible);
          if (last == null || random.nextInt(8) == 0) {
            assertThat(Watched.read(planner, key, snapshot).toMemberResult())
                .as("a fresh read")
                .isEqualTo(expected);
          }
          Result live = watched.advanceTo(snapshot);
          assertThat(live.toMemberResult()).as("the live view").isEqualTo(expected);
          if (last != null) {
            AgreementTest.checkSuccessor(last, live);
          }
          last = live;
        } catch (RuntimeException | AssertionError failure) {
          throw new AssertionError(
              "-DfirstSeed=%d -Dseeds=1 at revision %d%n%s%n%s%n%s%s"
                  .formatted(
                      seed,
                      snapshot.revision(),
                      member,
                      policies == null ? "with no policy" : rules,
                      planner.explain(key, snapshot),
                      failure),
              failure);
        }
      }
    }
  }
}

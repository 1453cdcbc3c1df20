package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.oracle.Claims;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomQueries;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random queries over random commits: the live view, a fresh read and the naive evaluator agree at
 * every revision. {@code -Dseeds=N} runs more seeds, and {@code -DfirstSeed=S} others.
 */
class AgreementTest {
  private static final int QUERIES = 12;
  private static final int PATH_QUERIES = Integer.getInteger("pathQueries", 8);
  private static final int ADVANCES = 30;
  private static final int CROWD = 10;
  private static final ViewLimits AMPLE = new ViewLimits(0, 100_000_000, 1L << 30);

  /** Seeds that have found a bug. */
  private static final long[] FINDERS = {700_103, 700_274, 900_027};

  /** Queries for the paths that random ones seldom take. Each seed runs some of them. */
  private static final List<String> RARE =
      List.of(
          "MATCH (a:A) WITH collect(a) AS xs RETURN [x IN xs | COUNT { (x)-->(y) WHERE 6 / y.n > 1 }]",
          "MATCH p = (a:A)-[*1..2]->() RETURN [x IN nodes(p) | [(x)-[:R]->(y) | y]]",
          "MATCH (a:B) WHERE any(x IN [a] WHERE EXISTS { (x)--(y) WHERE y.t < timestamp() }) RETURN a.id",
          "MATCH ()-[r:R]->() WITH r ORDER BY r.n LIMIT 3 MATCH (a)-[r]-(b) RETURN a.n, r, b.id",
          "MATCH (a:A), (b:B) WHERE b.n = 6 / a.n AND b.m > 1 RETURN a.id, b.id",
          "MATCH (a:A), (b:B) WHERE b.id IN CASE WHEN a.n > 3 THEN a.n ELSE [a.n, 1.0] END RETURN b.n",
          "MATCH (a:A) WITH a, count(*) AS c MATCH (b:B {n: a.n})-[r]-(x {id: 1}) RETURN c, r.n, x.n",
          "MATCH (a) WITH a, timestamp() - a.t AS age WHERE age > 300 RETURN a.id, age / 1000 AS s",
          "WITH timestamp() - 500 AS since MATCH (a:A) CALL { WITH a, since MATCH (a)-->(b)"
              + " WHERE b.t > since RETURN count(b) AS n, since AS s } RETURN a.id, n, s",
          "MATCH (a) WHERE round((timestamp() - a.t) / 400.0) = a.n RETURN a.id",
          "MATCH (a:A) CALL { WITH a RETURN count(*) AS n UNION ALL"
              + " WITH a MATCH (a)-->(b) RETURN sum(DISTINCT b.n) AS n } RETURN a.id, n",
          "MATCH (a)-[r]->() WITH a, sum(r.n) AS total WHERE total > 2 RETURN a, a.n / total",
          "MATCH (a)-[r]->(b) WITH b, count(r) AS n WHERE n >= 2 MATCH (b)-->(c) RETURN count(DISTINCT c)",
          "MATCH (a:A), (b:B) WHERE (b.n = a.m OR b.n = 6 / a.n OR b.n = 1.0) RETURN a.id, b.id",
          "MATCH (a:A) WHERE a.n >= 1 AND a.n < 3.5 RETURN a.id, a.m",
          "MATCH (a:A), (b:B {d: a.d}), (c:C {p: a.p}) RETURN a.id, b.id, c.id",
          "MATCH (a) WITH a.n AS n, duration.between(a.d, a.d + duration({hours: a.n})) AS d RETURN n % 2, sum(d), avg(d), max(d)",
          "MATCH (a) UNWIND [a.d, date(a.d), time(a.d), localtime(a.d), a.p, a.m] AS x RETURN DISTINCT x ORDER BY x DESC",
          "MATCH (a:B)-[:R]->(b) WHERE 2 > a.n AND 6 / a.m > 1 RETURN b.id",
          "MATCH (a:A), (b:B) WHERE a.n <= 2 AND b.n > 'a' AND b.m > -1 RETURN a.id, b.id",
          "MATCH (a:A) WHERE a.n > 2 AND a.n < 1 / 0 RETURN count(*)",
          "MATCH (a) UNWIND range(1, 5) AS i WITH a, i ORDER BY a.m, i RETURN collect(a.n), collect(i)",
          "MATCH (a) OPTIONAL MATCH (a)-[:R]->(b:B) RETURN a.id, count(b), COUNT { (a)<-[:S]-(:A) }",
          "MATCH (a)-[r]->(b:B) WHERE b.id <> 1 RETURN a.id, b.id ORDER BY 6 / r.n, a.id LIMIT 1",
          "MATCH (a), (c) MATCH (a)-[r]-(b) RETURN c.id, b.id ORDER BY r.n + c.n DESC LIMIT 2",
          "MATCH (a)-[:R]->(b)-[:S|T]-(c)-->(a) RETURN a.id, c.n ORDER BY b.n DESC SKIP 1 LIMIT 2");

  static LongStream seeds() {
    return LongStream.concat(Seeds.of(40), LongStream.of(FINDERS));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void liveViewFreshReadAndNaiveEvaluatorAgree(long seed) {
    try (Graph graph = new Graph()) {
      new Trial(seed, graph).run(members(seed), 1);
    }
  }

  /** Regions decide what a view hears of only where it is one of many that watch a key. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeWhereAShortcutMayNotHold(long seed) {
    try (Graph graph = new Graph()) {
      var queries = new RandomQueries(seed);
      new Trial(seed, graph)
          .run(Stream.generate(queries::nextOfShortcuts).limit(2 * QUERIES).toList(), CROWD);
    }
  }

  /** Each later hop of a chain has its vertices relayed or watched, and some chains break. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeOnChainsOfHops(long seed) {
    int relayedEdges = List.of(3, 1, 2, 4, 1000).get(Math.floorMod(seed, 5));
    Tuning tuning = Tuning.small(seed, relayedEdges, seed % 4 == 3 ? 4 : 1000);
    try (Graph graph = new Graph()) {
      new Trial(seed, graph, AMPLE.work(), AMPLE.memoryBytes(), tuning)
          .run(Stream.generate(new ChainQueries(seed)::next).limit(QUERIES).toList(), CROWD);
    }
  }

  /** Claims change when conditions are tested, and where properties are read. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeWhereQueriesReadClaims(long seed) {
    List<Member> members =
        members(seed).stream()
            .map(each -> Claims.in(each, seed + each.query().length()))
            .filter(each -> each.query().contains("$auth"))
            .toList();
    try (Graph graph = new Graph()) {
      new Trial(seed, graph).run(members, 1);
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeOnBoundedPaths(long seed) {
    runWithAndWithoutClaims(seed, new RandomQueries(seed)::nextOfChains);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeWhereSubqueriesLeadToTheVertices(long seed) {
    runWithAndWithoutClaims(seed, new RandomQueries(seed)::nextOfSemiJoins);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeWhereAnIndexHoldsTerms(long seed) {
    runWithAndWithoutClaims(seed, new RandomQueries(seed)::nextOfTerms);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeOnTheFirstOfAllEdges(long seed) {
    runWithAndWithoutClaims(seed, new RandomQueries(seed)::nextOfFirstEdges);
  }

  /** Most of these are row views. Some seeds leave them so little room that many hand over. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeWhereQueriesStartFromIds(long seed) {
    var queries = new RandomQueries(seed);
    List<Member> members =
        new ArrayList<>(Stream.generate(queries::nextFromIds).limit(3 * QUERIES).toList());
    members.replaceAll(each -> each.query().length() % 4 == 0 ? Claims.in(each, seed) : each);
    try (Graph graph = new Graph()) {
      var trial = new Trial(seed, graph, AMPLE.work(), AMPLE.memoryBytes(), RowTunings.of(seed));
      trial.run(members, seed % 2 == 0 ? 1 : CROWD);
      assertThat(trial.rowViews).as("views that began as row views").isGreaterThan(QUERIES);
    }
  }

  private static void runWithAndWithoutClaims(long seed, Supplier<Member> queries) {
    List<Member> members = new ArrayList<>(Stream.generate(queries).limit(QUERIES).toList());
    members.replaceAll(each -> each.query().length() % 4 == 0 ? Claims.in(each, seed) : each);
    try (Graph graph = new Graph()) {
      new Trial(seed, graph).run(members, seed % 2 == 0 ? 1 : CROWD);
    }
  }

  /** An advance that passes a limit is left at any point, and its view starts over. */
  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeWhereAdvancesPassTheLimits(long seed) {
    try (Graph graph = new Graph()) {
      long work = seed % 2 == 0 ? 64L << (seed / 2 % 4) : AMPLE.work();
      long memoryBytes = seed % 2 == 0 ? AMPLE.memoryBytes() : 2048L << (seed / 2 % 4);
      new Trial(seed, graph, work, memoryBytes).run(members(seed), 1);
    }
  }

  private static List<Member> members(long seed) {
    List<Member> members = new ArrayList<>();
    Stream.generate(new RandomQueries(seed)::next).limit(QUERIES).forEach(members::add);
    Stream.generate(new RandomQueries(seed)::nextOfPanels).limit(QUERIES).forEach(members::add);
    Stream.generate(new RandomQueries(seed + 1)::nextOfPaths)
        .limit(PATH_QUERIES)
        .forEach(members::add);
    for (int i = 0; i < 7; i++) {
      members.add(new Member(RARE.get((int) ((7 * seed + i) % RARE.size()))));
    }
    return members;
  }

  private static final class Trial {
    private final long seed;
    private final Graph graph;
    private final Random random;
    private final int rowLimit;
    private final boolean isTight;
    private final Planner planner;
    private final NaiveStore naive = new NaiveStore();

    int rowViews;

    /** Shortly before daylight saving ends in Berlin. */
    private long timeMillis = Instant.parse("2027-10-31T00:59:56Z").toEpochMilli();

    Trial(long seed, Graph graph) {
      this(seed, graph, AMPLE.work(), AMPLE.memoryBytes());
    }

    Trial(long seed, Graph graph, long work, long memoryBytes) {
      this(seed, graph, work, memoryBytes, tuning(seed));
    }

    Trial(long seed, Graph graph, long work, long memoryBytes, Tuning tuning) {
      this.isTight = work < AMPLE.work() || memoryBytes < AMPLE.memoryBytes();
      this.seed = seed;
      this.graph = graph;
      this.random = new Random(seed * 7919);
      this.rowLimit = seed % 5 == 0 ? 6 : ViewLimits.DEFAULT.rows();
      this.planner =
          new Planner(new ViewLimits(rowLimit, work, memoryBytes), tuning, new Interest());
    }

    /** Most seeds bring the thresholds down to where a graph of a dozen vertices meets them. */
    private static Tuning tuning(long seed) {
      return seed % 4 == 0 ? Tuning.DEFAULT : Tuning.small(seed);
    }

    void run(List<Member> members, int copies) {
      RandomCommits commits = new RandomCommits(seed, true);
      if (seed % 3 == 1) {
        commits = commits.withSeveralLabels();
      }
      if (seed % 7 != 0) {
        apply(commits.population(timeMillis));
      }
      List<Subject> subjects = members.stream().map(each -> new Subject(each, copies)).toList();
      for (int step = 0; step < ADVANCES; step++) {
        subjects.stream().filter(_ -> random.nextInt(5) > 0).forEach(Subject::check);
        if (random.nextInt(10) == 0) {
          subjects.get(random.nextInt(subjects.size())).watched.buildIndexes();
        }
        apply(step == 0 ? commits.population(timeMillis) : commits.next(naive.newest()));
        while (random.nextInt(3) == 0) {
          apply(commits.next(naive.newest()));
        }
      }
      subjects.forEach(Subject::finish);
    }

    private void apply(Commit commit) {
      timeMillis += random.nextInt(400);
      graph.apply(timeMillis, commit);
      naive.apply(timeMillis, commit);
    }

    private final class Subject {
      final Member member;
      final ViewKey key;
      final Watched watched;

      /** Advanced just after the first, to the same snapshot, so that it shares walks. */
      final Watched twin;

      Result last;
      boolean hasEnded;

      Subject(Member member, int copies) {
        this.member = member;
        this.key = planner.key(member);
        this.watched = new Watched(planner, key, graph);
        watched.copies = copies;
        rowViews += watched.view instanceof RowView ? 1 : 0;
        this.twin = new Watched(planner, key, graph);
        watched.budget = random.nextBoolean() ? Long.MAX_VALUE : 1;
        if (random.nextBoolean()) {
          watched.buildIndexes();
        }
      }

      void check() {
        if (hasEnded) {
          return;
        }
        Snapshot snapshot = graph.pinNewest();
        try {
          MemberResult expected = NaiveEvaluator.evaluate(member, naive.newest(), rowLimit);
          Result fresh = Watched.read(planner, key, snapshot);
          assertThat(fresh.toMemberResult()).as("a fresh read").isEqualTo(expected);
          Result live = watched.advanceTo(snapshot);
          assertThat(live.toMemberResult()).as("the live view").isEqualTo(expected);
          assertThat(twin.advanceTo(snapshot).toMemberResult()).as("its twin").isEqualTo(expected);
          if (last != null) {
            checkSuccessor(last, live);
            checkDiff(last, fresh);
          }
          last = live;
        } catch (RuntimeException | Error failure) {
          hasEnded =
              isTight
                  && failure instanceof AbreastException refusal
                  && refusal.failure().code() == ErrorCode.TOO_EXPENSIVE;
          if (!hasEnded) {
            throw new AssertionError(describe(snapshot) + failure, failure);
          }
        }
      }

      void finish() {
        watched.close();
        twin.close();
      }

      private String describe(Snapshot snapshot) {
        return "-DfirstSeed=%d -Dseeds=1 at revision %d%n%s%n%s"
            .formatted(seed, snapshot.revision(), member, planner.explain(key, snapshot));
      }
    }
  }

  /** Checks two results of one view against each other. */
  static void checkSuccessor(Result last, Result live) {
    assertThat(live.equals(last))
        .as("whether the result is the same object")
        .isEqualTo(live.toMemberResult().equals(last.toMemberResult()));
    checkDiff(last, live);
  }

  private static void checkDiff(Result old, Result now) {
    if (old.failure() != null || now.failure() != null) {
      return;
    }
    Diff diff = now.diffFrom(old);
    List<List<Object>> rows = new ArrayList<>(old.rows());
    diff.removed().reversed().forEach(position -> rows.remove((int) position));
    for (int i = 0; i < diff.added().size(); i++) {
      rows.add(diff.addedAt().getInt(i), diff.added().get(i));
    }
    assertThat(rows).as("the old rows with the diff applied").isEqualTo(now.rows());
    assertThat(diff.isEmpty()).as("an empty diff").isEqualTo(old.rows().equals(now.rows()));
  }
}

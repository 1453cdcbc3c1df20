package dev.abreast.graph;

import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomQueries;
import dev.abreast.oracle.Seeds;
import dev.abreast.protocol.RowDigest;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Guards by query and Cypher changes, as the log applies them. */
final class QueriesTest {
  private static final long[] SEEDS = Seeds.of(30).toArray();
  private static final String RUNAWAY =
      "UNWIND range(1, 3000) AS a UNWIND range(1, 3000) AS b RETURN a";

  private Graph voter = new Graph();
  private final Graph replica = new Graph();
  private long now = 1_000_000;

  @Test
  void aGuardSeesTheRowsOrTheErrorThatTheNaiveEvaluatorGives() {
    compareGuards((queries, i) -> i % 10 == 0 ? queries.nextOfTimes() : queries.next(), 1);
  }

  @Test
  void soDoesOneThatSearches() {
    compareGuards(
        (queries, _) ->
            Stream.generate(queries::nextOfPaths)
                .filter(query -> !query.query().contains("CHEAPEST"))
                .findFirst()
                .orElseThrow(),
        5);
  }

  private void compareGuards(BiFunction<RandomQueries, Integer, Member> draw, int longPercent) {
    int withRows = 0;
    int tooExpensive = 0;
    for (long seed : SEEDS) {
      try (Graph graph = new Graph()) {
        NaiveStore model = populate(seed, graph);
        RandomQueries queries = new RandomQueries(seed);
        for (int i = 0; i < 100; i++) {
          Member query = draw.apply(queries, i);
          MemberResult expected =
              NaiveEvaluator.evaluate(query, model.newest().atTime(now += 1000));
          String digest = RowDigest.of(expected instanceof Rows rows ? rows.rows() : List.of());
          Outcome outcome = graph.apply(now, guarded(new Guard.Unchanged("m", query, digest)));
          if (!outcome.equals(Verdicts.NEEDED)) {
            // These two may stop at the first row.
            boolean isEmpty = expected instanceof Rows rows && rows.rows().isEmpty();
            Guard guard = isEmpty ? new Guard.None(query) : new Guard.Some(query);
            assertThat(messageOf(graph.apply(now, guarded(guard))))
                .as("seed %d: %s", seed, guard)
                .isEqualTo(messageOf(outcome));
          }
          String context = "seed " + seed + ": " + query + " gave " + outcome;
          if (outcome.equals(Verdicts.NEEDED)) {
            tooExpensive++;
          } else if (expected instanceof Failure error) {
            assertThat(messageOf(outcome)).as(context).isEqualTo(error.message());
          } else {
            assertThat(outcome).as(context).isInstanceOf(Committed.class);
            withRows += ((Rows) expected).rows().isEmpty() ? 0 : 1;
          }
        }
      }
    }
    assertThat(withRows).isGreaterThan(SEEDS.length * 30);
    assertThat(tooExpensive).isLessThan(SEEDS.length * longPercent);
  }

  /** The twin has other handles, another order of edges, and indexes of its own. */
  @Test
  void votersThatStoreTheSameDataDifferentlyTakeTheSameSteps() {
    for (long seed : SEEDS) {
      try (Graph one = new Graph();
          Graph twin = new Graph()) {
        List<Change> changes = new ArrayList<>();
        NaiveGraph data = populate(seed, null).newest();
        data.vertices()
            .forEach((id, values) ->
                changes.add(new Change.Put(id, Update.setting(new HashMap<>(values)))));
        List<Change> links = new ArrayList<>();
        data.edges()
            .forEach((id, values) ->
                links.add(new Change.Link(id, Update.setting(new HashMap<>(values)))));
        one.apply(now, List.of(encode(changes), encode(links)));
        twin.apply(now, List.of(encode(changes.reversed()), encode(links.reversed())));
        while (!twin.buildIndex(IndexDefinition.ofValues(Name.of("A"), Name.of("n")))) {}
        RandomQueries queries = new RandomQueries(seed);
        for (int i = 0; i < 40; i++) {
          Commit commit =
              new Commit(
                  List.of(new Guard.Some(i % 2 == 0 ? queries.next() : new Member("RETURN 1"))),
                  List.of(cypher(WRITES.get(i / 2 % WRITES.size()))));
          assertThat(twin.apply(now += 100, commit))
              .as("seed %d: %s", seed, commit)
              .isEqualTo(one.apply(now, commit));
          assertThat(Graphs.contents(twin.pinNewest())).isEqualTo(Graphs.contents(one.pinNewest()));
        }
      }
    }
  }

  /** Each depends on the order in which it meets its rows. */
  private static final List<String> WRITES =
      List.of(
          "MATCH (a:A)-[e]->(b) SET a.last = b.id, e.seen = a.last RETURN count(*)",
          "MATCH (a)--(b:B) MERGE (a)-[e:T]-(b) ON CREATE SET e.by = a.id RETURN count(e)",
          "MATCH (a:A) MERGE (c:C {n: coalesce(a.n, 0)}) ON MATCH SET c.by = a.id RETURN c LIMIT 5",
          "MATCH (a:B)-[e:R]->(b) CREATE (a)-[:R {of: e.n}]->(b)",
          "MATCH (a) SET a.n = a.n + a.m",
          "MATCH (c:C) DELETE c",
          "MATCH (c:C {n: 1}) DETACH DELETE c");

  @Test
  void aGuardSeesTheCommitsBeforeItInItsEntry() {
    apply(Commit.of(put(truck(1))));
    byte[] booking =
        CommitCodec.encode(
            new Commit(
                List.of(
                    new Guard.Some(new Member("MATCH (t:Truck) RETURN t")),
                    new Guard.None(new Member("MATCH (:Truck {id: 1})<-[:ON]-(s) RETURN s"))),
                List.of(cypher("MATCH (t:Truck {id: 1}) CREATE (:Shift)-[:ON]->(t)"))));
    List<Outcome> outcomes = applyEntry(List.of(booking, booking));
    assertThat(outcomes)
        .containsExactly(
            new Committed(2, now),
            new Failure(
                ErrorCode.GUARD_FAILED,
                "the query has a row, and must have none",
                1,
                2,
                Failure.NONE));
  }

  @Test
  void plainAndCypherChangesSeeEachOtherAndAreAllOrNone() {
    Change doubling = cypher("MATCH (t:Truck) SET t.km = t.km * 2 RETURN t.km");
    Committed done =
        (Committed)
            apply(
                Commit.of(
                    put(truck(1), "km", 5L),
                    doubling,
                    Graphs.add(truck(1), "km", 1L),
                    doubling,
                    Graphs.add(truck(1), "km", 3L)));
    assertThat(done.results().stream().map(Rows::rows))
        .containsExactly(List.of(List.of(10L)), List.of(List.of(22L)));
    for (Change bad : List.of(Graphs.link(truck(1), "AT", truck(9)), cypher("RETURN 1 / 0"))) {
      assertThat(((Failure) apply(Commit.of(doubling, doubling, bad))).index()).isEqualTo(2);
      assertThat(((Failure) apply(Commit.of(doubling, bad, doubling))).index()).isEqualTo(1);
    }
    assertThat(Graphs.property(replica.pinNewest(), truck(1), "km")).isEqualTo(25L);
  }

  @Test
  void aRetryGetsTheFirstRowsAlsoAfterARestart() throws IOException {
    Commit commit =
        Commit.of(cypher("CREATE (l:Load {due: date('2027-01-05')}) RETURN l, 1.0"))
            .withRetryKey(new RetryKey("w", 1));
    Outcome first = apply(commit);
    assertThat(((Committed) first).results().getFirst().rows()).hasSize(1);
    restart();
    assertThat(apply(commit)).isEqualTo(first);
    assertThat(voter.stats().vertices()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          CREATE (:Truck {id: 1})                                   | QUERY_FAILED  | exists
          CREATE (:Truck {id: 1.5})                                 | QUERY_FAILED  | string or an integer
          MATCH (t:Truck {id: 1}) SET t.id = 3                      | QUERY_FAILED  | cannot change
          MATCH (t:Truck {id: 1}) DELETE t                          | QUERY_FAILED  | still has edges
          MATCH (t:Truck {id: 1})-->(o) DELETE t DELETE o           | QUERY_FAILED  | still has edges
          MATCH (t)-[r]->() DELETE t WITH r LIMIT 0 DELETE r        | QUERY_FAILED  | still has edges
          MATCH (t:Truck {id: 1}) DETACH DELETE t SET t.x = 1       | QUERY_FAILED  | has deleted
          MATCH (t:Truck) DETACH DELETE t MERGE (:Truck {id: 1})    | QUERY_FAILED  | later change
          MATCH (t:Truck {id: 1}) SET t.x = {a: 1}                  | BAD_VALUE     | must be a boolean
          UNWIND range(1, 100000) AS i CREATE (:Load {id: i})       | TOO_EXPENSIVE | steps
          """)
  void aRefusedStatementChangesNothing(String statement, ErrorCode code, String words) {
    apply(Commit.of(put(truck(1)), put(truck(2)), Graphs.link(truck(1), "TOWS", truck(2))));
    NaiveGraph before = Graphs.contents(voter.pinNewest());
    Failure failure = (Failure) apply(Commit.of(cypher(statement)));
    assertThat(failure.code()).isEqualTo(code);
    assertThat(failure.message()).contains(words);
    apply(Commit.of());
    assertThat(Graphs.contents(voter.pinNewest()).vertices()).isEqualTo(before.vertices());
    assertThat(Graphs.contents(voter.pinNewest()).edges()).isEqualTo(before.edges());
  }

  @ParameterizedTest
  @CsvSource({"DELETE r, 1", "WITH r DELETE r, 1", "DETACH DELETE o, 0"})
  void aVertexMayBeDeletedBeforeItsEdges(String rest, long verticesLeft) {
    apply(Commit.of(put(truck(1)), put(truck(2)), Graphs.link(truck(1), "TOWS", truck(2))));
    assertThat(apply(Commit.of(cypher("MATCH (t)-[r]->(o) DELETE t " + rest))))
        .isInstanceOf(Committed.class);
    assertThat(voter.stats().vertices()).isEqualTo(verticesLeft);
    assertThat(voter.stats().edges()).isZero();
  }

  @Test
  void theActionsOfAMergeSeeItsPath() {
    Change merge =
        cypher(
            "MERGE p = (t:Truck {id: 1})-[:TOWS]->(:Truck {id: 2}) ON CREATE SET t.n = length(p)"
                + " ON MATCH SET t.n = size(nodes(p)) RETURN t.n, length(p)");
    for (long n = 1; n <= 2; n++) {
      assertThat(((Committed) apply(Commit.of(merge))).results().getFirst().rows())
          .containsExactly(List.of(n, 1L));
    }
  }

  @Test
  void aGuardMayNotWriteAndAFaultyQueryNeverReachesTheLog() {
    assertThatThrownBy(() ->
            CommitCodec.encode(guarded(new Guard.None(new Member("CREATE (t:Truck) RETURN t")))))
        .hasMessageContaining("only read");
    assertThatThrownBy(() -> encode(List.of(cypher("CREATE (:Truck {id: $id})"))))
        .hasMessageContaining("$id");
  }

  /** A retry reads the rows back from their JSON, so any that can't be read must be refused. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "'\\uD83D\\uDE00'",
        "split('\\U0001F600', '')",
        "replace('\\U0001F600', '', '-')",
        "reduce(a = [], i IN range(1, 63) | [a])",
        "{`$int`: 'x', b: 1}",
        "{`$int`: 'x'}",
        "[0.0 / 0.0, datetime('-999999999-01-02T00:00+18:00')]"
      })
  void aRetryOfAnOddResultGetsTheFirstOutcome(String value) {
    Commit commit = Commit.of(cypher("RETURN " + value)).withRetryKey(new RetryKey("w", 1));
    Outcome first = apply(commit);
    assertThat(apply(commit)).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\\uD83D", "\\uDE00\\uD83D", "a\\U0000DE00"})
  void halfOfASurrogatePairNeverReachesTheLog(String text) {
    assertThatThrownBy(() -> encode(List.of(cypher("RETURN '" + text + "'"))))
        .hasMessageContaining("half of a surrogate pair");
  }

  @Test
  void queriesWaitForTheSecondLevel() {
    try (Graph old = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE)) {
      assertThat(old.apply(now, guarded(new Guard.Some(new Member("RETURN 1")))))
          .isEqualTo(OutcomeCodec.LEVEL_TOO_LOW);
      assertThat(old.apply(now, Commit.of(cypher("CREATE (:Truck)"))))
          .isEqualTo(OutcomeCodec.LEVEL_TOO_LOW);
    }
  }

  @Test
  void longQueriesGetOnlyAShareOfTheLogAndShortOnesPass() throws IOException {
    Commit runaway = Commit.of(cypher(RUNAWAY));
    Commit medium =
        Commit.of(cypher("UNWIND range(1, 4000) AS a RETURN count(a)"))
            .withRetryKey(new RetryKey("w", 1));
    assertThat(code(apply(runaway))).isEqualTo(ErrorCode.TOO_EXPENSIVE);
    restart();
    assertThat(code(apply(runaway))).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(apply(guarded(new Guard.Some(new Member("RETURN 1")))))
        .isInstanceOf(Committed.class);
    Failure wait = (Failure) apply(medium);
    assertThat(wait.code()).isEqualTo(ErrorCode.OVERLOADED);
    now += wait.retryAfterMillis();
    assertThat(apply(medium)).isInstanceOf(Committed.class);
  }

  /** Each would build millions of elements, or fail for its size, if it were called. */
  @ParameterizedTest
  @ValueSource(strings = {"range(1, 3000000)", "replace(s, '', s)"})
  void aHugeValueIsPaidForBeforeItIsBuilt(String value) {
    String statement =
        "WITH reduce(s = 'a', i IN range(1, 13) | s + s) AS s RETURN size(" + value + ")";
    assertThat(code(apply(Commit.of(cypher(statement))))).isEqualTo(ErrorCode.TOO_EXPENSIVE);
  }

  @Test
  void verdictsCountOnlyAtTheirRevision() {
    Guard.ByQuery slow = new Guard.None(new Member(RUNAWAY));
    Guard.ByQuery screen =
        new Guard.Unchanged("m", new Member("RETURN $x", Map.of("x", 1L)), "7".repeat(64));
    List<Guard> guards =
        List.of(
            slow,
            new Guard.Absent(new EdgePattern(truck(1), "AT", null)),
            screen,
            new Guard.Absent(truck(1)));
    byte[] plain =
        CommitCodec.encode(
            new Commit(guards, List.of(put(truck(1)))).withRetryKey(new RetryKey("w", 1, 0)));
    byte[] commit = CommitFormat.withOrigin(plain, 5, 1);
    assertThat(Verdicts.guardsOf(commit)).containsExactly(slow, screen);
    assertThat(Verdicts.contentOf(commit)).isEqualTo(Verdicts.contentOf(plain));

    Verdicts atZero = new Verdicts(0, Arrays.asList(null, null));
    assertThat(applyEntry(List.of(commit, encode(List.of()), atZero.addTo(plain))))
        .containsExactly(Verdicts.NEEDED, new Committed(1, now), Verdicts.NEEDED);
    byte[] decided =
        new Verdicts(1, atZero.objections()).addTo(CommitFormat.withOrigin(plain, 5, 2));
    assertThat(applyEntry(List.of(decided, plain))).containsOnly(new Committed(2, now));

    Failure changed = Verdicts.objection(screen, new Rows(List.of("x"), List.of()));
    byte[] refused =
        new Verdicts(2, Arrays.asList(null, changed))
            .addTo(CommitCodec.encode(new Commit(guards, List.of())));
    assertThat(applyEntry(List.of(refused)))
        .containsExactly(
            new Failure(
                ErrorCode.GUARD_FAILED, "the member \"m\" has changed", 2, 2, Failure.NONE));
  }

  @Test
  void aLookUpByPropertyCostsItsMatchesAndSeesEveryEarlierWrite() throws IOException {
    List<Change> fleet = new ArrayList<>();
    for (long id = 0; id < Scale.of(210_000, 30); id++) {
      fleet.add(put(truck(id), "plate", id));
    }
    apply(new Commit(List.of(), fleet));
    Commit count =
        Commit.of(put(truck(8), "plate", 7L), cypher("MATCH (t:Truck {plate: 7.0}) RETURN t.id"));
    assertThat(code(apply(count))).isEqualTo(ErrorCode.OVERLOADED);
    now += 1000;
    restart();
    // The index is finished between two commits of one entry.
    Outcome outcome =
        applyEntry(
                List.of(
                    encode(List.of(put(truck(9), "plate", 7L), put(truck(7), "plate", 0L))),
                    CommitCodec.encode(count)))
            .getLast();
    assertThat(((Committed) outcome).results().getFirst().rows())
        .containsExactly(List.of(8L), List.of(9L));

    now += 1000;
    restart();
    outcome =
        apply(
            Commit.of(
                cypher(
                    "UNWIND [-1, -2, -1, 9, 9] AS p MERGE (t:Truck {plate: p}) RETURN count(DISTINCT t)")));
    assertThat(((Committed) outcome).results().getFirst().rows()).containsExactly(List.of(3L));
  }

  /** The index still lists them all under their old value, which took minutes to pass over. */
  @Test
  @Timeout(60)
  void lookUpsOfAValueThatTheCommitHasJustReplacedStayCheap() {
    List<Change> idle = new ArrayList<>();
    List<Change> busy = new ArrayList<>();
    for (long id = 0; id < Scale.of(150_000, 20); id++) {
      idle.add(put(truck(id), "status", "idle"));
      busy.add(put(truck(id), "status", "busy"));
    }
    apply(new Commit(List.of(), idle));
    apply(Commit.of(cypher("MATCH (t:Truck {status: 'lost'}) RETURN t")));
    now += 1000;
    busy.add(cypher("MATCH (t:Truck {status: 'idle'}) RETURN count(t)"));
    busy.add(put(truck(3), "status", "idle"));
    long times = Scale.of(50_000, 500);
    busy.add(
        cypher(
            "UNWIND range(1, "
                + times
                + ") AS i MATCH (t:Truck {status: 'idle'}) RETURN count(t)"));
    assertThat(((Committed) apply(new Commit(List.of(), busy))).results().stream().map(Rows::rows))
        .containsExactly(List.of(List.of(0L)), List.of(List.of(times)));
  }

  @Test
  void commitsGetNoIndexThatTheLimitHasNoRoomFor() {
    List<Change> fleet = new ArrayList<>();
    for (long id = 0; id < Scale.of(1000, 20); id++) {
      fleet.add(put(truck(id), "plate", id));
    }
    apply(new Commit(List.of(), fleet));
    Commit lookUp = Commit.of(cypher("MATCH (t:Truck {plate: 7}) RETURN t.id"));
    for (int indexes = 0; indexes <= 1; indexes++) {
      long limitBytes = voter.stats().sizeBytes() * (1 + indexes);
      voter.apply(new Stamp(voter.level(), now, now, limitBytes), List.of(), () -> {});
      assertThat(((Committed) apply(lookUp)).results().getFirst().rows())
          .containsExactly(List.of(7L));
      assertThat(voter.stats().indexes()).isEqualTo(indexes);
    }
  }

  /** A random graph, which is also put into {@code graph}. */
  private NaiveStore populate(long seed, @Nullable Graph graph) {
    NaiveStore model = new NaiveStore();
    RandomCommits commits = new RandomCommits(seed, true);
    commits = seed % 2 == 0 ? commits.withSeveralLabels() : commits;
    for (int i = 0; i < 10; i++) {
      Commit commit = i == 0 ? commits.population(now) : commits.next(model.newest());
      model.apply(now, commit);
      if (graph != null) {
        graph.apply(now, commit);
      }
    }
    return model;
  }

  private Outcome apply(Commit commit) {
    return applyEntry(List.of(CommitCodec.encode(commit))).getFirst();
  }

  /** The replica checks the block's digest. */
  private List<Outcome> applyEntry(List<byte[]> commits) {
    Applied applied = voter.apply(now, commits);
    if (applied.block() != null) {
      replica.replay(applied.block());
    }
    return applied.outcomes();
  }

  @Test
  void aVoterThatHasLoadedTheGraphBuildsTheIndexesOfItsQueries() throws IOException {
    apply(Commit.of(cypher("UNWIND range(1, 70) AS i CREATE (:Item {id: i, code: i})")));
    Commit lookUp = Commit.of(cypher("MATCH (i:Item {code: 5}) SET i.seen = true"));
    while (apply(lookUp) instanceof Failure) {
      now += 1000;
    }
    restart();
    voter.buildQueryIndexes();
    IndexDefinition byCode = IndexDefinition.ofValues(Name.of("Item"), Name.of("code"));
    assertThat(voter.pinNewest().indexes().has(byCode)).isTrue();
  }

  private void restart() throws IOException {
    voter = Graphs.load(Graphs.bytes(voter.checkpoint(true)), GraphOptions.DEFAULT);
  }

  private static String messageOf(Outcome outcome) {
    return outcome instanceof Failure failure ? failure.message() : "";
  }

  private static ErrorCode code(Outcome outcome) {
    return ((Failure) outcome).code();
  }

  private static byte[] encode(List<Change> changes) {
    return CommitCodec.encode(new Commit(List.of(), changes));
  }

  private static Commit guarded(Guard guard) {
    return new Commit(List.of(guard), List.of());
  }

  private static Change cypher(String statement) {
    return new Change.Cypher(new Member(statement));
  }
}

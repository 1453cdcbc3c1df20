package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.Seeds;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * A statement must take the rows that the naive evaluator gives for the same read, in that order,
 * and fail as that does. An even seed has a label that is too small for an index, and an odd one a
 * larger label. {@code -Dseed=7} runs one seed, and {@code -Dseeds=500 -DfirstSeed=1000} many.
 */
final class WritesAtSizeTest {
  private static final int ROUNDS = 150;

  private static final Policies POLICIES =
      new Policies(Map.of("A", "this.tenant = $auth.tenant"), Map.of());

  /** Each binds a and b. The vertex x is new. */
  private static final List<String> MATCHES =
      List.of(
          "MATCH (a:A) WHERE ? WITH *, 0 AS b",
          "MATCH (a:A) WHERE ? AND ? WITH *, 0 AS b",
          "MATCH (a:A {k: $i}) WHERE ? WITH *, a.n AS b",
          "MATCH (a:A) WHERE a.k IN [$i, 0] AND ? WITH *, a = x AS b",
          "MATCH (a:A) WHERE ? WITH *, 100 / a.n AS b",
          "MATCH (a:A) WHERE ? WITH *, a {.k, .n} AS b WHERE ?",
          "MATCH (a:A)-[:R]-(b) WHERE ?",
          "MATCH (a:A) WHERE ? OPTIONAL MATCH (a)-[:R]->(b) WHERE ?",
          "MATCH (a:A) WHERE ? UNWIND [2, 1] AS b",
          "MATCH (a:A), (b:A {k: $i}) WHERE ? AND b.n > 90");

  private static final List<String> CONDITIONS =
      List.of(
          "a.n > $j",
          "a.n <= $j",
          "$j < a.n < $j + 9",
          "a.name STARTS WITH 'n1'",
          "a.n IS NOT NULL",
          "a.n IS NULL",
          "a.k = $i",
          "a.done",
          "NOT a.done",
          "(a.done OR a.n < $j)",
          "NOT coalesce(a.done, false)",
          "(a.n IS NULL OR a.n < 100 / $i)",
          "(a.n > 5 OR a.k IN $list)",
          "a.n % 2 = 0",
          "NOT EXISTS { (a)-[:R]->(c) WHERE c.done }",
          "a <> x",
          "a IN [x]");

  private static final List<String> COLUMNS = List.of("a, b", "a, b", "b, a");

  private static final List<String> ORDERS =
      List.of("", "", "", "ORDER BY a.n", "ORDER BY a.k DESC", "ORDER BY a.id", "ORDER BY x");

  private static final List<String> SLICES =
      List.of("LIMIT 1", "LIMIT 4", "SKIP 3 LIMIT 3", "SKIP $j LIMIT 5", "LIMIT $i", "LIMIT 900");

  /** Returns the ids in the order in which their rows were written. */
  private static final String NUMBERING =
      """
      MERGE (t:Turn {id: 0}) CREATE (s:Seen) SET t.n = coalesce(t.n, 0) + 1, s.place = t.n
      WITH a, s, s.place AS place DELETE s RETURN a.id ORDER BY place
      """;

  @AutoClose private final Statements store = new Statements();
  private final NaiveStore model = new NaiveStore();

  static LongStream seeds() {
    return Seeds.of(8);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aStatementTakesTheRowsOfItsRead(long seed) {
    var random = new SplittableRandom(seed);
    int size = populate(seed, random);
    int withRows = 0;
    for (int round = 0; round < ROUNDS; round++) {
      withRows += compare(size, random) ? 1 : 0;
    }
    assertThat(withRows).isGreaterThan(ROUNDS / 10);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void anImportFindsWhatItHasCreated(long seed) {
    var random = new SplittableRandom(seed);
    populate(seed, random);
    Set<List<String>> pairs = new HashSet<>();
    for (int round = 0; round < 4; round++) {
      List<List<String>> rows = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        int names = 3 * round + 3;
        rows.add(List.of("p" + random.nextInt(names), "p" + random.nextInt(names)));
      }
      pairs.addAll(rows);
      String merge =
          """
          UNWIND $rows AS row MERGE (a:A {name: row[0]}) MERGE (b:A {name: row[1]})
          MERGE (a)-[:KNOWS]->(b) SET a.tenant = $auth.tenant, b.tenant = $auth.tenant
          """;
      Member member = new Member(merge, Map.of("rows", rows, "auth.tenant", 0L));
      assertThat(run(under(round % 2 == 1, member))).isInstanceOf(Committed.class);
      assertThat(store.run("MATCH (a)-[:KNOWS]->(b) RETURN [a.name, b.name]"))
          .containsExactlyInAnyOrderElementsOf(pairs);
    }
  }

  /** Runs a random statement, and returns whether it took any row. */
  private boolean compare(long newId, SplittableRandom random) {
    long i = random.nextLong(3);
    long j = random.nextLong(100);
    Object list = random.nextInt(5) == 0 ? "no list" : List.of(i);
    Map<String, Object> params =
        Map.of("i", i, "j", j, "id", newId, "list", list, "auth.tenant", 0L);
    String choice = match(random);
    String columns = "a, b";
    if (random.nextInt(5) > 0) {
      columns = any(COLUMNS, random);
      choice += " WITH %s %s %s".formatted(columns, any(ORDERS, random), any(SLICES, random));
    }
    boolean hasPolicy = random.nextInt(4) == 0;
    String read = "MATCH (x:A {id: $id}) %s RETURN %s, a.id".formatted(choice, columns);
    String write =
        "CREATE (x:A {id: $id, k: $i, n: $j, tenant: 0}) WITH x %s %s".formatted(choice, NUMBERING);

    var created = new VertexId("A", newId);
    model.apply(
        0,
        Commit.of(new Change.Put(created, Update.setting(Map.of("k", i, "n", j, "tenant", 0L)))));
    MemberResult expected =
        NaiveEvaluator.evaluate(under(hasPolicy, new Member(read, params)), model.newest());
    Member statement = under(hasPolicy, new Member(write, params));
    Outcome outcome = run(statement);
    apply(List.of(new Change.Delete(created)));

    assertThat(outcome instanceof Failure failure ? failure.message() : Statements.column(outcome))
        .as("%s", statement)
        .isEqualTo(
            expected instanceof Rows rows
                ? rows.rows().stream().map(List::getLast).toList()
                : ((Failure) expected).message());
    return expected instanceof Rows rows && !rows.rows().isEmpty();
  }

  private static String match(SplittableRandom random) {
    String match = any(MATCHES, random);
    for (int at; (at = match.indexOf('?')) >= 0; ) {
      match = match.substring(0, at) + any(CONDITIONS, random) + match.substring(at + 1);
    }
    return match;
  }

  private static Member under(boolean hasPolicy, Member member) {
    return hasPolicy ? POLICIES.applyTo(member, Policies.Use.NAMED) : member;
  }

  private Outcome run(Member statement) {
    return store.commit(Commit.of(new Change.Cypher(statement)));
  }

  /** Returns how many vertices it made. Some have the label as a further one. */
  private int populate(long seed, SplittableRandom random) {
    int size = seed % 2 == 0 ? 30 : 160;
    long oddFlag = random.nextBoolean() ? random.nextLong(size) : -1;
    List<VertexId> ids = new ArrayList<>();
    List<Change> changes = new ArrayList<>();
    for (long id = 0; id < size; id++) {
      Map<String, Object> properties = new HashMap<>();
      properties.put("k", random.nextLong(3));
      properties.put("tenant", random.nextLong(2));
      properties.put("name", "n" + random.nextInt(30));
      if (random.nextInt(8) > 0) {
        properties.put("n", random.nextLong(100));
        properties.put("done", id == oddFlag ? "yes" : random.nextBoolean());
      }
      Update update = Update.setting(properties);
      boolean isFurther = random.nextInt(12) == 0;
      ids.add(new VertexId(isFurther ? any(List.of("0", "B"), random) : "A", id));
      changes.add(
          new Change.Put(ids.getLast(), isFurther ? update.addingLabels(List.of("A")) : update));
      changes.add(new Change.Link(new EdgeId(any(ids, random), "R", ids.getLast()), Update.NONE));
    }
    apply(changes);
    return size;
  }

  private void apply(List<Change> changes) {
    Commit commit = new Commit(List.of(), changes);
    assertThat(model.apply(0, commit)).isInstanceOf(Committed.class);
    assertThat(store.commit(commit)).isInstanceOf(Committed.class);
  }

  private static <T> T any(List<T> some, SplittableRandom random) {
    return some.get(random.nextInt(some.size()));
  }
}

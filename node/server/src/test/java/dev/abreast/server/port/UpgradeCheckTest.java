package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Point;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.server.access.Grant;
import dev.abreast.server.access.Role;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits go through an upgraded node into the log of an older feature level. */
class UpgradeCheckTest {
  private static final Grant CONSOLE =
      new Grant(Role.CONSOLE, "ann", new Caller(Map.of("carrier", "bolt"), true), Long.MAX_VALUE);
  private static final Change CALL = new Change.Cypher(Member.named("write", Map.of("n", 1L)));
  private static final RetryKey KEY = new RetryKey("w", 1);

  @AutoClose private final Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.TWO);
  private int levelAsks;

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          2 @ MATCH (a)-->(b) WHERE a <> b AND a.n < b.n AND 0 <= $n < $n + 1 RETURN a
          2 @ MATCH (t:Truck {id: $n})<-[:ON]-(l) WITH t, sum(l.kg) AS kg, count(l) AS k WHERE kg > k RETURN t.id ORDER BY t.id LIMIT 1
          2 @ MATCH (t:Truck) WHERE NOT EXISTS { (t)-->(:Load) } OPTIONAL MATCH (t)-[:AT]->(d) RETURN DISTINCT d.search
          2 @ UNWIND [1, 2] AS i MATCH (t:Truck {id: i})-[:TO*1..2]->() RETURN collect(t.id) AS ids
          2 @ MATCH (t:Truck {id: $n}) MATCH (t)<-[:ON]-(l) RETURN l.id ORDER BY l.due LIMIT 5
          2 @ MATCH (l:Load) WHERE l.carrier = toLower($auth.carrier) AND l.price >= $n RETURN l.id
          2 @ MATCH (:User {id: $auth.sub})-[:OWNS]->(l:Load {id: $n}) RETURN l.id
          2 @ MATCH (l:Load) WHERE any(g IN $auth.grants WHERE g.carrier = l.carrier) RETURN l.id
          3 @ MATCH (a)-->(b) WHERE a < b RETURN a
          3 @ MATCH (a)-->(b) WHERE [a, 1] >= [b, 1] RETURN a
          3 @ MATCH (a)-->(b) WITH [a, 0][0] AS x, [b, 0][0] AS y WHERE x < y RETURN 1
          3 @ MATCH (a:A) WITH collect(a) AS some WHERE any(x IN some WHERE x > head(some)) RETURN 1
          3 @ MATCH (a)-->(b) WHERE properties(a) < properties(b) RETURN 1
          3 @ MATCH (a:A) WHERE a.at < datetime.truncate('day', a.due) RETURN 1
          5 @ MATCH (l:Load) WHERE l.carrier = $auth.carrier AND l.price / $n > 1 RETURN l.id
          7 @ MATCH (l:Load) WHERE toLower(l.carrier) = $auth.carrier AND l.price >= $n RETURN l.id
          7 @ MATCH (l:Load) WHERE any(g IN $auth.grants WHERE g = l.level + 1) RETURN l.id
          7 @ MATCH (t:Truck) WHERE EXISTS { (t)-->(l) WHERE trim(l.carrier) = $auth.carrier } RETURN 1
          7 @ MATCH (n:N) CALL (n) { MATCH (n)-->() WITH *, count(*) AS k RETURN k } RETURN n.id
          8 @ MATCH (a:Account) WHERE SEARCH(a.name, 'ulm') RETURN 1
          """)
  void aGuardWaitsForTheFirstLevelThatDecidesItAsAReadDoes(int needed, String query) {
    define(new Commit(List.of(new Guard.None(new Member(query))), List.of()));
    for (int level = 2; level <= FeatureLevel.NEWEST.number(); level++) {
      graph.raiseLevel(FeatureLevel.of(level));
      Commit call = Commit.of(CALL).withRetryKey(new RetryKey("w", level));
      assertThat(waits(send(graph, CONSOLE, call))).as("level " + level).isEqualTo(level < needed);
    }
    assertThat(levelAsks).as("each refusal asks whether the level has risen").isEqualTo(needed - 2);
  }

  @Test
  void aCommitThatWaitsAppliesNothingAndItsRetryAppliesOnce() {
    graph.raiseLevel(FeatureLevel.SEVEN);
    Commit commit = statement("CREATE (:A {found: search('Zora Ulm', 'ulm')})", Map.of());
    assertThat(waits(send(commit))).isTrue();
    assertThat(graph.revision()).isZero();
    assertThatThrownBy(() -> send(Commit.of(commit.changes().getFirst())))
        .hasMessageContaining("must wait");

    graph.raiseLevel(FeatureLevel.EIGHT);
    assertThat(send(commit)).isInstanceOf(Committed.class).isEqualTo(send(commit));
  }

  @Test
  void theResendOfWhatAnOlderNodeLetInGetsItsOutcome() {
    Guard guard = new Guard.None(new Member("MATCH (a)-->(b) WHERE a < b RETURN a"));
    Commit commit = new Commit(List.of(guard), List.of()).withRetryKey(KEY);
    Outcome first = graph.apply(0, commit);
    assertThat(send(commit)).isInstanceOf(Committed.class).isEqualTo(first);
  }

  @Test
  void aConsolesWriteWaitsForALevelThatObeysTheStoredPolicies() {
    graph.raiseLevel(FeatureLevel.SIX);
    define(Commit.of());
    Definition policy = new Definition.Policy(false, "Load", "false");
    graph.apply(0, List.of(CommitCodec.defining(Map.of("none", policy), false)));
    assertThat(waits(send(graph, CONSOLE, Commit.of(CALL).withRetryKey(KEY)))).isTrue();
  }

  @Test
  void atLevelTwoOnlyAStatementThatOutgrowsTheHeapWaits() {
    graph.apply(new Stamp(FeatureLevel.TWO, 0, 0, 1L << 30, 32 << 20), List.of(), () -> {});
    String text =
        "UNWIND $ids AS id WITH id, [other IN $ids | {peer: other}] AS peers MERGE (t:Truck {id: id}) SET t.peers = size(peers)";
    List<Long> ids = LongStream.range(0, 1000).boxed().toList();
    assertThat(waits(send(statement(text, Map.of("ids", ids))))).isTrue();
    assertThat(send(statement(text, Map.of("ids", ids.subList(0, 60)))))
        .isInstanceOf(Committed.class);
    String product =
        "MATCH (a:Truck), (b:Truck), (c:Truck) WITH a, {b: b, c: c} AS m SET a.n = m.b.id";
    assertThat(waits(send(statement(product, Map.of()).withRetryKey(new RetryKey("w", 2)))))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (t:Truck {plate: 7}) SET t.seen = true",
        "UNWIND range(1, 500) AS p MERGE (t:Truck {plate: p}) SET t.seen = true",
        "MATCH (t:Truck) WHERE t.plate IN [1, 2] DETACH DELETE t"
      })
  void atLevelTwoAStatementDoesNotWaitBecauseThisNodeLacksItsIndex(String text) {
    graph.apply(new Stamp(FeatureLevel.TWO, 0, 0, 1L << 30, 32 << 20), List.of(), () -> {});
    List<Change> trucks = new ArrayList<>();
    for (long id = 0; id < 90_000; id++) {
      trucks.add(new Change.Put(new VertexId("Truck", id), Update.setting(Map.of("plate", id))));
    }
    graph.apply(0, new Commit(List.of(), trucks));
    Commit commit = statement(text, Map.of());
    assertThat(encode(graph, Grant.UNRESTRICTED, commit).bytes())
        .isEqualTo(CommitCodec.encode(commit));
  }

  @Test
  void aReplicaWithAnEmptyGraphLeavesTheLevelToTheLog() {
    graph.raiseLevel(FeatureLevel.SEVEN);
    Commit commit = statement("CREATE (:A {found: search('Zora Ulm', 'ulm')})", Map.of());
    try (Graph empty = new Graph()) {
      assertThat(waits(send(empty, Grant.UNRESTRICTED, commit))).isTrue();
      assertThat(send(empty, Grant.UNRESTRICTED, Commit.of())).isInstanceOf(Committed.class);
      graph.raiseLevel(FeatureLevel.EIGHT);
      assertThat(send(empty, Grant.UNRESTRICTED, commit))
          .isInstanceOf(Committed.class)
          .isEqualTo(send(commit));
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 6, 8})
  void aConsolesWriteThatALoadOvertakesAppliesNothing(int level) {
    graph.raiseLevel(FeatureLevel.of(level));
    Change create = new Change.Cypher(new Member("CREATE (:Booking)"));
    define(new Commit(List.of(new Guard.Some(new Member("RETURN 1"))), List.of(create)));
    CommitEncoder late = encode(graph, CONSOLE, Commit.of(CALL));
    graph.apply(0, Commit.of(new Change.Put(HalfLoaded.MARK, Update.NONE)));
    assertThat(send(late).toString()).contains(HalfLoaded.REFUSAL.message());

    graph.apply(0, Commit.of(new Change.Delete(HalfLoaded.MARK)));
    assertThat(graph.stats().vertices()).isZero();
    assertThat(send(graph, CONSOLE, Commit.of(CALL))).isInstanceOf(Committed.class);
  }

  @Test
  void aTinyDoubleHasTheHashOfItsLevelsReleaseAndIsKnownAtTheNext() {
    List<Double> tiny = List.of(Double.MIN_VALUE, -2 * Double.MIN_VALUE, 20 * Double.MIN_VALUE);
    Commit commit = statement("CREATE (:A {n: $n})", Map.of("n", tiny));
    Bytes old = new Bytes().write(new byte[] {0, 0, 0, 0, 1, 0}, 0, 6);
    old.writeSized("CREATE (:A {n: $n})".getBytes(StandardCharsets.UTF_8));
    old.writeSized("{\"n\":[4.9E-324,-9.9E-324,9.9E-323]}".getBytes(StandardCharsets.UTF_8));
    graph.raiseLevel(FeatureLevel.SEVEN);
    assertThat(CommitFormat.hashOf(encode(graph, Grant.UNRESTRICTED, commit).bytes()))
        .isEqualTo(old.hash());
    Outcome first = send(commit);

    graph.raiseLevel(FeatureLevel.EIGHT);
    assertThat(encode(graph, Grant.UNRESTRICTED, commit).bytes())
        .isEqualTo(CommitCodec.encode(commit));
    assertThat(send(commit)).isInstanceOf(Committed.class).isEqualTo(first);
    assertThat(send(statement("CREATE (:A {n: $n})", Map.of("n", tiny.reversed()))).toString())
        .contains("for another commit");
  }

  @Test
  void aPointWithATinyCoordinateHasTheHashOfItsLevelsRelease() {
    Point place = new Point(false, Double.MIN_VALUE, 1, null);
    Commit commit = statement("CREATE (:A {n: $n})", Map.of("n", place));
    graph.raiseLevel(FeatureLevel.SEVEN);
    assertThat(CommitFormat.hashOf(encode(graph, Grant.UNRESTRICTED, commit).bytes()))
        .isNotEqualTo(CommitFormat.hashOf(CommitCodec.encode(commit)));
    Outcome first = send(commit);

    graph.raiseLevel(FeatureLevel.EIGHT);
    assertThat(send(commit)).isInstanceOf(Committed.class).isEqualTo(first);
  }

  private static Commit statement(String text, Map<String, @Nullable Object> params) {
    return Commit.of(new Change.Cypher(new Member(text).withParams(params))).withRetryKey(KEY);
  }

  private void define(Commit write) {
    Definition definition = new Definition.Write(write, true).marked();
    graph.apply(0, List.of(CommitCodec.defining(Map.of("write", definition), true)));
  }

  private static boolean waits(Outcome outcome) {
    return outcome instanceof Failure failure
        && failure.code() == ErrorCode.OVERLOADED
        && failure.message().contains("finish the upgrade");
  }

  private CommitEncoder encode(Graph node, Grant grant, Commit commit) {
    var encoder = new CommitEncoder(new CommitCodec(), grant, node, () -> levelAsks++);
    commit.changes().forEach(encoder::add);
    return encoder.finish(
        new Commit(commit.guards(), List.of(), commit.retryKey(), commit.deadlineMillis(), null));
  }

  private Outcome send(Commit commit) {
    return send(graph, Grant.UNRESTRICTED, commit);
  }

  private Outcome send(Graph node, Grant grant, Commit commit) {
    return send(encode(node, grant, commit));
  }

  private Outcome send(CommitEncoder encoder) {
    Outcome outcome = graph.apply(0, List.of(encoder.bytes())).outcomes().getFirst();
    byte[] respelled = encoder.respelledAfter(outcome);
    return encoder.disclose(
        respelled == null ? outcome : graph.apply(0, List.of(respelled)).outcomes().getFirst());
  }
}

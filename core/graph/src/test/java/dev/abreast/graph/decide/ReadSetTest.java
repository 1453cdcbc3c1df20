package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.apply.QueryShare;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomQueries;
import dev.abreast.transaction.Program;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change that shares no key with a decision must leave that decision as it is. */
final class ReadSetTest {
  private static final int ROUNDS = 24;
  private static final int COMMITS = 30;
  private static final int CHANGES = 12;

  private static final List<String> PATTERNS =
      List.of(
          "MATCH (v:A {id: $i})-[r]-(w)",
          "MATCH (v:B {id: $i})-[r]->(w {n: $j})",
          "MATCH (v:A {id: $i})<-[r {n: $j}]-(w)",
          "MATCH (v:C {id: $i})-[r]->(w:B) WHERE w.id + 0 = $j",
          "MATCH (v:B {id: $i})<-[r]-(w:A) WHERE w.id + 0 = $j",
          "MATCH (v:A {id: $i})-[r]->(w) WHERE NOT EXISTS { (w)-->(:C {n: $j}) }");

  private static final List<String> ENDINGS =
      List.of(
          "DETACH DELETE v",
          "DELETE r, w",
          "DETACH DELETE w WITH v MATCH (v)--(x) RETURN x",
          "SET r.n = $j, w.n = w.n + 1",
          "WITH v, r, w ORDER BY w.n, r.n LIMIT 1 DELETE r CREATE (v)-[s:R]->(w) RETURN s",
          "MERGE (x:C {id: $j}) MERGE (w)-[s:S]->(x) ON MATCH SET s.n = v.n");

  @AutoClose private final Graph graph = new Graph();
  private final NaiveStore model = new NaiveStore();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void aDecisionRestsOnlyOnItsKeys(long seed) {
    var random = new SplittableRandom(seed);
    var queries = new RandomQueries(seed, false);
    var changes =
        seed % 2 == 0 ? new RandomCommits(seed).withSeveralLabels() : new RandomCommits(seed);
    int compared = 0;
    for (int round = 0; round < ROUNDS; round++) {
      if (round % 4 == 0) {
        apply(changes.population(0));
      }
      List<Commit> commits = Stream.generate(() -> next(random, queries)).limit(COMMITS).toList();
      List<Ruling> before = commits.stream().map(this::decide).toList();
      for (int i = 0; i < CHANGES; i++) {
        for (Change change : changes.next(model.newest()).changes()) {
          apply(Commit.of(change));
          List<Ruling> after = commits.stream().map(this::decide).toList();
          for (int at = 0; at < COMMITS; at++) {
            if (isUntouched(before.get(at), change) && isWhole(after.get(at))) {
              compared++;
              assertThat(after.get(at).logged())
                  .as("%s after %s", commits.get(at), change)
                  .isEqualTo(before.get(at).logged());
            }
          }
          before = after;
        }
      }
    }
    assertThat(compared).isGreaterThan(ROUNDS * COMMITS * CHANGES / 4);
  }

  private void addHub() {
    graph.apply(
        0,
        Commit.of(
            new Change.Cypher(
                new Member(
                    "CREATE (h:Hub {id: 1}) FOREACH (i IN range(1, 500) | CREATE (h)-[:R]->(:N {id: i}))"))));
  }

  @ParameterizedTest
  @ValueSource(strings = {"-[:R]->(:N)", "-->()"})
  void aCountRestsOnEveryWayToGainOrLoseAnEdge(String hop) {
    addHub();
    var full = new Member("MATCH (h:Hub {id: 1}) WHERE COUNT { (h)" + hop + " } = 500 RETURN h");
    Ruling ruling = decide(new Commit(List.of(new Guard.Some(full)), List.of()));
    var hub = new VertexId("Hub", 1);
    var far = new VertexId("N", 250);

    assertThat(ruling.content().isRefused()).isFalse();
    assertThat(requireNonNull(ruling.reads()).size()).isBetween(1, 20);
    assertThat(
            List.<Change>of(
                new Change.Link(new EdgeId(hub, "R", far, "second"), Update.NONE),
                new Change.Delete(far),
                new Change.Unlink(new EdgePattern(hub, "R", far)),
                new Change.Unlink(new EdgePattern(hub, "R", null)),
                new Change.Unlink(new EdgePattern(null, "R", far))))
        .noneMatch(change -> isUntouched(ruling, change));
  }

  @Test
  void aGuardThatAnyEdgeMeetsRestsOnFewOfThem() {
    addHub();
    Member any = new Member("MATCH (:Hub {id: 1})-[:R]->(n) RETURN n");
    Ruling ruling = decide(new Commit(List.of(new Guard.Some(any)), List.of()));
    var link =
        new Change.Link(new EdgeId(new VertexId("Hub", 1), "R", new VertexId("N", 0)), Update.NONE);
    assertThat(ruling.content().isRefused()).isFalse();
    assertThat(isUntouched(ruling, link)).isTrue();
    assertThat(requireNonNull(ruling.reads()).size()).isLessThan(20);
  }

  private static Commit next(SplittableRandom random, RandomQueries queries) {
    String pattern = PATTERNS.get(random.nextInt(PATTERNS.size()));
    Map<String, @Nullable Object> ids = Map.of("i", random.nextLong(4), "j", random.nextLong(4));
    if (random.nextInt(3) == 0) {
      String ending = ENDINGS.get(random.nextInt(ENDINGS.size()));
      return Commit.of(new Change.Cypher(new Member(pattern + " " + ending, ids)));
    }
    Member query = random.nextInt(3) == 0 ? queries.next() : new Member(pattern + " RETURN w", ids);
    try {
      Program.check(query, false);
      Program.check(query, true);
    } catch (AbreastException _) {
      return next(random, queries);
    }
    return switch (random.nextInt(4)) {
      case 0 -> Commit.of(new Change.Cypher(query));
      case 1 -> new Commit(List.of(new Guard.None(query)), List.of());
      default -> new Commit(List.of(new Guard.Some(query)), List.of());
    };
  }

  private void apply(Commit commit) {
    graph.apply(0, commit);
    model.apply(0, commit);
  }

  private Ruling decide(Commit commit) {
    var shared =
        new Decider.Shared(
            graph.queryIndexes(), new QueryShare(), () -> 1, UUID::randomUUID, () -> 0);
    Footing footing = Footing.on(graph.standing(), graph.queryIndexes());
    return requireNonNull(
        new Decider(shared).decide(CommitCodec.encode(commit), footing, 0, false));
  }

  /** One that ran out of steps has no keys, and one that walked an index rests on its spans too. */
  private static boolean isWhole(Ruling ruling) {
    return ruling.reads() != null && !ruling.reads().isEmpty() && ruling.spans().isEmpty();
  }

  private static boolean isUntouched(Ruling ruling, Change change) {
    Footprint writes = new Footprint();
    writes.write(change, true);
    return isWhole(ruling) && Collections.disjoint(requireNonNull(ruling.reads()), writes.keys);
  }
}

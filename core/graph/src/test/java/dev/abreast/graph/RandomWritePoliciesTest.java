package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomPolicies;
import dev.abreast.oracle.Seeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Consoles' commits race with each other and with unchecked ones, under random policies. Each has
 * the outcome that the oracle finds for it alone, from the graphs before and after an unchecked
 * run. {@code -Dseeds=N} runs more seeds.
 */
final class RandomWritePoliciesTest {
  private static final int BATCHES = 10;

  /** Each stamps what it writes, so that this differs afterwards. */
  private static final List<String> STATEMENTS =
      List.of(
          "MATCH (v:%s {id: $i}) SET v.n = $j, v.stamp = $stamp",
          "MATCH (v:%s {id: $i}) SET v.n = v.n + 1, v.stamp = $stamp",
          "MATCH (v:%s {n: $i}) SET v += {s: 'a', stamp: $stamp}",
          "MATCH (v:%s {id: $i}) SET v:%s, v.stamp = $stamp",
          "MATCH (v:%s {id: $i}) REMOVE v:%s SET v.stamp = $stamp",
          "MATCH (v:%s {id: $i}) DETACH DELETE v",
          "MERGE (v:%s {id: $i}) SET v.n = $j, v.stamp = $stamp",
          "MATCH (v:%s {id: $i}), (w:%s {id: $j}) MERGE (v)-[e:R]->(w) SET e.n = $j, e.stamp = $stamp",
          "MATCH (:%s {id: $i})-[e]->(:%s) SET e.n = $j, e.stamp = $stamp",
          "MATCH (v:%s {id: $i})-[e]-(), (w:%s {id: $j}) DELETE e MERGE (v)-[f:S]->(w) SET f.stamp = $stamp",
          "MATCH (:%s {id: $i})<-[e]-(:%s) DELETE e",
          "MATCH (v {id: $i}) SET v.n = $j, v.stamp = $stamp",
          "MATCH (v:%s) CALL (v) { MATCH (v)-->(w:%s) SET w.n = $j, w.stamp = $stamp }",
          "CALL { MATCH (v:%s {id: $i}) DETACH DELETE v UNION MERGE (w:%s {id: $j}) SET w.stamp = $stamp }");

  /** None can fail, and together they come to an element in each way that a pattern can. */
  private static final List<String> READS =
      List.of(
          "MATCH (a) RETURN elementId(a)",
          "MATCH (a:%s) RETURN elementId(a)",
          "MATCH (a {id: $i}) RETURN elementId(a)",
          "MATCH (a)-->(b) WHERE b.id IN [$i, $j] RETURN elementId(a)",
          "MATCH (a:%s {n: $j}) RETURN elementId(a)",
          "MATCH (a:%s) WITH elementId(a) AS x ORDER BY x LIMIT 1 RETURN x",
          "MATCH (a:%s) RETURN COUNT { (a)--() }",
          "MATCH ()-[a]->() RETURN elementId(a)",
          "MATCH (:%s)-[a:R]-(:%s) RETURN elementId(a)",
          "MATCH (:%s)-[*1..2]->(a) RETURN elementId(a)",
          "MATCH p = shortestPath((a:%s {id: $i})-[*]-(b:%s)) WHERE a <> b RETURN length(p)");

  private int allowed;
  private int refused;
  private long secondRuns;

  @Test
  void aCommitIsRefusedJustIfItsElementsFailBeforeOrAfterIt() throws IOException {
    long[] seeds = Seeds.of(40).toArray();
    for (long seed : seeds) {
      try (var race = new Race(seed)) {
        for (int batch = 0; batch < BATCHES; batch++) {
          race.runBatch();
        }
        secondRuns += race.leader.sequencer.counts.secondRuns.sum();
      }
    }
    assertThat(List.of((long) allowed, (long) refused, secondRuns))
        .allMatch(count -> count > 3L * seeds.length);
  }

  @Test
  void aStatementSeesNothingStoredThatWasHiddenBeforeItsCommit() {
    long[] seeds = Seeds.of(60).toArray();
    long withheld = 0;
    for (long seed : seeds) {
      var random = new SplittableRandom(seed);
      var policies = new RandomPolicies(seed);
      var plain = new RandomCommits(seed).withSeveralLabels();
      try (var store = new Statements()) {
        for (int round = 0; round < 2 * BATCHES; round++) {
          if (round % 5 == 0) {
            store.commit(plain.population(store.leader.nowMillis));
          }
          withheld += withholdsWhatItReveals(store, policies, random, seed) ? 1 : 0;
        }
      }
    }
    assertThat(withheld).isGreaterThan(seeds.length / 10);
  }

  /** Commits some writes and then each read, which may be in one statement with the last write. */
  private static boolean withholdsWhatItReveals(
      Statements store, RandomPolicies policies, SplittableRandom random, long seed) {
    Map<String, Object> params =
        Map.of("i", random.nextLong(3), "j", random.nextLong(4), "stamp", 1L);
    List<String> reads = READS.stream().map(each -> withLabels(each, random)).toList();
    List<String> texts = new ArrayList<>(reads);
    Collections.shuffle(texts, random);
    reads = List.copyOf(texts);
    if (random.nextBoolean()) {
      texts.set(0, nextStatement(random) + " WITH count(*) AS done " + texts.getFirst());
    }
    for (int left = 1 + random.nextInt(6); left > 0; left--) {
      texts.addFirst(nextStatement(random));
    }
    List<Change> changes = new ArrayList<>();
    for (String text : texts) {
      String sent = reads.contains(text) && random.nextBoolean() ? insideWritingCall(text) : text;
      Member statement = RandomPolicies.withClaims(new Member(sent, params));
      changes.add(new Change.Cypher(policies.policies.applyTo(statement, policies.use)));
    }
    NaiveGraph before = contents(store.leader.graph);
    Outcome outcome = store.commit(new Commit(List.of(), changes));
    if (outcome instanceof Failure failure) {
      assertThat(failure.code()).as("seed %d: %s", seed, failure).isEqualTo(ErrorCode.QUERY_FAILED);
      return false;
    }
    NaiveGraph after = contents(store.leader.graph);
    NaiveGraph seen = policies.visiblePart(before, after);
    List<Rows> results = ((Committed) outcome).results();
    for (int i = 0; i < reads.size(); i++) {
      var expected = (Rows) NaiveEvaluator.evaluate(new Member(reads.get(i), params), seen);
      assertThat(results.get(results.size() - reads.size() + i).rows())
          .as("seed %d: %s in %s under %s", seed, reads.get(i), texts, policies)
          .containsExactlyInAnyOrderElementsOf(expected.rows());
    }
    return !seen.equals(policies.visiblePart(after));
  }

  /** The same read, in a subquery whose write changes nothing. */
  private static String insideWritingCall(String read) {
    return "CALL { FOREACH (none IN [] | CREATE (:A)) " + read + " AS found } RETURN found";
  }

  private static String nextStatement(SplittableRandom random) {
    return withLabels(STATEMENTS.get(random.nextInt(STATEMENTS.size())), random);
  }

  private static String withLabels(String text, SplittableRandom random) {
    List<String> labels = List.of("A", "B", "C");
    return text.formatted(labels.get(random.nextInt(3)), labels.get(random.nextInt(3)));
  }

  private static NaiveGraph contents(Graph graph) {
    Snapshot snapshot = graph.pinNewest();
    NaiveGraph data = Graphs.contents(snapshot);
    Map<VertexId, List<String>> labels = new HashMap<>();
    data.vertices()
        .keySet()
        .forEach(id -> labels.put(id, snapshot.otherLabels(Graphs.find(snapshot, id))));
    return new NaiveGraph(data.revision(), 0, data.vertices(), data.edges(), labels);
  }

  private record Sent(Commit body, boolean isChecked, List<Outcome> answer) {}

  private final class Race implements AutoCloseable {
    final long seed;
    final SplittableRandom random;
    final RandomPolicies policies;
    final RandomCommits plain;
    final PlayedLeader leader;

    /** It gets the commits one at a time, with no check. */
    Graph alone = new Graph();

    long stamp;

    Race(long seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      policies = new RandomPolicies(seed);
      plain = seed % 2 == 0 ? new RandomCommits(seed) : new RandomCommits(seed).withSeveralLabels();
      leader = new PlayedLeader(seed, FeatureLevel.NEWEST);
    }

    void runBatch() throws IOException {
      List<Sent> batch = new ArrayList<>();
      if (stamp == 0 || random.nextInt(5) == 0) {
        batch.add(send(plain.population(leader.nowMillis), false));
      }
      NaiveGraph known = contents(alone);
      for (int left = 1 + random.nextInt(8); left > 0; left--) {
        batch.add(send(nextCommit(known), policies.writeCheck() != null && random.nextInt(3) > 0));
        if (random.nextInt(4) == 0) {
          leader.runTasks();
        }
      }
      leader.finish();
      for (Sent sent : batch) {
        compare(sent);
      }
      assertThat(contents(leader.graph)).as("seed %d", seed).isEqualTo(contents(alone));
    }

    private Commit nextCommit(NaiveGraph known) {
      stamp++;
      List<Change> changes = new ArrayList<>();
      if (!known.vertices().isEmpty() && random.nextInt(3) == 0) {
        plain.next(known).changes().forEach(change -> changes.add(stamped(change)));
      }
      while (changes.isEmpty() || random.nextInt(5) == 0) {
        String text = nextStatement(random);
        var statement =
            new Member(
                text, Map.of("i", random.nextLong(3), "j", random.nextLong(4), "stamp", stamp));
        changes.add(random.nextInt(changes.size() + 1), new Change.Cypher(statement));
      }
      return new Commit(List.of(), changes);
    }

    private Change stamped(Change change) {
      return switch (change) {
        case Change.Put(var id, var update) -> new Change.Put(id, stamped(update));
        case Change.Link(var id, var update) -> new Change.Link(id, stamped(update));
        default -> change;
      };
    }

    private Update stamped(Update update) {
      Map<String, Object> set = new HashMap<>(update.set());
      set.put("stamp", stamp);
      return new Update(set, update.add(), update.replace(), update.ifExists(), update.labels());
    }

    private Sent send(Commit body, boolean isChecked) {
      List<Change> changes = new ArrayList<>(body.changes());
      if (isChecked) {
        changes.add(new Change.Cypher(policies.writeCheck()));
      }
      return new Sent(body, isChecked, leader.submit(new Commit(List.of(), changes)));
    }

    private void compare(Sent sent) throws IOException {
      byte[] saved = Graphs.bytes(alone.checkpoint(true));
      NaiveGraph before = contents(alone);
      String expected = codeOf(alone.apply(leader.nowMillis, sent.body));
      if (sent.isChecked && expected.equals("ok")) {
        NaiveGraph after = contents(alone);
        boolean vouchesForItself =
            sent.answer.getFirst() instanceof Failure failure
                && failure.message().contains("grant itself")
                && policies.restsOnItself(before, after);
        if (policies.allowsWrite(before, after)
            && !dropsLastPolicy(before, after)
            && !vouchesForItself) {
          allowed++;
        } else {
          refused++;
          expected = ErrorCode.FORBIDDEN.wireName();
          alone.close();
          alone = Graphs.load(saved, GraphOptions.DEFAULT);
        }
      }
      assertThat(codeOf(sent.answer.getFirst()))
          .as("seed %d: %s gave %s under %s", seed, sent.body, sent.answer, policies)
          .isEqualTo(expected);
    }

    /** Whether a vertex that a condition restricted is left with no label that has a policy. */
    private boolean dropsLastPolicy(NaiveGraph before, NaiveGraph after) {
      return after.vertices().keySet().stream()
          .filter(before.vertices()::containsKey)
          .anyMatch(id ->
              conditionsOf(id, after).findAny().isEmpty()
                  && conditionsOf(id, before).anyMatch(each -> !each.equals("true")));
    }

    private Stream<String> conditionsOf(VertexId id, NaiveGraph graph) {
      return Stream.concat(Stream.of(id.label()), graph.otherLabels().get(id).stream())
          .flatMap(label -> Stream.ofNullable(policies.policies.labels().get(label)));
    }

    private static String codeOf(Outcome outcome) {
      return outcome instanceof Committed ? "ok" : ((Failure) outcome).code().wireName();
    }

    @Override
    public void close() {
      leader.close();
      alone.close();
    }
  }
}

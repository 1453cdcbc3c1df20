package dev.abreast.graph;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Stage;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomQueries;
import dev.abreast.protocol.RowDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A seeded log with every kind of commit, guard, retry and stage, under clocks that jump. It starts
 * at the level before the newest, and rises on the way.
 */
final class RandomLog {
  private static final int ENTRIES = 500;

  /** Each has a {@code v}, and those with a {@code %s} take one of {@link #VALUES}. */
  private static final List<String> WRITES =
      List.of(
          "MATCH (v:A) SET v.m = %s, v.n = v.m",
          "MATCH (v:B {id: $i}) SET v += {m: %s, s: v.s} RETURN v",
          "MERGE (v:C {id: $i}) ON CREATE SET v.n = $i ON MATCH SET v.m = %s, v.f = v.m RETURN v.f",
          "MERGE (v:A:B {id: $i}) SET v = {n: $i, m: %s}",
          "MATCH (v:A {id: $i}), (w:C) MERGE (v)-[r:R]->(w) SET r.m = %s, r.n = r.m RETURN r",
          "MATCH (v:B {id: $i}), (w:A {n: $i}) CREATE (v)-[r:S {m: %s}]->(w) RETURN r",
          "MATCH (v:C {id: $i})-[r:R]->(w) DELETE r CREATE (v)-[s:R]->(w) RETURN s",
          "MATCH (v {n: $i})-[r:S]-() DELETE r RETURN count(*)",
          "MATCH (v:B {id: $i})-[r]->() SET r = v",
          "MATCH (v:C {id: $i}) SET v:A REMOVE v:B, v.l RETURN labels(v)",
          "MATCH (v:A {id: $i}) DELETE v",
          "MATCH (v:A {id: $i}) CREATE (w:D) SET w = v WITH w DETACH DELETE w RETURN w",
          "MATCH (v:A) WITH v ORDER BY v.f LIMIT 2 SET v.l = [x IN v.l WHERE x <> $i] + $i");

  private static final List<String> VALUES =
      List.of(
          "v.n + 1",
          "v.f * $i",
          "v.s + 'x'",
          "v.l",
          "null",
          "timestamp()",
          "date(v.d)",
          "toString(v.m)",
          "v.n / $i",
          "v.p",
          "size(keys(v))",
          "COUNT { (v)--() }",
          "{n: 1}");

  private final RecordedLog log;
  private final SplittableRandom random;
  private final RandomCommits plain;
  private final RandomQueries queries;
  private final HubCommits hubs;

  /** It follows only the plain commits, which is near enough to aim later ones. */
  private final NaiveStore model = new NaiveStore();

  private final List<byte[]> sent = new ArrayList<>();
  private final long[] seqs = new long[3];
  private int stages;
  private int part;

  RandomLog(RecordedLog log, long seed) {
    this.log = log;
    random = new SplittableRandom(seed);
    plain = new RandomCommits(seed, seed % 4 != 0);
    queries = new RandomQueries(seed);
    hubs = new HubCommits(seed, 40);
    if (seed % 4 > 1) {
      plain.withSeveralLabels();
    }
  }

  void write() {
    log.level = FeatureLevel.of(FeatureLevel.NEWEST.number() - 1);
    for (int i = 0; i < ENTRIES; i++) {
      if (i == ENTRIES / 8) {
        log.level = FeatureLevel.NEWEST;
      }
      if (i % (ENTRIES / 4) == 0 || i == ENTRIES / 8) {
        log.commit(followed(plain.population(log.timeMillis)));
      }
      moveClocks();
      log.limitBytes = chance(3) ? log.graph.logicalBytes() : 1L << 30;
      List<byte[]> commits = new ArrayList<>();
      for (int count = chance(85) ? 1 : random.nextInt(5); count > 0; count--) {
        commits.addAll(next());
      }
      sent.addAll(commits);
      log.entry(commits);
    }
  }

  private void moveClocks() {
    log.pass(chance(1) ? 70_000 : 100L * random.nextInt(12));
    if (chance(1)) {
      log.timeMillis -= 5000;
      log.steadyMillis = random.nextLong();
    }
  }

  private List<byte[]> next() {
    if (chance(6) && !sent.isEmpty()) {
      return List.of(sent.get(Math.max(0, sent.size() - 1 - random.nextInt(chance(70) ? 5 : 200))));
    }
    if (chance(1)) {
      Definition query = new Definition.Query(new Member("RETURN " + random.nextInt(3)), false);
      return List.of(
          chance(50)
              ? CommitCodec.ownEmptyCommit()
              : CommitCodec.defining(Map.of("q" + random.nextInt(3), query), chance(30)));
    }
    return RecordedLog.encoded(keyed(commit())).stream().map(this::passedOn).toList();
  }

  private Commit commit() {
    int kind = random.nextInt(100);
    if (kind < 18) {
      return followed(plain.next(model.newest()));
    }
    if (kind < 20) {
      return hubs.next();
    }
    if (kind < 25) {
      return nextPart();
    }
    List<Change> changes = new ArrayList<>();
    if (chance(15)) {
      changes.addAll(plain.next(model.newest()).changes());
    }
    if (kind < 40) {
      return new Commit(List.of(guard()), changes);
    }
    changes.add(new Change.Cypher(kind < 55 ? statement() : query()));
    if (chance(10)) {
      changes.add(new Change.Cypher(statement()));
      changes.addAll(plain.next(model.newest()).changes());
    }
    return new Commit(chance(5) ? List.of(guard()) : List.of(), changes);
  }

  private Commit followed(Commit commit) {
    model.apply(log.timeMillis, commit);
    return commit;
  }

  private Commit nextPart() {
    Stage stage = new Stage("s" + stages, chance(90) ? part++ : part + 1, chance(35));
    if (stage.isLast()) {
      stages++;
      part = 0;
    }
    return plain.next(model.newest()).asPart(stage);
  }

  private Guard guard() {
    return switch (random.nextInt(3)) {
      case 0 -> new Guard.None(query());
      case 1 -> new Guard.Some(query());
      default -> new Guard.Unchanged("m", query(), RowDigest.of(List.of()));
    };
  }

  private Member query() {
    return switch (random.nextInt(10)) {
      case 0, 1 -> queries.nextOfTimes();
      case 2 -> queries.nextOfPanels();
      case 3 -> queries.nextDamaged();
      default -> queries.next();
    };
  }

  private Member statement() {
    return new Member(
        pick(WRITES).replace("%s", pick(VALUES)), Map.of("i", (long) random.nextInt(3)));
  }

  private Commit keyed(Commit commit) {
    int writer = random.nextInt(2 * seqs.length);
    RetryKey key = null;
    if (writer < seqs.length) {
      long seq = chance(95) ? ++seqs[writer] : 1 + random.nextLong(seqs[writer] + 3);
      boolean isOrdered = writer == 0 || (writer == 1 && chance(50));
      key = new RetryKey("w" + writer, seq, isOrdered ? follows(seq) : RetryKey.UNORDERED);
    }
    long deadline = chance(4) ? log.timeMillis + random.nextInt(-999, 999) : Commit.NO_DEADLINE;
    return new Commit(commit.guards(), commit.changes(), key, deadline, commit.stage());
  }

  private long follows(long seq) {
    return chance(50) ? 0 : seq - 1;
  }

  /** Adds what nodes add on the way to the log. */
  private byte[] passedOn(byte[] commit) {
    if (chance(10)) {
      return CommitFormat.withOrigin(commit, 7, 1L + sent.size() - (chance(90) ? 0 : sent.size()));
    }
    int guards = Verdicts.guardsOf(commit).size();
    if (guards == 0 || !chance(15)) {
      return commit;
    }
    long revision = log.graph.revision() - (chance(70) ? 0 : 1);
    return new Verdicts(revision, Collections.nCopies(guards, null)).addTo(commit);
  }

  private String pick(List<String> choices) {
    return choices.get(random.nextInt(choices.size()));
  }

  private boolean chance(int percent) {
    return random.nextInt(100) < percent;
  }
}

package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.PlayedLeader.Logged;
import dev.abreast.graph.apply.QueryShare;
import dev.abreast.graph.decide.PlannedEntry;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.oracle.Seeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.SplittableRandom;
import org.assertj.core.util.introspection.FieldSupport;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Two leaders decide commits while their workers, their graphs and the log each run at a pace of
 * their own. The log is worse than Raft's: it takes entries from both, and loses some. Whatever it
 * lets apply must have the outcome that it has when each commit runs alone, by the rules of feature
 * level 6, which rehearse on the real store and share none of the leader's bookkeeping.
 */
final class RacingLeadersTest {
  private static final long[] SEEDS = Seeds.of(60).toArray();
  private static final int STEPS = 2500;
  private static final int LANES = 3;
  private static final Failure UNKNOWN = new Failure(ErrorCode.UNKNOWN_OUTCOME, "it was lost");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyOutcomeIsThatOfRunningTheCommitsOneAtATime(boolean walksIndexes) throws IOException {
    long applied = 0;
    long secondRuns = 0;
    long voids = 0;
    for (long seed : SEEDS) {
      try (Race race = new Race(seed, walksIndexes)) {
        race.run();
        applied += race.alone.revision();
        for (PlayedLeader leader : race.leaders) {
          secondRuns += leader.sequencer.counts.secondRuns.sum();
          voids += leader.sequencer.counts.voids.sum();
        }
      }
    }
    assertThat(applied).isGreaterThan(SEEDS.length * 300L);
    assertThat(secondRuns).isGreaterThan(SEEDS.length * 100L);
    assertThat(voids).isGreaterThan(SEEDS.length * 10L);
  }

  /** One sending of a commit, and what the log and the leader have said of it. */
  private static final class Sent {
    final Commit commit;
    final int leader;
    final long number;
    final List<Outcome> logged = new ArrayList<>();
    Outcome answer;

    Sent(Commit commit, int leader, long number) {
      this.commit = commit;
      this.leader = leader;
      this.number = number;
    }

    int origin() {
      return leader * LANES + (int) (number % LANES);
    }
  }

  private static final class Race implements AutoCloseable {
    final long seed;
    final SplittableRandom random;
    final RacingCommits commits;
    final List<PlayedLeader> leaders = new ArrayList<>();
    final List<Logged> log = new ArrayList<>();
    final List<List<Outcome>> outcomes = new ArrayList<>();
    final int[] appliedEntries = new int[2];
    final long[] lastApplied = new long[2 * LANES];
    final long[] seqs = new long[3];
    final List<Sent> sent = new ArrayList<>();
    final IdentityHashMap<byte[], Sent> byBytes = new IdentityHashMap<>();
    final Graph alone = new Graph(GraphOptions.DEFAULT, FeatureLevel.SIX);

    /** How many in a thousand steps bring each kind of trouble. */
    final int trouble;

    Graph follower;
    int current;

    Race(long seed, boolean walksIndexes) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      commits = new RacingCommits(seed, walksIndexes);
      trouble = seed % 3 == 0 ? 0 : seed % 3 == 1 ? 3 : 20;
      FeatureLevel level = seed % 5 == 0 ? FeatureLevel.SIX : FeatureLevel.NEWEST;
      follower = new Graph(GraphOptions.DEFAULT, level);
      leaders.add(new PlayedLeader(2 * seed, level));
      leaders.add(new PlayedLeader(2 * seed + 1, level));
      // A name counts toward the limit from its first use, even one that decides nothing.
      for (Graph graph : List.of(alone, follower, leaders.get(0).graph, leaders.get(1).graph)) {
        for (int writer = 0; writer < seqs.length; writer++) {
          graph.apply(0, Commit.of().withRetryKey(new RetryKey("w" + writer, 2, 1)));
        }
      }
    }

    void run() throws IOException {
      send(commits.population(now()));
      int applyPercent = 3 + random.nextInt(25);
      for (int step = 0; step < STEPS; step++) {
        int which = random.nextInt(10) == 0 ? 1 - current : current;
        int roll = random.nextInt(100);
        if (roll < applyPercent) {
          applyNext(which);
        } else if (roll < applyPercent + 12) {
          propose(which, true);
        } else if (roll < 72) {
          work(which);
        } else {
          send(nextCommit());
        }
        leaders.forEach(leader -> leader.nowMillis += random.nextInt(8) == 0 ? 3 : 0);
        makeTrouble();
      }
      for (int round = 0; sent.stream().anyMatch(each -> each.answer == null); round++) {
        assertThat(round).as("seed %d has commits that get no answer", seed).isLessThan(20_000);
        int which = sent.stream().filter(each -> each.answer == null).findFirst().get().leader;
        while (work(which) || propose(which, false) || applyNext(which)) {}
      }
      while (applyNext(0) || applyNext(1)) {}
      leaders.forEach(leader -> assertThat(leader.graph.head()).isEqualTo(follower.head()));
      assertSameData();
    }

    private void assertSameData() {
      assertThat(Graphs.contents(follower.pinNewest()))
          .as("seed %d", seed)
          .isEqualTo(Graphs.contents(alone.pinNewest()));
    }

    private long now() {
      return leaders.get(current).nowMillis;
    }

    private boolean strikes() {
      return random.nextInt(1000) < trouble;
    }

    private void makeTrouble() throws IOException {
      if (strikes() && random.nextInt(4) == 0) {
        if (random.nextBoolean()) {
          leaders.get(current).sequencer.refuseUnlogged(new Failure(ErrorCode.UNAVAILABLE, "no"));
        }
        current = 1 - current;
      }
      if (strikes()) {
        boolean isFull = random.nextInt(3) == 0;
        leaders.get(current).limitBytes = isFull ? alone.stats().sizeBytes() : Stamp.NO_LIMIT;
      }
      if (strikes() && random.nextInt(5) == 0) {
        byte[] checkpoint = Graphs.bytes(follower.checkpoint(true));
        follower.close();
        follower = Graphs.load(checkpoint, GraphOptions.DEFAULT);
      }
    }

    private Commit nextCommit() {
      if (random.nextInt(100) < trouble) {
        return sent.get(sent.size() - 1 - random.nextInt(Math.min(sent.size(), 30))).commit;
      }
      Commit body = commits.next(now());
      int writer = random.nextInt(seqs.length + 1);
      RetryKey key = null;
      if (writer < seqs.length) {
        long seq = ++seqs[writer];
        // Now and then the writer gives up on those that it has lost.
        long follows = random.nextInt(8) == 0 ? 0 : seq - 1;
        key = new RetryKey("w" + writer, seq, writer == 0 ? follows : RetryKey.UNORDERED);
      }
      long deadline =
          random.nextInt(200) < trouble ? now() + random.nextInt(6) : Commit.NO_DEADLINE;
      return new Commit(body.guards(), body.changes(), key, deadline);
    }

    private void send(Commit commit) {
      Sent one = new Sent(commit, current, sent.size() + 1L);
      sent.add(one);
      byte[] bytes = CommitFormat.withOrigin(CommitCodec.encode(commit), one.origin(), one.number);
      byBytes.put(bytes, one);
      leaders.get(current).sequencer.submit(List.of(bytes), said -> hear(one, said.getFirst()));
    }

    private void hear(Sent one, Outcome answer) {
      assertThat(one.answer).isNull();
      one.answer = answer;
      if (!isTransient(answer)) {
        assertThat(one.logged).as("seed %d: what was answered", seed).containsExactly(answer);
      } else if (!answer.equals(UNKNOWN)) {
        assertThat(one.logged).as("seed %d: what was said to apply nothing", seed).isEmpty();
      }
      if (trouble == 0 && one.commit.retryKey() == null && seed % 5 != 0) {
        assertThat(answer).isNotEqualTo(Turn.VOID);
      }
    }

    private boolean work(int which) {
      List<Runnable> tasks = leaders.get(which).tasks;
      if (tasks.isEmpty()) {
        return false;
      }
      tasks.remove(random.nextInt(Math.min(tasks.size(), 6))).run();
      return true;
    }

    private boolean propose(int which, boolean mayLose) {
      PlayedLeader leader = leaders.get(which);
      PlannedEntry entry = leader.sequencer.take(random.nextInt(4) == 0 ? 300 : 1 << 20);
      if (entry == null) {
        return false;
      }
      boolean isGivenUp = mayLose && strikes();
      if (!isGivenUp || random.nextBoolean()) {
        append(new Logged(leader.stampOf(entry), entry, isGivenUp ? null : leader));
      }
      if (isGivenUp) {
        leader.sequencer.onFailed(entry, UNKNOWN);
      }
      return true;
    }

    private void append(Logged entry) {
      log.add(entry);
      outcomes.add(entry.applyTo(follower));
      Stamp stamp = entry.stamp();
      // The table of outcomes forgets nothing while the steady clock stands still.
      Stamp old = new Stamp(FeatureLevel.SIX, stamp.timeMillis(), 0, stamp.limitBytes());
      alone.apply(old, List.of(), () -> {});
      Iterator<Outcome> rest = outcomes.getLast().iterator();
      for (byte[] bytes : entry.planned().sent()) {
        Sent one = byBytes.get(bytes);
        Outcome outcome = rest.next();
        if (isTransient(outcome)) {
          continue;
        }
        assertThat(one.answer).as("seed %d: it was answered before", seed).isIn(null, UNKNOWN);
        one.logged.add(outcome);
        long before = alone.revision();
        byte[] commit = CommitCodec.encode(one.commit);
        // Nor does it pay off the share of long queries, which the leader has seen to.
        FieldSupport.extraction()
            .fieldValue("writer.queryShare", QueryShare.class, alone)
            .pass(1000);
        assertThat(outcome)
            .as("seed %d: %s", seed, one.commit)
            .isEqualTo(alone.apply(old, List.of(commit), () -> {}).outcomes().getFirst());
        if (alone.revision() > before) {
          assertThat(one.number)
              .as("seed %d: order", seed)
              .isGreaterThan(lastApplied[one.origin()]);
          lastApplied[one.origin()] = one.number;
        }
      }
      if (log.size() % 10 == 0) {
        assertSameData();
      }
    }

    private boolean applyNext(int which) {
      if (appliedEntries[which] == log.size()) {
        return false;
      }
      PlayedLeader leader = leaders.get(which);
      int index = appliedEntries[which]++;
      Logged entry = log.get(index);
      List<Outcome> own = entry.applyTo(leader.graph);
      assertThat(own).isEqualTo(outcomes.get(index));
      if (leader.equals(entry.proposer())) {
        leader.sequencer.onApplied(entry.planned(), own);
      }
      return true;
    }

    private static boolean isTransient(Outcome outcome) {
      return outcome instanceof Failure failure && failure.code().isTransient();
    }

    @Override
    public void close() {
      leaders.forEach(PlayedLeader::close);
      alone.close();
      follower.close();
    }
  }
}

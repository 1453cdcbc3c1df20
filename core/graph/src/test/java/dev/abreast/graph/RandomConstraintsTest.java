package dev.abreast.graph;

import static dev.abreast.graph.ConstrainedCommits.CASES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.ConstrainedCommits.Case;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.constraint.ConstraintScan;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Constraint;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.oracle.Seeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/**
 * Constraints come and go while random commits apply. Each commit also goes to a graph without any,
 * where queries tell which it breaks.
 */
final class RandomConstraintsTest {
  private static final long[] SEEDS = Seeds.of(100).toArray();
  private static final int STEPS = 400;

  private final Map<String, Integer> seen = new TreeMap<>();

  @Test
  void aCommitIsRefusedJustIfItWouldBreakAConstraint() throws IOException {
    for (long seed : SEEDS) {
      try (Run run = new Run(seed)) {
        for (int step = 0; step < STEPS; step++) {
          run.step();
        }
      }
    }
    assertThat(seen).containsKeys("spoiled", "found", "adopted").hasSize(CASES.size() + 3);
  }

  private final class Run implements AutoCloseable {
    final long seed;
    final SplittableRandom random;
    final ConstrainedCommits commits;
    final Graph voter = new Graph();
    final Graph replica = new Graph();
    final Graph free = new Graph();
    final SortedMap<String, Case> adopted = new TreeMap<>();
    Graph restarting = new Graph();
    long nowMillis;

    Case onTrial;
    ConstraintScan scan;
    long since;
    boolean wasEverBroken;

    Run(long seed) {
      this.seed = seed;
      random = new SplittableRandom(seed);
      commits = new ConstrainedCommits(seed + 1);
    }

    void step() throws IOException {
      int roll = random.nextInt(100);
      if (onTrial != null && roll < 25) {
        goOnWithTrial();
      } else if (roll < 12) {
        toggle(CASES.get(random.nextInt(CASES.size())));
      } else if (roll == 99) {
        byte[] checkpoint = Graphs.bytes(restarting.checkpoint(true));
        restarting.close();
        restarting = Graphs.load(checkpoint, GraphOptions.DEFAULT);
      } else if (roll > 90) {
        commit(commits.plain().asPart(new Stage("s", 0, false)));
        commit(commits.plain().asPart(new Stage("s", 1, true)));
      } else {
        commit(commits.next());
      }
      assertThat(replica.definitions().constraints().keySet()).isEqualTo(adopted.keySet());
    }

    void toggle(Case chosen) {
      if (adopted.remove(nameOf(chosen)) != null) {
        assertThat(send(new ConstraintCommand.Drop(nameOf(chosen), false)))
            .isInstanceOf(Committed.class);
        return;
      }
      send(new ConstraintCommand.Build(chosen.constraint()));
      commit(commits.next());
      since = ((Committed) send(new ConstraintCommand.Try(chosen.constraint()))).revision();
      scan = new ConstraintScan(random.nextBoolean() ? voter : replica, chosen.constraint());
      onTrial = chosen;
      wasEverBroken = isBroken(chosen);
    }

    void goOnWithTrial() {
      if (!scan.proceed()) {
        return;
      }
      commit(commits.next());
      Outcome outcome =
          send(
              new ConstraintCommand.Add(
                  nameOf(onTrial), onTrial.constraint(), false, since, scan.offences()));
      if (outcome instanceof Failure failure) {
        assertThat(failure.code()).isEqualTo(ErrorCode.BAD_VALUE);
        assertThat(wasEverBroken).as("seed %d: %s", seed, failure).isTrue();
        seen.merge(scan.offences().isEmpty() ? "spoiled" : "found", 1, Integer::sum);
      } else {
        assertThat(isBroken(onTrial)).as("seed %d: %s", seed, onTrial).isFalse();
        adopted.put(nameOf(onTrial), onTrial);
        seen.merge("adopted", 1, Integer::sum);
      }
      onTrial = null;
    }

    void commit(Commit commit) {
      Outcome outcome = log(CommitCodec.encode(commit));
      if (free.apply(nowMillis, commit) instanceof Failure expected) {
        assertThat(((Failure) outcome).message()).isEqualTo(expected.message());
        return;
      }
      for (var each : adopted.entrySet()) {
        if (isBroken(each.getValue())) {
          assertThat(outcome)
              .as("seed %d: %s and %s", seed, each, commit)
              .isInstanceOf(Failure.class);
          assertThat(((Failure) outcome).message())
              .startsWith(Constraint.refusal(each.getKey(), ""));
          seen.merge(each.getKey(), 1, Integer::sum);
          copyToFree(voter.pinNewest());
          return;
        }
      }
      assertThat(outcome).as("seed %d: %s", seed, commit).isInstanceOf(Committed.class);
      wasEverBroken |= onTrial != null && isBroken(onTrial);
    }

    void copyToFree(Snapshot data) {
      List<Change> changes = new ArrayList<>();
      List<Change> links = new ArrayList<>();
      changes.add(new Change.Cypher(new Member("MATCH (x) DETACH DELETE x")));
      for (int vertex : Graphs.vertices(data.vertices(null, new Cursor()))) {
        Update whole = Update.setting(new HashMap<>(data.vertexProperties(vertex)));
        changes.add(
            new Change.Put(data.vertexId(vertex), whole.addingLabels(data.otherLabels(vertex))));
        for (long edge : Graphs.edges(data.edges(vertex, null, Direction.OUT, new Cursor()))) {
          links.add(
              new Change.Link(
                  data.edgeId(edge), Update.setting(new HashMap<>(data.edgeProperties(edge)))));
        }
      }
      changes.addAll(links);
      assertThat(free.apply(nowMillis, new Commit(List.of(), changes)))
          .isInstanceOf(Committed.class);
    }

    boolean isBroken(Case one) {
      Guard holds = new Guard.None(new Member(one.offenders()));
      if (free.apply(nowMillis, new Commit(List.of(holds), List.of())) instanceof Failure failure) {
        assertThat(failure.code()).isEqualTo(ErrorCode.GUARD_FAILED);
        return true;
      }
      return false;
    }

    Outcome send(ConstraintCommand command) {
      return log(command.asCommit(Commit.of()));
    }

    Outcome log(byte[] commit) {
      nowMillis += 100;
      Applied applied = voter.apply(nowMillis, List.of(commit));
      assertThat(restarting.apply(nowMillis, List.of(commit)).outcomes())
          .as("seed %d", seed)
          .isEqualTo(applied.outcomes());
      if (applied.block() != null) {
        replica.replay(applied.block());
      }
      return applied.outcomes().getFirst();
    }

    @Override
    public void close() {
      List.of(voter, replica, free, restarting).forEach(Graph::close);
    }
  }

  private static String nameOf(Case one) {
    return "case " + CASES.indexOf(one);
  }
}

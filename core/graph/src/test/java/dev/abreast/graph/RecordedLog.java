package dev.abreast.graph;

import dev.abreast.graph.decide.PlannedEntry;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One log that is being recorded. Whoever writes it sets the fields of the next stamp. */
final class RecordedLog implements AutoCloseable {
  private final PlayedLeader leader = new PlayedLeader(0, FeatureLevel.ONE);
  final Graph graph = leader.graph;

  FeatureLevel level = FeatureLevel.NEWEST;
  long timeMillis = 1_800_000_000_000L;
  long steadyMillis;
  long limitBytes = 1L << 30;
  long heapBytes = 1L << 30;

  private final String name;
  private final List<RecordedEntry> entries;

  RecordedLog(String name, List<RecordedEntry> entries) {
    this.name = name;
    this.entries = entries;
  }

  void pass(long millis) {
    timeMillis += millis;
    steadyMillis += millis;
  }

  /** From feature level 7 they go through a leader, which may make several entries of them. */
  List<Outcome> entry(List<byte[]> commits) {
    if (!level.atLeast(FeatureLevel.SEVEN)) {
      return record(timeMillis, Turn.NONE, commits);
    }
    List<Outcome> outcomes = new ArrayList<>();
    leader.nowMillis = timeMillis;
    leader.sequencer.submit(commits, outcomes::addAll);
    leader.runTasks();
    for (PlannedEntry next; (next = leader.sequencer.take(Long.MAX_VALUE)) != null; ) {
      leader.sequencer.onApplied(next, record(next.timeMillis(), next.turn(), next.commits()));
      leader.runTasks();
    }
    return outcomes;
  }

  private List<Outcome> record(long entryMillis, Turn turn, List<byte[]> commits) {
    Stamp stamp =
        level == FeatureLevel.ONE
            ? new Stamp(level, entryMillis, entryMillis, Stamp.NO_LIMIT)
            : new Stamp(level, entryMillis, steadyMillis, limitBytes, heapBytes);
    List<Outcome> outcomes = graph.apply(stamp, turn, commits, () -> {}).outcomes();
    String result = RecordedEntry.result(graph, outcomes);
    entries.add(new RecordedEntry(name, stamp, turn, commits, result));
    return outcomes;
  }

  /** Logs a commit a second after the last. */
  void commit(Commit commit) {
    pass(1000);
    entry(encoded(commit));
  }

  void commit(Change... changes) {
    commit(Commit.of(changes));
  }

  void run(String statement, Map<String, @Nullable Object> params) {
    commit(new Change.Cypher(new Member(statement, params)));
  }

  void run(String statement) {
    run(statement, Map.of());
  }

  void guard(Guard guard) {
    commit(new Commit(List.of(guard), List.of()));
  }

  /** Empty if the nodes of every release would refuse the commit before it is logged. */
  static List<byte[]> encoded(Commit commit) {
    try {
      return List.of(CommitCodec.inLog().finish(commit));
    } catch (AbreastException _) {
      return List.of();
    }
  }

  @Override
  public void close() {
    graph.close();
  }
}

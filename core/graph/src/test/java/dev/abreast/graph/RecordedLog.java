package dev.abreast.graph;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One log that is being recorded. Whoever writes it sets the fields of the next stamp. */
final class RecordedLog implements AutoCloseable {
  final Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE);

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

  List<Outcome> entry(List<byte[]> commits) {
    Stamp stamp =
        level == FeatureLevel.ONE
            ? new Stamp(level, timeMillis, timeMillis, Stamp.NO_LIMIT)
            : new Stamp(level, timeMillis, steadyMillis, limitBytes, heapBytes);
    List<Outcome> outcomes = graph.apply(stamp, commits, () -> {}).outcomes();
    entries.add(new RecordedEntry(name, stamp, commits, RecordedEntry.result(graph, outcomes)));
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

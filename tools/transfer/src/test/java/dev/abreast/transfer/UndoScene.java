package dev.abreast.transfer;

import dev.abreast.cypher.ConstraintStatement;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.Failure;
import dev.abreast.model.JobStep;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** A graph that stands for a cluster, with a log of its commits that stands for its archive. */
final class UndoScene implements AutoCloseable {
  /** The entry that each element has in {@link #contentAt}, since it exists. */
  static final String EXISTS = "?";

  /** The undo's process ends here. */
  static final class Killed extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  final Graph cluster = new Graph();
  final Set<Long> bad = new TreeSet<>();

  /** Those of the last undo. */
  final List<String> conflicts = new ArrayList<>();

  int mostChanges = Undo.MOST_CHANGES;
  int commitsUntilKill = Integer.MAX_VALUE;

  private final List<Consumer<Graph>> log = new ArrayList<>();
  private final Map<Long, List<JobStep>> steps = new HashMap<>();
  private int archivedEntries = Integer.MAX_VALUE;

  void constrain(String statement) {
    var constraint = ConstraintStatement.parse(statement).constraint();
    var add = new ConstraintCommand.Add("c" + log.size(), constraint, false, 0, "");
    if (new LocalGraph(cluster).adopt(add) != null) {
      throw new AssertionError("the data break " + statement);
    }
    log.add(copy -> new LocalGraph(copy).adopt(add));
  }

  void define(Map<String, Definition> names) {
    byte[] commit = CommitCodec.defining(names, false);
    cluster.apply(0, List.of(commit));
    log.add(copy -> copy.apply(0, List.of(commit)));
  }

  /** Returns null if it has applied. */
  Failure good(Commit commit) {
    return switch (new LocalGraph(cluster).apply(commit)) {
      case Failure failure -> failure;
      case Committed done -> {
        steps.put(done.revision(), commit.jobSteps());
        log.add(copy -> new LocalGraph(copy).apply(commit));
        yield null;
      }
    };
  }

  void bad(Commit commit) {
    if (good(commit) == null) {
      bad.add(cluster.revision());
    }
  }

  void good(String statement) {
    require(Commit.of(new Change.Cypher(new Member(statement))));
  }

  long bad(String statement) {
    good(statement);
    bad.add(cluster.revision());
    return cluster.revision();
  }

  /** The next undo doesn't know of the commits from now on. */
  void stopArchive() {
    archivedEntries = log.size();
  }

  void undo() {
    undo(bad);
  }

  void undo(Set<Long> revisions) {
    conflicts.clear();
    try (Graph copy = new Graph()) {
      log.stream().limit(archivedEntries).forEach(entry -> entry.accept(copy));
      archivedEntries = Integer.MAX_VALUE;
      BadWrites writes = new BadWrites();
      for (long revision = 1; revision <= copy.revision(); revision++) {
        if (revisions.contains(revision)) {
          writes.addBad(copy, revision);
        } else {
          writes.addOther(copy, revision, steps.getOrDefault(revision, List.of()));
        }
      }
      if (writes.commits() > 0) {
        var _ = new Undo(writes, copy, this::send, conflicts::add, _ -> {}).run(mostChanges);
      }
    }
  }

  private void send(Commit commit) {
    if (commitsUntilKill-- <= 0) {
      commitsUntilKill = Integer.MAX_VALUE;
      throw new Killed();
    }
    require(commit);
  }

  private void require(Commit commit) {
    Failure failure = good(commit);
    if (failure != null) {
      throw new AbreastException(failure);
    }
  }

  Map<Object, Map<String, Object>> content() {
    return contentAt(cluster.revision());
  }

  /** Each vertex and edge, with its properties, and its further labels after a colon. */
  Map<Object, Map<String, Object>> contentAt(long revision) {
    Snapshot state = cluster.pin(revision);
    Map<Object, Map<String, Object>> content = new HashMap<>();
    for (Cursor all = state.vertices(null, new Cursor()); all.next(); ) {
      Map<String, Object> values = new HashMap<>(state.vertexProperties(all.vertex()));
      state.otherLabels(all.vertex()).forEach(label -> values.put(":" + label, true));
      content.put(state.vertexId(all.vertex()), values);
      Cursor out = state.edges(all.vertex(), null, Direction.OUT, new Cursor());
      while (out.next()) {
        content.put(state.edgeId(out.edge()), new HashMap<>(state.edgeProperties(out.edge())));
      }
    }
    content.values().forEach(values -> values.put(EXISTS, true));
    return content;
  }

  @Override
  public void close() {
    cluster.close();
  }
}

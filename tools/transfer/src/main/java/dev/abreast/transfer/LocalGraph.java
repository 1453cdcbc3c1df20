package dev.abreast.transfer;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.constraint.ConstraintScan;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.protocol.Exportable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits to a graph in this process, as a cluster's only voter would. */
final class LocalGraph {
  /** How long a commit may be told to wait, such as for an index, in the seconds of the graph. */
  private static final int MOST_WAITS = 100_000;

  private static final int WAIT_MILLIS = 1000;

  /** The elements that break a constraint, and the failure that names them. */
  record Violation(Failure failure, List<Object> offenders) {}

  private final Graph graph;

  /** Nobody else needs a turn here, so this clock jumps where a node would wait. */
  private long steadyMillis = System.currentTimeMillis();

  LocalGraph(Graph graph) {
    this.graph = graph;
  }

  /** Throws a refusal with its line. */
  void apply(Batch batch) {
    if (!(apply(batch.commit()) instanceof Failure failure)) {
      return;
    }
    long line = batch.lineOf(failure.index());
    if (failure.code() != ErrorCode.TOO_LARGE || batch.before(line).isEmpty()) {
      throw OfflineImport.refusal(batch.origin().apply(line), failure);
    }
    // Lines share the limits of their commit, so one is too large only if it comes first.
    apply(batch.upTo(line));
    apply(batch.from(line));
  }

  Outcome apply(Commit commit) {
    try {
      commit.changes().forEach(Exportable::require);
      return apply(CommitCodec.encode(commit));
    } catch (AbreastException refused) {
      return refused.failure();
    }
  }

  private Outcome apply(byte[] commit) {
    for (int waits = 0; ; waits++) {
      var stamp =
          new Stamp(
              graph.level(),
              System.currentTimeMillis(),
              steadyMillis,
              Stamp.NO_LIMIT,
              Stamp.NO_LIMIT);
      Outcome outcome = graph.apply(stamp, List.of(commit), () -> {}).outcomes().getFirst();
      if (!(outcome instanceof Failure failure && failure.code().isTransient())
          || waits == MOST_WAITS) {
        return outcome;
      }
      steadyMillis += WAIT_MILLIS;
    }
  }

  /** Returns null if the graph now has the constraint. */
  @Nullable Violation adopt(ConstraintCommand.Add add) {
    Outcome outcome = apply(new ConstraintCommand.Try(add.constraint()).asCommit(Commit.of()));
    if (outcome instanceof Failure failure) {
      return new Violation(failure, List.of());
    }
    var scan = new ConstraintScan(graph, add.constraint());
    while (!scan.proceed()) {
      // Each call does a slice.
    }
    outcome = apply(add.after(graph.revision(), scan.offences()).asCommit(Commit.of()));
    return outcome instanceof Failure failure ? new Violation(failure, scan.offenders()) : null;
  }
}

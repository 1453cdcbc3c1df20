package dev.abreast.graph.decide;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Standing;
import dev.abreast.graph.apply.EncodedCommit;
import dev.abreast.graph.apply.QueryRun;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Transaction;
import java.util.UUID;

/**
 * Runs a commit's statements on a node's snapshot, and keeps nothing of them. At feature level 2
 * the log doesn't bound their memory, so the node that takes the commit has to.
 */
public final class Rehearsal {
  private Rehearsal() {}

  /**
   * Whether they may take more memory than a later level allows. Each may take a good part of the
   * heap, so they take turns.
   */
  public static synchronized boolean mayLackMemory(byte[] sent, Graph graph) {
    Standing standing = graph.standing();
    Footing footing = Footing.on(standing, graph.queryIndexes());
    long bytes = QueryRun.bytesFor(Math.min(footing.heapBytes(), Runtime.getRuntime().maxMemory()));
    Buffers own = Buffers.take();
    EncodedCommit commit = own.parts.open(sent).commit;
    QueryRun run = new QueryRun(commit, QueryRun.stepsFor(commit), bytes, false);
    Budget plain = new Budget(Limits.CHANGES_IN_COMMIT, bytes);
    Draft draft = new Draft(footing.data(), own, run.budget, plain);
    run.start(
        new Transaction(
            draft,
            run.budget,
            () -> footing.revision() + 1,
            footing::revisionMillis,
            () -> new UUID(0, 0),
            standing.level().edition()),
        _ -> {});
    try {
      run.checkGuards(own.guards, _ -> false);
      if (run.readStatements()) {
        var _ = Decider.runStatements(own, run, draft);
      }
      return false;
    } catch (Refusal stop) {
      return run.budget.lacksMemory()
          || plain.lacksMemory()
          || stop.at(0, Failure.NONE).code() == ErrorCode.COMPACTED;
    } catch (StackOverflowError _) {
      // The log has a deeper stack than this thread, and would go on.
      return true;
    } finally {
      own.release(sent);
    }
  }
}

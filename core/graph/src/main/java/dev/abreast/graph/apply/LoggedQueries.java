package dev.abreast.graph.apply;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Edition;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.OutcomeCodec;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.store.Store;
import dev.abreast.model.AbreastException;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Transaction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.UUID;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads the entries of feature levels 2 to 6, which hold Cypher itself, so that every voter runs
 * it. Cypher changes are rehearsed in a step that is then undone, and the plain changes that they
 * made are applied as one ordinary commit. That is what the block holds, so a replica runs no
 * query.
 *
 * <p>Those levels have been released, so nothing here may change an outcome or a count of steps. A
 * later entry holds a {@link Decision} instead.
 */
final class LoggedQueries {
  private static final Commit NO_MORE = Commit.of();

  private final Store store;
  private final Editor editor;
  private final GraphLimit limit;
  private final QueryShare share;
  private final QueryIndexes indexes;
  private final LoggedQueryData data;
  private final CommitCodec oneChange = CommitCodec.inLog();
  private final EncodedCommit encoded = new EncodedCommit();

  private Budget budget = new Budget(0);
  private @Nullable QueryRun run;

  /** The plain changes so far, and for each the index of the commit's change that made it. */
  private CommitCodec resolved = CommitCodec.inLog();

  private IntList sources = new IntArrayList();

  /** Why they can't be one commit. That counts only once the statements have all run. */
  private @Nullable AbreastException misfit;

  LoggedQueries(
      Store store,
      Finder finder,
      Editor editor,
      GraphLimit limit,
      QueryShare share,
      QueryIndexes indexes) {
    this.store = store;
    this.editor = editor;
    this.limit = limit;
    this.share = share;
    this.indexes = indexes;
    data = new LoggedQueryData(store, finder, indexes, this::rehearse, () -> budget.bytesLeft());
  }

  /**
   * Decides a commit that comes after revision {@code newest}.
   *
   * @param apply applies what its changes come to
   */
  Outcome decide(
      EncodedCommit commit,
      long newest,
      long clockMillis,
      Guards guards,
      Function<EncodedCommit, Outcome> apply) {
    QueryRun started = begin(commit, newest, clockMillis);
    Failure refused = guards.check(commit, newest, started);
    Outcome outcome = refused != null ? refused : resolve(started, commit, newest, apply);
    share.spend(commit.subject, budget.spent());
    run = null;
    return outcome instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED
        ? share.waiting(failure, commit.subject)
        : outcome;
  }

  private QueryRun begin(EncodedCommit commit, long newest, long clockMillis) {
    boolean isLevelThree = store.level.atLeast(FeatureLevel.THREE);
    QueryRun started =
        new QueryRun(
            commit,
            QueryRun.stepsFor(commit),
            isLevelThree ? QueryRun.bytesFor(limit.heapBytes()) : Stamp.NO_LIMIT,
            share.isHeldBack(commit.subject, false));
    run = started;
    budget = started.budget;
    started.takeVerdicts(newest, isLevelThree && clockMillis != store.history.head().timeMillis());
    Edition edition = store.level.edition();
    BrokenInvariant.check(edition != Edition.NEWEST, "this level's log holds no query");
    started.start(
        new Transaction(
            data, budget, () -> newest + 1, () -> clockMillis, LoggedQueries::noUuid, edition),
        wanted -> indexes.prepare(wanted, newest));
    return started;
  }

  private static UUID noUuid() {
    throw new IllegalStateException("no logged edition has random values");
  }

  /** The commit has just read its last guard. */
  private Outcome resolve(
      QueryRun running,
      EncodedCommit commit,
      long revision,
      Function<EncodedCommit, Outcome> apply) {
    try {
      if (!running.readStatements()) {
        return apply.apply(commit);
      }
      editor.begin(commit.changeCount);
      try {
        running.runStatements(Runnable::run);
      } finally {
        store.undoStep();
      }
      byte[] json = running.finish(this::note, store.level);
      encoded.open(running.refusing(this::finishResolved), store.level);
      return switch (apply.apply(encoded)) {
        case Committed done ->
            json.length == 0
                ? done
                : new Committed(
                    done.revision(), done.timeMillis(), OutcomeCodec.decodeResults(json));
        case Failure failure when failure.index() == Failure.NONE -> failure;
        case Failure failure ->
            new Refusal(failure.code(), failure.message())
                .at(sources.getInt(failure.index()), revision);
      };
    } catch (Refusal refusal) {
      return refusal.at(running.index(), revision);
    } finally {
      resolved = CommitCodec.inLog();
      misfit = null;
      sources = new IntArrayList();
    }
  }

  /** Applies one change within the rehearsal, and returns its size. */
  private int rehearse(Change change) {
    byte[] bytes;
    try {
      oneChange.reset();
      oneChange.add(change);
      bytes = oneChange.finish(NO_MORE);
    } catch (AbreastException refused) {
      throw Refusal.ofEncoding(refused);
    }
    encoded.open(bytes, store.level);
    editor.applyChange(encoded);
    note(change);
    return bytes.length;
  }

  private void note(Change change) {
    try {
      if (misfit == null) {
        resolved.add(change);
        sources.add(requireNonNull(run).index());
      }
    } catch (AbreastException refused) {
      misfit = refused;
    }
  }

  private byte[] finishResolved() {
    if (misfit != null) {
      throw misfit;
    }
    return resolved.finish(NO_MORE);
  }
}

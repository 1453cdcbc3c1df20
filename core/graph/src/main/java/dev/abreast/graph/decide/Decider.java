package dev.abreast.graph.decide;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Edition;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Head;
import dev.abreast.graph.Verdicts;
import dev.abreast.graph.apply.CommitParts;
import dev.abreast.graph.apply.Decision;
import dev.abreast.graph.apply.EncodedCommit;
import dev.abreast.graph.apply.QueryIndexes;
import dev.abreast.graph.apply.QueryRun;
import dev.abreast.graph.apply.QueryShare;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.apply.Writer;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.graph.version.Cells;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Transaction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the queries of one commit after another, and encodes what they come to. For one thread. */
public final class Decider {
  private static final int SHORT_SHARE_OF_MEMORY = 8;

  /** An unlink is charged a step for each edge that it looks at, and keeps this much for it. */
  private static final int BYTES_PER_PLAIN_STEP = 256;

  /** Such a step takes as long as this many of a query. */
  private static final int COST_OF_PLAIN_STEP = 4;

  /**
   * What all of a leader's deciders share.
   *
   * @param newStem as in {@link Transaction}
   */
  record Shared(
      QueryIndexes indexes, QueryShare share, LongSupplier newStem, Supplier<UUID> newUuid) {
    Shared with(QueryShare other) {
      return new Shared(indexes, other, newStem, newUuid);
    }
  }

  private final Shared shared;
  private final CommitParts parts = new CommitParts();
  private final CommitCodec body = new CommitCodec();
  private final Bytes guards = new Bytes();
  private final List<Index> wanted = new ArrayList<>();
  private final IntArrayList statements = new IntArrayList();
  private final IntArrayList guardEnds = new IntArrayList();
  private boolean readClock;

  Decider(Shared shared) {
    this.shared = shared;
  }

  /** Decides commits on a writer's own data, with no other commit under way. */
  public static Writer.InPlace inPlace(Store store, Writer writer) {
    return (commit, revision, clockMillis) -> {
      var data = new StoreSnapshot(store, new Head(revision, 0, 0), Cells.NEWEST);
      var footing =
          new Footing(
              new SnapshotSource(data, writer.indexes),
              revision,
              store.history.head().timeMillis(),
              OptionalLong.empty(),
              writer.limit.heapBytes());
      var decider =
          new Decider(
              new Shared(
                  writer.indexes, writer.queryShare, () -> revision + 1, uuidsAfter(revision)));
      return requireNonNull(decider.decide(commit, footing, clockMillis, false)).logged();
    };
  }

  /** Every graph that decides a commit in place has to make up the same ones. */
  private static Supplier<UUID> uuidsAfter(long revision) {
    int[] made = {0};
    return () -> UUID.nameUUIDFromBytes((revision + "." + made[0]++).getBytes(UTF_8));
  }

  /**
   * Decides a commit with queries that this release can read, as of {@code timeMillis}.
   *
   * @return null if the data have left history, or if it {@code isShort} and needs more
   */
  @Nullable Ruling decide(byte[] sent, Footing footing, long timeMillis, boolean isShort) {
    try {
      return decide(parts.open(sent).commit, footing, timeMillis, isShort);
    } finally {
      parts.release();
    }
  }

  private @Nullable Ruling decide(
      EncodedCommit commit, Footing footing, long timeMillis, boolean isShort) {
    boolean isHeldBack = shared.share().isHeldBack(parts.subject(), isShort);
    long bytes = QueryRun.bytesFor(footing.heapBytes()) / (isShort ? SHORT_SHARE_OF_MEMORY : 1);
    long steps = isShort ? QueryShare.SHORT_STEPS : QueryRun.stepsFor(commit);
    QueryRun run = new QueryRun(commit, steps, bytes, isHeldBack);
    Budget plain = new Budget(plainSteps(bytes, isShort, isHeldBack), bytes);
    Draft draft = new Draft(footing.data(), body, run.budget, plain);
    Verdicts verdicts = start(run, draft, footing, timeMillis);

    Failure refusal = null;
    byte[] results = Decision.NO_RESULTS;
    boolean hasStatements = false;
    try {
      run.checkGuards(
          guards,
          guard -> {
            endGuardsBefore(guard, draft);
            return true;
          });
      endGuardsBefore(run.index(), draft);
      hasStatements = run.readStatements();
      results = hasStatements ? runStatements(run, draft) : results;
    } catch (Refusal stop) {
      refusal = stop.at(run.index(), Failure.NONE);
    } catch (StackOverflowError _) {
      refusal =
          new Refusal(ErrorCode.TOO_EXPENSIVE, "this query nests too deeply to run")
              .at(run.index(), Failure.NONE);
    }
    if (refusal != null && refusal.code() == ErrorCode.COMPACTED) {
      return null;
    }
    boolean needsMore =
        plain.isExhausted()
            || run.budget.lacksMemory()
            || (run.budget.isExhausted() && !run.isAtGuards());
    long spent = run.budget.spent() + COST_OF_PLAIN_STEP * plain.spent();
    if (isShort && (plain.lacksMemory() || (needsMore && !isHeldBack))) {
      // If it goes on to run in full, that run pays.
      if (shared.share().isHeldBack(parts.subject(), false)) {
        shared.share().spend(parts.subject(), Math.min(spent, QueryShare.SHORT_STEPS));
      }
      return null;
    }
    shared.share().spend(parts.subject(), spent);
    if (refusal != null && refusal.code() == ErrorCode.OVERLOADED) {
      refusal = shared.share().waiting(refusal, parts.subject());
    }

    byte[] logged = encode(run, footing, timeMillis, refusal, results, hasStatements);
    LongArrayList reads = draft.reads.keys;
    if (refusal != null && run.budget.isExhausted()) {
      // It was too long on data that are new enough. Finding out again would only take as long.
      reads.clear();
    } else if (draft.reads.isFull()
        || (verdicts != null && verdicts.revision() != Verdicts.ANY_REVISION)) {
      reads = null;
    }
    if (reads == null || reads.isEmpty() || verdicts != null || draft.hasAskedIndex) {
      guardEnds.clear();
    }
    int trailAt = parts.trailAt();
    return new Ruling(
        logged,
        refusal != null ? Content.REFUSED : contentOf(logged, draft, hasStatements),
        reads,
        draft.spans,
        guardEnds.toIntArray(),
        trailAt,
        neededTime(timeMillis));
  }

  private void endGuardsBefore(int guard, Draft draft) {
    while (guardEnds.size() < guard) {
      guardEnds.add(draft.reads.keys.size());
    }
  }

  /**
   * Checks some of a ruling's {@linkplain Ruling#guardEnds guards} on other data. If they hold, it
   * returns the ruling with just what they read there.
   */
  @Nullable Ruling confirm(
      Attempt attempt, Ruling ruling, IntPredicate isInDoubt, Footing footing) {
    EncodedCommit commit = parts.open(attempt.sent).commit;
    long bytes = QueryRun.bytesFor(footing.heapBytes()) / SHORT_SHARE_OF_MEMORY;
    boolean isHeldBack = shared.share().isHeldBack(parts.subject(), true);
    QueryRun run = new QueryRun(commit, QueryShare.SHORT_STEPS, bytes, isHeldBack);
    Draft draft = new Draft(footing.data(), body, run.budget, run.budget);
    start(run, draft, footing, attempt.timeMillis);
    try {
      run.checkGuards(guards, isInDoubt);
      return readClock && ruling.timeMillis().isEmpty()
          ? null
          : ruling.withReads(draft.reads.isFull() ? null : draft.reads.keys, draft.spans);
    } catch (Refusal | StackOverflowError _) {
      return null;
    } finally {
      shared.share().spend(parts.subject(), run.budget.spent());
      parts.release();
    }
  }

  private OptionalLong neededTime(long timeMillis) {
    return readClock ? OptionalLong.of(timeMillis) : OptionalLong.empty();
  }

  private static long plainSteps(long bytes, boolean isShort, boolean isHeldBack) {
    if (isHeldBack || isShort) {
      return (isHeldBack ? QueryShare.FREE_STEPS : QueryShare.SHORT_STEPS) / COST_OF_PLAIN_STEP;
    }
    return Math.min(bytes / BYTES_PER_PLAIN_STEP, Limits.CHANGES_IN_COMMIT);
  }

  private @Nullable Verdicts start(QueryRun run, Draft draft, Footing footing, long timeMillis) {
    guards.clear();
    guardEnds.clear();
    wanted.clear();
    statements.clear();
    Verdicts verdicts =
        run.takeVerdicts(footing.revision(), timeMillis != footing.revisionMillis());
    readClock = verdicts != null && verdicts.readClock();
    LongSupplier clock =
        () -> {
          readClock = true;
          return timeMillis;
        };
    run.start(
        new Transaction(
            draft, run.budget, shared.newStem(), clock, shared.newUuid(), Edition.NEWEST),
        index -> {
          if (!draft.has(index) && shared.indexes().isWorthHaving(index)) {
            wanted.add(index);
            throw new Refusal(ErrorCode.OVERLOADED, "an index is being built for this query");
          }
        });
    return verdicts;
  }

  private byte[] runStatements(QueryRun run, Draft draft) {
    parts.startBody(body);
    run.runStatements(statement -> {
      int count = draft.runStatement(statement);
      statements.add(run.index());
      statements.add(count);
    });
    return run.finish(draft::append);
  }

  private byte[] encode(
      QueryRun run,
      Footing footing,
      long timeMillis,
      @Nullable Failure refusal,
      byte[] results,
      boolean hasStatements) {
    int guardCount = refusal != null && run.isAtGuards() ? run.index() : parts.guardCount();
    if (refusal != null) {
      statements.clear();
      // A plain guard takes more than a byte, and needs the names and the vertices.
      if (guards.length > guardCount) {
        parts.startBody(body);
      } else {
        body.reset();
      }
    }
    var decision =
        new Decision(
            footing.trail(),
            neededTime(timeMillis),
            refusal,
            results,
            wanted,
            statements.toIntArray());
    return parts.decided(
        decision, refusal != null || hasStatements ? body : null, guardCount, guards);
  }

  private Content contentOf(byte[] logged, Draft draft, boolean hasStatements) {
    List<Change> changes = draft.changes();
    boolean hasPlainParts = !parts.hasNoChanges() || guards.length > parts.guardCount();
    if (!hasStatements
        || hasPlainParts
        || changes == null
        || draft.writes.isFull()
        || Content.isTooLong(logged)) {
      return Content.of(logged, parts);
    }
    return new Content(
        changes,
        draft.writes.keys,
        draft.writes.writeEnds,
        List.of(),
        parts.deadlineMillis(),
        true,
        false);
  }
}

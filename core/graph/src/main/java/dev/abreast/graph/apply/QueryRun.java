package dev.abreast.graph.apply;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.value.Edition;
import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.OutcomeCodec;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.Verdicts;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.HeapBytes;
import dev.abreast.transaction.Program;
import dev.abreast.transaction.Transaction;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One run of the queries of an encoded commit: its guards by query, and then its statements, within
 * one budget. Whatever stops them is thrown as a {@link Refusal}.
 */
public final class QueryRun {
  /** Guards that take more are left to the leader's views: see {@link Verdicts}. */
  public static final int STEPS_FOR_GUARDS = 25_000;

  /** A commit that brings much data may take more steps, as a plain one of its size takes time. */
  private static final int STEPS_PER_BYTE = 4;

  private static final int MOST_STEPS_FOR_BYTES = 2_000_000;
  private static final int PARAMETER_BYTES_PER_STEP = 8;

  /** A long result takes at least a step for so many bytes, so the share limits their rate. */
  private static final int RESULT_BYTES_PER_STEP = 16;

  /** A commit's queries may take this share of the smallest voter's heap. */
  private static final int SHARE_OF_HEAP = 4;

  /** The editions of old logs stop at no limit, and their refusals keep their words. */
  private static final String ADVICE_ON_LIMITS =
      ". To stop at a LIMIT, give a range an ORDER BY on its property, and compute with properties only after the LIMIT";

  private record Prepared(Member member, Program program) {}

  private record Statement(int changesBefore, Prepared query) {}

  public final Budget budget;

  private final EncodedCommit commit;
  private final long mostSteps;
  private final long mostBytes;
  private final boolean isHeldBack;
  private final List<Statement> statements = new ArrayList<>();
  private final List<Rows> results = new ArrayList<>();
  private @Nullable Transaction transaction;
  private Consumer<Index> indexes = _ -> {};
  private boolean isAtGuards = true;

  /** The rest of the leader's verdicts on the guards, if they count. */
  private @Nullable Iterator<@Nullable Failure> verdicts;

  private int index;

  /** {@code isHeldBack} if it gets only the {@linkplain QueryShare#FREE_STEPS free steps}. */
  public QueryRun(EncodedCommit commit, long mostSteps, long mostBytes, boolean isHeldBack) {
    this.commit = commit;
    this.mostSteps = mostSteps;
    this.mostBytes = mostBytes;
    this.isHeldBack = isHeldBack;
    budget = new Budget(isHeldBack ? QueryShare.FREE_STEPS : STEPS_FOR_GUARDS, mostBytes);
  }

  /** The steps that a commit may take. Its trailer differs between attempts, and doesn't count. */
  public static long stepsFor(EncodedCommit commit) {
    long bytes = (long) commit.contentEnd - commit.sizeAt;
    return Limits.QUERY_STEPS_IN_COMMIT + Math.min(bytes * STEPS_PER_BYTE, MOST_STEPS_FOR_BYTES);
  }

  /** The further steps that it may take to return its rows. */
  public static long stepsForResults(FeatureLevel level) {
    return ((long) level.resultBytes() - Limits.SHORT_RESULT_BYTES) / RESULT_BYTES_PER_STEP;
  }

  /** The memory that a commit may take, given the smallest voter's heap. */
  public static long bytesFor(long heapBytes) {
    return heapBytes == Stamp.NO_LIMIT ? Stamp.NO_LIMIT : heapBytes / SHARE_OF_HEAP;
  }

  /** {@code wanted} hears of each index that would serve, before the query that it serves runs. */
  public void start(Transaction started, Consumer<Index> wanted) {
    transaction = started;
    indexes = wanted;
  }

  /**
   * Goes by the commit's {@link Verdicts}, if they were given for the data that it runs on.
   *
   * @param isLate whether the commit's time is past that of the newest revision
   * @return those verdicts, or null
   */
  public @Nullable Verdicts takeVerdicts(long newest, boolean isLate) {
    if (commit.verdictsAt == 0) {
      return null;
    }
    Verdicts given = Verdicts.read(commit.in.seek(commit.verdictsAt));
    if (given.revision() != Verdicts.ANY_REVISION
        && (given.revision() != newest || (isLate && given.readClock()))) {
      return null;
    }
    verdicts = given.objections().iterator();
    return given;
  }

  /** Reads a guard by query, and says why it doesn't hold, or returns null. */
  @Nullable String check(int flags, Bytes in) {
    if (verdicts == null) {
      return this.<@Nullable String>refusing(() -> {
        Prepared query = read(in, false, false);
        Guard.ByQuery guard = QueryGuards.guard(flags, query.member, in);
        return requireNonNull(transaction).check(guard, query.program);
      });
    }
    QueryGuards.skipGuard(flags, in);
    Failure objection = verdicts.next();
    if (objection != null) {
      throw new Refusal(objection.code(), objection.message());
    }
    return null;
  }

  /**
   * Checks the guards by query, and writes the guards as a decided commit has them: plain ones as
   * they are, and a mark for each query that holds. One that doesn't ends the list.
   *
   * @param isToRun is asked with the index of each guard by query. The others are taken to hold
   */
  public void checkGuards(Bytes decided, IntPredicate isToRun) {
    Bytes in = commit.in.seek(commit.guardsAt);
    int count = in.readVarint();
    for (index = 0; index < count; index++) {
      int from = in.at;
      int flags = in.readByte();
      if ((flags & CommitFormat.BY_QUERY) == 0) {
        QueryGuards.skipPlainGuard(flags, in);
        decided.write(in.data, from, in.at);
        continue;
      }
      String problem = null;
      if (isToRun.test(index)) {
        problem = check(flags, in);
      } else {
        QueryGuards.skipGuard(flags, in);
      }
      if (problem != null) {
        throw new Refusal(ErrorCode.GUARD_FAILED, problem);
      }
      decided.writeByte(CommitFormat.BY_QUERY);
    }
  }

  /** Whether no statement has been read yet. */
  public boolean isAtGuards() {
    return isAtGuards;
  }

  /** The index of the guard or the change that is running, or that was refused. */
  public int index() {
    return index;
  }

  /** Reads the statements, which follow the last guard, and returns whether there are any. */
  public boolean readStatements() {
    int count = commit.in.readVarint();
    if (count > 0) {
      isAtGuards = false;
      budget.allow(isHeldBack ? QueryShare.FREE_STEPS : mostSteps);
    }
    while (statements.size() < count) {
      int changesBefore = commit.in.readVarint();
      index = changesBefore + statements.size();
      statements.add(
          new Statement(changesBefore, refusing(() -> read(commit.in, true, changesBefore > 0))));
    }
    return count > 0;
  }

  /**
   * Runs the commit's changes up to its last statement.
   *
   * @param around is given the run of each statement
   */
  public void runStatements(Consumer<Runnable> around) {
    Transaction running = requireNonNull(transaction);
    commit.in.seek(commit.changesAt);
    index = 0;
    refusing(() -> {
      for (Statement statement : statements) {
        for (; index - results.size() < statement.changesBefore(); index++) {
          running.apply(ChangeReader.next(commit));
        }
        int own = index;
        // No one change is to blame if the test of all the commit's writes fails.
        index = Policies.isWriteCheck(statement.query.member) ? Failure.NONE : own;
        around.accept(() -> {
          results.add(running.run(statement.query.member, statement.query.program));
          index = own;
        });
        index++;
      }
      return results;
    });
  }

  /**
   * Passes on the changes after the last statement, and returns the JSON of what the statements
   * returned, or nothing if none has a RETURN.
   */
  public byte[] finish(Consumer<Change> later, FeatureLevel level) {
    return refusing(() -> {
      int last = index - 1;
      for (; index - results.size() < commit.changeCount; index++) {
        later.accept(ChangeReader.next(commit));
      }
      index = last;
      return encodeResults(level.resultBytes());
    });
  }

  private byte[] encodeResults(int mostBytes) {
    if (requireNonNull(transaction).checksWrites()) {
      results.removeLast();
    }
    boolean hasColumns = false;
    for (Rows rows : results) {
      hasColumns |= !rows.columns().isEmpty();
    }
    if (!hasColumns) {
      return Decision.NO_RESULTS;
    }
    byte[] kept = OutcomeCodec.encodeResults(results);
    if (kept.length > mostBytes) {
      throw new Refusal(
          ErrorCode.TOO_LARGE,
          "a commit returns at most "
              + mostBytes
              + " bytes; return less, and read the rest at its revision");
    }
    if (kept.length > Limits.SHORT_RESULT_BYTES) {
      budget.charge(Math.max(0, kept.length / RESULT_BYTES_PER_STEP - budget.spent()));
    }
    // They are read back inside the log, where a failure would halt every voter.
    var _ = OutcomeCodec.decodeResults(kept);
    return kept;
  }

  private Prepared read(Bytes in, boolean mayWrite, boolean followsPlainChange) {
    int start = in.at;
    int parameterBytes = QueryGuards.skipMember(in);
    budget.charge(parameterBytes / PARAMETER_BYTES_PER_STEP);
    budget.take(HeapBytes.ofJson(in.data, in.at - parameterBytes, in.at));
    Member sent = QueryGuards.member(in.seek(start));
    Member member = followsPlainChange ? Policies.afterPlainChange(sent) : sent;
    return new Prepared(member, requireNonNull(transaction).prepare(member, mayWrite, indexes));
  }

  /** Turns whatever stops a query into a {@link Refusal}. */
  <T extends @Nullable Object> T refusing(Supplier<T> work) {
    try {
      return work.get();
    } catch (Refusal refusal) {
      throw refusal;
    } catch (Budget.Exhausted _) {
      throw exhaustion();
    } catch (AbreastException refused) {
      throw new Refusal(refused.code(), refused.failure().message());
    } catch (RuntimeException bug) {
      // Halting would let one query stop the cluster. The JVM may drop a hot exception's message,
      // so only its class is told.
      throw new Refusal(
          ErrorCode.INTERNAL, "the query met a fault in Abreast: " + bug.getClass().getName());
    }
  }

  private Refusal exhaustion() {
    if (isAtGuards) {
      return new Refusal(Verdicts.NEEDED.code(), Verdicts.NEEDED.message());
    }
    if (isHeldBack) {
      return new Refusal(
          ErrorCode.OVERLOADED,
          "long queries have had their share of the log's time; nothing was applied");
    }
    return new Refusal(
        ErrorCode.TOO_EXPENSIVE,
        "the Cypher of this commit takes more than "
            + mostSteps
            + " steps"
            + (mostBytes == Stamp.NO_LIMIT ? "" : " or " + (mostBytes >> 20) + " MiB of memory")
            + "; start each pattern from an id or a selective property, or use several commits"
            + (transaction != null && transaction.edition.atLeast(Edition.SIXTH)
                ? ADVICE_ON_LIMITS
                : ""));
  }
}

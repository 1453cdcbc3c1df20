package dev.abreast.graph.apply;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Edition;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.OutcomeCodec;
import dev.abreast.graph.Stamp;
import dev.abreast.graph.Verdicts;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.graph.store.Store;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.HeapBytes;
import dev.abreast.transaction.Transaction;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the queries of one commit after another. Cypher changes are rehearsed in a step that is then
 * undone, and the plain changes that they made are applied as one ordinary commit. That is what the
 * block holds, so a replica runs no query.
 */
final class Queries {
  /** A commit that brings much data may take more steps, as a plain one of its size takes time. */
  private static final int STEPS_PER_BYTE = 4;

  private static final int MOST_STEPS_FOR_BYTES = 2_000_000;

  /** Guards that take more are left to the leader's views: see {@link Verdicts}. */
  private static final int STEPS_FOR_GUARDS = 25_000;

  private static final int PARAMETER_BYTES_PER_STEP = 8;

  /** From feature level 3, a commit's queries may take this share of the smallest voter's heap. */
  private static final int SHARE_OF_HEAP = 4;

  private static final long MOST_DEBT = 200_000;
  private static final Commit NO_MORE = Commit.of();

  private record Statement(int changesBefore, Member member) {}

  private final Store store;
  private final Editor editor;
  private final GraphLimit limit;
  private final LogShare share;
  private final SubjectDebts subjects;
  private final QueryIndexes indexes;
  private final QueryData data;
  private final CommitCodec oneChange = CommitCodec.inLog();
  private final EncodedCommit encoded = new EncodedCommit();

  private long revision;
  private long subject;
  private long mostSteps;
  private long mostBytes;
  private boolean isHeldBack;
  private boolean isAtGuards;

  /** The rest of the leader's verdicts on the guards, if they count. */
  private @Nullable Iterator<@Nullable Failure> verdicts;

  private Budget budget = new Budget(0);
  private @Nullable Transaction transaction;

  /** The plain changes so far, and for each the index of the commit's change that made it. */
  private CommitCodec resolved = CommitCodec.inLog();

  private IntList sources = new IntArrayList();

  /** Why they can't be one commit. That counts only once the statements have all run. */
  private @Nullable AbreastException misfit;

  /** The index of the commit's change that is running. */
  private int index;

  Queries(Store store, Finder finder, Editor editor, GraphLimit limit, SubjectDebts subjects) {
    this.subjects = subjects;
    this.store = store;
    this.editor = editor;
    this.limit = limit;
    share = new LogShare(store.registers.get(Register.QUERY_DEBT), MOST_DEBT);
    indexes = new QueryIndexes(store, share, limit);
    data = new QueryData(store, finder, indexes, this::rehearse, () -> budget.bytesLeft());
  }

  void buildIndexes(long newest) {
    indexes.buildAll(newest);
  }

  void notePause(long millis) {
    share.notePause(millis);
  }

  void saveRegisters() {
    store.registers.set(Register.QUERY_DEBT, share.encode());
  }

  /** Starts on a commit that comes after revision {@code newest}. */
  void begin(EncodedCommit commit, long newest, long clockMillis, long ageMillis) {
    revision = newest;
    share.age(ageMillis);
    subject = commit.subject;
    isHeldBack = share.isUsedUp() || subjects.waitMillis(subject, MOST_DEBT) > 0;
    // The trailer is left out, since it may differ from one attempt to the next.
    long bytes = (long) commit.contentEnd - commit.sizeAt;
    mostSteps =
        Limits.QUERY_STEPS_IN_COMMIT + Math.min(bytes * STEPS_PER_BYTE, MOST_STEPS_FOR_BYTES);
    boolean isLevelThree = store.level.atLeast(FeatureLevel.THREE);
    mostBytes =
        isLevelThree && limit.heapBytes() != Stamp.NO_LIMIT
            ? limit.heapBytes() / SHARE_OF_HEAP
            : Stamp.NO_LIMIT;
    budget = new Budget(isHeldBack ? LogShare.FREE_STEPS : STEPS_FOR_GUARDS, mostBytes);
    isAtGuards = true;
    verdicts = null;
    if (commit.verdictsAt != 0) {
      Verdicts given = Verdicts.read(commit.in.seek(commit.verdictsAt));
      boolean isLate =
          isLevelThree && given.readClock() && clockMillis != store.history.head().timeMillis();
      if ((given.revision() == newest && !isLate) || given.revision() == Verdicts.ANY_REVISION) {
        verdicts = given.objections().iterator();
      }
    }
    Edition edition =
        switch (store.level) {
          case ONE, TWO -> Edition.FIRST;
          case THREE -> Edition.SECOND;
          case FOUR -> Edition.THIRD;
          case FIVE -> Edition.FOURTH;
          case SIX -> Edition.FIFTH;
          case SEVEN -> Edition.SIXTH;
        };
    transaction = new Transaction(data, budget, newest + 1, clockMillis, edition);
  }

  /** Ends the commit, and returns its outcome. One that must wait says for how long. */
  Outcome end(Outcome outcome) {
    share.spend(budget.spent());
    subjects.spend(subject, budget.spent());
    transaction = null;
    if (outcome instanceof Failure failure && failure.code() == ErrorCode.OVERLOADED) {
      return failure.message().equals(Verdicts.NEEDED.message())
          ? Verdicts.NEEDED
          : new Failure(failure.code(), failure.message())
              .retryAfter(Math.max(share.waitMillis(), subjects.waitMillis(subject, MOST_DEBT)));
    }
    return outcome;
  }

  /**
   * Reads a guard, and says why it doesn't hold, or returns null.
   *
   * @throws Refusal if there is no telling
   */
  @Nullable String check(int flags, Bytes in) {
    if (verdicts == null) {
      return this.<@Nullable String>refusing(
          () -> requireNonNull(transaction).check(QueryGuards.guard(flags, read(in, false), in)));
    }
    QueryGuards.skipMember(in);
    QueryGuards.guard(flags, new Member(""), in);
    Failure objection = verdicts.next();
    if (objection != null) {
      throw new Refusal(objection.code(), objection.message());
    }
    return null;
  }

  /** Has {@code apply} apply what the changes come to. The commit has just read its last guard. */
  Outcome resolve(EncodedCommit commit, Function<EncodedCommit, Outcome> apply) {
    int count = commit.in.readVarint();
    if (count == 0) {
      return apply.apply(commit);
    }
    isAtGuards = false;
    budget.allow(isHeldBack ? LogShare.FREE_STEPS : mostSteps);
    try {
      List<Statement> statements = new ArrayList<>();
      while (statements.size() < count) {
        int changesBefore = commit.in.readVarint();
        index = changesBefore + statements.size();
        statements.add(new Statement(changesBefore, refusing(() -> read(commit.in, true))));
      }
      List<Rows> results = refusing(() -> run(commit, statements));
      encoded.open(refusing(this::finishResolved), store.level);
      return switch (apply.apply(encoded)) {
        case Committed done -> new Committed(done.revision(), done.timeMillis(), results);
        case Failure failure when failure.index() == Failure.NONE -> failure;
        case Failure failure ->
            new Refusal(failure.code(), failure.message())
                .at(sources.getInt(failure.index()), revision);
      };
    } catch (Refusal refusal) {
      return refusal.at(index, revision);
    } finally {
      resolved = CommitCodec.inLog();
      misfit = null;
      sources = new IntArrayList();
    }
  }

  private Member read(Bytes in, boolean mayWrite) {
    int start = in.at;
    int parameterBytes = QueryGuards.skipMember(in);
    budget.charge(parameterBytes / PARAMETER_BYTES_PER_STEP);
    budget.take(HeapBytes.ofJson(in.data, in.at - parameterBytes, in.at));
    Member member = QueryGuards.member(in.seek(start));
    requireNonNull(transaction)
        .prepare(
            member,
            mayWrite,
            wanted ->
                indexes.prepare(
                    wanted, data.name(wanted.label()), data.name(wanted.property()), revision));
    return member;
  }

  /** Rehearses the commit up to its last statement, and returns what those returned. */
  private List<Rows> run(EncodedCommit commit, List<Statement> statements) {
    Transaction running = requireNonNull(transaction);
    List<Rows> results = new ArrayList<>();
    commit.in.seek(commit.changesAt);
    editor.begin(commit.changeCount);
    try {
      index = 0;
      for (Statement statement : statements) {
        for (; index - results.size() < statement.changesBefore(); index++) {
          running.apply(ChangeReader.next(commit));
        }
        results.add(running.run(statement.member()));
        index++;
      }
    } finally {
      store.undoStep();
    }
    int last = index - 1;
    for (; index - results.size() < commit.changeCount; index++) {
      note(ChangeReader.next(commit));
    }
    index = last;
    if (results.stream().allMatch(rows -> rows.columns().isEmpty())) {
      return List.of();
    }
    byte[] kept = OutcomeCodec.encodeResults(results);
    if (kept.length > Limits.RESULT_BYTES_IN_COMMIT) {
      throw new Refusal(
          ErrorCode.TOO_LARGE,
          "a commit returns at most "
              + Limits.RESULT_BYTES_IN_COMMIT
              + " bytes; return less, and read the rest at its revision");
    }
    // A retry reads them back inside the log, where a failure would halt every voter.
    return OutcomeCodec.decodeResults(kept);
  }

  /** Applies one change within the rehearsal, and returns its size. */
  private int rehearse(Change change) {
    byte[] bytes;
    try {
      oneChange.reset();
      oneChange.add(change);
      bytes = oneChange.finish(NO_MORE);
    } catch (AbreastException refused) {
      throw new Refusal(
          refused.code() == ErrorCode.BAD_REQUEST ? ErrorCode.BAD_VALUE : refused.code(),
          refused.failure().message());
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
        sources.add(index);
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

  /** Turns whatever stops a query into a {@link Refusal}. */
  private <T extends @Nullable Object> T refusing(Supplier<T> work) {
    try {
      return work.get();
    } catch (Refusal refusal) {
      throw refusal;
    } catch (Budget.Exhausted _) {
      if (isAtGuards) {
        throw new Refusal(Verdicts.NEEDED.code(), Verdicts.NEEDED.message());
      }
      throw isHeldBack
          ? new Refusal(
              ErrorCode.OVERLOADED,
              "long queries have had their share of the log's time; nothing was applied")
          : new Refusal(
              ErrorCode.TOO_EXPENSIVE,
              "the Cypher of this commit takes more than "
                  + mostSteps
                  + " steps"
                  + (mostBytes == Stamp.NO_LIMIT
                      ? ""
                      : " or " + (mostBytes >> 20) + " MiB of memory")
                  + "; start each pattern from an id or a selective property, or use several commits");
    } catch (AbreastException refused) {
      throw new Refusal(refused.code(), refused.failure().message());
    } catch (RuntimeException bug) {
      // Every voter meets it alike, so halting would let one query stop the cluster. The JVM may
      // drop
      // a hot exception's message, so only its class is told.
      throw new Refusal(
          ErrorCode.INTERNAL, "the query met a fault in Abreast: " + bug.getClass().getName());
    }
  }
}

package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.view.watch.Watches;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** What one view keeps between advances: its operators and errors, and the memory they hold. */
public abstract class ViewState {
  private static final Operator[] NO_OPERATORS = {};
  private static final int OPERATOR_BYTES = 200;
  private static final int SPARE_GROWTH = 4;

  /** The steps of its plan that have operators. */
  final StatefulStep[] steps;

  /** How many slots a frame has. */
  public final int width;

  final @Nullable Object[] arguments;
  public final Setting setting;

  /** Null for a one-off read. */
  public final @Nullable Watches watches;

  public final @Nullable RankBound rankBound;

  /** Empty until the first advance. */
  public Operator[] operators = NO_OPERATORS;

  public long spareRows;

  /** Whether an extreme has run out of spares, so that each keeps all of its values. */
  public boolean keepsAllValues;

  /** Whether its ranking may do no more than double its candidates in one pass. */
  public boolean isWary;

  private @Nullable BitSet looseSteps;
  private @Nullable Errors errors;
  private long heldBytes;
  private long roundingBytes;

  /** Within a surge: the size up to which its growth is known to the node. */
  private long reportedBytes = Long.MAX_VALUE;

  private long surgeBytes;

  protected ViewState(
      StatefulStep[] steps,
      int width,
      @Nullable Object[] arguments,
      Setting setting,
      @Nullable Watches watches,
      @Nullable RankBound rankBound) {
    this.steps = steps;
    this.width = width;
    this.arguments = arguments;
    this.setting = setting;
    this.watches = watches;
    this.rankBound = rankBound;
    this.spareRows = setting.tuning().spareRows();
  }

  /** The work of the last evaluation from scratch, or of this one so far. */
  public abstract long fullWork();

  /** Whether this step holds the result. */
  public final boolean isLast(Step step) {
    return step.stateIndex == steps.length - 1;
  }

  /** The step that ends the subquery whose scope is in a slot. */
  final ScopeEnd endOf(int scope) {
    for (StatefulStep step : steps) {
      if (step instanceof ScopeEnd end && end.scopeSlot() == scope) {
        return end;
      }
    }
    throw new IllegalArgumentException("slot " + scope + " holds no scope");
  }

  public final void startOperators(Run run) {
    Operator[] fresh = new Operator[steps.length];
    for (int i = 0; i < fresh.length; i++) {
      fresh[i] = steps[i].start(run);
    }
    operators = fresh;
    hold((long) OPERATOR_BYTES * fresh.length);
  }

  /** Drops the operators, and ends their watches. */
  public final void dropOperators() {
    if (watches != null) {
      for (Operator operator : operators) {
        operator.release(watches);
      }
    }
    operators = NO_OPERATORS;
    errors = null;
    heldBytes = 0;
    roundingBytes = 0;
  }

  /** A ranking has run out of spares, so that the view has to start over. */
  public final void keepMoreSpares() {
    spareRows = Math.min(Integer.MAX_VALUE, spareRows * SPARE_GROWTH);
  }

  /** The indexes of the steps that this view runs in no chain with the steps before them. */
  public final @Nullable BitSet looseSteps() {
    return looseSteps;
  }

  /** Makes a step one of those, from the next time that the view starts over. */
  public final void loosen(Step step) {
    looseSteps = looseSteps == null ? new BitSet() : looseSteps;
    looseSteps.set(step.stateIndex);
  }

  /** Counts an error against the whole query. */
  public void fail(Run run, QueryError error, long weight) {
    errors = errors == null ? new Errors() : errors;
    errors.add(run, error, weight);
  }

  public final @Nullable QueryError leastError() {
    return errors == null ? null : errors.least();
  }

  public final long heldBytes() {
    return heldBytes;
  }

  /** What the collector adds to large tables. It takes the node's room, but not the view's. */
  public final long roundingBytes() {
    return roundingBytes;
  }

  /** How much more it may hold. */
  public final long bytesLeft() {
    return setting.limits().memoryBytes() - heldBytes;
  }

  final void holdRounding(long bytes) {
    roundingBytes += bytes;
  }

  final void hold(long bytes) {
    heldBytes += bytes;
    if (heldBytes > setting.limits().memoryBytes()) {
      throw new AbreastException(
          ErrorCode.TOO_EXPENSIVE,
          "the query needs more than "
              + (setting.limits().memoryBytes() >> 20)
              + " MiB; filter its rows earlier, or add a LIMIT");
    }
    if (heldBytes - Surges.LEAST_BYTES > reportedBytes) {
      setting.surges().add(heldBytes - reportedBytes);
      surgeBytes += heldBytes - reportedBytes;
      reportedBytes = heldBytes;
    }
  }

  /** From now on, large growth is reported to the node's {@link Surges}. */
  public final void beginSurge() {
    reportedBytes = heldBytes;
  }

  public final void endSurge() {
    reportedBytes = Long.MAX_VALUE;
    if (surgeBytes > 0) {
      setting.surges().release(surgeBytes);
      surgeBytes = 0;
    }
  }
}

package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The task of a {@link ReduceStep}. It doesn't keep what it has emitted, but works that out again
 * just before a group changes. A flush looks only at the groups that did.
 *
 * <p>What a group <b>shows</b> is a row of a queue: its key, its results, and an error or null. Its
 * note is 1 if it is emitted, and else 0.
 */
final class Reduce extends Task {
  private final ReduceStep step;
  private final Groups groups;

  /** What each open group that isn't new showed before. */
  private final RowQueue before;

  /** While rows come, the key of the last. In the flush, what a group shows now. */
  private final RowQueue current;

  private final int errorAt;

  /** Whether it stands on the group of the last row, and that was in its key's form. */
  private boolean knowsLastKey;

  Reduce(ReduceStep step, Run run) {
    this.step = step;
    groups = new Groups(run, step);
    errorAt = step.output.length;
    before = run.newQueue(errorAt + 1);
    current = run.newQueue(errorAt + 1);
    current.addNulls(0);
  }

  @Override
  public void accept(Run run, long weight) {
    count(run, weight);
    for (Accumulator accumulator : step.accumulators) {
      int argument = accumulator.argument;
      if (argument == Aggregator.EVERY_ROW || !run.isNull(argument)) {
        accumulator.add(run, groups, argument, weight);
      }
    }
  }

  /** Counts the frame's row towards its group's existence, and stands on that group. */
  void count(Run run, long weight) {
    if (hasLastKey(run)) {
      groups.count(groups.current(), weight);
      return;
    }
    run.chargeForSlots(step.group);
    Registers key = Variants.keyOf(run, step.group, step.keyCount);
    open(run, key);
    groups.count(run, groups.current(), step.group, key, weight);
    knowsLastKey = key == null;
    for (int i = 0; i < step.group.length; i++) {
      current.cells().copy(current.start(0) + i, run, step.group[i]);
    }
  }

  /** The next row often has the key of the last, and a long one is costly to look up. */
  private boolean hasLastKey(Run run) {
    boolean isSame = knowsLastKey;
    for (int i = 0; isSame && i < step.group.length; i++) {
      isSame = run.identical(step.group[i], current.cells(), current.start(0) + i);
    }
    return isSame;
  }

  private void open(Run run, @Nullable Registers key) {
    int size = groups.size();
    int group = groups.open(run, 0, step.group, key);
    boolean isNew = groups.size() > size;
    if (groups.standOn(run, group, isNew)) {
      unflushed = true;
      if (!isNew) {
        int at = before.addNulls(0);
        before.setNote(before.size() - 1, show(run, before.cells(), at) ? 1 : 0);
      }
    }
  }

  @Override
  public void flush(Run run) {
    knowsLastKey = false;
    for (long end = run.sliceEnd(); run.work() < end && groups.hasOpen(); ) {
      run.charge(1);
      refresh(run, groups.standOnFirst());
    }
    unflushed = groups.hasOpen();
  }

  private void refresh(Run run, boolean isNew) {
    boolean isEmitted = show(run, current.cells(), current.start(0));
    boolean wasEmitted = !isNew && before.note(0) != 0;
    QueryError error = errorOf(current);
    QueryError oldError = isNew ? null : errorOf(before);
    if (!Objects.equals(error, oldError)) {
      fail(run, groups.current(), error, 1);
      fail(run, groups.current(), oldError, -1);
    }
    if (!isEmitted || !wasEmitted || !showsTheSame()) {
      emit(run, current, isEmitted ? 1 : 0);
      emit(run, before, wasEmitted ? -1 : 0);
    }
    if (!isNew) {
      before.removeFirst(run);
    }

    groups.close(run);
  }

  /** Writes what the group shows into slots in a row, and says whether it is emitted. */
  private boolean show(Run run, Registers target, int at) {
    QueryError error = null;
    int slot = at + step.group.length;
    for (Accumulator accumulator : step.accumulators) {
      try {
        accumulator.read(run, groups, target, slot++);
      } catch (QueryError failure) {
        error = failure.atStage(step.stage).least(error);
      }
    }
    target.set(at + errorAt, error);
    boolean isEmitted = error == null && !groups.isEmpty(groups.current());
    if (isEmitted) {
      groups.loadLeast(groups.current(), target, at);
    }
    return isEmitted;
  }

  private @Nullable QueryError errorOf(RowQueue shown) {
    return (QueryError) shown.cells().get(shown.start(0) + errorAt);
  }

  private boolean showsTheSame() {
    boolean isSame = true;
    for (int i = errorAt - 1; isSame && i >= 0; i--) {
      isSame = current.cells().same(current.start(0) + i, before.cells(), before.start(0) + i);
    }
    return isSame;
  }

  private void fail(Run run, int group, @Nullable QueryError error, long weight) {
    if (error != null) {
      groups.load(group, run, step.group);
      run.fail(step.errorScope, error, weight);
    }
  }

  /** A group whose extreme has run out of spares shows nothing true. */
  private void emit(Run run, RowQueue shown, long weight) {
    if (weight != 0 && !run.mustStartOver) {
      shown.load(0, run, step.output);
      step.emit(run, weight);
    }
  }
}

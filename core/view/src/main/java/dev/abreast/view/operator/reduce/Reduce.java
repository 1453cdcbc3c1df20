package dev.abreast.view.operator.reduce;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.operator.Operator;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The operator of a {@link ReduceStep}. It doesn't keep what it has emitted, but works that out
 * again just before a group changes. A flush looks only at the groups that did.
 */
final class Reduce extends Operator {
  private final ReduceStep step;
  private final Groups groups;

  /** What a group gives: a key with its results, or an error, or neither. */
  @SuppressWarnings("ArrayRecordComponent") // Compared part by part.
  private record Shown(
      @Nullable Object @Nullable [] key, @Nullable Object[] results, @Nullable QueryError error) {
    static final Shown NOTHING = new Shown(null, new Object[0], null);
  }

  Reduce(ReduceStep step) {
    this.step = step;
    this.groups = new Groups(step);
  }

  @Override
  public Task newTask() {
    return new Changes();
  }

  final class Changes extends Task {
    /** The groups that changed, and what each showed before. */
    private final IntArrayList changed = new IntArrayList(2);

    private final List<Shown> before = new ArrayList<>(2);

    /** The last row's values and its group, which the next row often shares. */
    private @Nullable Object @Nullable [] lastKey;

    private int lastGroup;

    @Override
    public void accept(Run run, long weight) {
      int group = count(run, weight);
      for (int i = 0; i < step.aggregators.length; i++) {
        int argument = step.aggregators[i].argument();
        Object value = argument == Aggregator.EVERY_ROW ? this : run.chargeFor(run.get(argument));
        if (value != null) {
          groups.add(run, group, i, value, weight);
        }
      }
    }

    /** Counts the frame's row towards its group's existence, and returns the group. */
    @SuppressWarnings("ReferenceEquality") // A value that is its own group key comes back as it is.
    int count(Run run, long weight) {
      if (lastKey != null && run.holdsTheVery(step.group, lastKey)) {
        groups.count(run, lastGroup, null, weight);
        return lastGroup;
      }
      @Nullable Object[] key = run.capture(step.group);
      boolean plain = true;
      for (int i = 0; i < step.keyCount; i++) {
        Object value = key[i];
        key[i] = value instanceof Long ? value : Equality.groupKey(value);
        plain &= key[i] == value;
      }
      lastKey = key;
      lastGroup = open(run, key);
      groups.count(run, lastGroup, plain ? null : run.capture(step.group), weight);
      return lastGroup;
    }

    private int open(Run run, @Nullable Object[] key) {
      int size = groups.size();
      int group = groups.findOrAdd(key);
      if (groups.word(group, Groups.IS_CHANGED) == 0) {
        groups.setWord(group, Groups.IS_CHANGED, 1);
        changed.add(group);
        before.add(groups.size() > size ? Shown.NOTHING : shown(run, group));
        unflushed = true;
        run.holdGrowth(groups);
      }
      return group;
    }

    @Override
    public void flush(Run run) {
      lastKey = null;
      for (long end = run.sliceEnd(); run.work() < end && !changed.isEmpty(); ) {
        run.charge(1);
        refresh(run, changed.popInt(), before.removeLast());
      }
      unflushed = !changed.isEmpty();
    }
  }

  private void refresh(Run run, int group, Shown old) {
    Shown now = shown(run, group);
    if (!Objects.equals(now.error, old.error)) {
      fail(run, group, now.error, 1);
      fail(run, group, old.error, -1);
    }
    if (!Arrays.equals(now.key, old.key) || !Arrays.equals(now.results, old.results)) {
      emit(run, now, 1);
      emit(run, old, -1);
    }
    groups.settle(run, group);
  }

  private Shown shown(Run run, int group) {
    @Nullable Object[] results = new Object[step.results.length];
    QueryError error = null;
    for (int i = 0; i < results.length; i++) {
      try {
        results[i] = groups.value(run, group, i);
      } catch (QueryError failure) {
        error = failure.atStage(step.stage).least(error);
      }
    }
    return new Shown(
        groups.isEmpty(group) || error != null ? null : groups.least(group), results, error);
  }

  private void fail(Run run, int group, @Nullable QueryError error, long weight) {
    if (error != null) {
      run.restore(step.group, groups.key(group));
      run.fail(step.errorScope, error, weight);
    }
  }

  private void emit(Run run, Shown shown, long weight) {
    if (shown.key != null) {
      run.restore(step.group, shown.key);
      run.restore(step.results, shown.results);
      step.emit(run, weight);
    }
  }
}

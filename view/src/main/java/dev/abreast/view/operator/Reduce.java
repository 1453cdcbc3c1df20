package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.Sizes;
import dev.abreast.view.row.RowMap;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The operator of a {@link ReduceStep}. A flush looks only at the groups that changed. */
final class Reduce extends Operator {
  private static final int GROUP_BYTES = 96;
  private static final int ACCUMULATOR_BYTES = 64;

  private final ReduceStep step;
  private final RowMap<Group> groups = new RowMap<>();

  /** The key being looked for. */
  private final @Nullable Object[] probe;

  /** The head of a list of the groups that changed. */
  private @Nullable Group changed;

  static final class Group extends Variants {
    final Accumulator[] accumulators;
    boolean isChanged;
    @Nullable Group nextChanged;

    /** What was last emitted: a key with its results, or an error, or neither. */
    @Nullable Object @Nullable [] shownKey;

    @Nullable Object @Nullable [] shownResults;
    @Nullable QueryError error;

    Group(@Nullable Object[] key, Aggregator[] aggregators) {
      super(key);
      accumulators = new Accumulator[aggregators.length];
      Arrays.setAll(accumulators, i -> aggregators[i].start());
    }

    long bytes() {
      return GROUP_BYTES + Sizes.ofRow(key) + (long) ACCUMULATOR_BYTES * accumulators.length;
    }
  }

  Reduce(ReduceStep step) {
    this.step = step;
    this.probe = new Object[step.group.length];
  }

  @Override
  void accept(Run run, long weight) {
    Group group = count(run, weight);
    for (int i = 0; i < step.aggregators.length; i++) {
      int argument = step.aggregators[i].argument();
      Object value = argument == Aggregator.EVERY_ROW ? group : run.chargeFor(run.get(argument));
      if (value != null) {
        group.accumulators[i].add(run, value, weight);
      }
    }
  }

  /** Counts the frame's row towards its group's existence, and returns the group. */
  @SuppressWarnings("ReferenceEquality") // A value that is its own group key comes back as it is.
  Group count(Run run, long weight) {
    boolean plain = true;
    for (int i = 0; i < probe.length; i++) {
      Object value = run.chargeFor(run.get(step.group[i]));
      probe[i] = i < step.keyCount ? Equality.groupKey(value) : value;
      plain &= probe[i] == value;
    }
    Group group = groups.get(probe);
    if (group == null) {
      group = new Group(probe.clone(), step.aggregators);
      groups.put(group.key, group);
      run.hold(group.bytes());
    }
    group.add(plain ? null : run.capture(step.group), weight);
    if (!group.isChanged) {
      group.isChanged = true;
      group.nextChanged = changed;
      changed = group;
      unflushed = true;
    }
    return group;
  }

  @Override
  void flush(Run run) {
    for (long end = run.sliceEnd(); run.work() < end && changed != null; ) {
      Group group = changed;
      changed = group.nextChanged;
      group.nextChanged = null;
      group.isChanged = false;
      run.charge(1);
      refresh(run, group);
    }
    unflushed = changed != null;
  }

  private void refresh(Run run, Group group) {
    @Nullable Object[] results = new Object[step.results.length];
    QueryError error = null;
    for (int i = 0; i < results.length; i++) {
      try {
        results[i] = group.accumulators[i].value(run);
      } catch (QueryError failure) {
        error = failure.atStage(step.stage).least(error);
      }
    }
    @Nullable Object[] key = group.isEmpty() || error != null ? null : group.least();
    if (!Objects.equals(error, group.error)) {
      fail(run, group, error, 1);
      fail(run, group, group.error, -1);
      group.error = error;
    }
    if (!Arrays.equals(key, group.shownKey) || !Arrays.equals(results, group.shownResults)) {
      emit(run, key, results, 1);
      emit(run, group.shownKey, group.shownResults, -1);
      group.shownKey = key;
      group.shownResults = results;
    }
    if (group.isEmpty()) {
      groups.remove(group.key);
      run.hold(-group.bytes());
    }
  }

  private void fail(Run run, Group group, @Nullable QueryError error, long weight) {
    if (error != null) {
      run.restore(step.group, group.key);
      run.fail(step.errorScope, error, weight);
    }
  }

  private void emit(
      Run run,
      @Nullable Object @Nullable [] key,
      @Nullable Object @Nullable [] results,
      long weight) {
    if (key != null) {
      run.restore(step.group, key);
      run.restore(step.results, requireNonNull(results));
      step.emit(run, weight);
    }
  }
}

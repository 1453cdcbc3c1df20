package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.row.RowColumn;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.watch.Watches;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One advance of one view: all that is needed only while it lasts. */
public final class Run extends Frame {
  public final ViewState state;

  /** The revision that the operators' state is true of when the advance begins. */
  public final Snapshot before;

  public final PendingChanges touches;

  /** Shared parts at the new revision: all that the last advance asked for. */
  public final Map<ViewKey, ? extends Output> parts;

  /** Null for a one-off read, which keeps no state for later. */
  public final @Nullable Watches watches;

  /** By the index of their operators. Null for those that have had nothing to do. */
  public final @Nullable Task[] tasks;

  /** Whether the state began empty, so that no row goes and every row that comes is true. */
  public boolean fromScratch;

  /** Set by an operator whose state can't take it to the new revision. */
  public boolean mustStartOver;

  /** Whether its ranking has more than doubled its candidates in one pass. */
  public boolean hasLeapt;

  public @Nullable Surprise surprise;

  /** The work that went into a shortcut, and so doesn't show that the query has run away. */
  public long excusedWork;

  /** Null unless it makes tests in place of its sieves. */
  public @Nullable SparedTests sparedTests;

  public List<IndexDefinition> missedIndexes = List.of();

  private @Nullable Map<IndexDefinition, StandIn> tables;

  /** What takes the place of a missing index until the advance ends. */
  public interface StandIn {
    void release(Run run);
  }

  public Run(
      ViewState state,
      Snapshot before,
      Snapshot after,
      long clockMillis,
      PendingChanges touches,
      Map<ViewKey, ? extends Output> parts) {
    super(state.width, state.arguments, after, clockMillis, state.setting.limits());
    this.state = state;
    this.before = before;

    this.touches = touches;
    this.parts = parts;
    this.watches = state.watches;
    this.tasks = new Task[state.steps.length];
  }

  /** The count of work at which a slice that begins now should end. */
  public long sliceEnd() {
    return work() + state.setting.tuning().slice();
  }

  public Operator operator(Step step) {
    return state.operators[step.stateIndex];
  }

  public Task task(Step step) {
    Task task = tasks[step.stateIndex];
    if (task == null) {
      task = operator(step).newTask();
      tasks[step.stateIndex] = task;
    }
    return task;
  }

  /** Notes that it has to do without an index, and tells the node. */
  public void miss(IndexDefinition index) {
    graph().indexes().miss(index, watches != null);
    if (!missedIndexes.contains(index)) {
      missedIndexes = Stream.concat(missedIndexes.stream(), Stream.of(index)).toList();
    }
  }

  public StandIn standInFor(IndexDefinition index, Function<IndexDefinition, StandIn> maker) {
    tables = tables == null ? new HashMap<>(2) : tables;
    return tables.computeIfAbsent(index, maker);
  }

  public void dropTables() {
    if (tables != null) {
      tables.values().forEach(table -> table.release(this));
      tables = null;
    }
  }

  /** Lets go of what it has built, which nothing counts once it has failed. */
  public void abandon() {
    clearRow();
    Arrays.fill(tasks, null);
    tables = null;
  }

  public void holdGrowth(RowColumn rows) {
    state.holdRounding(rows.takeRoundingGrowth());
    hold(rows.takeGrowth());
  }

  /** Counts what a table has taken on or given up since the last call. */
  public void holdGrowth(FlatTable rows) {
    state.holdRounding(rows.takeSpareGrowth());
    hold(rows.takeGrowth());
  }

  /** Counts state that an operator takes on or, if negative, gives up. */
  public void hold(long bytes) {
    state.hold(bytes);
  }

  /** Counts an error against the subquery whose scope is in this slot, or against the query. */
  public void fail(int errorScope, QueryError error, long weight) {
    if (errorScope == Step.NO_SCOPE) {
      state.fail(this, error, weight);
    } else {
      state.endOf(errorScope).fail(this, error, weight);
    }
  }

  /** The number of the scope that is in a slot. */
  public int scope(int slot) {
    return (Integer) requireNonNull(get(slot));
  }
}

package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.ViewKey;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.row.RowColumn;
import dev.abreast.view.watch.Element;
import dev.abreast.view.watch.Watches;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One advance of one view: all that is needed only while it lasts. */
final class Run extends Frame {
  final Pipeline pipeline;

  /** The revision that the operators' state is true of when the advance begins. */
  final Snapshot before;

  final PendingChanges touches;

  /** Shared parts at the new revision: all that the last advance asked for. */
  final Map<ViewKey, ? extends Output> parts;

  /** Null for a one-off read, which keeps no state for later. */
  final @Nullable Watches watches;

  /** By the index of their operators. Null for those that have had nothing to do. */
  final @Nullable Task[] tasks;

  /** Whether the state began empty, so that no row goes and every row that comes is true. */
  boolean fromScratch;

  /** Set by an operator whose state can't take it to the new revision. */
  boolean mustStartOver;

  /** See {@link Pipeline#hasLeapt}. */
  boolean hasLeapt;

  @Nullable Surprise surprise;

  /** The work that went into a shortcut, and so doesn't show that the query has run away. */
  long excusedWork;

  /** Null unless it makes tests in place of its sieves. */
  @Nullable SparedTests sparedTests;

  List<IndexDefinition> missedIndexes = List.of();

  private @Nullable Map<IndexDefinition, IndexTable> tables;

  Run(
      Pipeline pipeline,
      Snapshot before,
      Snapshot after,
      long clockMillis,
      PendingChanges touches,
      Map<ViewKey, ? extends Output> parts) {
    super(pipeline.plan.width, pipeline.arguments, after, clockMillis, pipeline.setting.limits());
    this.pipeline = pipeline;
    this.before = before;

    this.touches = touches;
    this.parts = parts;
    this.watches = pipeline.watches;
    this.tasks = new Task[pipeline.plan.stateful.length];
  }

  /** The count of work at which a slice that begins now should end. */
  long sliceEnd() {
    return work() + pipeline.setting.tuning().slice();
  }

  Operator operator(Step step) {
    return pipeline.operators[step.stateIndex];
  }

  Task task(Step step) {
    Task task = tasks[step.stateIndex];
    if (task == null) {
      task = operator(step).newTask();
      tasks[step.stateIndex] = task;
    }
    return task;
  }

  /** As {@link Binder#bind}. */
  boolean bind(Binder binder, Element element, long bound) {
    long workBefore = work();
    boolean goesOn = binder.bind(this, element, bound);
    if (sparedTests != null) {
      sparedTests.add(this, work() - workBefore);
    }
    return goesOn;
  }

  /** Notes that it has to do without an index, and tells the node. */
  void miss(IndexDefinition index) {
    graph().indexes().miss(index, watches != null);
    if (!missedIndexes.contains(index)) {
      missedIndexes = Stream.concat(missedIndexes.stream(), Stream.of(index)).toList();
    }
  }

  /** What takes the place of a missing index. */
  IndexTable tableFor(IndexDefinition index) {
    tables = tables == null ? new HashMap<>(2) : tables;
    return tables.computeIfAbsent(index, index.isOfValues() ? ValueTable::new : RangeTable::new);
  }

  void dropTables() {
    if (tables != null) {
      tables.values().forEach(table -> table.release(this));
      tables = null;
    }
  }

  /** Lets go of what it has built, which nothing counts once it has failed. */
  void abandon() {
    clearRow();
    Arrays.fill(tasks, null);
    tables = null;
  }

  void holdGrowth(RowColumn rows) {
    pipeline.holdRounding(rows.takeRoundingGrowth());
    hold(rows.takeGrowth());
  }

  /** Counts state that an operator takes on or, if negative, gives up. */
  void hold(long bytes) {
    pipeline.hold(bytes);
  }

  /** Counts an error against the subquery whose scope is in this slot, or against the query. */
  void fail(int errorScope, QueryError error, long weight) {
    if (errorScope == Step.NO_SCOPE) {
      pipeline.fail(error, weight);
    } else {
      pipeline.plan.joinOf(errorScope).changes(this).fail(this, error, weight);
    }
  }

  /** The number of the scope that is in a slot. */
  int scope(int slot) {
    return (Integer) requireNonNull(get(slot));
  }
}

package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.TreeDiff;
import java.util.ArrayDeque;
import java.util.IdentityHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The operator of a {@link SortStep}. With a limit, it keeps the rows up to a boundary that lies
 * some spares beyond the range, and only counts the rest. If the spares run out, the view starts
 * over with four times as many, so that a ranking whose top keeps leaving soon keeps enough.
 */
final class Sort extends Operator {
  private static final int SPARE_GROWTH = 4;
  private static final long NO_END = Long.MAX_VALUE / 4;

  /** How many rows wait, at the least, before a first evaluation sorts them to find a boundary. */
  private static final int FIRST_BATCH = 32;

  private final SortStep step;
  private final long start;
  private final long end;
  private final long capacity;
  private final boolean isLast;

  /** The one ranking outside a subquery, or those of its scopes. */
  private final Ranking whole = new Ranking(null);

  private final @Nullable Map<Scope, Ranking> byScope;
  private final @Nullable ArrayDeque<Ranking> changed;

  private static final class Ranking {
    final @Nullable Scope scope;
    final SortedRows kept = new SortedRows();
    RowTree shown = RowTree.EMPTY;
    boolean isChanged;

    /** Every row that sorts after this one is counted in {@link #beyond}, and not kept. */
    @Nullable Row boundary;

    long beyond;

    Ranking(@Nullable Scope scope) {
      this.scope = scope;
    }
  }

  @SuppressWarnings("ReferenceEquality") // A step is equal only to itself.
  Sort(SortStep step, Run run) {
    this.step = step;
    this.start = Math.min(step.range.skip().applyAsLong(run), NO_END);
    this.end = Math.min(start + Math.min(step.range.limit().applyAsLong(run), NO_END), NO_END);
    this.capacity = Math.max(1, end + (run.watches == null ? 0 : run.pipeline.spareRows));
    this.isLast = step == run.pipeline.plan.last;
    this.byScope = step.scope == Step.NO_SCOPE ? null : new IdentityHashMap<>(1);
    this.changed = byScope == null ? null : new ArrayDeque<>(1);
  }

  Output output(@Nullable QueryError error) {
    return new Output(error, whole.shown, step);
  }

  @Override
  void accept(Run run, long weight) {
    Ranking ranking =
        byScope == null ? whole : byScope.computeIfAbsent(run.scope(step.scope), Ranking::new);
    if (!ranking.isChanged) {
      ranking.isChanged = true;
      unflushed = true;
      if (changed != null) {
        changed.add(ranking);
      }
    }
    if (ranking.boundary != null && isAfter(run, ranking.boundary)) {
      ranking.beyond = Math.addExact(ranking.beyond, weight);
      return;
    }
    ranking.kept.add(run, step.order, run.capture(step.layout), weight);
    if (run.fromScratch && ranking.kept.pendingCount() >= Math.max(FIRST_BATCH, capacity)) {
      merge(run, ranking, capacity);
    }
  }

  @Override
  void flush(Run run) {
    Ranking ranking = changed == null ? whole : changed.removeFirst();
    unflushed = changed != null && !changed.isEmpty();
    RowTree kept =
        merge(run, ranking, run.fromScratch ? capacity : capacity + run.pipeline.spareRows);
    ranking.isChanged = false;
    if (ranking.beyond == 0) {
      ranking.boundary = null;
    } else if (kept.size() < end) {
      run.pipeline.spareRows *= SPARE_GROWTH;
      run.mustStartOver = true;
      return;
    }
    RowTree old = ranking.shown;
    ranking.shown = kept.slice(start, end);
    if (!isLast) {
      TreeDiff.between(
          old,
          ranking.shown,
          step.order,
          (row, _, weight) -> {
            run.beginSlice();
            run.charge(1);
            run.restore(step.layout, row.values());
            step.emit(run, weight);
          });
    }
    if (byScope != null && kept.isEmpty() && ranking.beyond == 0) {
      byScope.remove(ranking.scope);
    }
  }

  /** Whether the frame's row sorts after a kept row. */
  private boolean isAfter(Run run, Row row) {
    RowOrder order = step.order;
    for (int key = 0; key < order.keys(); key++) {
      int comparison =
          order.compareKey(key, run.chargeFor(run.get(step.layout[order.position(key)])), row);
      if (comparison != 0) {
        return comparison > 0;
      }
    }
    return false;
  }

  /** Sorts the pending rows in, and moves the boundary up if that leaves too many. */
  private RowTree merge(Run run, Ranking ranking, long tooMany) {
    RowTree all = ranking.kept.merged(run, step.order);
    if (all.size() <= tooMany) {
      return all;
    }
    RowTree best = ranking.kept.truncate(run, all.endOfCopies(capacity - 1));
    ranking.boundary = best.last();
    ranking.beyond = Math.addExact(ranking.beyond, all.size() - best.size());
    return best;
  }
}

package dev.abreast.view.operator.sort;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.operator.Operator;
import dev.abreast.view.operator.Output;
import dev.abreast.view.operator.RankBound;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Step;
import dev.abreast.view.operator.Task;
import dev.abreast.view.row.Row;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTable;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.TreeDiff;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator of a {@link SortStep}. With a limit, it keeps the rows up to a boundary that lies
 * some spares beyond the range, and only counts the rest. If the spares run out, the view starts
 * over with up to four times as many, so that a ranking whose top keeps leaving soon keeps enough.
 */
public final class Sort extends Operator {

  /** A view that costs this times the square of n has n more spares. */
  private static final double SPARE_WORK = 64;

  private static final long NO_END = Long.MAX_VALUE / 4;

  /** How many rows wait, at the least, before a first evaluation sorts them to find a boundary. */
  private static final int FIRST_BATCH = 24;

  private final SortStep step;
  private final long start;
  private final long end;

  private final boolean isLast;

  /** The one ranking outside a subquery, or those of its scopes. */
  private final Ranking whole = new Ranking(RowTable.NONE);

  private final @Nullable Int2ObjectOpenHashMap<Ranking> byScope;

  private static final class Ranking extends SortedRows {
    final int scope;
    RowTree shown = RowTree.empty();
    boolean isChanged;

    /** Every row that sorts after this one is counted in {@link #beyond}, and not kept. */
    @Nullable Row boundary;

    long beyond;

    Ranking(int scope) {
      this.scope = scope;
    }
  }

  @SuppressWarnings("ReferenceEquality") // A step is equal only to itself.
  Sort(SortStep step, Run run) {
    this.step = step;
    this.start = Math.min(step.range.skip().applyAsLong(run), NO_END);
    this.end = Math.min(start + Math.min(step.range.limit().applyAsLong(run), NO_END), NO_END);

    this.isLast = run.state.isLast(step);
    this.byScope = step.scope == Step.NO_SCOPE ? null : new Int2ObjectOpenHashMap<>(1);
  }

  public Output output(@Nullable QueryError error) {
    return new Output(error, whole.shown, step.columns);
  }

  /** How many rows it would like to have: those that it shows, and its spares. */
  public long capacity(Run run) {
    return Math.max(1, end + spares(run));
  }

  /** How many rows it has been given, outside a subquery. */
  public long rows() {
    return whole.merged().size() + whole.beyond;
  }

  public boolean isFull() {
    return rows() >= end;
  }

  @Override
  public Task newTask() {
    return new Changes();
  }

  private final class Changes extends Task {
    private final List<Ranking> changed = new ArrayList<>(1);

    @Override
    public void accept(Run run, long weight) {
      RankBound bound = run.state.rankBound;
      if (bound != null && bound.excludes(step, run)) {
        return;
      }
      Ranking ranking =
          byScope == null ? whole : byScope.computeIfAbsent(run.scope(step.scope), Ranking::new);
      if (!ranking.isChanged) {
        ranking.isChanged = true;
        unflushed = true;
        changed.add(ranking);
      }
      if (ranking.boundary != null && isAfter(run, ranking.boundary)) {
        ranking.beyond = Math.addExact(ranking.beyond, weight);
        return;
      }
      ranking.add(run, step.order, run.capture(step.layout), weight);
      if (run.fromScratch && ranking.pendingCount() >= Math.max(FIRST_BATCH, end)) {
        merge(run, ranking);
      }
    }

    @Override
    public void flush(Run run) {
      Ranking ranking = changed.removeLast();
      unflushed = !changed.isEmpty();
      ranking.isChanged = false;
      refresh(run, ranking);
    }
  }

  private void refresh(Run run, Ranking ranking) {
    boolean hasChanges = ranking.pendingCount() > 0 || run.fromScratch;
    RowTree kept = merge(run, ranking);
    if (ranking.beyond == 0) {
      ranking.boundary = null;
    } else if (kept.size() < end) {
      run.state.keepMoreSpares();
      run.mustStartOver = true;
      return;
    }
    if (hasChanges) {
      show(run, ranking, kept);
    }
    if (byScope != null && kept.isEmpty() && ranking.beyond == 0) {
      byScope.remove(ranking.scope);
    }
  }

  @SuppressWarnings("ReferenceEquality") // A slice of all the rows is the tree itself.
  private void show(Run run, Ranking ranking, RowTree kept) {
    RowTree old = ranking.shown;
    RowTree now = kept.slice(start, end);
    if (now != kept && !TreeDiff.any(old, now, step.order)) {
      return;
    }
    ranking.shown = now;
    if (!isLast) {
      TreeDiff.between(
          old,
          now,
          step.order,
          (row, _, weight) -> {
            run.beginSlice();
            run.charge(1);
            run.restore(step.layout, row.values());
            step.emit(run, weight);
          });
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

  /** The dearer a view is to evaluate, the more it keeps. Each scope can afford only a few. */
  private long spares(Run run) {
    long work = byScope != null ? 0 : run.state.fullWork();
    return run.watches == null ? 0 : run.state.spareRows + (long) Math.sqrt(work / SPARE_WORK);
  }

  /** Sorts the pending rows in, and moves the boundary up if that leaves too many. */
  private RowTree merge(Run run, Ranking ranking) {
    RowTree all = ranking.merged(run, step.order);
    long spares = spares(run);
    long capacity = Math.max(1, end + spares);
    if (all.size() <= (run.fromScratch ? capacity : capacity + spares)) {
      return all;
    }
    RowTree best = ranking.truncate(run, all.endOfCopies(capacity - 1));
    ranking.boundary = best.last().detached();
    ranking.beyond = Math.addExact(ranking.beyond, all.size() - best.size());
    return best;
  }
}

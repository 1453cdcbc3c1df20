package dev.abreast.view.operator.sort;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.operator.RankBound;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Step;
import dev.abreast.view.operator.Task;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.TreeDiff;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The task of a {@link SortStep}, which keeps a {@link Ranking} for each scope. If the spares of
 * one run out, the view starts over with up to four times as many, so that a ranking whose top
 * keeps leaving soon keeps enough.
 */
public final class Sort extends Task implements Ranking.Rule {
  /** The word of a scope that says where it is among those that are open, plus 1. */
  private static final int OPEN = 0;

  private final SortStep step;
  private final long start;
  private final long end;

  /** Outside a subquery: the one ranking, once it has been opened. */
  private @Nullable Window whole;

  /** In a subquery: each scope as a key with its ranking attached, and those that have changed. */
  private @Nullable FlatTable scopes;

  private List<Window> open = List.of();

  /** A ranking, and the range of it that has been passed on. */
  private static final class Window extends Ranking {
    int number;

    /** Null until its rows are about to change. */
    @Nullable RowTree shown;
  }

  Sort(SortStep step, Run run) {
    this.step = step;
    this.start = Math.min(step.range.skip().applyAsLong(run), Ranking.NO_END);
    long limit = Math.min(step.range.limit().applyAsLong(run), Ranking.NO_END);
    this.end = Math.min(start + limit, Ranking.NO_END);
    if (step.scope != Step.NO_SCOPE) {
      scopes = new FlatTable(run.state, step.place, 0, 1, OPEN + 1);
      open = new ArrayList<>(2);
    }
  }

  /** How many rows it would like to have: those that it shows, and its spares. */
  public long capacity(Run run) {
    return Ranking.capacity(run, this);
  }

  /** How many rows it has been given, outside a subquery. */
  public long rows(Run run) {
    return whole(run).rows();
  }

  /** Even one that shows no rows needs one, as proof that there is no error which all rows have. */
  public boolean isFull(Run run) {
    return rows(run) >= Math.max(1, end);
  }

  @Override
  public RowOrder order() {
    return step.order;
  }

  @Override
  public int[] slots() {
    return step.layout;
  }

  @Override
  public long end() {
    return end;
  }

  @Override
  public void end(Run run) {
    if (whole != null) {
      Object kept = whole.close(run, run.state.isLast(step) ? whole.shown : null);
      if (!whole.isAsRestored()) {
        run.state.update(step.place, kept);
      }
      run.state.count(whole.packedBytes());
    }
  }

  /** Each scope can afford only a few. */
  @Override
  public long spares(Run run) {
    return run.state.spareRows + (step.scope == Step.NO_SCOPE ? Ranking.sparesByWork(run) : 0);
  }

  @Override
  public void runOut(Run run) {
    run.state.keepMoreSpares();
  }

  @Override
  public void accept(Run run, long weight) {
    RankBound bound = run.state.rankBound;
    if (bound == null || !bound.excludes(step, run)) {
      (scopes == null ? whole(run) : windowOf(run, scopes)).add(run, this, weight);
      unflushed = true;
    }
  }

  @Override
  public void flush(Run run) {
    FlatTable table = scopes;
    Window window = table == null ? whole(run) : open.removeLast();
    unflushed = !open.isEmpty();
    if (window.shown == null && window.hasWaiting()) {
      window.shown = window.freeze(start, end);
    }
    long firstChange = window.settle(run, this);
    if (step.followsPart) {
      run.state.surplusRows = window.rows() - end;
    }
    if (!run.mustStartOver && (firstChange < end || run.fromScratch)) {
      show(run, window);
    }
    if (table != null) {
      Object kept = window.close(run, null);
      if (kept == null) {
        table.remove(window.number);
      } else {
        table.setWord(window.number, OPEN, 0);
        if (!window.isAsRestored()) {
          table.attach(window.number, 0, kept);
        }
      }
    }
  }

  private Window whole(Run run) {
    if (whole == null) {
      whole = new Window();
      Object kept = run.state.get(step.place);
      boolean isLast = run.state.isLast(step);
      whole.open(run, kept == null && isLast ? run.state.rows : kept);
      run.state.count(-whole.packedBytes());
      whole.shown = isLast ? run.state.rows : shownAtOnce(run, whole);
    }
    return whole;
  }

  private Window windowOf(Run run, FlatTable table) {
    int number = table.findOrAdd(run.scope(step.scope));
    int position = (int) table.word(number, OPEN) - 1;
    if (position >= 0) {
      return open.get(position);
    }
    var window = new Window();
    window.number = number;
    window.open(run, table.get(number, 0));
    window.shown = shownAtOnce(run, window);
    open.add(window);
    table.setWord(number, OPEN, open.size());
    return window;
  }

  /** In a first evaluation, rows are merged as they come. */
  private @Nullable RowTree shownAtOnce(Run run, Window window) {
    return run.fromScratch ? window.freeze(start, end) : null;
  }

  private void show(Run run, Window window) {
    RowTree old = requireNonNull(window.shown);
    RowTree now = window.freeze(start, end);
    window.shown = now;
    if (run.state.isLast(step)) {
      run.state.rows = now;
      run.hasNewRows = true;
      return;
    }
    TreeDiff.between(
        old,
        now,
        step.order,
        (row, _) -> {
          run.beginSlice();
          run.checkMemory();
          run.charge(1);
          row.load(run, step.layout);
          step.emit(run, row.weight());
        });
  }
}

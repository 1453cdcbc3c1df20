package dev.abreast.view.operator.sort;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.operator.Operator;
import dev.abreast.view.operator.Output;
import dev.abreast.view.operator.RankBound;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Step;
import dev.abreast.view.operator.Task;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import dev.abreast.view.row.TreeDiff;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The operator of a {@link SortStep}, with a {@link Ranking} for each scope. If the spares of one
 * run out, the view starts over with up to four times as many, so that a ranking whose top keeps
 * leaving soon keeps enough.
 */
public final class Sort extends Operator implements Ranking.Rule {
  private static final @Nullable Window[] NO_WINDOWS = {};

  private final SortStep step;
  private final long start;
  private final long end;

  /** The one ranking outside a subquery, or else those of its scopes. */
  private final Window whole = new Window(Step.NO_SCOPE);

  private @Nullable Window[] byScope = NO_WINDOWS;

  /** A ranking, and the range of it that has been passed on. */
  private static final class Window extends Ranking {
    final int scope;
    RowTree shown = RowTree.empty();
    boolean isChanged;

    Window(int scope) {
      this.scope = scope;
    }
  }

  Sort(SortStep step, Run run) {
    this.step = step;
    this.start = Math.min(step.range.skip().applyAsLong(run), Ranking.NO_END);
    long limit = Math.min(step.range.limit().applyAsLong(run), Ranking.NO_END);
    this.end = Math.min(start + limit, Ranking.NO_END);
  }

  public Output output(@Nullable QueryError error) {
    return new Output(error, whole.shown, step.columns);
  }

  /** How many rows it would like to have: those that it shows, and its spares. */
  public long capacity(Run run) {
    return Ranking.capacity(run, this);
  }

  /** How many rows it has been given, outside a subquery. */
  public long rows() {
    return whole.rows();
  }

  public boolean isFull() {
    return rows() >= end;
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
  public Task newTask(Run run) {
    return new Changes();
  }

  private final class Changes extends Task {
    /** The windows of scopes that have changed. */
    private @Nullable List<Window> changed;

    @Override
    public void accept(Run run, long weight) {
      RankBound bound = run.state.rankBound;
      if (bound != null && bound.excludes(step, run)) {
        return;
      }
      (step.scope == Step.NO_SCOPE ? whole : change(run)).add(run, Sort.this, weight);
      unflushed = true;
    }

    private Window change(Run run) {
      Window window = windowOf(run, run.scope(step.scope));
      if (!window.isChanged) {
        window.isChanged = true;
        changed = changed == null ? new ArrayList<>(2) : changed;
        changed.add(window);
      }
      return window;
    }

    @Override
    public void flush(Run run) {
      Window window = changed == null ? whole : changed.removeLast();
      unflushed = changed != null && !changed.isEmpty();
      window.isChanged = false;
      long firstChange = window.settle(run, Sort.this);
      if (!run.mustStartOver && (firstChange < end || run.fromScratch)) {
        show(run, window);
      }
      if (changed != null && window.rows() == 0) {
        byScope[window.scope] = null;
        run.hold(-Ranking.BYTES);
      }
    }
  }

  private Window windowOf(Run run, int scope) {
    if (scope >= byScope.length) {
      byScope = Arrays.copyOf(byScope, Math.addExact(scope, 1 + scope / 2));
    }
    Window window = byScope[scope];
    if (window == null) {
      window = new Window(scope);
      byScope[scope] = window;
      run.hold(Ranking.BYTES);
    }
    return window;
  }

  private void show(Run run, Window window) {
    RowTree old = window.shown;
    RowTree now = window.freeze(start, end);
    window.shown = now;
    if (run.state.isLast(step)) {
      run.hasNewRows = true;
      return;
    }
    TreeDiff.between(
        old,
        now,
        step.order,
        (row, _) -> {
          run.beginSlice();
          run.charge(1);
          row.load(run, step.layout);
          step.emit(run, row.weight());
        });
  }
}

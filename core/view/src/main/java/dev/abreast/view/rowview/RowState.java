package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.Vertex;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one row view, and the advance that takes them to another revision. It holds its
 * watches itself, since another object would cost each advance a cache miss.
 */
public final class RowState extends RowWatches {
  private static final int OWN_BYTES = 320;
  private static final int PREFETCHED = 32;
  private static final int TOUCH = 3;

  /** What opening a frame and editing the arrays take, which no step counts. */
  private static final int WORK_OF_SLICE = 8;

  /** About the work of one slice of a hub's copy. It is more than any small advance may take. */
  private static final int WORK_OF_WAIT = 2048;

  /** A ranked view is narrowed if it has this many times more drivers than it is to keep rows. */
  private static final int WIDE = 2;

  // A view has a credit, in verdicts of its sieve. One that spends it on changes which don't show
  // goes to the operators, which index their conditions, and know the bound of a ranking.
  private static final int COST_OF_ADVANCE = 8;
  private static final int WORK_A_VERDICT = 8;
  private static final int EARNED_BY_CHANGE = 8 * COST_OF_ADVANCE;

  /** An advance that has begun. */
  private static final class Progress {
    final Snapshot to;

    /** The drivers to evaluate, which ascend, and how many of them are done. */
    final IntArrayList units = new IntArrayList(2);

    int done;

    /** Those for which the tail has to run. */
    final IntArrayList groups = new IntArrayList();

    /** Whether it is about to start over. */
    boolean isNew;

    /** Whether it has started over, and whether it has since been run on another thread. */
    boolean hasStartedOver;

    boolean mayBlock;

    /** While a narrowed view starts over: the drivers, and how many rows it wants of them. */
    @Nullable BestDrivers best;

    int wantedRows;

    boolean hasTotals;
    boolean hasChanged;
    long work;

    Progress(Snapshot to) {
      this.to = to;
    }
  }

  /** That of the plan's totals, if it has any. Each advance takes it there first. */
  private final @Nullable RowState totals;

  private RowList sources = RowList.EMPTY;

  /** What the units have given, if a tail follows. */
  private RowList inputs = RowList.EMPTY;

  /** All last rows in order, each under its driver or its group. */
  private RowList sorted = RowList.EMPTY;

  /** Those that the query returns. Null until an advance has ended. */
  private @Nullable RowList shown;

  private @Nullable LongArrayList touches;

  /** Whether it has had more touches than are worth following. */
  private boolean hasLostTouches;

  /** If one is left unfinished, the state is of no revision. */
  private @Nullable Progress progress;

  private long work;
  private int credit;

  /** A ranked view with more rows than this starts over, to find a tighter bound. */
  private int mostRows;

  public RowState(RowPlan plan, @Nullable Object[] arguments, Watches watches) {
    super(plan, arguments, watches);
    credit = plan.limits.drivers() / 2;
    totals = plan.totals == null ? null : new RowState(plan.totals.plan(), arguments, watches);
  }

  /** As {@code View.touch}. */
  public void touch(long key, long mask, long detail) {
    if (totals != null) {
      totals.touch(key, mask, detail);
    }
    touches = touches == null ? new LongArrayList(2 * TOUCH) : touches;
    if (touches.size() < TOUCH * plan.limits.drivers()) {
      touches.add(key);
      touches.add(mask);
      touches.add(detail);
    } else {
      hasLostTouches = true;
    }
  }

  /** As {@code View.begin}. */
  public void begin(@Nullable Snapshot from, Snapshot to) {
    if (totals != null) {
      totals.begin(from, to);
    }
    if (from == null || progress != null) {
      // Its touches may have been dropped, even later ones. Only new watches get those again.
      forget();
    }
    var next = new Progress(to);
    LongArrayList all = touches;
    boolean follows =
        from != null && shown != null && progress == null && !hasLostTouches && from.isReadable();
    touches = null;
    hasLostTouches = false;
    progress = next;
    next.mayBlock = from == null;
    for (int at = 0; follows && all != null && at < all.size(); at += TOUCH) {
      follows =
          findUnits(all.getLong(at), all.getLong(at + 1), all.getLong(at + 2), to, next.units);
    }
    // The handles of what was deleted may be reused once the old revision has left history.
    next.isNew = !follows || !requireNonNull(from).isReadable();
    sortDistinct(next.units);
  }

  /**
   * As {@code View.proceed}. It can stop between any two units.
   *
   * @throws HandOver after which it is good only for closing
   */
  public boolean proceed(long budget) {
    Progress advance = progress;
    if (advance == null) {
      return true;
    }
    if (totals != null && !advance.hasTotals) {
      if (!totals.proceed(budget)) {
        return false;
      }
      advance.hasTotals = true;
      takeTotals(totals.shown(), requireNonNull(plan.totals), advance);
    }
    var frame = new RowFrame(plan, arguments, advance.to);
    try (frame) {
      evaluateUnits(frame, advance, budget);
      if (advance.done < advance.units.size() || advance.best != null) {
        return false;
      }
      if (plan.ranking != null && needsOtherBound(frame, advance)) {
        advance.isNew = true;
        advance.mayBlock = true;
        return false;
      }
      runTail(frame, advance);
      show(frame, advance);
    } catch (QueryError error) {
      throw new HandOver("an error");
    } finally {
      work += frame.work + WORK_OF_SLICE;
      advance.work += frame.work;
    }
    progress = null;
    return true;
  }

  private void takeTotals(RowList row, RowPlan.Totals slots, Progress advance) {
    @Nullable Object[] next = Arrays.copyOf(arguments, slots.first() + slots.count());
    List<@Nullable Object> values = row.size() == 0 ? null : slots.plan().layout.columns(row, 0);
    boolean isEarly = shown == null;
    for (int i = slots.first(); i < next.length; i++) {
      Object value = values == null ? null : values.get(i - slots.first());
      HandOver.unless(
          !(value instanceof Vertex || value instanceof List || value instanceof Map),
          "a total that may hold a vertex");
      isEarly |= plan.earlyParameters.get(i) && !Objects.equals(value, next[i]);
      next[i] = value;
    }
    if (isEarly) {
      // Its sieves have the old values.
      forget();
      advance.isNew = true;
    } else if (!Arrays.equals(next, arguments)) {
      addGroups(inputs, advance.groups);
      if (plan.isOneGroup) {
        advance.groups.add(0);
      }
    }
    arguments = next;
  }

  /** Ends all watches, so that starting over makes each anew. */
  private void forget() {
    unwatchAll();
    sources = RowList.EMPTY;
  }

  private static void addGroups(RowList rows, IntArrayList groups) {
    Bytes in = RowLayout.reader(rows);
    for (int row = 0; row < rows.size(); row++) {
      groups.add(in.intAt(rows.start(row)));
    }
  }

  private void evaluateUnits(RowFrame frame, Progress advance, long budget) {
    boolean isNew = advance.isNew;
    if (isNew) {
      startOver(frame, advance);
    }
    IntArrayList units = advance.units;
    int first = advance.done;
    frame.inputs = sources;
    BestDrivers best = advance.best;
    if (best != null) {
      evaluateBest(frame, advance, best, budget);
    } else if (bound().isPresent()) {
      frame.narrow(bound().getAsLong());
    }
    while (advance.done < units.size() && (advance.done == first || frame.work < budget)) {
      int at = advance.done++;
      if ((at - first) % PREFETCHED == 0 && at + 1 < units.size()) {
        frame.graph.prefetch(Math.min(PREFETCHED, units.size() - at), i -> units.getInt(at + i));
      }
      frame.run(plan.unit, units.getInt(at), plan.limits.unitWork());
      HandOver.unless(advance.work + frame.work <= plan.limits.work(), "much work");
    }
    IntArrayList batch =
        first == 0 && advance.done == units.size()
            ? units
            : new IntArrayList(units.elements(), first, advance.done - first);
    RowList fresh = frame.rows.take();
    replaceReads(isNew ? null : batch, frame);
    if (plan.tail == null) {
      replaceSorted(batch, fresh, advance);
    } else {
      replaceInputs(batch, fresh, advance.groups);
    }
    HandOver.unless(stateBytes() <= plan.limits.bytes(), "much state");
  }

  /** Evaluates a slice of the best drivers, and lists them as the advance's units. */
  private void evaluateBest(RowFrame frame, Progress advance, BestDrivers best, long budget) {
    IntArrayList units = advance.units;
    int next;
    do {
      next = best.next(frame, sorted.size() + frame.rows.size() >= advance.wantedRows);
      if (next >= 0) {
        units.add(next);
        frame.run(plan.unit, next, plan.limits.unitWork());
      }
      HandOver.unless(advance.work + frame.work <= plan.limits.work(), "much work");
    } while (next != BestDrivers.DONE && !best.waits && frame.work < budget);
    work += best.waits ? WORK_OF_WAIT : 0;
    Arrays.sort(units.elements(), advance.done, units.size());
    advance.done = units.size();
    if (next == BestDrivers.DONE) {
      advance.best = null;
      watchSources(sources, best.sources, OptionalLong.of(best.bound), credit);
    }
  }

  /** How many rows a ranked view needs: those that it skips, and those that it shows. */
  private int neededRows(RowFrame frame) {
    int most = plan.limits.candidates();
    frame.allow(plan.limits.unitWork());
    return plan.window.to(frame, plan.window.from(frame, most), most);
  }

  private int withSpares(int rows) {
    return rows + Math.clamp(rows, 1, plan.limits.spareRows());
  }

  private boolean needsOtherBound(RowFrame frame, Progress advance) {
    if (advance.hasStartedOver) {
      mostRows = WIDE * Math.max(sorted.size(), withSpares(neededRows(frame)));
      return false;
    }
    return advance.hasChanged
        && (sorted.size() > mostRows
            || (bound().orElse(Sieve.NO_BOUND) != Sieve.NO_BOUND
                && sorted.size() < neededRows(frame)));
  }

  /** Runs the head, and finds the drivers. A hub is known by its list, before any is read. */
  private void startOver(RowFrame frame, Progress advance) {
    advance.isNew = false;
    advance.hasStartedOver = true;
    advance.hasChanged = true;
    advance.done = 0;
    inputs = RowList.EMPTY;
    sorted = RowList.EMPTY;
    advance.units.clear();
    if (plan.tail != null && plan.isOneGroup) {
      advance.groups.add(0);
    }
    RowPlan.Driver driver = plan.driver;
    if (driver == null) {
      advance.units.add(0);
      return;
    }
    frame.run(plan.head, ReadSet.FIXED, plan.limits.unitWork());
    RowList rows = frame.rows.take();
    var vertices = new IntArrayList(rows.size());
    List<FoundVertex> found = new ArrayList<>(rows.size());
    for (int row = 0; row < rows.size(); row++) {
      FoundVertex source = plan.sourceOf(frame, rows, row, driver);
      if (!vertices.contains(source.vertex)) {
        vertices.add(source.vertex);
        found.add(source);
      }
    }
    int needed = plan.ranking == null ? Integer.MAX_VALUE : neededRows(frame);
    if (needed < plan.limits.candidates()
        && BestDrivers.count(frame.graph, vertices, driver.legs())
            > Math.min(WIDE * withSpares(needed), plan.limits.drivers())) {
      sources = rows;
      advance.wantedRows = withSpares(needed);
      advance.best = new BestDrivers(frame, vertices, advance.wantedRows, advance.mayBlock);
      return;
    }
    frame.allow((long) plan.limits.drivers() + (long) rows.size() * driver.legs().size());
    for (FoundVertex source : found) {
      driver.legs().find(frame, source, Snapshot.NONE);
    }
    for (int at = 1; at < frame.edges.size(); at += 2) {
      advance.units.add((int) frame.edges.getLong(at));
    }
    frame.edges.clear();
    sortDistinct(advance.units);
    if (plan.siftsUnits || bound().isPresent() || !rows.isSameAs(sources)) {
      sources = rows;
      watchSources(rows, vertices, OptionalLong.empty(), credit);
    }
  }

  private void replaceSorted(IntArrayList tags, RowList fresh, Progress advance) {
    RowList next = plan.layout.replace(sorted, sorted.find(tags), fresh);
    if (!next.equals(sorted)) {
      sorted = next;
      advance.hasChanged = true;
    }
  }

  private void replaceInputs(IntArrayList units, RowList fresh, IntArrayList groups) {
    IntArrayList gone = inputs.find(units);
    int[] order = new int[fresh.size()];
    Arrays.setAll(order, i -> i);
    if (inputs.holdsAt(gone, fresh, order)) {
      return;
    }
    Bytes old = RowLayout.reader(inputs);
    for (int i = 0; i < gone.size(); i++) {
      groups.add(old.intAt(inputs.start(gone.getInt(i))));
    }
    addGroups(fresh, groups);
    int[] places = new int[order.length];
    Arrays.fill(places, inputs.size());
    inputs = inputs.size() == 0 ? fresh : inputs.edit(gone, fresh, order, places);
    HandOver.unless(inputs.size() <= plan.limits.tailRows(), "many rows to add up");
  }

  private void runTail(RowFrame frame, Progress advance) {
    Step tail = plan.tail;
    IntArrayList groups = advance.groups;
    if (tail == null || groups.isEmpty()) {
      return;
    }
    sortDistinct(groups);
    // Each is a group and the position of one of its rows.
    var members = new LongArrayList();
    Bytes in = RowLayout.reader(inputs);
    for (int row = 0; row < inputs.size(); row++) {
      int group = in.intAt(inputs.start(row));
      if (IntArrays.binarySearch(groups.elements(), 0, groups.size(), group) >= 0) {
        members.add((long) group << Integer.SIZE | row);
      }
    }
    LongArrays.unstableSort(members.elements(), 0, members.size());
    var chosen = new IntArrayList();
    frame.inputs = inputs;
    frame.chosen = chosen;
    for (int i = 0, at = 0; i < groups.size(); i++) {
      int group = groups.getInt(i);
      chosen.clear();
      for (; at < members.size() && members.getLong(at) >> Integer.SIZE == group; at++) {
        chosen.add((int) members.getLong(at));
      }
      HandOver.unless(chosen.size() <= plan.limits.groupRows(), "a large group");
      frame.run(tail, group, plan.limits.work() - advance.work - frame.work);
    }
    replaceSorted(groups, frame.rows.take(), advance);
  }

  private void show(RowFrame frame, Progress advance) {
    RowList before = shown;
    boolean hasChanged = false;
    if (advance.hasChanged) {
      frame.allow(plan.limits.unitWork());
      int from = plan.window.from(frame, sorted.size());
      int to = plan.window.to(frame, from, sorted.size());
      HandOver.unless(to - from <= plan.limits.rows(), "many rows");
      HandOver.unless(stateBytes() <= plan.limits.bytes(), "much state");
      RowList next = sorted.range(from, to);
      hasChanged = before == null || !plan.layout.lookTheSame(before, next);
      shown = hasChanged ? next : before;
    }
    long spent = advance.work + frame.work;
    long waste = spent == 0 ? 0 : COST_OF_ADVANCE + spent / WORK_A_VERDICT;
    settleCredit(before == null ? 0 : hasChanged ? EARNED_BY_CHANGE : -waste);
    HandOver.unless(credit >= 0, "many wakes in vain");
  }

  /** The sieve holds the credit between advances, and spends some of it. */
  private void settleCredit(long change) {
    UnitSieve sieve = unitSieve;
    long left = sieve == null ? credit : sieve.allowance;
    credit = Math.clamp(left + change, -1, 2 * plan.limits.drivers());
    if (sieve != null) {
      sieve.allowance = credit;
    }
  }

  private static void sortDistinct(IntArrayList values) {
    int[] all = values.elements();
    Arrays.sort(all, 0, values.size());
    int end = Math.min(1, values.size());
    for (int at = 1; at < values.size(); at++) {
      if (all[at] != all[end - 1]) {
        all[end++] = all[at];
      }
    }
    values.size(end);
  }

  /** The rows of the last advance that ended. It is the same list while they look the same. */
  public RowList shown() {
    return requireNonNull(shown, "no advance has ended");
  }

  public long work() {
    return work + (totals == null ? 0 : totals.work());
  }

  private long stateBytes() {
    return sources.bytes() + inputs.bytes() + sorted.bytes() + bytesOfWatches();
  }

  public long memoryBytes() {
    return OWN_BYTES
        + stateBytes()
        + (progress == null || progress.best == null ? 0 : progress.best.bytes())
        + (shown == null || shown.equals(sorted) ? 0 : shown.bytes())
        + (totals == null ? 0 : totals.memoryBytes());
  }

  /** Drops the state, and ends every watch. */
  public void close() {
    if (totals != null) {
      totals.close();
    }
    forget();
    inputs = RowList.EMPTY;
    sorted = RowList.EMPTY;
    shown = null;
    progress = null;
  }
}

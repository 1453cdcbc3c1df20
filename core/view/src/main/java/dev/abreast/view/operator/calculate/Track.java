package dev.abreast.view.operator.calculate;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.Reads;
import dev.abreast.view.eval.Sizes;
import dev.abreast.view.operator.Resident;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.operator.walk.Readers;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.row.Shelf;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the outcome of a calculation with what it read, and calculates it again when one of those
 * reads is touched or expires. Rows that give it the same values share one entry, so a row that
 * changes in anything else costs no calculation. One that read nothing is not kept.
 */
final class Track extends Resident {
  private static final int ENTRY_BYTES = 80;
  private static final int READ_BYTES = 80;
  private static final long[] NO_READS = {};

  private static final Comparator<Entry> BY_EXPIRY =
      (a, b) ->
          a.expiryMillis != b.expiryMillis
              ? Long.compare(a.expiryMillis, b.expiryMillis)
              : Integer.compare(a.number, b.number);

  private final TrackStep step;

  /** Numbers the entries, by the values in {@link TrackStep#given}. */
  private final FlatTable keys;

  /** The rest of each entry's rows. */
  private final FlatBags rows;

  private final List<@Nullable Entry> entries = new ArrayList<>(0);
  private final Readers<Entry> readers = new Readers<>();
  private final TreeSet<Entry> expiring = new TreeSet<>(BY_EXPIRY);

  private static final class Entry {
    final int number;

    /** The output slots' values, a {@link QueryError}, or null if the rows are rejected. */
    @Nullable Object outcome;

    long[] reads = NO_READS;
    long expiryMillis = Long.MAX_VALUE;

    Entry(int number) {
      this.number = number;
    }

    boolean canChange() {
      return reads.length > 0 || expiryMillis != Long.MAX_VALUE;
    }

    long bytes() {
      return canChange()
          ? ENTRY_BYTES
              + (outcome instanceof Object[] values ? Sizes.ofRow(values) : Sizes.of(outcome))
              + (long) READ_BYTES * reads.length / Reads.STRIDE
          : 0;
    }
  }

  Track(TrackStep step, ViewState state) {
    this.step = step;
    this.keys = new FlatTable(state, Shelf.NOWHERE, step.given.length, 1);
    this.rows = new FlatBags(keys, 0, Shelf.NOWHERE, step.carried.length);
  }

  @Override
  public void begin(Run run) {
    for (int i = 0; i < run.touches.size(); i++) {
      readers.forEach(run.touches.key(i), run.touches.detail(i), entry -> markStale(run, entry));
    }
    for (Entry entry : expiring) {
      if (entry.expiryMillis > run.clockMillis()) {
        break;
      }
      markStale(run, entry);
    }
  }

  @Override
  public Task newTask(Run run) {
    return new Work(run);
  }

  @Override
  public long nextThresholdMillis() {
    return expiring.isEmpty() ? Long.MAX_VALUE : expiring.first().expiryMillis;
  }

  @Override
  public void release(Watches watches) {
    readers.release(watches);
  }

  private final class Work extends Task {
    /** The entries that have to be calculated again. */
    @Nullable ObjectLinkedOpenHashSet<Entry> stale;

    /** The entry whose outcome has just changed, and its rows that are still to be told. */
    private @Nullable Object[] key = {};

    private @Nullable Object oldOutcome;
    private @Nullable Object newOutcome;
    private final RowQueue untold;

    Work(Run run) {
      untold = run.newQueue(step.carried.length);
    }

    @Override
    public void accept(Run run, long weight) {
      emit(run, run.watches == null ? calculate(run, null) : keep(run, weight), weight);
    }

    @Override
    public void work(Run run) {
      ObjectLinkedOpenHashSet<Entry> pending = requireNonNull(stale);
      if (untold.isEmpty()) {
        refresh(run, pending.removeFirst());
      }
      for (long end = run.sliceEnd(); run.work() < end && !untold.isEmpty(); ) {
        long weight = untold.weight(0);
        run.charge(1);
        run.restore(step.given, key);
        untold.load(0, run, step.carried);
        untold.removeFirst(run);
        emit(run, newOutcome, weight);
        emit(run, oldOutcome, -weight);
      }
      busy = !untold.isEmpty() || !pending.isEmpty();
    }

    private void refresh(Run run, Entry entry) {
      keys.load(entry.number, run, step.given);
      key = run.values(step.given);
      oldOutcome = entry.outcome;
      recalculate(run, entry);
      newOutcome = entry.outcome;
      if (!Objects.deepEquals(oldOutcome, newOutcome)) {
        untold.addAll(rows, entry.number);
      }
      if (!entry.canChange()) {
        rows.discardAll(entry.number);
        drop(run, entry);
      }
    }
  }

  private void markStale(Run run, Entry entry) {
    Work work = (Work) run.task(step);
    work.stale = work.stale == null ? new ObjectLinkedOpenHashSet<>(2) : work.stale;
    work.stale.add(entry);
    work.busy = true;
  }

  /** Counts the frame's row towards its entry, and returns its outcome. */
  private @Nullable Object keep(Run run, long weight) {
    run.chargeForSlots(step.given);
    int number = keys.findOrAdd(run, step.given);
    if (number == entries.size()) {
      entries.add(null);
    }
    Entry entry = entries.get(number);
    if (entry == null) {
      entry = new Entry(number);
      entries.set(number, entry);
      recalculate(run, entry);
    }
    Object outcome = entry.outcome;
    if (entry.canChange()) {
      run.chargeForSlots(step.carried);
      rows.add(number, run, step.carried, weight);
    }
    if (rows.isEmpty(number)) {
      drop(run, entry);
    }
    return outcome;
  }

  private void drop(Run run, Entry entry) {
    replaceReads(run, entry, null, new Reads());
    entries.set(entry.number, null);
    keys.remove(entry.number);
  }

  private void recalculate(Run run, Entry entry) {
    Reads reads = new Reads();
    replaceReads(run, entry, calculate(run, reads), reads);
  }

  private @Nullable Object calculate(Run run, @Nullable Reads reads) {
    run.recordIn(reads);
    try {
      return step.calculation.apply(run) ? run.capture(step.output) : null;
    } catch (QueryError error) {
      return error;
    } finally {
      run.recordIn(null);
    }
  }

  private void replaceReads(Run run, Entry entry, @Nullable Object outcome, Reads reads) {
    long oldBytes = entry.bytes();
    long[] triples = reads.triples();
    readers.replace(entry, entry.reads, triples, requireNonNull(run.watches));
    if (entry.expiryMillis != Long.MAX_VALUE) {
      expiring.remove(entry);
    }
    entry.outcome = outcome;
    entry.reads = triples;
    entry.expiryMillis = reads.expiryMillis();
    if (entry.expiryMillis != Long.MAX_VALUE) {
      expiring.add(entry);
    }
    run.hold(entry.bytes() - oldBytes);
  }

  private void emit(Run run, @Nullable Object outcome, long weight) {
    if (outcome instanceof Object[] values) {
      run.restore(step.output, values);
      step.emit(run, weight);
    } else if (outcome instanceof QueryError error) {
      run.fail(step.errorScope, error, weight);
    }
  }
}

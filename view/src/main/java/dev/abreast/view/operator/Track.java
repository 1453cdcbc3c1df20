package dev.abreast.view.operator;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.Watches;
import dev.abreast.view.eval.Reads;
import dev.abreast.view.eval.Sizes;
import dev.abreast.view.row.RowMap;
import it.unimi.dsi.fastutil.objects.ObjectLinkedOpenHashSet;
import java.util.Arrays;
import java.util.Comparator;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps each row with its outcome and with what it read, and calculates it again when one of those
 * reads is touched or expires. A row that read nothing is not kept.
 */
final class Track extends Operator {
  private static final int ENTRY_BYTES = 120;
  private static final int READ_BYTES = 80;
  private static final long[] NO_READS = {};
  private static final Comparator<Entry> BY_EXPIRY =
      Comparator.<Entry>comparingLong(entry -> entry.expiryMillis)
          .thenComparingLong(entry -> entry.number);

  private final TrackStep step;
  private final RowMap<Entry> entries = new RowMap<>();
  private final Readers<Entry> readers = new Readers<>();
  private final TreeSet<Entry> expiring = new TreeSet<>(BY_EXPIRY);

  private long nextNumber;

  private static final class Entry {
    final @Nullable Object[] row;
    final long number;
    long weight;

    /** The output slots' values, a {@link QueryError}, or null if the row was rejected. */
    @Nullable Object outcome;

    long[] reads = NO_READS;
    long expiryMillis = Long.MAX_VALUE;

    Entry(@Nullable Object[] row, long number) {
      this.row = row;
      this.number = number;
    }

    long bytes() {
      return ENTRY_BYTES
          + Sizes.ofRow(row)
          + (outcome instanceof Object[] values ? Sizes.ofRow(values) : 0)
          + (long) READ_BYTES * reads.length / Reads.STRIDE;
    }
  }

  Track(TrackStep step) {
    this.step = step;
  }

  @Override
  void begin(Run run) {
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
  Task newTask() {
    return new Stale();
  }

  /** The entries that have to be calculated again. */
  private final class Stale extends Task {
    final ObjectLinkedOpenHashSet<Entry> pending = new ObjectLinkedOpenHashSet<>(2);

    @Override
    void accept(Run run, long weight) {
      take(run, weight);
    }

    @Override
    void work(Run run) {
      Entry entry = pending.removeFirst();
      busy = !pending.isEmpty();
      refresh(run, entry);
    }
  }

  private void take(Run run, long weight) {
    if (run.watches == null) {
      emit(run, calculate(run, null), weight);
      return;
    }
    @Nullable Object[] row = run.capture(step.input);
    Entry entry = entries.get(row);
    if (entry == null) {
      entry = new Entry(row, nextNumber++);
      recalculate(run, entry);
    }
    Object outcome = entry.outcome;
    entry.weight = Math.addExact(entry.weight, weight);
    if (entry.weight == 0) {
      replaceReads(run, entry, null, new Reads());
    }
    emit(run, outcome, weight);
  }

  private void refresh(Run run, Entry entry) {
    Object old = entry.outcome;
    run.restore(step.input, entry.row);
    recalculate(run, entry);
    if (!Arrays.deepEquals(new @Nullable Object[] {old}, new @Nullable Object[] {entry.outcome})) {
      emit(run, entry.outcome, entry.weight);
      emit(run, old, -entry.weight);
    }
  }

  @Override
  long nextThresholdMillis() {
    return expiring.isEmpty() ? Long.MAX_VALUE : expiring.first().expiryMillis;
  }

  @Override
  void release(Watches watches) {
    readers.release(watches);
  }

  private void markStale(Run run, Entry entry) {
    Stale stale = (Stale) run.task(step);
    stale.pending.add(entry);
    stale.busy = true;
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

  /** Gives the entry a new outcome, and keeps it for as long as it depends on anything. */
  private void replaceReads(Run run, Entry entry, @Nullable Object outcome, Reads reads) {
    boolean wasKept = entry.reads.length > 0 || entry.expiryMillis != Long.MAX_VALUE;
    long oldBytes = wasKept ? entry.bytes() : 0;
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
    if (reads.isEmpty()) {
      entries.remove(entry.row);
    } else if (!wasKept) {
      entries.put(entry.row, entry);
    }
    run.hold((reads.isEmpty() ? 0 : entry.bytes()) - oldBytes);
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

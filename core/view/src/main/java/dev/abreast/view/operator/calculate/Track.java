package dev.abreast.view.operator.calculate;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.eval.Reads;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.Task;
import dev.abreast.view.operator.walk.Readers;
import dev.abreast.view.row.FlatBags;
import dev.abreast.view.row.FlatTable;
import it.unimi.dsi.fastutil.ints.IntLinkedOpenHashSet;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the outcome of a calculation with what it read, and calculates it again when one of those
 * reads is touched or expires. Rows that give it the same values share one entry, so a row that
 * changes in anything else costs no calculation. One that read nothing is not kept.
 */
final class Track extends Task {
  private static final int READER_BYTES = 48;
  private static final int READ_BYTES = 80;
  private static final long[] NO_READS = {};

  // The words of an entry.
  private static final int FIRST_ROW = 0;
  private static final int EXPIRY = 1;
  private static final int IS_REJECTED = 2;

  private final TrackStep step;

  /**
   * By the values in {@link TrackStep#given}. Each may have its outcome and its reader attached.
   */
  private final FlatTable entries;

  private final int outcomeAt;
  private final int readerAt;

  /** The rest of each entry's rows. */
  private final FlatBags rows;

  private final Expiries expiries;

  /** The entries that have to be calculated again. */
  private @Nullable IntLinkedOpenHashSet stale;

  /**
   * The entry whose <b>outcome</b> has just changed, and its rows that are still to be told. An
   * outcome is a list of the output slots' values, a {@link QueryError}, or null if the rows are
   * rejected.
   */
  private @Nullable Object[] key = {};

  private @Nullable Object oldOutcome;
  private @Nullable Object newOutcome;
  private final RowQueue untold;

  /** An entry that has read the graph. */
  static final class Reader {
    final int entry;
    long[] reads = NO_READS;

    Reader(int entry) {
      this.entry = entry;
    }

    long bytes() {
      return reads.length == 0 ? 0 : READER_BYTES + (long) READ_BYTES * reads.length / Reads.STRIDE;
    }
  }

  Track(TrackStep step, Run run) {
    this.step = step;
    outcomeAt = step.given.length;
    readerAt = outcomeAt + 1;
    entries = new FlatTable(run.state, step.entriesAt, step.given.length, 2, IS_REJECTED + 1);
    rows = new FlatBags(entries, FIRST_ROW, step.rowsAt, step.carried.length);
    expiries = new Expiries(run.state, step, entries, EXPIRY);
    untold = run.newQueue(step.carried.length);
  }

  void markStale(int entry) {
    stale = stale == null ? new IntLinkedOpenHashSet(2) : stale;
    stale.add(entry);
    busy = true;
  }

  /** Marks the entries that have expired by some time. */
  void expire(long millis) {
    expiries.forEachDue(millis, this::markStale);
  }

  @Override
  public void accept(Run run, long weight) {
    emit(run, run.watches == null ? calculate(run, null) : keep(run, weight), weight);
  }

  @Override
  public void work(Run run) {
    IntLinkedOpenHashSet pending = requireNonNull(stale);
    if (untold.isEmpty()) {
      refresh(run, pending.removeFirstInt());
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

  @Override
  public void end(Run run) {
    expiries.settle();
  }

  private void refresh(Run run, int entry) {
    entries.load(entry, run, step.given);
    key = run.values(step.given);
    oldOutcome = outcomeOf(entry);
    Reads reads = new Reads();
    newOutcome = calculate(run, reads);
    if (!Objects.equals(oldOutcome, newOutcome)) {
      untold.addAll(rows, entry);
    }
    if (reads.isEmpty()) {
      rows.discardAll(entry);
      drop(run, entry);
    } else {
      record(run, entry, newOutcome, reads);
    }
  }

  /** Counts the frame's row towards its entry, and returns its outcome. */
  private @Nullable Object keep(Run run, long weight) {
    run.chargeForSlots(step.given);
    int entry = entries.find(run, step.given);
    Object outcome;
    if (entry == FlatTable.NONE) {
      Reads reads = new Reads();
      outcome = calculate(run, reads);
      if (reads.isEmpty()) {
        return outcome;
      }
      entry = entries.findOrAdd(run, step.given);
      record(run, entry, outcome, reads);
    } else {
      outcome = outcomeOf(entry);
    }
    run.chargeForSlots(step.carried);
    rows.add(entry, run, step.carried, weight);
    if (rows.isEmpty(entry)) {
      drop(run, entry);
    }
    return outcome;
  }

  private @Nullable Object outcomeOf(int entry) {
    return entries.word(entry, IS_REJECTED) != 0
        ? null
        : Objects.requireNonNullElse(entries.get(entry, outcomeAt), List.of());
  }

  private void record(Run run, int entry, @Nullable Object outcome, Reads reads) {
    entries.setWord(entry, IS_REJECTED, outcome == null ? 1 : 0);
    entries.attach(
        entry, outcomeAt, outcome instanceof List<?> values && values.isEmpty() ? null : outcome);
    expiries.set(entry, reads.expiryMillis());
    replaceReads(run, entry, reads.size() == 0 ? NO_READS : reads.triples());
  }

  private void drop(Run run, int entry) {
    expiries.set(entry, Long.MAX_VALUE);
    replaceReads(run, entry, NO_READS);
    entries.remove(entry);
  }

  private @Nullable Object calculate(Run run, @Nullable Reads reads) {
    run.recordIn(reads);
    try {
      return step.calculation.apply(run) ? Arrays.asList(run.capture(step.output)) : null;
    } catch (QueryError error) {
      return error;
    } finally {
      run.recordIn(null);
    }
  }

  private void replaceReads(Run run, int entry, long[] triples) {
    Reader reader = (Reader) entries.get(entry, readerAt);
    if (reader == null && triples.length == 0) {
      return;
    }
    if (reader == null) {
      reader = new Reader(entry);
      entries.attach(entry, readerAt, reader);
    }
    Readers<Reader> readers = step.readersOf(run.state);
    if (readers == null) {
      readers = new Readers<>();
      run.state.put(step.readersAt, readers);
    }
    long oldBytes = reader.bytes();
    readers.replace(reader, reader.reads, triples, requireNonNull(run.watches));
    reader.reads = triples;
    run.hold(reader.bytes() - oldBytes);
  }

  private void emit(Run run, @Nullable Object outcome, long weight) {
    if (outcome instanceof QueryError error) {
      run.fail(step.errorScope, error, weight);
    } else if (outcome instanceof List<?> values) {
      for (int i = 0; i < step.output.length; i++) {
        run.set(step.output[i], values.get(i));
      }
      step.emit(run, weight);
    }
  }
}

package dev.abreast.graph.version;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.CacheWarmer;
import dev.abreast.graph.memory.Memory;
import dev.abreast.graph.memory.PagedLog;
import dev.abreast.graph.memory.Scale;

/**
 * What each cell held before it was overwritten. A position in this log stands for a state of all
 * {@link Cells}: a cell's value there is in its oldest entry at or after the position, or in the
 * cell itself if it has no such entry.
 *
 * <p>A cell's entries form a list from newest to oldest. Each also has a jump that passes over
 * 2<sup>rank</sup> - 1 entries, as in Myers' applicative random-access stack, so a search takes
 * O(log versions) steps.
 *
 * <p>Steps can be <b>merged</b>: each cell then gets one entry for all of them, and the positions
 * between them stand for no state.
 */
public final class UndoLog {
  private static final int PREVIOUS_AT = 0;
  private static final int JUMP_AT = 8;
  private static final int DETAILS_AT = 16;
  private static final int HEADER_BYTES = 24;

  // The details, from the low bits up: length, rank, table, cell.
  private static final int RANK_SHIFT = Cells.LENGTH_BITS;
  private static final int MAX_RANK = 31;
  private static final int TABLE_SHIFT = RANK_SHIFT + 5;
  private static final int CELL_SHIFT = TABLE_SHIFT + 2;

  /**
   * An entry further back than this is only pointed to, with rank 0, as building on it would cost
   * the writer a cache miss. History has room for only a few hundred such gaps in one list.
   */
  private static final long NEAR_BYTES = Scale.of(2 << 20, 4096);

  private static final long NOT_MERGING = Long.MAX_VALUE;

  private final Memory memory;
  private final PagedLog log;
  private final Horizon horizon;
  private final StepCopies stepCopies;
  private final Bytes oldValue = new Bytes();
  private long stepStart;
  private long mergedFrom = NOT_MERGING;

  /** Receives what a cell held before the step. */
  public interface OldValues {
    void accept(int table, int cell, Bytes value);
  }

  public UndoLog(Memory memory, Horizon horizon) {
    this.memory = memory;
    this.log = new PagedLog(memory);
    this.horizon = horizon;
    this.stepCopies = new StepCopies(memory);
    log.append(0); // so that position 0 means "no entry"
  }

  public long head() {
    return log.head();
  }

  /** Starts a run of writes inside which nobody reads, so each cell needs only one entry. */
  public void beginStep() {
    stepStart = log.head();
    stepCopies.clear();
  }

  long stepStart() {
    return stepStart;
  }

  /** Gives the old value of each cell that the step has written. The visitor may write it back. */
  public void visitStep(OldValues visitor) {
    for (long entry = stepStart; entry < head(); entry = next(entry, length(entry))) {
      readValue(entry, length(entry), oldValue.clear());
      visitor.accept(table(entry), cell(entry), oldValue);
    }
    stepCopies.forEach(visitor);
  }

  void beginMerging() {
    mergedFrom = log.head();
  }

  void endMerging() {
    mergedFrom = NOT_MERGING;
  }

  boolean isMerging() {
    return mergedFrom != NOT_MERGING;
  }

  /** Saves a cell's value, which is at {@code address}, and returns the cell's newest entry. */
  long save(int table, int cell, long previous, long address, int length) {
    if (previous < mergedFrom) {
      return append(table, cell, previous, address, length);
    }
    // A step that is taken back has written no other table.
    if (table == Cells.ENTITIES || table == Cells.PARTS) {
      stepCopies.save(table, cell, address, length);
    }
    return previous;
  }

  private long append(int table, int cell, long previous, long address, int length) {
    long entry = log.head();
    long jump = previous;
    long rank = 0;
    if (isNear(previous)) {
      long previousJump = log.get(previous + JUMP_AT);
      long previousRank = rank(previous);
      rank = 1;
      if (previousRank > 0
          && previousJump >= horizon.position()
          && previousRank == rank(previousJump)) {
        jump = log.get(previousJump + JUMP_AT);
        rank = Math.min(previousRank + 1, MAX_RANK);
      }
    }
    long details =
        (long) cell << CELL_SHIFT | (long) table << TABLE_SHIFT | rank << RANK_SHIFT | length;
    long at = log.appendInPage(HEADER_BYTES + length);
    if (at != 0) {
      memory.setLong(at + PREVIOUS_AT, previous);
      memory.setLong(at + JUMP_AT, jump);
      memory.setLong(at + DETAILS_AT, details);
      memory.copy(address, at + HEADER_BYTES, length);
    } else {
      log.append(previous);
      log.append(jump);
      log.append(details);
      log.appendFrom(address, length);
    }
    return entry;
  }

  /** Notes what {@link #save} will read of a cell's newest entry. */
  void warm(long previous, CacheWarmer warmer) {
    if (isNear(previous)) {
      warmer.add(log.address(previous), HEADER_BYTES);
    }
  }

  private boolean isNear(long entry) {
    return log.head() - entry < NEAR_BYTES && entry >= horizon.position();
  }

  /** Reads a cell's value at {@code position}, given its newest entry, which is not before that. */
  void read(long newest, long position, int maxBytes, Bytes out) {
    long entry = newest;
    while (true) {
      long jump = log.get(entry + JUMP_AT);
      long older = jump >= position ? jump : previous(entry);
      int length = length(entry);
      horizon.checkPosition(position);
      if (older < position) {
        readValue(entry, Math.min(length, maxBytes), out.clear());
        return;
      }
      entry = older;
    }
  }

  /** Appends the value that an entry saved to {@code out}. */
  public void readValue(long entry, int length, Bytes out) {
    log.read(entry + HEADER_BYTES, length, out);
  }

  /** The same cell's entry before this one, or 0. */
  public long previous(long entry) {
    return log.get(entry + PREVIOUS_AT);
  }

  /** The entry that was saved next, for any cell. */
  public static long next(long entry, int length) {
    return entry + HEADER_BYTES + PagedLog.padded(length);
  }

  public int length(long entry) {
    return (int) log.get(entry + DETAILS_AT) & Cells.MAX_LENGTH;
  }

  public int table(long entry) {
    return (int) (log.get(entry + DETAILS_AT) >>> TABLE_SHIFT) & 3;
  }

  public int cell(long entry) {
    return (int) (log.get(entry + DETAILS_AT) >>> CELL_SHIFT);
  }

  private long rank(long entry) {
    return log.get(entry + DETAILS_AT) >>> RANK_SHIFT & MAX_RANK;
  }

  void dropBefore(long position) {
    log.dropBefore(position);
  }

  public PagedLog.Hold holdHead() {
    return log.hold(log.head());
  }
}

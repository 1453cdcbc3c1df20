package dev.abreast.graph.apply;

import dev.abreast.graph.layout.Entities;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.version.Cells;
import dev.abreast.graph.version.UndoLog;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * What the retry table knows of each writer name, until it has been idle for a day. Times are the
 * table's age.
 *
 * <p>When an idle name is freed differs between nodes, so no answer may depend on that. Names are
 * counted by the period in which they were last active, and a period stops counting just before the
 * first of its names may be freed.
 */
public final class WriterNames {
  static final long NOTHING_FORGOTTEN = Long.MIN_VALUE;

  /** A name's last activity is updated only this often. */
  private static final long ACTIVITY_MILLIS = 60_000;

  static final long LIFE_MILLIS = 24 * 3_600_000L + 2 * ACTIVITY_MILLIS;
  private static final int SWEPT_PER_COMMIT = 2;

  /** What a name counts as in the graph's size, beside its own bytes. */
  private static final int OVERHEAD_BYTES = 64;

  // A name's body. The last field is there only once it has been set.
  private static final int ACTIVE_AT = 0;
  private static final int FORGOTTEN_AT = 8;
  private static final int DECIDED_AT = 16;

  final Entities entities;

  private final UndoLog undo;
  private final Bytes identity = new Bytes();
  private final NavigableMap<Long, Tally> periods = new TreeMap<>();
  private final Tally total = new Tally();
  private long ageMillis;
  private int nextToSweep;

  /** The record of the name in {@link #cell}, which the last call was about. */
  private final Entity record = new Entity();

  private int cell;

  /** Whether the last {@link #activate} was the name's first in this span of a name's life. */
  private boolean isFirstUse;

  /** The cell of {@link #identity} while {@link #record} is a copy of it, or else 0. */
  private int found;

  private static final class Tally {
    long count;
    long bytes;

    void add(long moreCount, long moreBytes) {
      count += moreCount;
      bytes += moreBytes;
    }
  }

  WriterNames(Store store, long ageMillis) {
    this.ageMillis = ageMillis;
    undo = store.undo;
    entities = store.newEntities(Cells.WRITERS, 0);
  }

  /** The same on every voter. */
  public long count() {
    return total.count;
  }

  /** What the names add to the graph's size, which is the same on every voter. */
  public long bytes() {
    return total.bytes;
  }

  /** After loading: counts the names. */
  void recount() {
    for (int each = 1; each < entities.cells.limit(); each++) {
      if (read(each).isAlive()) {
        tally(1);
      }
    }
  }

  /** Lets time pass, within a step, before a log entry with this many commits. */
  void age(long toMillis, int commits) {
    ageMillis = toMillis;
    while (!periods.isEmpty() && !isCounted(periods.firstKey())) {
      Tally ended = periods.pollFirstEntry().getValue();
      total.add(-ended.count, -ended.bytes);
    }
    for (int i = 0; ageMillis > LIFE_MILLIS && i < commits * SWEPT_PER_COMMIT; i++) {
      nextToSweep = (nextToSweep + 1) % entities.cells.limit();
      if (read(nextToSweep).isAlive() && idleMillis() > LIFE_MILLIS) {
        entities.release(nextToSweep, record);
      }
    }
  }

  /** The cell of the commit's writer, or 0. */
  int find(EncodedCommit commit, int guess) {
    byte[] bytes = commit.in.data;
    // A writer's commits come in runs.
    if (found == 0
        || !Arrays.equals(
            identity.data, 0, identity.length, bytes, commit.writerFrom, commit.writerTo)) {
      identity.clear().write(bytes, commit.writerFrom, commit.writerTo);
      found = entities.findNewest(identity, guess, record);
    }
    return found;
  }

  /** The same, but 0 for a name that has been idle too long. Later calls are about that writer. */
  int findLive(EncodedCommit commit) {
    cell = find(commit, 0);
    return cell == 0 || idleMillis() > LIFE_MILLIS ? 0 : cell;
  }

  /**
   * Notes that the commit's writer is active, and makes it the one that later calls are about.
   *
   * @return its cell, or 0 if it is new and may not be added
   */
  int activate(EncodedCommit commit, boolean mayAdd) {
    cell = find(commit, commit.writerGuess);
    isFirstUse = cell == 0 || get(ACTIVE_AT) / LIFE_MILLIS != ageMillis / LIFE_MILLIS;
    if (cell == 0 || idleMillis() > LIFE_MILLIS) {
      if (!mayAdd) {
        return 0;
      }
      record.start(identity).writeLong(ageMillis).writeLong(NOTHING_FORGOTTEN);
    } else if (idleMillis() > ACTIVITY_MILLIS) {
      tally(-1);
      set(ACTIVE_AT, ageMillis);
    } else {
      isFirstUse = false;
      return cell;
    }
    tally(1);
    save();
    return cell;
  }

  /** The size of the name that was just activated, or 0 if it has been counted for this day. */
  long bytesToCount() {
    return isFirstUse ? size() : 0;
  }

  private long size() {
    return (long) OVERHEAD_BYTES + record.body().at;
  }

  /** The highest seq whose outcome has been forgotten, or {@link #NOTHING_FORGOTTEN}. */
  long forgottenSeq() {
    return get(FORGOTTEN_AT);
  }

  /**
   * The highest seq that has had an outcome, or 0. Before feature level 3, only commits with
   * "follows" count.
   */
  long decidedSeq() {
    return hasDecidedSeq() ? get(DECIDED_AT) : 0;
  }

  void setDecidedSeq(long seq) {
    if (!hasDecidedSeq()) {
      record.bytes.extend(Long.BYTES);
    }
    set(DECIDED_AT, seq);
    save();
  }

  /** Notes, within a step, that an outcome of the writer in this cell has been forgotten. */
  void forget(int writerCell, long seq) {
    read(writerCell);
    if (seq > forgottenSeq()) {
      set(FORGOTTEN_AT, seq);
      entities.write(writerCell, record);
    }
  }

  /** The same for every writer, up to its highest seq. */
  void forgetAllDecided() {
    for (int each = 1; each < entities.cells.limit(); each++) {
      if (read(each).isAlive()) {
        forget(each, decidedSeq());
      }
    }
  }

  private Entity read(int writerCell) {
    found = 0;
    return entities.read(writerCell, Cells.NEWEST, record);
  }

  private boolean hasDecidedSeq() {
    return record.body().at + DECIDED_AT < record.bytes.length;
  }

  private void save() {
    undo.beginStep();
    cell = cell != 0 ? cell : entities.add(identity);
    entities.write(cell, record);
    entities.endStep(true);
  }

  private void tally(int count) {
    long period = get(ACTIVE_AT) / ACTIVITY_MILLIS;
    if (isCounted(period)) {
      long bytes = count * size();
      periods.computeIfAbsent(period, _ -> new Tally()).add(count, bytes);
      total.add(count, bytes);
    }
  }

  private boolean isCounted(long period) {
    return ageMillis - period * ACTIVITY_MILLIS <= LIFE_MILLIS;
  }

  private long idleMillis() {
    return ageMillis - get(ACTIVE_AT);
  }

  private long get(int field) {
    return record.bytes.longAt(record.body().at + field);
  }

  private void set(int field, long value) {
    record.bytes.setLong(record.body().at + field, value);
  }
}

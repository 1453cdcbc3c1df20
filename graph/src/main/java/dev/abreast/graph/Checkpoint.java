package dev.abreast.graph;

import java.io.IOException;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;
import java.util.List;

/**
 * A graph's state between two log entries, waiting to be written while commits go on.
 *
 * <p>It scans the cells, and writes those that are unchanged since it was marked. Between frames it
 * follows the undo log, and writes the value that each other cell had before its first change. So
 * it needs only the newest part of that log, however long it takes.
 */
public final class Checkpoint implements AutoCloseable {
  private final Store store;
  private final WriterLock lock;
  private final Head head;
  private final Bytes header = new Bytes();
  private final List<Cells> tables;
  private final int[] limits;
  private final Bytes names = new Bytes();
  private final Frames frames = new Frames();

  private final long position;
  private final PagedLog.Hold undoHold;
  private long undoRead;

  private final PagedLog outcomes;
  private final PagedLog.Hold outcomesHold;
  private final long outcomesFrom;
  private final long outcomesTo;

  private volatile boolean isClosed;

  /** The caller holds {@code lock}, which is the writer's. */
  Checkpoint(Store store, Writer writer, WriterLock lock, boolean withRetries) {
    this.store = store;
    this.lock = lock;
    RetryTable retries = writer.retries;
    head = store.history.head();
    tables = List.of(store.entities.cells, store.parts, retries.writers.cells);
    limits = tables.stream().mapToInt(Cells::limit).toArray();
    limits[Cells.WRITERS] = withRetries ? limits[Cells.WRITERS] : 1;
    position = store.undo.head();
    undoHold = store.undo.holdHead();
    undoRead = position;
    outcomes = retries.outcomes;
    outcomesTo = outcomes.head();
    outcomesFrom = withRetries ? retries.tail() : outcomesTo;
    outcomesHold = outcomes.hold(outcomesFrom);

    header.writeLong(head.revision()).writeLong(head.timeMillis()).writeLong(head.digest());
    header.writeLong(withRetries ? writer.clockMillis() : head.timeMillis());
    header.writeLong(withRetries ? retries.ageMillis() : 0);
    header.writeLong(withRetries ? retries.leaderTimeMillis() : 0);
    header.writeLong(writer.ownEmptyCommits.get());
    for (int limit : limits) {
      header.writeInt(limit);
    }
    List<Names> all = store.dictionaries();
    for (int dictionary = 0; dictionary < all.size(); dictionary++) {
      for (int number = 0; number < all.get(dictionary).acceptedSize(); number++) {
        Names.Entry entry = all.get(dictionary).get(number);
        names.writeByte(dictionary).writeSized(entry.utf8);
        names.writeVarint(entry.members).writeVarint(entry.count);
      }
    }
  }

  /**
   * Checks a written checkpoint's version and checksums, without loading it, and returns its head.
   *
   * @throws IOException as {@link Graph#read} would
   */
  public static Head verify(ReadableByteChannel channel) throws IOException {
    Frames frames = new Frames();
    frames.readStart(channel);
    Head head = readHead(frames.read(channel));
    while (frames.read(channel).readByte() != Frames.END) {
      // Reading a frame checks it.
    }
    return head;
  }

  /** Reads the start of the header's frame. */
  static Head readHead(Bytes header) {
    header.readByte();
    return new Head(header.readLong(), header.readLong(), header.readLong());
  }

  /** Where the history in this checkpoint ends. */
  public Head head() {
    return head;
  }

  /**
   * Writes the checkpoint, once, from any thread, to a blocking channel that it leaves open. It may
   * take far longer than history lasts.
   *
   * @throws IOException also if the graph is closed, or if the channel stalls while a gigabyte of
   *     changes goes by
   */
  public void writeTo(WritableByteChannel channel) throws IOException {
    try {
      frames.writeStart(channel);
      frames.start(Frames.HEADER).write(header);
      write(channel);
      writeNames(channel);
      writeOutcomes(channel);
      for (int table = 0; table < tables.size(); table++) {
        writeUnchangedCells(table, channel);
      }
      writeChangedCells(channel);
      frames.start(Frames.END);
      write(channel);
    } finally {
      close();
    }
  }

  /** Lets go of what was kept for the checkpoint. */
  @Override
  public void close() {
    isClosed = true;
    lock.run(() -> {
      undoHold.release();
      outcomesHold.release();
    });
  }

  private void writeNames(WritableByteChannel channel) throws IOException {
    for (int from = 0; from < names.length; from += Frames.TARGET_BYTES) {
      int to = Math.min(from + Frames.TARGET_BYTES, names.length);
      frames.start(Frames.NAMES).write(names.data, from, to);
      write(channel);
    }
  }

  private void writeOutcomes(WritableByteChannel channel) throws IOException {
    for (long from = outcomesFrom; from < outcomesTo; from += Frames.TARGET_BYTES) {
      int length = (int) Math.min(Frames.TARGET_BYTES, outcomesTo - from);
      outcomes.read(from, length, frames.start(Frames.OUTCOMES));
      check(outcomesHold);
      write(channel);
      writeChangedCells(channel);
    }
    lock.run(outcomesHold::release);
  }

  private void writeUnchangedCells(int table, WritableByteChannel channel) throws IOException {
    Cells cells = tables.get(table);
    Bytes value = new Bytes();
    for (int cell = 1; cell < limits[table]; ) {
      Bytes frame = frames.start(Frames.CELLS);
      for (; cell < limits[table] && frame.length < Frames.TARGET_BYTES; cell++) {
        if (cells.readIfUnchanged(cell, position, value.clear()) && value.length > 0) {
          startCell(table, cell, value.length, frame).write(value);
        }
      }
      write(channel);
      writeChangedCells(channel);
    }
  }

  /** Catches up with the undo log, and so with every cell that the scan has found changed. */
  private void writeChangedCells(WritableByteChannel channel) throws IOException {
    UndoLog undo = store.undo;
    long end = lock.get(undo::head);
    while (undoRead < end) {
      Bytes frame = frames.start(Frames.CELLS);
      while (undoRead < end && frame.length < Frames.TARGET_BYTES) {
        int table = undo.table(undoRead);
        int cell = undo.cell(undoRead);
        int length = undo.length(undoRead);
        boolean isFirstChange = undo.previous(undoRead) < position;
        check(undoHold);
        if (isFirstChange && length > 0 && table < limits.length && cell < limits[table]) {
          undo.readValue(undoRead, length, startCell(table, cell, length, frame));
        }
        undoRead = UndoLog.next(undoRead, length);
      }
      check(undoHold);
      lock.run(() -> undoHold.moveTo(undoRead));
      write(channel);
    }
  }

  private static Bytes startCell(int table, int cell, int length, Bytes frame) {
    return frame.writeVarint((long) cell << 2 | table).writeVarint(length);
  }

  private void write(WritableByteChannel channel) throws IOException {
    check(undoHold);
    frames.write(channel);
  }

  private void check(PagedLog.Hold hold) throws IOException {
    boolean isIntact = hold.isIntact();
    if (isClosed || store.isClosed()) {
      throw new IOException("the checkpoint or its graph was closed");
    }
    if (!isIntact) {
      throw new IOException("the checkpoint is being taken more slowly than the graph changes");
    }
  }
}

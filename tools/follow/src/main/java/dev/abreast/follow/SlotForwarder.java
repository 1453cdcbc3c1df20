package dev.abreast.follow;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Passes transactions from a slot to the graph. Those that wait together go in one commit. */
final class SlotForwarder {
  /** A batch of this size goes even if more transactions are waiting. */
  private static final int BATCH_BYTES = 1 << 20;

  /** So does one of this many transactions, which may all have changed one row. */
  private static final int BATCH_TRANSACTIONS = 10_000;

  /** Each batch costs PostgreSQL a check of its catalog, so batches begin this far apart. */
  private static final long PACE_NANOS = 2_000_000;

  private static final long IDLE_MILLIS = 250;

  /** How much of its log PostgreSQL may have to keep because only other tables are changing. */
  private static final long IDLE_LOG_BYTES = 16 << 20;

  private final Slot slot;
  private final SlotStream stream;
  private final Decoder decoder;
  private final CatalogWatch watch;
  private final Sender sender;
  private final GraphReader graph;
  private final Collection<Table> tables;

  private Batch batch;
  private long sentLsn;

  SlotForwarder(
      Slot slot,
      SlotStream stream,
      Decoder decoder,
      CatalogWatch watch,
      Sender sender,
      GraphReader graph,
      Collection<Table> tables) {
    this.slot = slot;
    this.stream = stream;
    this.decoder = decoder;
    this.watch = watch;
    this.sender = sender;
    this.graph = graph;
    this.tables = tables;
    sentLsn = sender.acknowledged().lsn();
    batch = new Batch(tables, this::settledGraph);
  }

  /** Returns once the stream has shown that it is of the graph's history, and else throws. */
  void verify() throws SQLException, InterruptedException {
    boolean hasAsked = false;
    while (decoder.isRepeating()) {
      ByteBuffer message = stream.next(IDLE_MILLIS);
      if (message != null) {
        decoder.read(message, batch);
      } else if (hasAsked) {
        watch.check();
      } else {
        // Another history may have no transaction of its own to show.
        slot.sendHeartbeat();
        hasAsked = true;
      }
    }
  }

  /** Ends only by throwing. */
  void run() throws SQLException, InterruptedException {
    while (true) {
      ByteBuffer message = stream.next(IDLE_MILLIS);
      if (message != null) {
        decoder.read(message, batch);
      }
      boolean isDue =
          !stream.hasMore()
              || batch.heapBytes() > BATCH_BYTES
              || watch.uncheckedCount() > BATCH_TRANSACTIONS;
      if (!decoder.isInTransaction() && isDue) {
        pass(message == null);
      }
    }
  }

  private void pass(boolean isIdle) throws SQLException {
    long startNanos = System.nanoTime();
    watch.check();
    List<String> facts = watch.takeNewFacts();
    Place read = decoder.place();
    if (batch.size() > 0 || facts != null || read.lsn() - sentLsn > IDLE_LOG_BYTES) {
      batch.write(sender);
      if (facts != null) {
        sender.accept(Bookmark.relyOn(slot.name, facts));
      }
      sender.finish(Bookmark.moveTo(slot.name, read), read);
      sentLsn = read.lsn();
      batch = new Batch(tables, this::settledGraph);
    }
    // The next batch is what arrives during these waits.
    sender.awaitRoom();
    LockSupport.parkNanos(startNanos + PACE_NANOS - System.nanoTime());
    stream.confirm(sender.acknowledged().resumeLsn());
    if (isIdle && slot.endOfLog() - sentLsn > IDLE_LOG_BYTES) {
      slot.sendHeartbeat();
    }
  }

  private GraphReader settledGraph() {
    sender.awaitAll();
    return graph;
  }
}

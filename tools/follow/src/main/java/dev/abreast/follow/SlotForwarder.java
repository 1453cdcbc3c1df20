package dev.abreast.follow;

import dev.abreast.model.Change;
import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Passes transactions from a slot to the graph. Those that wait together go in one commit. */
final class SlotForwarder {
  /** A batch of this size goes even if more transactions are waiting. */
  private static final int BATCH_BYTES = 1 << 20;

  /**
   * The size up to which a backlog goes as one batch, where partitions or an audit call for that.
   */
  private static final long BACKLOG_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 16);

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
  private final Pace pace;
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
      Pace pace,
      GraphReader graph,
      Collection<Table> tables) {
    this.slot = slot;
    this.stream = stream;
    this.decoder = decoder;
    this.watch = watch;
    this.sender = sender;
    this.pace = pace;
    this.graph = graph;
    this.tables = tables;
    pace.restart();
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
    batch = new Batch(tables, this::settledGraph);
  }

  /**
   * Returns only when the watch has doubts.
   *
   * <p>A partition that came and went between two looks at the catalog leaves no trace, and the
   * states between would lack its rows. So if it can, the first batch reaches to the first look.
   * The same goes for an audit, which has compared only the last state of each row.
   *
   * @param auditedLsn the position up to which an audit has settled all doubts, or 0
   */
  void run(long auditedLsn) throws SQLException, InterruptedException {
    boolean hasPartitions = tables.stream().anyMatch(table -> table.relation.isPartitioned());
    long backlogLsn = auditedLsn == 0 ? slot.endOfLog() : auditedLsn;
    while (true) {
      ByteBuffer message = stream.next(IDLE_MILLIS);
      if (message != null) {
        decoder.read(message, batch);
      }
      if (decoder.isInTransaction()) {
        continue;
      }
      long lsn = decoder.place().lsn();
      if (message == null && lsn < backlogLsn && slot.hasSent(backlogLsn)) {
        backlogLsn = 0;
      }
      boolean isInBacklog = (hasPartitions || auditedLsn != 0) && lsn < backlogLsn;
      boolean isDue =
          isInBacklog
              ? batch.heapBytes() > BACKLOG_BYTES
              : !stream.hasMore() || batch.heapBytes() > BATCH_BYTES || lsn == auditedLsn;
      if (isDue || pace.isFull(batch.transactions(), lsn, isInBacklog)) {
        long startNanos = System.nanoTime();
        watch.check();
        if (watch.hasDoubts() && lsn > auditedLsn) {
          return;
        }
        pass(message == null, lsn == auditedLsn && lsn > sentLsn, startNanos);
      }
    }
  }

  private void pass(boolean isIdle, boolean mustMove, long startNanos) throws SQLException {
    List<Change> news = watch.takeNews();
    Place read = decoder.place();
    if (mustMove || batch.size() > 0 || !news.isEmpty() || read.lsn() - sentLsn > IDLE_LOG_BYTES) {
      pace.sending(batch.transactions(), read.lsn());
      batch.write(slot.connection, sender);
      news.forEach(sender);
      sender.finish(Bookmark.moveTo(slot.name, read), read);
      sentLsn = read.lsn();
    }
    batch = new Batch(tables, this::settledGraph);
    // The next batch is what arrives during these waits.
    sender.awaitRoom();
    LockSupport.parkNanos(startNanos + PACE_NANOS - System.nanoTime());
    pace.acknowledged(sender.acknowledged().lsn());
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

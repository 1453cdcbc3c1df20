package dev.abreast.follow;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.concurrent.TimeUnit;

/** Passes transactions from a slot to the graph. Those that wait together go in one commit. */
final class Relay {
  /** A batch of this size goes even if more transactions are waiting. */
  private static final int BATCH_BYTES = 1 << 20;

  private static final long IDLE_MILLIS = 100;
  private static final long CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** How much of its log PostgreSQL may have to keep because only other tables are changing. */
  private static final long IDLE_LOG_BYTES = 16 << 20;

  private final Slot slot;
  private final SlotStream stream;
  private final Decoder decoder;
  private final Sender sender;
  private final GraphReader graph;

  private Batch batch;
  private long sentLsn;

  /** The end of the batch's last transaction, or {@link Decoder#NO_COMMIT} in the middle of one. */
  private long readLsn;

  private long checkedNanos = System.nanoTime();

  Relay(Slot slot, SlotStream stream, Decoder decoder, Sender sender, GraphReader graph) {
    this.slot = slot;
    this.stream = stream;
    this.decoder = decoder;
    this.sender = sender;
    this.graph = graph;
    sentLsn = sender.acknowledgedLsn();
    readLsn = sentLsn;
    batch = new Batch(this::settledGraph);
  }

  /** Ends only by throwing. */
  void run() throws SQLException, InterruptedException {
    while (true) {
      ByteBuffer message = stream.next(IDLE_MILLIS);
      if (message != null) {
        readLsn = decoder.read(message, batch);
      }
      boolean isDue = !stream.hasMore() || batch.heapBytes() > BATCH_BYTES;
      if (readLsn != Decoder.NO_COMMIT && isDue) {
        pass(message == null);
      }
    }
  }

  private void pass(boolean isIdle) throws SQLException {
    if (batch.size() > 0 || readLsn - sentLsn > IDLE_LOG_BYTES) {
      batch.write(sender);
      sender.finish(Bookmark.moveTo(slot.name, readLsn), readLsn);
      sentLsn = readLsn;
      batch = new Batch(this::settledGraph);
    }
    // The next batch is what arrives during this wait.
    sender.awaitRoom();
    stream.confirm(sender.acknowledgedLsn());
    if (System.nanoTime() - checkedNanos > CHECK_NANOS) {
      slot.checkFacts();
      if (isIdle && slot.endOfLog() - sentLsn > IDLE_LOG_BYTES) {
        slot.sendHeartbeat();
      }
      checkedNanos = System.nanoTime();
    }
  }

  private GraphReader settledGraph() {
    sender.awaitAll();
    return graph;
  }
}

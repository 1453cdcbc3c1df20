package dev.abreast.follow;

import java.nio.ByteBuffer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.replication.LogSequenceNumber;
import org.postgresql.replication.PGReplicationStream;

/** The messages of a slot, read ahead by a thread of its own. */
final class SlotStream implements AutoCloseable {
  private static final int MOST_BYTES_AHEAD = 4 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 100;
  private static final int STATUS_MILLIS = 1000;

  private final Connection connection;
  private final PGReplicationStream stream;
  private final BlockingQueue<ByteBuffer> messages = new LinkedBlockingQueue<>();
  private final Semaphore room = new Semaphore(MOST_BYTES_AHEAD);
  private final Thread reader;
  private volatile @Nullable SQLException failure;

  /** Starts with the first transaction that commits at {@code lsn} or later. */
  SlotStream(Connection connection, String slot, long lsn) throws SQLException {
    this.connection = connection;
    stream =
        connection
            .unwrap(PGConnection.class)
            .getReplicationAPI()
            .replicationStream()
            .logical()
            .withSlotName(slot)
            .withStartPosition(LogSequenceNumber.valueOf(lsn))
            .withSlotOption("proto_version", 1)
            .withSlotOption("publication_names", slot)
            .withSlotOption("messages", true)
            .withStatusInterval(STATUS_MILLIS, TimeUnit.MILLISECONDS)
            .withAutomaticFlush(false)
            .start();
    reader = Thread.ofPlatform().name("slot").daemon().start(this::readAhead);
  }

  private void readAhead() {
    try {
      for (ByteBuffer message; (message = stream.read()) != null; ) {
        while (!room.tryAcquire(weight(message), STATUS_MILLIS, TimeUnit.MILLISECONDS)) {
          stream.forceUpdateStatus(); // Or else PostgreSQL takes the follower for dead.
        }
        messages.add(message);
      }
      failure = new SQLException("PostgreSQL ended the stream", "08006");
    } catch (SQLException e) {
      failure = e;
    } catch (RuntimeException | OutOfMemoryError e) {
      failure = new SQLException("cannot read the stream: " + e, e);
    } catch (InterruptedException _) {
      // It has been closed.
    }
  }

  /** The next message, or null if none comes in time. */
  @Nullable ByteBuffer next(long waitMillis) throws SQLException, InterruptedException {
    ByteBuffer message = messages.poll(waitMillis, TimeUnit.MILLISECONDS);
    SQLException failed = failure;
    if (message != null) {
      room.release(weight(message));
    } else if (failed != null) {
      throw failed;
    }
    return message;
  }

  boolean hasMore() {
    return !messages.isEmpty();
  }

  /** Lets PostgreSQL forget the transactions up to here. */
  void confirm(long lsn) {
    stream.setFlushedLSN(LogSequenceNumber.valueOf(lsn));
    stream.setAppliedLSN(LogSequenceNumber.valueOf(lsn));
  }

  private static int weight(ByteBuffer message) {
    return Math.min(MESSAGE_OVERHEAD_BYTES + message.remaining(), MOST_BYTES_AHEAD);
  }

  @Override
  public void close() throws SQLException {
    reader.interrupt();
    connection.abort(Runnable::run);
  }
}

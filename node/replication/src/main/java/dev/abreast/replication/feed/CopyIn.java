package dev.abreast.replication.feed;

import dev.abreast.replication.feed.Message.Chunk;
import dev.abreast.replication.feed.Message.CopyEnd;
import dev.abreast.replication.feed.Message.Credit;
import dev.abreast.replication.feed.Message.Digests;
import java.util.function.Consumer;

/** Receives a checkpoint into the replica's store. */
final class CopyIn implements Connection.Handler {
  /** Either end may wait this long for the other's disk. */
  static final long TIMEOUT = 10_000 * Timing.MILLISECOND;

  private static final int WINDOW_BYTES = 8 << 20;

  private final Connection connection;
  private final ReplicaStore store;
  private final Consumer<Boolean> ended;
  private boolean complete;

  /**
   * Starts the stream.
   *
   * @param ended hears whether the whole checkpoint arrived
   */
  CopyIn(Connection connection, ReplicaStore store, Consumer<Boolean> ended) {
    this.connection = connection;
    this.store = store;
    this.ended = ended;
    connection.handWith(this);
    connection.send(new Credit(WINDOW_BYTES));
  }

  void onTick() {
    if (connection.silenceNanos() >= TIMEOUT) {
      connection.close("it stopped sending");
    }
  }

  @Override
  public void onMessage(Message message) {
    if (message instanceof Chunk(byte[] bytes)) {
      store.appendCopy(bytes, () -> connection.send(new Credit(bytes.length)));
    } else if (message instanceof Digests(byte[] bytes)) {
      store.appendDigests(bytes, () -> connection.send(new Credit(bytes.length)));
    } else {
      complete = message instanceof CopyEnd;
      connection.close("the copy has ended");
    }
  }

  @Override
  public void onClose(String reason) {
    ended.accept(complete);
  }
}

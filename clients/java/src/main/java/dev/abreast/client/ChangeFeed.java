package dev.abreast.client;

import java.util.concurrent.CompletableFuture;

/** A feed of every revision, each once and in order, across reconnects. */
public final class ChangeFeed implements AutoCloseable {
  private final FeedCursor cursor;

  ChangeFeed(FeedCursor cursor) {
    this.cursor = cursor;
  }

  /**
   * Completes when the feed or its client is closed. Fails with what the listener threw, or with an
   * {@link dev.abreast.model.AbreastException}: {@code compacted} if the feed fell behind the
   * history that nodes keep.
   */
  public CompletableFuture<Void> ended() {
    return cursor.ended.copy();
  }

  @Override
  public void close() {
    cursor.close();
  }
}

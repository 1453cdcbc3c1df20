package dev.abreast.server;

import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.server.access.Grant;
import dev.abreast.server.port.Backend;
import dev.abreast.server.port.Reply;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;

/** Serves a checkpoint that is as fresh as a read, and has no retry table. */
final class Backup {
  private static final int MAX_AT_ONCE = 2;
  private static final long RETRY_MILLIS = 5000;
  private static final long POLL_MILLIS = 5;

  private final Backend backend;
  private final Semaphore slots = new Semaphore(MAX_AT_ONCE);

  Backup(Backend backend) {
    this.backend = backend;
  }

  CompletableFuture<Reply> answer(Grant grant) {
    backend.requireVerified();
    return backend
        .replication()
        .confirm(Freshness.DEFAULT_WAIT_MILLIS)
        .thenApply(revision ->
            Reply.download("application/octet-stream", grant, out -> write(revision, out)));
  }

  private void write(long minRevision, WritableByteChannel out) throws IOException {
    if (!slots.tryAcquire()) {
      throw new AbreastException(
          new Failure(
                  ErrorCode.OVERLOADED, "this node is already serving " + MAX_AT_ONCE + " backups")
              .retryAfter(RETRY_MILLIS));
    }
    try (Checkpoint checkpoint = awaitRevision(minRevision).checkpoint(false)) {
      checkpoint.writeTo(out);
    } finally {
      slots.release();
    }
  }

  private Graph awaitRevision(long revision) {
    for (long waited = 0; waited < Freshness.DEFAULT_WAIT_MILLIS; waited += POLL_MILLIS) {
      Graph graph = backend.replication().graph();
      backend.requireVerified();
      if (graph.revision() >= revision) {
        return graph;
      }
      LockSupport.parkNanos(Duration.ofMillis(POLL_MILLIS).toNanos());
    }
    throw new AbreastException(ErrorCode.BEHIND, "this node has not reached revision " + revision);
  }
}

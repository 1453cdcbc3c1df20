package dev.abreast.replication.raft;

import dev.abreast.replication.storage.Capture;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CheckpointStartTest extends PlayedVotersTestBase {
  private final AtomicInteger closed = new AtomicInteger();

  /** A test can't limit its own threads, so the error comes from the step before the start. */
  private final class Unstartable implements Capture {
    @Override
    public long wholeBytes() {
      throw new OutOfMemoryError("unable to create native thread");
    }

    @Override
    public long parent() {
      return 0;
    }

    @Override
    public void writeTo(WritableByteChannel channel) {}

    @Override
    public void writeIncrementTo(WritableByteChannel channel) {}

    @Override
    public void onSaved(long number) {}

    @Override
    public void close() {
      closed.incrementAndGet();
    }
  }

  @Test
  void aCheckpointThatCannotStartIsTriedAgain() throws Exception {
    machine.captures = Unstartable::new;
    play(2);
    startAsLeader();

    await(() -> {
      node.renewCheckpoint();
      return closed.get() > 1;
    });
  }
}

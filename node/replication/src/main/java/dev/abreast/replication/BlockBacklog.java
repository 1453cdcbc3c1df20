package dev.abreast.replication;

import dev.abreast.graph.Block;
import dev.abreast.replication.storage.BlockLog;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * Writes a replica's blocks in order, and keeps those that the disk refuses until it takes them. A
 * recovery can use no block that follows a gap. One thread at a time may use it.
 */
final class BlockBacklog {
  /** The heap that a block takes beside its bytes, at most, with a list and a task of its own. */
  private static final int BLOCK_OVERHEAD = 256;

  private static final List<Block> END_OF_SEGMENT = List.of();

  private final BlockLog log;
  private final long mostBytes;
  private final Runnable onGap;
  private final Deque<List<Block>> batches = new ArrayDeque<>();
  private long bytes;

  /** A disk that refuses would otherwise get a new file for every commit. */
  private boolean awaitsRetry;

  /** Once more than {@code mostBytes} wait, it gives them up and calls {@code onGap}. */
  BlockBacklog(BlockLog log, long mostBytes, Runnable onGap) {
    this.log = log;
    this.mostBytes = mostBytes;
    this.onGap = onGap;
  }

  void append(List<Block> blocks) throws IOException {
    if (bytes > mostBytes) {
      forgetThrough(Long.MAX_VALUE);
      onGap.run();
    }
    batches.add(blocks);
    bytes += weigh(blocks);
    if (!awaitsRetry) {
      drain();
    }
  }

  /** Later blocks go into another segment than the earlier ones, whenever those are written. */
  void endSegment() throws IOException {
    append(END_OF_SEGMENT);
  }

  /** Tries to write what waits, and says whether the disk took it all. */
  boolean retry() {
    try {
      drain();
      return true;
    } catch (IOException _) {
      return false; // Its first refusal has been reported.
    }
  }

  /** A checkpoint or a copy has taken the place of these, so they must not be written after it. */
  void forgetThrough(long revision) {
    while (!batches.isEmpty()
        && (batches.getFirst().isEmpty()
            || batches.getFirst().getLast().lastRevision() <= revision)) {
      bytes -= weigh(batches.removeFirst());
    }
  }

  private void drain() throws IOException {
    awaitsRetry = true;
    while (!batches.isEmpty()) {
      if (batches.getFirst().isEmpty()) {
        log.endSegment();
      } else {
        log.append(batches.getFirst());
      }
      bytes -= weigh(batches.removeFirst());
    }
    awaitsRetry = false;
  }

  static long weigh(List<Block> blocks) {
    return blocks.stream().mapToLong(block -> block.bytes().length + BLOCK_OVERHEAD).sum();
  }
}

package dev.abreast.replication.feed;

import dev.abreast.graph.Block;
import dev.abreast.graph.Head;
import dev.abreast.model.BrokenInvariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The newest blocks, up to a size. It always holds the last block added, however large. */
final class BlockRing {
  /** What a block costs on the heap beyond its bytes. */
  private static final int OVERHEAD_BYTES = 96;

  private final long capacityBytes;

  /** Dropped blocks leave nulls before {@code oldest}, until they are half of the list. */
  private final List<@Nullable Block> blocks = new ArrayList<>();

  private int oldest;
  private long bytes;
  private Head head = Head.EMPTY;

  BlockRing(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Forgets every block, and goes on from another point in history. */
  void reset(Head start) {
    blocks.clear();
    oldest = 0;
    bytes = 0;
    head = start;
  }

  void add(Block block) {
    if (!block.follows(head)) {
      throw new BrokenInvariant(
          "%s, after digest %d, does not continue this node's history, which ends at %s"
              .formatted(block, block.previousDigest(), head));
    }
    blocks.add(block);
    head = block.head();
    bytes += block.bytes().length + OVERHEAD_BYTES;
    while (bytes > capacityBytes && oldest < blocks.size() - 1) {
      bytes -= at(oldest).bytes().length + OVERHEAD_BYTES;
      blocks.set(oldest++, null);
    }
    if (oldest > blocks.size() / 2) {
      blocks.subList(0, oldest).clear();
      oldest = 0;
    }
  }

  Head head() {
    return head;
  }

  long bytes() {
    return bytes;
  }

  /** Whether no block after this revision has been dropped. */
  boolean reaches(long revision) {
    return revision >= (blocks.isEmpty() ? head.revision() : at(oldest).firstRevision() - 1);
  }

  /** Whether the history passes through this point, which the ring must reach. */
  boolean passesThrough(Head point) {
    int next = indexAfter(point.revision());
    return next < blocks.size()
        ? at(next).follows(point)
        : point.revision() == head.revision() && point.digest() == head.digest();
  }

  /** The blocks after a revision that it reaches, up to the first that passes the size. */
  List<Block> after(long revision, long maxBytes) {
    List<Block> found = new ArrayList<>();
    long size = 0;
    for (int i = indexAfter(revision); i < blocks.size() && size < maxBytes; i++) {
      found.add(at(i));
      size += at(i).bytes().length;
    }
    return found;
  }

  /** Gallops back from the end, since nearly every reader is a block or two behind. */
  private int indexAfter(long revision) {
    int high = blocks.size();
    int step = 1;
    while (high - step > oldest && at(high - step).lastRevision() > revision) {
      high -= step;
      step *= 2;
    }
    int low = Math.max(oldest, high - step);
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (at(middle).lastRevision() > revision) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  private Block at(int index) {
    return Objects.requireNonNull(blocks.get(index));
  }
}

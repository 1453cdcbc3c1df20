package dev.abreast.graph.index;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Says which indexes this node has memory for. No outcome depends on that. For the writer. */
final class IndexRoom {
  /**
   * Readers' indexes may take this share of the graph's memory even on a node that is too small.
   */
  private static final int LEAST_SHARE = 8;

  /** The same for the indexes that are kept. */
  private static final int LEAST_KEPT_SHARE = 4;

  /** How far the graph and its history may go past their memory. A node has more in reserve. */
  private static final long SLACK_BYTES = 32 << 20;

  /** A block is large once it holds this much in history and in moves. */
  private static final long LARGE_BLOCK_BYTES = 16 << 20;

  private static final long HEAP_FOR_ALL_BUILDS = Scale.ofHeap(16, 1 << 16);
  private static final long MOST_HEAP_FOR_BUILD = Scale.of(64 << 20, 4096);
  private static final long LEAST_HEAP_FOR_BUILD = Scale.of(256 << 10, 64);

  private final Store store;
  private final List<PropertyIndex> all;

  IndexRoom(Store store, List<PropertyIndex> all) {
    this.store = store;
    this.all = all;
  }

  /** Whether readers' indexes may grow by so much. */
  boolean hasRoomForReaders(long moreBytes) {
    return bytesInUse() + moreBytes <= memory()
        || weight(false) + moreBytes <= memory() / LEAST_SHARE;
  }

  /**
   * The same for those that are kept, to which the readers' ones must give way. They get slack, so
   * that a full graph has them all again after a restart.
   */
  boolean hasRoomToKeep(long moreBytes) {
    return bytesInUse() - weight(false) + moreBytes - 2 * SLACK_BYTES <= memory()
        || weight(true) + moreBytes <= memory() / LEAST_KEPT_SHARE;
  }

  /**
   * The ordered index of commits' queries that must go, if any. The log can't tell what those take,
   * since a vertex may have an entry for each element of a list. So they give way before they leave
   * the data no room to grow.
   */
  @Nullable PropertyIndex outgrownOrder() {
    long mostBytes = memory() - memory() / LEAST_SHARE;
    if (bytesInUse() <= mostBytes || bytesInUse() - weight(false) <= mostBytes) {
      return null;
    }
    List<PropertyIndex> orders = those(true).filter(index -> index.definition.isOfOrder()).toList();
    return orders.stream().mapToLong(PropertyIndex::bytes).sum() > memory() / LEAST_SHARE
        ? Collections.max(orders, Comparator.comparingLong(PropertyIndex::bytes))
        : null;
  }

  /** The heap for one more {@link IndexBuild}: half of what the others leave, or else none. */
  long heapForBuild() {
    long half = (HEAP_FOR_ALL_BUILDS - all.stream().mapToLong(PropertyIndex::heapBytes).sum()) / 2;
    return half < LEAST_HEAP_FOR_BUILD ? 0 : Math.min(half, MOST_HEAP_FOR_BUILD);
  }

  /** Whether the graph and its history take more than the node has set aside for them. */
  boolean isOverrun() {
    return store.memory.bytesInUse() - store.history.mostBytesInBlock() - SLACK_BYTES > memory();
  }

  /**
   * The index to give up during an overrun, if any. Small blocks cost no index that is kept, since
   * the graph's limit falls in time to stop them.
   */
  @Nullable PropertyIndex nextToGo() {
    boolean isLarge = isInLargeBlock();
    long forReaders = Math.min(memory() / LEAST_SHARE, isLarge ? SLACK_BYTES : Long.MAX_VALUE);
    if (weight(false) > forReaders) {
      return heaviest(false);
    }
    // Earlier levels run queries within a step, and those may be walking the index.
    boolean canDoWithout = store.level.atLeast(FeatureLevel.SEVEN);
    return isLarge && canDoWithout && weight(true) > memory() / LEAST_KEPT_SHARE
        ? heaviest(true)
        : null;
  }

  /** Whether the block being applied holds much memory that it will give back. */
  boolean isInLargeBlock() {
    long inBlock = store.undo.head() - store.history.pinNewest().position;
    return inBlock + all.stream().mapToLong(index -> index.moves.heldBytes()).sum()
        > LARGE_BLOCK_BYTES;
  }

  private PropertyIndex heaviest(boolean isKept) {
    return those(isKept).max(Comparator.comparingLong(PropertyIndex::bytes)).orElseThrow();
  }

  private long weight(boolean isKept) {
    return those(isKept).mapToLong(PropertyIndex::bytes).sum();
  }

  private Stream<PropertyIndex> those(boolean isKept) {
    return all.stream().filter(index -> index.isKept == isKept);
  }

  private long bytesInUse() {
    return store.memory.bytesInUse() - store.history.bytes();
  }

  private long memory() {
    return store.options.memoryBytes();
  }
}

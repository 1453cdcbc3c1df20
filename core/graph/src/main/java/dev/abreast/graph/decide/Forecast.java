package dev.abreast.graph.decide;

import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * Tells a worker which earlier commits will probably write what it has read, so that it can run
 * again on top of those, and spare the one thread that settles. It is only a hint: it forgets, and
 * its threads race. Any thread may call it.
 */
final class Forecast {
  private static final int BUCKETS = Scale.of(1 << 13, 1 << 6);

  /** They fill a cache line. A busy key takes all of a bucket's, for its last writers. */
  private static final int SLOTS_IN_BUCKET = 8;

  private static final int COMMITS = Scale.of(1 << 12, 1 << 6);

  /** A commit that depends on more is in a long chain, which only one thread can follow. */
  private static final int MOST_PREMISES = 16;

  /** A slot holds the high bits of a key over the low bits of its writer's order. */
  private static final long ORDER_MASK = (1 << 24) - 1;

  private final AtomicLongArray writers = new AtomicLongArray(BUCKETS * SLOTS_IN_BUCKET);

  private final AtomicReferenceArray<@Nullable Premise> byOrder =
      new AtomicReferenceArray<>(COMMITS);

  /** Says what a commit is now expected to do, which is nothing if that is null. */
  void expect(long order, @Nullable Premise premise) {
    byOrder.setRelease(placeOf(order), premise);
    if (premise == null) {
      return;
    }
    LongArrayList keys = premise.content.writes();
    for (int i = 0; i < keys.size(); i++) {
      file(keys.getLong(i), order);
    }
  }

  /** Takes the slot of the bucket's oldest writer. */
  private void file(long key, long order) {
    long entry = (key & ~ORDER_MASK) | (order & ORDER_MASK);
    int first = firstSlotOf(key);
    int oldest = first;
    long mostAge = -1;
    for (int slot = first; slot < first + SLOTS_IN_BUCKET; slot++) {
      long other = writers.getOpaque(slot);
      if (other == entry) {
        return;
      }
      // Commits that are a little later in line may be filed already.
      long age = other == 0 ? ORDER_MASK : (order + COMMITS - other) & ORDER_MASK;
      if (age > mostAge) {
        mostAge = age;
        oldest = slot;
      }
    }
    writers.setOpaque(oldest, entry);
  }

  /**
   * The commits before this one that a snapshot lacks and that write one of the keys from an index
   * on, in order. It is empty if they are too many.
   */
  List<Premise> writersOf(LongArrayList keys, int from, long order, long snapshotEnd) {
    List<Premise> found = new ArrayList<>(0);
    for (int i = from; i < keys.size() && found.size() <= MOST_PREMISES; i++) {
      long key = keys.getLong(i);
      int first = firstSlotOf(key);
      for (int slot = first; slot < first + SLOTS_IN_BUCKET; slot++) {
        long entry = writers.getOpaque(slot);
        Premise premise =
            ((entry ^ key) & ~ORDER_MASK) == 0 ? byOrder.getAcquire(placeOf(entry)) : null;
        if (premise != null
            && ((premise.order ^ entry) & ORDER_MASK) == 0
            && premise.order < order
            && premise.number >= snapshotEnd
            && !found.contains(premise)) {
          found.add(premise);
        }
      }
    }
    found.sort(Comparator.comparingLong(premise -> premise.order));
    return found.size() > MOST_PREMISES ? List.of() : found;
  }

  private static int firstSlotOf(long key) {
    return SLOTS_IN_BUCKET * ((int) key & (BUCKETS - 1));
  }

  private static int placeOf(long order) {
    return (int) order & (COMMITS - 1);
  }
}

package dev.abreast.transfer;

import dev.abreast.model.VertexId;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Counts duplicates among hundreds of millions of keys, in the eight bytes of each one's hash. */
final class HashBag {
  /** Parts grow and are sorted one at a time. */
  private static final int PART_BITS = 6;

  private final LongArrayList[] parts = new LongArrayList[1 << PART_BITS];
  private long size;
  private boolean isSorted;
  private @Nullable Long2IntOpenHashMap repeats;

  HashBag() {
    Arrays.setAll(parts, _ -> new LongArrayList());
  }

  /** Folds a {@code Long}, a {@code String} or a {@code VertexId} into a hash. */
  static long hash(long seed, Object part) {
    if (part instanceof VertexId vertex) {
      return hash(hash(seed, vertex.label()), vertex.id());
    }
    if (part instanceof Long number) {
      return HashCommon.murmurHash3(HashCommon.mix(seed + 1) + number);
    }
    String text = (String) part;
    long hash = HashCommon.mix(seed - 1);
    for (int i = 0; i < text.length(); i++) {
      hash = HashCommon.mix(hash + text.charAt(i));
    }
    return HashCommon.murmurHash3(hash);
  }

  void add(long hash) {
    partOf(hash).add(hash);
    size++;
    isSorted = false;
  }

  long size() {
    return size;
  }

  /** The first call after an addition sorts the bag. */
  boolean contains(long hash) {
    sort();
    LongArrayList part = partOf(hash);
    return Arrays.binarySearch(part.elements(), 0, part.size(), hash) >= 0;
  }

  /** Whether a hash is in the bag more than once. */
  boolean isRepeated(long hash) {
    sort();
    LongArrayList part = partOf(hash);
    int at = Arrays.binarySearch(part.elements(), 0, part.size(), hash);
    return at >= 0
        && ((at > 0 && part.getLong(at - 1) == hash)
            || (at + 1 < part.size() && part.getLong(at + 1) == hash));
  }

  long duplicates() {
    LongAdder duplicates = new LongAdder();
    forEachDuplicate(_ -> duplicates.increment());
    return duplicates.sum();
  }

  /** Once nothing more is added: whether any hash is in the bag twice. */
  boolean hasRepeats() {
    return !repeats().isEmpty();
  }

  /** Once nothing more is added: counts a hash's turns from 1, in memory for the repeated alone. */
  int next(long hash) {
    return repeats().containsKey(hash) ? repeats().addTo(hash, 1) + 1 : 1;
  }

  void restartTurns() {
    repeats = null;
  }

  private Long2IntOpenHashMap repeats() {
    if (repeats == null) {
      var found = new Long2IntOpenHashMap();
      forEachDuplicate(hash -> found.put(hash, 0));
      repeats = found;
    }
    return repeats;
  }

  private void forEachDuplicate(LongConsumer out) {
    sort();
    for (LongArrayList part : parts) {
      for (int i = 1; i < part.size(); i++) {
        if (part.getLong(i) == part.getLong(i - 1)) {
          out.accept(part.getLong(i));
        }
      }
    }
  }

  private void sort() {
    if (!isSorted) {
      Arrays.stream(parts).parallel().forEach(part -> Arrays.sort(part.elements(), 0, part.size()));
      isSorted = true;
    }
  }

  private LongArrayList partOf(long hash) {
    return parts[(int) (hash >>> (Long.SIZE - PART_BITS))];
  }
}

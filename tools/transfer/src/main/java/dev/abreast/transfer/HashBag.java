package dev.abreast.transfer;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;

/** Counts duplicates among hundreds of millions of keys, in the eight bytes of each one's hash. */
final class HashBag {
  /** Parts grow and are sorted one at a time. */
  private static final int PART_BITS = 6;

  private final LongArrayList[] parts = new LongArrayList[1 << PART_BITS];
  private long size;
  private boolean isSorted;

  HashBag() {
    Arrays.setAll(parts, _ -> new LongArrayList());
  }

  /** Folds a {@code Long} or a {@code String} into a hash. */
  static long hash(long seed, Object part) {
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

  long duplicates() {
    sort();
    long duplicates = 0;
    for (LongArrayList part : parts) {
      for (int i = 1; i < part.size(); i++) {
        duplicates += part.getLong(i) == part.getLong(i - 1) ? 1 : 0;
      }
    }
    return duplicates;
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

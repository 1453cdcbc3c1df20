package dev.abreast.view.watch;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongSet;

/**
 * A bit for the hash of each key that a set has, or has lately had. It is far smaller than the set.
 */
final class KeyFilter {
  static final KeyFilter EMPTY = new KeyFilter(1, 0);

  private static final int LEAST_BITS_A_KEY = 8;

  private final long[] words;

  /** How many more bits may be set. */
  private int room;

  private KeyFilter(int wordCount, int room) {
    words = new long[wordCount];
    this.room = room;
  }

  /** The filter to keep, once a key has been added to the set. */
  KeyFilter with(long key, LongSet all) {
    if (room > 0) {
      add(key);
      return this;
    }
    int keysAWord = Long.SIZE / LEAST_BITS_A_KEY;
    int wordCount = HashCommon.nextPowerOfTwo(2 * Math.ceilDiv(all.size(), keysAWord));
    var fresh = new KeyFilter(wordCount, wordCount * keysAWord);
    all.forEach(fresh::add);
    return fresh;
  }

  /** 1 if the set may have a key, and else 0. */
  int bitOf(long key) {
    long hash = HashCommon.mix(key);
    return (int) (words[wordOf(hash)] >>> hash) & 1;
  }

  private void add(long key) {
    room -= 1 - bitOf(key);
    long hash = HashCommon.mix(key);
    words[wordOf(hash)] |= 1L << hash;
  }

  private int wordOf(long hash) {
    return (int) (hash >>> Integer.SIZE) & (words.length - 1);
  }
}

package dev.abreast.view.watch;

import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Numbers the masks of watches, of which a node has few. A number is never given back, and once all
 * are taken a new mask stands for every aspect. Any thread may call it.
 */
final class Masks {
  static final int BITS = 16;

  /** No mask has this number. */
  static final int SPARE = (1 << BITS) - 1;

  private static final int MOST = Scale.of(SPARE, 6);
  private static final int OF_ALL = 0;

  private final Map<Long, Integer> numbers = new ConcurrentHashMap<>(Map.of(-1L, OF_ALL));
  private volatile long[] masks = {-1};

  /** The last number that was asked for under each hash. It is checked, so races don't matter. */
  private final char[] recent = new char[256];

  /** It is the same for a mask every time. */
  int numberOf(long mask) {
    int slot = (int) HashCommon.mix(mask) & (recent.length - 1);
    int guess = recent[slot];
    long[] known = masks;
    if (guess < known.length && known[guess] == mask) {
      return guess;
    }
    Integer number = numbers.get(mask);
    int found = number != null ? number : add(mask);
    recent[slot] = (char) found;
    return found;
  }

  /** It has at least the aspects of each mask with this number. */
  long get(int number) {
    return masks[number];
  }

  private synchronized int add(long mask) {
    int count = numbers.size();
    if (count < MOST && !numbers.containsKey(mask)) {
      long[] all = LongArrays.grow(masks, count + 1);
      all[count] = mask;
      masks = all;
      numbers.put(mask, count);
    }
    return numbers.getOrDefault(mask, OF_ALL);
  }
}

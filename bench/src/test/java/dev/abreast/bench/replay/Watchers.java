package dev.abreast.bench.replay;

import dev.abreast.view.Watches;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.function.IntConsumer;

/** The numbers of the views that watch each key. Watches wait in a list, so as not to be timed. */
final class Watchers {
  /** Pairs of a view and a mask. */
  private final Long2ObjectOpenHashMap<LongArrayList> byKey = new Long2ObjectOpenHashMap<>();

  /** Triples of a key, a mask and a view, which is inverted where the watch ends. */
  private final LongArrayList waiting = new LongArrayList(1 << 20);

  private long count;

  Watches of(int view) {
    return new Watches() {
      @Override
      public void watch(long key, long mask) {
        note(key, mask, view);
      }

      @Override
      public void unwatch(long key, long mask) {
        note(key, mask, ~view);
      }
    };
  }

  long count() {
    return count;
  }

  void forEach(long key, long mask, IntConsumer visitor) {
    LongArrayList pairs = byKey.get(key);
    for (int i = 0; pairs != null && i < pairs.size(); i += 2) {
      if ((pairs.getLong(i + 1) & mask) != 0) {
        visitor.accept((int) pairs.getLong(i));
      }
    }
  }

  /** Takes in the watches that have begun and ended. */
  void settle() {
    for (int i = 0; i < waiting.size(); i += 3) {
      LongArrayList pairs = byKey.computeIfAbsent(waiting.getLong(i), _ -> new LongArrayList(2));
      long mask = waiting.getLong(i + 1);
      long view = waiting.getLong(i + 2);
      count += view < 0 ? -1 : 1;
      if (view >= 0) {
        pairs.add(view);
        pairs.add(mask);
        continue;
      }
      int at = 0;
      while (pairs.getLong(at) != ~view || pairs.getLong(at + 1) != mask) {
        at += 2;
      }
      pairs.removeElements(at, at + 2);
    }
    waiting.clear();
  }

  private void note(long key, long mask, long view) {
    waiting.add(key);
    waiting.add(mask);
    waiting.add(view);
  }
}

package dev.abreast.view.operator.walk;

import dev.abreast.view.eval.Reads;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds the readers that a touch concerns, and holds one watch for each key that any has read. */
public final class Readers<T> {
  private final Long2ObjectOpenHashMap<Watch> watched = new Long2ObjectOpenHashMap<>(0);

  /** By key and detail, so that a write to one edge of a hub finds only the rows that read it. */
  private final Long2ObjectOpenHashMap<Bag<T>> readers = new Long2ObjectOpenHashMap<>(0);

  private static final class Watch {
    long mask;
    int count;
  }

  /** Readers with counts. The first costs no table. */
  private static final class Bag<T> {
    @Nullable T first;
    int firstCount;
    @Nullable Object2IntLinkedOpenHashMap<T> others;

    /** Returns whether any reader is left. */
    @SuppressWarnings("ReferenceEquality") // Readers have no equality but identity.
    boolean add(T reader, int count) {
      if (first == reader || (first == null && others == null)) {
        firstCount += count;
        first = firstCount == 0 ? null : reader;
      } else {
        others = others == null ? new Object2IntLinkedOpenHashMap<>(2) : others;
        if (others.addTo(reader, count) + count == 0) {
          others.removeInt(reader);
          others = others.isEmpty() ? null : others;
        }
      }
      return first != null || others != null;
    }
  }

  /** Changes what one reader has read, as {@link Reads#triples}. A key in both stays watched. */
  public void replace(T reader, long[] old, long[] now, Watches watches) {
    if (!Arrays.equals(old, now)) {
      count(reader, now, 1, watches);
      count(reader, old, -1, watches);
    }
  }

  public void forEach(long key, long detail, Consumer<T> visitor) {
    visit(readers.get(place(key, detail)), visitor);
    visit(readers.get(place(key, Reads.ANY_DETAIL)), visitor);
  }

  public void release(Watches watches) {
    watched
        .long2ObjectEntrySet()
        .fastForEach(e -> watches.unwatch(e.getLongKey(), e.getValue().mask, Watches.NO_SIEVE));
  }

  private void count(T reader, long[] triples, int change, Watches watches) {
    for (int i = 0; i < triples.length; i += Reads.STRIDE) {
      long key = triples[i];
      long place = place(key, triples[i + 2]);
      if (!readers.computeIfAbsent(place, _ -> new Bag<>()).add(reader, change)) {
        readers.remove(place);
      }
      Watch watch = watched.computeIfAbsent(key, _ -> new Watch());
      watch.count += change;
      long mask = watch.count == 0 ? 0 : watch.mask | triples[i + 1];
      if (mask == 0) {
        watched.remove(key);
      } else if (mask != watch.mask) {
        watches.watch(key, mask, Watches.NO_SIEVE);
      }
      if (mask != watch.mask && watch.mask != 0) {
        watches.unwatch(key, watch.mask, Watches.NO_SIEVE);
      }
      watch.mask = mask;
    }
  }

  private void visit(@Nullable Bag<T> bag, Consumer<T> visitor) {
    if (bag != null && bag.first != null) {
      visitor.accept(bag.first);
    }
    if (bag != null && bag.others != null) {
      bag.others.keySet().forEach(visitor);
    }
  }

  private static long place(long key, long detail) {
    return key + HashCommon.mix(detail);
  }
}

package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.view.operator.Run;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Watches the properties of the vertices that a lookup has found. It begins with a watch for each.
 * Once they are a large share of their label, or very many, it trades them for one watch on the
 * label and keeps nothing, at the price of being touched for vertices that it hasn't found.
 */
final class FoundVertices {
  /** From {@link #soleSource}: no source leads to the vertex. */
  static final int NONE = -1;

  /** From {@link #soleSource}: any number of sources may. */
  static final int UNKNOWN = -2;

  private static final int LABEL_SHARE = 4;
  private static final int VERY_MANY = 100_000;
  private static final int VERTEX_BYTES = 24;

  /** An entry's bits: how often it is found, whether it is watched, and the XOR of its sources. */
  private static final int COUNT_SHIFT = 33;

  private static final long WATCHED = 1L << 32;

  private final @Nullable Name label;
  private final long mask;
  private final int sieve;

  /** How many vertices it may watch one by one, as of the last look at the label's size. */
  private long limit;

  /** How many ways lead to a vertex, over all of them. */
  private long ways;

  /** Null once the whole label is watched. */
  private @Nullable Int2LongOpenHashMap entries = new Int2LongOpenHashMap(0);

  FoundVertices(@Nullable Name label, long mask, int sieve) {
    this.label = label;
    this.sieve = sieve;
    this.mask = mask;
  }

  /** Whether it watches the label for what has become too small a share of it. */
  boolean isTooCoarse(Run run) {
    return entries == null && ways < limit(run) / LABEL_SHARE;
  }

  /**
   * One more or one fewer way leads from a source to a vertex. Returns whether the vertex has to be
   * {@linkplain #settle settled}.
   */
  boolean count(Run run, int vertex, int source, int change) {
    ways += change;
    if (entries == null) {
      return false;
    }
    long old = entries.get(vertex);
    long entry = (old ^ source) + ((long) change << COUNT_SHIFT);
    int size = entries.size();
    entries.put(vertex, entry);

    run.hold((long) VERTEX_BYTES * (entries.size() - size));
    limit = entries.size() > limit ? limit(run) : limit;
    if (entries.size() > limit) {
      Watches watches = requireNonNull(run.watches);
      watches.watch(Keys.label(label), mask, sieve);
      run.hold((long) -VERTEX_BYTES * entries.size());
      unwatch(watches);
      entries = null;
    }
    return old >> COUNT_SHIFT == 0 || entry >> COUNT_SHIFT == 0;
  }

  /** The source of the only way to a vertex, else {@link #NONE} or {@link #UNKNOWN}. */
  int soleSource(int vertex) {
    if (entries == null) {
      return UNKNOWN;
    }
    long entry = entries.get(vertex);
    long count = entry >> COUNT_SHIFT;
    return count == 1 ? (int) entry : count == 0 ? NONE : UNKNOWN;
  }

  /** Begins and ends watches for the net change of the advance. */
  void settle(Run run, IntArrayList unsettled) {
    if (entries == null) {
      return;
    }
    Watches watches = requireNonNull(run.watches);
    int size = entries.size();
    for (int i = 0; i < unsettled.size(); i++) {
      int vertex = unsettled.getInt(i);
      long entry = entries.get(vertex);
      boolean watched = (entry & WATCHED) != 0;
      if (entry >> COUNT_SHIFT == 0) {
        entries.remove(vertex);
        if (watched) {
          watches.unwatch(Keys.vertex(vertex), mask, sieve);
        }
      } else if (!watched) {
        entries.put(vertex, entry | WATCHED);
        watches.watch(Keys.vertex(vertex), mask, sieve);
      }
    }

    run.hold((long) VERTEX_BYTES * (entries.size() - size));
  }

  void release(Watches watches) {
    unwatch(watches);
    watches.release(sieve);
  }

  private void unwatch(Watches watches) {
    forEachKey(key -> watches.unwatch(key, mask, sieve));
  }

  private long limit(Run run) {
    long share = run.graph().estimates().vertices(label) / LABEL_SHARE;
    return Math.clamp(share, run.state.setting.tuning().fewVertices(), VERY_MANY);
  }

  private void forEachKey(LongConsumer visitor) {
    if (entries == null) {
      visitor.accept(Keys.label(label));
      return;
    }
    entries
        .int2LongEntrySet()
        .fastForEach(entry -> {
          if ((entry.getLongValue() & WATCHED) != 0) {
            visitor.accept(Keys.vertex(entry.getIntKey()));
          }
        });
  }
}

package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.view.watch.Event;
import dev.abreast.view.watch.Events;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.WatchIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The events that were routed last, by key. It settles the race between a new watch and routing.
 * Coordinator only.
 *
 * <p>A view that reads revision T on another thread may watch a key after a later change to that
 * key was routed. So when the view comes back, each new watch is looked up here for events after T.
 * Whatever is routed after that finds the watch in the index. An event may arrive both ways, which
 * is harmless.
 *
 * <p>It is a ring in which each entry links to the last one before it whose key has the same hash,
 * so a look-up costs the same however long the view was away.
 */
public final class RecentChanges {
  private static final int ENTRIES_A_BUCKET = 16;
  private static final int WORK_TO_SIFT = 4;
  private static final int ENTRY_BYTES = (Events.STRIDE + 1) * Long.BYTES;

  /** A crowd of new views asks about the same few events, so these are opened once. */
  private static final int OPENED = 1 << 10;

  private final WatchIndex index;
  private final int capacity;

  /** The events by position, each until it is overwritten. */
  final Events ring;

  private final long[] links;

  /** For each hash, the number of its newest entry. Entries are numbered from 1. */
  private final long[] buckets;

  private final @Nullable Event[] opened = new Event[OPENED];
  private final long[] openedEntries = new long[OPENED];
  private long newest;

  /** The ring holds every event after this revision that any watch waits for. */
  private long completeAfter;

  private long widenings;

  /** The revisions after one and through another, with any snapshot of their graph. */
  record Span(long after, long through, Snapshot graph) {}

  RecentChanges(WatchIndex index, LiveOptions options) {
    this.index = index;
    long affordable = options.memoryBytes() / 64 / ENTRY_BYTES;
    long wanted = 2L * options.pacing().inboxChanges();
    capacity = (int) Long.highestOneBit(Math.max(ENTRIES_A_BUCKET, Math.min(affordable, wanted)));
    ring = new Events(capacity);
    links = new long[capacity];
    buckets = new long[capacity / ENTRIES_A_BUCKET];
  }

  /** The next events follow this revision, and were made after so many widenings. */
  void beginBatch(long after, long now) {
    if (now != widenings) {
      widenings = now;
      completeAfter = Math.max(completeAfter, after);
    }
  }

  /** Revisions must not go backwards. */
  void addAll(Events events) {
    for (int event = 0; event < events.size(); event++) {
      int at = positionOf(++newest);
      int bucket = bucketOf(events.key(event));
      completeAfter = Math.max(completeAfter, ring.after(at));
      ring.copy(at, events, event);
      links[at] = buckets[bucket];
      buckets[bucket] = newest;
    }
  }

  /** Whether it has all events after a revision. */
  boolean reachBackTo(long revision) {
    return completeAfter <= revision && index.interest.widenings() == widenings;
  }

  /** The sieve of each of some watches, for as long as their view is left alone. */
  IntFunction<@Nullable Sieve> sievesOf(LongArrayList watches) {
    return watch -> index.sieves.get((int) watches.getLong(watch * WatchIndex.STRIDE + 2));
  }

  /**
   * Finds the positions of the events that some watches came too late for, and returns the work. If
   * that passes the budget, it has stopped short.
   */
  long match(
      LongArrayList watches,
      IntFunction<@Nullable Sieve> sieves,
      Span span,
      long budget,
      IntConsumer found) {
    long work = 0;
    long overwritten = Math.max(0, newest - capacity);
    for (int i = 0; i < watches.size(); i += WatchIndex.STRIDE) {
      long key = watches.getLong(i);

      long entry = buckets[bucketOf(key)];
      while (entry > overwritten && ring.after(positionOf(entry)) > span.after) {
        int at = positionOf(entry);
        if (ring.key(at) == key
            && ring.after(at) <= span.through
            && (ring.mask(at) & watches.getLong(i + 1)) != 0) {
          work += WORK_TO_SIFT;
          Sieve sieve = sieves.apply(i / WatchIndex.STRIDE);
          if (sieve == null || sieve.passes(open(entry, span.graph))) {
            found.accept(at);
          }
        }
        if (++work > budget) {
          return work;
        }
        entry = links[at];
      }
    }
    return work;
  }

  private Event open(long entry, Snapshot graph) {
    int slot = (int) entry & (OPENED - 1);
    Event event = opened[slot];
    if (event == null || openedEntries[slot] != entry) {
      event = new Event(ring, positionOf(entry), graph);
      opened[slot] = event;
      openedEntries[slot] = entry;
    }
    return event;
  }

  /** Forgets everything, since the changes up to a revision could not be listed. */
  public void skipTo(long revision) {
    completeAfter = Math.max(completeAfter, revision);
    Arrays.fill(opened, null);
  }

  private int positionOf(long entry) {
    return (int) (entry & (capacity - 1));
  }

  private int bucketOf(long key) {
    return (int) (key >>> Integer.SIZE) & (buckets.length - 1);
  }
}

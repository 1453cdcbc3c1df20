package dev.abreast.live.cut;

import dev.abreast.live.context.Context;
import dev.abreast.view.eval.Sizes;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;

/**
 * What is kept for groups whose next push must wait: results that their views have left behind, and
 * pushes that are encoded but not sent. Past its room, those that have waited longest lose theirs,
 * and are later sent the members concerned whole. Groups that wait for a slow member need their old
 * results, so they have a larger room of their own, past which the latest of them are ended. Any
 * thread may call it.
 */
public final class Arrears {
  /** A count is followed by a pause this many times as long. */
  private static final int PAUSE_FACTOR = 10;

  private static final long LONGEST_PAUSE_MILLIS = 1000;

  /** What one group keeps. Nobody changes the lists. */
  public static final class Kept {
    private final List<Version> old;
    private final List<Version> newest;
    private final List<byte[]> bodies;
    private final Runnable giveUp;

    /** As if it shared nothing. */
    private final long mostBytes;

    /** {@code newest} are the views' own, and {@code giveUp} runs on any thread. */
    public Kept(List<Version> old, List<Version> newest, List<byte[]> bodies, Runnable giveUp) {
      this.old = old;
      this.newest = newest;
      this.bodies = bodies;
      this.giveUp = giveUp;
      mostBytes =
          old.stream().mapToLong(version -> version.result.bytes()).sum()
              + bodies.stream().mapToLong(body -> Sizes.ofBytes(body.length)).sum();
    }

    private long bytesBesides(Set<Object> counted) {
      return old.stream().mapToLong(version -> version.result.bytesBesides(counted)).sum()
          + bodies.stream()
              .filter(counted::add)
              .mapToLong(body -> Sizes.ofBytes(body.length))
              .sum();
    }
  }

  private final Context context;

  /** By group, the one that has waited longest first. */
  private final SequencedMap<Object, Kept> byGroup = new LinkedHashMap<>();

  /** The groups that wait for a member, in the same order. */
  private List<Kept> awaiting = List.of();

  private long mostBytes;
  private boolean isCounting;
  private long nextCountMillis = Long.MIN_VALUE;

  public Arrears(Context context) {
    this.context = context;
  }

  /** Notes what a group keeps now. It stays at its place in the order. */
  public synchronized void put(Object group, Kept kept) {
    Kept before = byGroup.put(group, kept);
    mostBytes += kept.mostBytes - (before == null ? 0 : before.mostBytes);
    trimIf(mostBytes > roomBytes());
  }

  public synchronized void remove(Object group) {
    Kept before = byGroup.remove(group);
    mostBytes -= before == null ? 0 : before.mostBytes;
  }

  /** Notes what all the groups keep that now wait for a member, the longest waiting first. */
  public synchronized void setAwaiting(List<Kept> groups) {
    awaiting = groups;
    trimIf(groups.stream().mapToLong(kept -> kept.mostBytes).sum() > awaitingRoomBytes());
  }

  /** Versions share most of their rows, so only a count tells whether there is too much. */
  private void trimIf(boolean mayBeTooMuch) {
    if (mayBeTooMuch && !isCounting && context.nowMillis() >= nextCountMillis) {
      isCounting = true;
      context.host.workers().execute(this::count);
    }
  }

  private void count() {
    long startMillis = context.nowMillis();
    List<Kept> stalled;
    List<Kept> slow;
    synchronized (this) {
      stalled = List.copyOf(byGroup.values());
      slow = awaiting;
    }
    fit(stalled.reversed(), roomBytes());
    fit(slow, awaitingRoomBytes());
    synchronized (this) {
      long nowMillis = context.nowMillis();
      nextCountMillis =
          nowMillis + Math.min(LONGEST_PAUSE_MILLIS, PAUSE_FACTOR * (nowMillis - startMillis));
      isCounting = false;
    }
  }

  /** Has those give up for which the room has run out. */
  private static void fit(List<Kept> all, long roomBytes) {
    // Nodes and arrays are equal only to themselves. There may be one for each row.
    Set<Object> counted = new ObjectOpenHashSet<>();
    all.forEach(kept -> kept.newest.forEach(version -> version.result.bytesBesides(counted)));
    long leftBytes = roomBytes;
    for (Kept kept : all) {
      if (leftBytes >= 0) {
        leftBytes -= kept.bytesBesides(counted);
      }
      if (leftBytes < 0) {
        kept.giveUp.run();
      }
    }
  }

  /** At least two old results of the largest member. */
  private long awaitingRoomBytes() {
    return Math.max(context.options.memoryBytes() / 2, roomBytes() * 3 / 2);
  }

  /** Half of what views leave, and some even when they leave nothing. */
  private long roomBytes() {
    long limitBytes = context.options.memoryBytes();
    return Math.max(limitBytes / 8, (limitBytes - context.memory.bytes()) / 2);
  }
}

package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.BrokenInvariant;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * One table of a {@link WatchIndex}: linear probing over slots of three ints, placed by key alone,
 * so that one run of slots holds all watches of a key. A slot has the key's <b>print</b>, which is
 * part of its hash, and then its <b>content</b>: the numbers of a mask, a sieve and a view, or 0 if
 * it is free. In place of those, a {@link Crowd} has {@link Masks#SPARE}, a digest of its masks,
 * and its index. Keys with one print are one key here, which costs a needless touch and loses none.
 *
 * <p>It is its own lock. A monitor that was once contended is looked up in a table ever after.
 */
@SuppressWarnings("serial") // It is never serialized.
final class Shard extends StampedLock {
  private static final int STRIDE = 3;
  private static final int FIELD_BITS = 24;
  private static final int FIELD = (1 << FIELD_BITS) - 1;
  private static final int MIN_SLOTS = 8;
  private static final int MOST_SPINS = 2048;
  private static final int MOST_UNLOCKED_STEPS = 64;

  /** A key with more watches than this gets a {@link Crowd}. */
  private static final int FEW = Scale.of(8, 1);

  private final Sieves sieves;
  private final Masks masks;
  private final FilingRoom filingRoom;
  private @Nullable Crowd[] crowds = {};
  private int crowdLimit;
  private final IntArrayList freeCrowds = new IntArrayList(0);
  private int[] table = new int[MIN_SLOTS * STRIDE];
  private int slots = MIN_SLOTS;
  private int used;

  Shard(Sieves sieves, Masks masks, FilingRoom filingRoom) {
    this.filingRoom = filingRoom;
    this.sieves = sieves;
    this.masks = masks;
  }

  /**
   * Takes the lock, and sleeps for it only as a last resort. After a hot commit every worker wants
   * the shard of one key for a microsecond, and waking a thread takes twenty.
   */
  long lockToWrite() {
    for (int spins = 0; spins < MOST_SPINS; spins++) {
      long stamp = tryWriteLock();
      if (stamp != 0) {
        return stamp;
      }
      Thread.onSpinWait();
    }
    return writeLock();
  }

  long lockToRead() {
    for (int spins = 0; spins < MOST_SPINS && isWriteLocked(); spins++) {
      Thread.onSpinWait();
    }
    return readLock();
  }

  static long hash(long key) {
    return HashCommon.murmurHash3(key);
  }

  void add(long key, long aspects, int sieve, int view) {
    int print = print(key);
    int mask = masks.numberOf(aspects);
    int watches = 0;
    int slot = find(print, home(print));
    for (; slot >= 0 && !isCrowd(slot); slot = find(print, next(slot))) {
      watches++;
    }
    if (slot < 0 && watches < FEW && (sieve | view) <= FIELD) {
      put(print, content(mask, sieve, view));
    } else {
      join(slot < 0 ? gather(print) : slot, masks.get(mask), sieve, view);
    }
  }

  void remove(long key, long aspects, int sieve, int view) {
    int print = print(key);
    int mask = masks.numberOf(aspects);
    int slot = find(print, home(print));
    while (slot >= 0
        && !isCrowd(slot)
        && (maskNumber(slot) != mask || middle(slot) != sieve || low(slot) != view)) {
      slot = find(print, next(slot));
    }
    ViewBag.checkWatched(slot >= 0);
    if (isCrowd(slot)) {
      if (!crowd(slot).remove(masks.get(mask), sieve, view)) {
        return;
      }
      crowds[low(slot)] = null;
      freeCrowds.add(low(slot));
    }
    free(slot);
    if (used * 6 < slots && slots > MIN_SLOTS) {
      resize(Math.max(MIN_SLOTS, slots / 3));
    }
  }

  void collect(Probe probe) {
    int print = print(probe.key);
    for (int slot = find(print, home(print)); slot >= 0; slot = find(print, next(slot))) {
      if (!waitsFor(content(slot), probe.mask)) {
        continue;
      }
      if (isCrowd(slot)) {
        crowd(slot).collect(probe);
        return;
      }
      probe.candidates++;
      probe.reach(sieves.get(middle(slot)), low(slot));
    }
  }

  void forEach(long key, long aspects, WatchIndex.Visitor visitor) {
    int print = print(key);
    for (int slot = find(print, home(print)); slot >= 0; slot = find(print, next(slot))) {
      if (isCrowd(slot)) {
        crowd(slot).forEach(aspects, visitor);
      } else if ((masks.get(maskNumber(slot)) & aspects) != 0) {
        visitor.visit(masks.get(maskNumber(slot)), middle(slot), low(slot));
      }
    }
  }

  /** False only if no watch waits for these aspects of the key. It takes no lock. */
  boolean mayHave(long key, long aspects) {
    long stamp = tryOptimisticRead();
    int[] known = table;
    int print = print(key);
    int at = home(print, known.length / STRIDE) * STRIDE;
    for (int left = MOST_UNLOCKED_STEPS; left > 0; left--) {
      long content = content(known, at);
      if (content == 0) {
        return !validate(stamp);
      }
      if (known[at] == print && (!validate(stamp) || waitsFor(content, aspects))) {
        return true;
      }
      at = at + STRIDE == known.length ? 0 : at + STRIDE;
    }
    return true;
  }

  private boolean waitsFor(long content, long aspects) {
    int mask = (int) (content >>> (2 * FIELD_BITS));
    return mask == Masks.SPARE
        ? ((content >>> FIELD_BITS) & digest(aspects)) != 0
        : (masks.get(mask) & aspects) != 0;
  }

  long readAhead(long key) {
    int[] known = table;
    return known[home(print(key), known.length / STRIDE) * STRIDE + 1];
  }

  /** For {@link ReadAhead}. It takes no lock, so it may give any crowd or none. */
  @Nullable Crowd guessCrowd(long key) {
    int[] known = table;
    @Nullable Crowd[] all = crowds;
    int print = print(key);
    for (int at = home(print, known.length / STRIDE) * STRIDE; at < known.length; at += STRIDE) {
      long content = content(known, at);
      if (content == 0 || known[at] == print) {
        int index = (int) content & FIELD;
        return content >>> (2 * FIELD_BITS) == Masks.SPARE && index < all.length
            ? all[index]
            : null;
      }
    }
    return null;
  }

  /** Moves all watches of a key into a crowd, and returns its slot. */
  private int gather(int print) {
    var crowd = new Crowd(filingRoom);
    long all = 0;
    for (int slot; (slot = find(print, home(print))) >= 0; free(slot)) {
      long mask = masks.get(maskNumber(slot));
      all |= mask;
      crowd.add(mask, middle(slot), sieves.get(middle(slot)), low(slot));
    }
    if (freeCrowds.isEmpty()) {
      BrokenInvariant.check(crowdLimit <= FIELD, "a table of watches has too many crowds");
      freeCrowds.add(crowdLimit++);
      crowds = crowdLimit > crowds.length ? Arrays.copyOf(crowds, 2 * crowdLimit) : crowds;
    }
    crowds[freeCrowds.topInt()] = crowd;
    put(print, content(Masks.SPARE, digest(all), freeCrowds.popInt()));
    return find(print, home(print));
  }

  private void join(int slot, long mask, int sieve, int view) {
    setContent(slot, content(slot) | content(0, digest(mask), 0));
    crowd(slot).add(mask, sieve, sieves.get(sieve), view);
  }

  /** An event's detail is of one kind for all keys with one print. */
  private static int print(long key) {
    return ((int) hash(key) & ~1) | (Keys.concernsEdges(key) ? 1 : 0);
  }

  /** If two masks have an aspect in common, so do their digests. */
  private static int digest(long mask) {
    return (int) (mask | (mask >>> FIELD_BITS) | (mask >>> (2 * FIELD_BITS))) & FIELD;
  }

  private static long content(int mask, int middle, int low) {
    return ((long) mask << (2 * FIELD_BITS)) | ((long) middle << FIELD_BITS) | low;
  }

  private long content(int slot) {
    return content(table, slot * STRIDE);
  }

  private static long content(int[] ints, int at) {
    return ((long) ints[at + 1] << Integer.SIZE) | Integer.toUnsignedLong(ints[at + 2]);
  }

  private void setContent(int slot, long content) {
    table[slot * STRIDE + 1] = (int) (content >>> Integer.SIZE);
    table[slot * STRIDE + 2] = (int) content;
  }

  private int maskNumber(int slot) {
    return (int) (content(slot) >>> (2 * FIELD_BITS));
  }

  private int middle(int slot) {
    return (int) (content(slot) >>> FIELD_BITS) & FIELD;
  }

  private int low(int slot) {
    return (int) content(slot) & FIELD;
  }

  private boolean isCrowd(int slot) {
    return maskNumber(slot) == Masks.SPARE;
  }

  private Crowd crowd(int slot) {
    return requireNonNull(crowds[low(slot)]);
  }

  private int home(int print) {
    return home(print, slots);
  }

  private static int home(int print, int count) {
    return (int) ((Integer.toUnsignedLong(print) * count) >>> Integer.SIZE);
  }

  private int next(int slot) {
    return slot + 1 == slots ? 0 : slot + 1;
  }

  /** How many steps lead from one slot to another. */
  private int distance(int from, int to) {
    return to >= from ? to - from : to - from + slots;
  }

  /** The next slot of a run that holds this print, or -1. */
  private int find(int print, int from) {
    for (int slot = from; content(slot) != 0; slot = next(slot)) {
      if (table[slot * STRIDE] == print) {
        return slot;
      }
    }
    return -1;
  }

  private void put(int print, long content) {
    int slot = home(print);
    while (content(slot) != 0) {
      slot = next(slot);
    }
    table[slot * STRIDE] = print;
    setContent(slot, content);
    if (++used * 3L > slots * 2L) {
      resize(slots + slots / 2);
    }
  }

  /** Empties a slot, and moves back the entries that probed past it. */
  private void free(int slot) {
    int hole = slot;
    for (int next = next(hole); content(next) != 0; next = next(next)) {
      if (distance(home(table[next * STRIDE]), next) >= distance(hole, next)) {
        System.arraycopy(table, next * STRIDE, table, hole * STRIDE, STRIDE);
        hole = next;
      }
    }
    setContent(hole, 0);
    used--;
  }

  private void resize(int count) {
    int[] old = table;
    table = new int[Math.multiplyExact(count, STRIDE)];
    slots = count;
    used = 0;
    for (int at = 0; at < old.length; at += STRIDE) {
      if (content(old, at) != 0) {
        put(old[at], content(old, at));
      }
    }
  }
}

package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * One table of a {@link WatchIndex}: linear probing over (key, mask, owner) triples, placed by key
 * alone, so that one run of slots holds all watches of a key. An owner is a sieve's number above a
 * view's id, or the complement of an index into {@link #crowds}, or 0 in a free slot.
 *
 * <p>It is its own lock. A monitor that was once contended is looked up in a table ever after.
 */
@SuppressWarnings("serial") // It is never serialized.
final class Shard extends StampedLock {
  private static final int STRIDE = 3;
  private static final int OWNER = 2;
  private static final int MIN_SLOTS = 8;
  private static final int MOST_SPINS = 2048;

  /** A key with more watches than this gets a {@link Crowd}. */
  private static final int FEW = Scale.of(6, 1);

  private final Sieves sieves;
  private final List<@Nullable Crowd> crowds = new ArrayList<>(0);
  private final IntArrayList freeCrowds = new IntArrayList(0);
  private long[] table = new long[MIN_SLOTS * STRIDE];
  private int lastSlot = MIN_SLOTS - 1;
  private int used;

  Shard(Sieves sieves) {
    this.sieves = sieves;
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

  void add(long key, long mask, int sieve, int view) {
    int watches = 0;
    for (int slot = find(key, home(key)); slot >= 0; slot = find(key, slot + 1)) {
      if (owner(slot) < 0) {
        table[slot * STRIDE + 1] |= mask;
        crowd(slot).add(mask, sieve, sieves.get(sieve), view);
        return;
      }
      watches++;
    }
    put(key, mask, owner(sieve, view));
    if (watches == FEW) {
      gather(key);
    }
  }

  void remove(long key, long mask, int sieve, int view) {
    int slot = find(key, home(key));
    while (slot >= 0
        && owner(slot) > 0
        && (owner(slot) != owner(sieve, view) || table[slot * STRIDE + 1] != mask)) {
      slot = find(key, slot + 1);
    }
    ViewBag.checkWatched(slot >= 0);
    if (owner(slot) < 0) {
      if (!crowd(slot).remove(mask, sieve, view)) {
        return;
      }
      crowds.set((int) ~owner(slot), null);
      freeCrowds.add((int) ~owner(slot));
    }
    free(slot);
    if (used * 8 < lastSlot && lastSlot >= MIN_SLOTS) {
      resize((lastSlot + 1) / 2);
    }
  }

  void collect(Probe probe) {
    for (int slot = find(probe.key, home(probe.key)); slot >= 0; slot = find(probe.key, slot + 1)) {
      long owner = owner(slot);
      if ((table[slot * STRIDE + 1] & probe.mask) == 0) {
        continue;
      }
      if (owner < 0) {
        crowd(slot).collect(probe);
      } else {
        probe.candidates++;
        probe.reach(sieves.get((int) (owner >> Integer.SIZE)), (int) owner);
      }
    }
  }

  void forEach(long key, long mask, WatchIndex.Visitor visitor) {
    for (int slot = find(key, home(key)); slot >= 0; slot = find(key, slot + 1)) {
      if (owner(slot) < 0) {
        crowd(slot).forEach(mask, visitor);
      } else if ((table[slot * STRIDE + 1] & mask) != 0) {
        visitor.visit(
            table[slot * STRIDE + 1], (int) (owner(slot) >> Integer.SIZE), (int) owner(slot));
      }
    }
  }

  long readAhead(long key) {
    long[] known = table;
    return known[((int) hash(key) & (known.length / STRIDE - 1)) * STRIDE + OWNER];
  }

  /** Moves all watches of a key into a crowd. */
  private void gather(long key) {
    var crowd = new Crowd();
    long masks = 0;
    for (int slot; (slot = find(key, home(key))) >= 0; free(slot)) {
      int sieve = (int) (owner(slot) >> Integer.SIZE);
      masks |= table[slot * STRIDE + 1];
      crowd.add(table[slot * STRIDE + 1], sieve, sieves.get(sieve), (int) owner(slot));
    }
    if (freeCrowds.isEmpty()) {
      freeCrowds.add(crowds.size());
      crowds.add(null);
    }
    crowds.set(freeCrowds.topInt(), crowd);
    put(key, masks, ~freeCrowds.popInt());
  }

  private static long owner(int sieve, int view) {
    return ((long) sieve << Integer.SIZE) | view;
  }

  private long owner(int slot) {
    return table[slot * STRIDE + OWNER];
  }

  private Crowd crowd(int slot) {
    return requireNonNull(crowds.get((int) ~owner(slot)));
  }

  private int home(long key) {
    return (int) hash(key) & lastSlot;
  }

  /** The next slot of a run that holds this key, or -1. */
  private int find(long key, int from) {
    for (int slot = from & lastSlot; owner(slot) != 0; slot = (slot + 1) & lastSlot) {
      if (table[slot * STRIDE] == key) {
        return slot;
      }
    }
    return -1;
  }

  private void put(long key, long mask, long owner) {
    int slot = home(key);
    while (owner(slot) != 0) {
      slot = (slot + 1) & lastSlot;
    }
    table[slot * STRIDE] = key;
    table[slot * STRIDE + 1] = mask;
    table[slot * STRIDE + OWNER] = owner;
    if (++used * 3 > lastSlot * 2) {
      resize((lastSlot + 1) * 2);
    }
  }

  /** Empties a slot, and moves back the entries that probed past it. */
  private void free(int slot) {
    int hole = slot;
    for (int next = (hole + 1) & lastSlot; owner(next) != 0; next = (next + 1) & lastSlot) {
      if (((next - home(table[next * STRIDE])) & lastSlot) >= ((next - hole) & lastSlot)) {
        System.arraycopy(table, next * STRIDE, table, hole * STRIDE, STRIDE);
        hole = next;
      }
    }
    table[hole * STRIDE + OWNER] = 0;
    used--;
  }

  private void resize(int slots) {
    long[] old = table;
    table = new long[slots * STRIDE];
    lastSlot = slots - 1;
    used = 0;
    for (int at = 0; at < old.length; at += STRIDE) {
      if (old[at + OWNER] != 0) {
        put(old[at], old[at + 1], old[at + OWNER]);
      }
    }
  }
}

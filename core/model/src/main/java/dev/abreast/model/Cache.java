package dev.abreast.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps values that can be made again, up to a total weight, and drops them one at a time. Any
 * thread may call it, and a look-up takes no lock.
 *
 * <p>A new key joins a short queue. Only one that is put again after leaving that gets the rest of
 * the room, which it keeps while it is used. So keys that never come back take a quarter of the
 * room at most, and can't push out those that do.
 */
public final class Cache<K, V> {
  private static final int REMEMBERED_HASHES = 1 << 14;

  private static final Set<Cache<?, ?>> ALL =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private final Map<K, Entry<K, V>> entries = new ConcurrentHashMap<>();
  private final Queue fresh;
  private final Queue recurring;

  /**
   * Of keys that were dropped. A wrong match only gives a key a better place. Null until the first.
   */
  private int @Nullable [] droppedHashes;

  private static final class Entry<K, V> {
    final K key;
    final int weight;
    volatile V value;
    volatile boolean isUsed;

    Entry(K key, V value, int weight) {
      this.key = key;
      this.value = value;
      this.weight = weight;
    }
  }

  public Cache(long maxWeight) {
    fresh = new Queue(maxWeight / 4, false);
    recurring = new Queue(maxWeight - maxWeight / 4, true);
    ALL.add(this);
  }

  /** Empties every cache of this process, since their keys and values may quote erased data. */
  public static void clearAll() {
    new ArrayList<>(ALL).forEach(Cache::clear);
  }

  public @Nullable V get(K key) {
    Entry<K, V> entry = entries.get(key);
    if (entry == null) {
      return null;
    }
    if (!entry.isUsed) {
      entry.isUsed = true;
    }
    return entry.value;
  }

  /** The newest value always stays, however heavy. A key that is here keeps its first weight. */
  public synchronized void put(K key, V value, int weight) {
    Entry<K, V> known = entries.get(key);
    if (known != null) {
      known.value = value;
      return;
    }
    int hash = key.hashCode();
    Queue queue = droppedHashes != null && droppedHashes[slotOf(hash)] == hash ? recurring : fresh;
    queue.add(new Entry<>(key, value, Math.max(1, weight)));
  }

  public synchronized void clear() {
    entries.clear();
    fresh.clear();
    recurring.clear();
  }

  private static int slotOf(int hash) {
    return (hash ^ (hash >>> 16)) & (REMEMBERED_HASHES - 1);
  }

  private final class Queue {
    private final ArrayDeque<Entry<K, V>> oldestFirst = new ArrayDeque<>();
    private final long maxWeight;
    private final boolean sparesUsed;
    private long weight;

    Queue(long maxWeight, boolean sparesUsed) {
      this.maxWeight = maxWeight;
      this.sparesUsed = sparesUsed;
    }

    void add(Entry<K, V> entry) {
      weight += entry.weight;
      int mayBeSpared = sparesUsed ? oldestFirst.size() : 0;
      while (weight > maxWeight && !oldestFirst.isEmpty()) {
        Entry<K, V> oldest = oldestFirst.removeFirst();
        if (oldest.isUsed && mayBeSpared-- > 0) {
          oldest.isUsed = false;
          oldestFirst.add(oldest);
        } else {
          drop(oldest);
        }
      }
      oldestFirst.add(entry);
      entries.put(entry.key, entry);
    }

    private void drop(Entry<K, V> entry) {
      weight -= entry.weight;
      entries.remove(entry.key);
      int hash = entry.key.hashCode();
      droppedHashes = droppedHashes == null ? new int[REMEMBERED_HASHES] : droppedHashes;
      droppedHashes[slotOf(hash)] = hash;
    }

    void clear() {
      oldestFirst.clear();
      weight = 0;
    }
  }
}

package dev.abreast.graph.layout;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Name;
import dev.abreast.graph.layout.Names.Entry;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.graph.memory.Scale;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Finds a dictionary's entries by their text, with linear probing. Any thread may search. Entries
 * never move within an array, so a search misses only one that is coming or going.
 */
final class NameTable {
  private volatile @Nullable Entry[] slots = new Entry[8];

  /** Counts the slots of removed entries too, which stay marked until the next rebuild. */
  private int used;

  volatile int removals;

  /** For the writer: entries that it found lately, by their plain hash, which is cheaper. */
  private final @Nullable Entry[] recent = new Entry[Scale.of(256, 2)];

  @Nullable Entry find(Name name) {
    @Nullable Entry[] table = slots;
    for (int slot = name.keyedHash(); ; slot++) {
      Entry entry = table[slot & (table.length - 1)];
      if (entry == null || (entry.name.equals(name) && entry.isCurrent)) {
        return entry;
      }
    }
  }

  /** For the writer. It takes the {@linkplain Name#hash hash} of the bytes. */
  @Nullable Entry find(long hash, byte[] utf8, int from, int to) {
    int place = (int) hash & (recent.length - 1);
    Entry entry = recent[place];
    if (entry == null || !isCurrentAndSpelled(entry, hash, utf8, from, to)) {
      entry = search(hash, utf8, from, to);
      recent[place] = entry != null ? entry : recent[place];
    }
    return entry;
  }

  private static boolean isCurrentAndSpelled(
      Entry entry, long hash, byte[] utf8, int from, int to) {
    int length = entry.utf8.length;
    return entry.hash == hash
        && entry.isCurrent
        && length == to - from
        && (length <= Hashes.EXACT_BYTES || Arrays.equals(entry.utf8, 0, length, utf8, from, to));
  }

  private @Nullable Entry search(long hash, byte[] utf8, int from, int to) {
    @Nullable Entry[] table = slots;
    for (int slot = KeyedHash.of(utf8, from, to); ; slot++) {
      Entry entry = table[slot & (table.length - 1)];
      if (entry == null || isCurrentAndSpelled(entry, hash, utf8, from, to)) {
        return entry;
      }
    }
  }

  void add(Entry entry) {
    if (used >= slots.length / 2) {
      rebuild();
    }
    place(entry, slots);
    entry.isCurrent = true;
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the writer changes it.
  void remove(Entry entry) {
    entry.isCurrent = false;
    @Nullable Entry[] table = slots;
    int slot = entry.name.keyedHash();
    while (!entry.equals(requireNonNull(table[slot & (table.length - 1)]))) {
      slot++;
    }
    table[slot & (table.length - 1)] = Entry.REMOVED;
    removals++;
  }

  private void rebuild() {
    long current = Arrays.stream(slots).filter(entry -> entry != null && entry.isCurrent).count();
    @Nullable Entry[] table = new Entry[Integer.highestOneBit(3 * (int) current + 4) * 2];
    used = 0;
    for (Entry entry : slots) {
      if (entry != null && entry.isCurrent) {
        place(entry, table);
      }
    }
    slots = table;
  }

  private void place(Entry entry, @Nullable Entry[] table) {
    for (int slot = entry.name.keyedHash(); ; slot++) {
      Entry found = table[slot & (table.length - 1)];
      if (found == null || !found.isCurrent) {
        used += found == null ? 1 : 0;
        table[slot & (table.length - 1)] = entry;
        return;
      }
    }
  }
}

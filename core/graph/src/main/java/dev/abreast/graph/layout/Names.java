package dev.abreast.graph.layout;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Name;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.model.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the labels, the edge types or the property names, in order of first use by an accepted
 * commit. So the numbers, and the limit, are the same on every node.
 *
 * <p>A reader may find a name that is being added, and is then taken back. That is harmless: its
 * number occurs in no revision that the reader can have pinned.
 */
public final class Names {
  /** A name in use. */
  public static final class Entry {
    public final Name name;
    public final byte[] utf8;
    public final int number;
    private final long hash;

    /** For a label, the root of the tree of its vertices; else 0. */
    public final int members;

    /** How many vertices or edges have the name. Readers take it as an estimate. */
    public long count;

    private long countInStep;

    private Entry(String text, int number, int members) {
      this.name = Name.of(text);
      this.utf8 = text.getBytes(UTF_8);
      this.number = number;
      this.members = members;
      this.hash = name.hash();
    }

    /** Takes bytes that have this name's hash. */
    private boolean isSpelled(byte[] bytes, int from, int to) {
      return to - from == utf8.length
          && (utf8.length <= Hashes.EXACT_BYTES
              || Arrays.equals(utf8, 0, utf8.length, bytes, from, to));
    }
  }

  /** Tells a graph's dictionaries apart, and is not 0. */
  public final int kind;

  private final String plural;
  private final int maxSize;
  private final List<Entry> countedInStep = new ArrayList<>();

  /** Linear probing, filled in order of number, so that the newest can simply be cleared. */
  private volatile @Nullable Entry[] byHash = new Entry[8];

  private volatile Entry[] byNumber = new Entry[4];
  private volatile int acceptedSize;
  private int size;
  private long totalCount;

  public Names(int kind, String plural, int maxSize) {
    this.kind = kind;
    this.plural = plural;
    this.maxSize = maxSize;
  }

  /** How many names accepted commits have used. Their numbers are final. */
  public int acceptedSize() {
    return acceptedSize;
  }

  public long totalCount() {
    return totalCount;
  }

  public Entry get(int number) {
    return byNumber[number];
  }

  public @Nullable Entry find(Name name) {
    @Nullable Entry[] table = byHash;
    for (int slot = (int) name.hash(); ; slot++) {
      Entry entry = table[slot & (table.length - 1)];
      if (entry == null || entry.name.equals(name)) {
        return entry;
      }
    }
  }

  public @Nullable Entry find(long hash, byte[] utf8, int from, int to) {
    @Nullable Entry[] table = byHash;
    for (int slot = (int) hash; ; slot++) {
      Entry entry = table[slot & (table.length - 1)];
      if (entry == null || (entry.hash == hash && entry.isSpelled(utf8, from, to))) {
        return entry;
      }
    }
  }

  public Entry add(String text, int members) {
    if (size == maxSize) {
      throw new Refusal(ErrorCode.TOO_LARGE, "a graph has at most " + maxSize + " " + plural);
    }
    if (size == byNumber.length) {
      Entry[] entries = Arrays.copyOf(byNumber, size * 2);
      @Nullable Entry[] table = new Entry[size * 4];
      for (int number = 0; number < size; number++) {
        table[slotOf(entries[number], table)] = entries[number];
      }
      byNumber = entries;
      byHash = table;
    }
    Entry entry = new Entry(text, size, members);
    byNumber[size++] = entry;
    byHash[slotOf(entry, byHash)] = entry;
    return entry;
  }

  public void count(Entry entry, long change) {
    if (entry.countInStep == 0) {
      countedInStep.add(entry);
    }
    entry.countInStep += change;
  }

  /** Keeps this step's names and counts, or takes them back. */
  public void endStep(boolean kept) {
    while (!countedInStep.isEmpty()) {
      Entry entry = countedInStep.removeLast();
      if (kept) {
        entry.count += entry.countInStep;
        totalCount += entry.countInStep;
      }
      entry.countInStep = 0;
    }
    if (kept && size != acceptedSize) {
      acceptedSize = size;
    }
    while (size > acceptedSize) {
      byHash[slotOf(byNumber[--size], byHash)] = null;
    }
  }

  /** The slot that holds the entry, or else the one that it belongs in. */
  private static int slotOf(Entry entry, @Nullable Entry[] table) {
    for (int probe = (int) entry.name.hash(); ; probe++) {
      int slot = probe & (table.length - 1);
      Entry found = table[slot];
      if (found == null || found.number == entry.number) {
        return slot;
      }
    }
  }
}

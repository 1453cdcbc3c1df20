package dev.abreast.view.row;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives each of a set of keys a small number, and some <em>words</em>: longs that start at 0. A key
 * is an array of values, compared by content. Its number is given again once it has been removed,
 * before any higher one is.
 */
public class RowTable extends RowColumn {
  public static final int NONE = -1;

  /** Up to this many keys are searched one by one. */
  private static final int FEW = 4;

  private static final int KEY_BYTES = 20;
  private static final long[] NO_WORDS = {};

  private final int wordsEach;
  private long[] words = NO_WORDS;

  /** Linear probing. An entry is a key's hash above its number plus 1, or else 0. */
  private long @Nullable [] index;

  private @Nullable IntArrayList freed;
  private int size;

  /** Every number in use is below this. */
  private int limit;

  public RowTable(int wordsEach) {
    this.wordsEach = wordsEach;
  }

  public final int size() {
    return size;
  }

  /** The key's number, or {@link #NONE}. */
  public final int find(@Nullable Object[] key) {
    return size == 0 ? NONE : find(Packer.of(key, 1, MAX_BYTES), key);
  }

  /** The key's number. If it is new, the table may keep the array, which must then not change. */
  public final int findOrAdd(@Nullable Object[] key) {
    Packer packed = Packer.of(key, 1, MAX_BYTES);
    int number = find(packed, key);
    return number != NONE ? number : add(packed, key);
  }

  public final @Nullable Object[] key(int number) {
    return valuesAt(number);
  }

  public final void remove(int number) {
    if (index != null) {
      unlink(index, hashAt(number), number);
    }
    erase(number);
    Arrays.fill(words, number * wordsEach, (number + 1) * wordsEach, 0);
    grow(-KEY_BYTES - (long) Long.BYTES * wordsEach);
    size--;
    if (number == limit - 1) {
      limit--;
    } else {
      freed = freed == null ? new IntArrayList(2) : freed;
      freed.add(number);
    }
  }

  public final long word(int number, int word) {
    return words[number * wordsEach + word];
  }

  public final void setWord(int number, int word, long value) {
    words[number * wordsEach + word] = value;
  }

  /** Returns the sum, and throws an {@link ArithmeticException} if that overflows. */
  public final long addToWord(int number, int word, long change) {
    long sum = Math.addExact(word(number, word), change);
    setWord(number, word, sum);
    return sum;
  }

  /** Visits the numbers in use, in ascending order. */
  public final void forEachNumber(IntConsumer visitor) {
    for (int number = 0; number < limit; number++) {
      if (has(number)) {
        visitor.accept(number);
      }
    }
  }

  @Override
  final long roundingBytes() {
    if (size == 0 || index == null) {
      return 0;
    }
    return super.roundingBytes()
        + roundingOf((long) Long.BYTES * words.length)
        + roundingOf((long) Long.BYTES * index.length);
  }

  private int find(Packer packed, @Nullable Object[] key) {
    long[] entries = index;
    if (entries == null) {
      for (int number = 0; number < limit; number++) {
        if (matches(number, packed, key)) {
          return number;
        }
      }
      return NONE;
    }
    int hash = hash(packed, key);
    for (int slot = hash; ; slot++) {
      long entry = entries[slot & (entries.length - 1)];
      if (entry == 0 || (hashOf(entry) == hash && matches((int) entry - 1, packed, key))) {
        return (int) entry - 1;
      }
    }
  }

  private int add(Packer packed, @Nullable Object[] key) {
    int number = freed == null || freed.isEmpty() ? limit++ : freed.popInt();
    put(number, packed, key);
    if (words.length < (long) capacity() * wordsEach) {
      words = Arrays.copyOf(words, Math.multiplyExact(capacity(), wordsEach));
    }
    grow(KEY_BYTES + (long) Long.BYTES * wordsEach);
    size++;
    if (index != null) {
      index = size > index.length / 4 * 3 ? doubled(index) : index;
      link(index, entry(hash(packed, key), number));
    } else if (limit > FEW) {
      long[] first = new long[4 * FEW];
      forEachNumber(each -> link(first, entry(hashAt(each), each)));
      index = first;
    }
    return number;
  }

  private int hashAt(int number) {
    Packer packed = recordAt(number);
    return packed.isBoxed() ? hash(packed, key(number)) : packed.hash();
  }

  private static int hash(Packer packed, @Nullable Object[] key) {
    return packed.isBoxed() ? RowHashes.of(key) : packed.hash();
  }

  private static long entry(int hash, int number) {
    return ((long) hash << Integer.SIZE) | (number + 1);
  }

  private static int hashOf(long entry) {
    return (int) (entry >> Integer.SIZE);
  }

  private static long[] doubled(long[] entries) {
    long[] larger = new long[Math.multiplyExact(entries.length, 2)];
    for (long entry : entries) {
      if (entry != 0) {
        link(larger, entry);
      }
    }
    return larger;
  }

  private static void link(long[] entries, long entry) {
    int mask = entries.length - 1;
    int slot = hashOf(entry) & mask;
    while (entries[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    entries[slot] = entry;
  }

  /** Moves back each later entry of the run that the gap would cut off from its first slot. */
  private static void unlink(long[] entries, int hash, int number) {
    int mask = entries.length - 1;
    int gap = hash & mask;
    while (entries[gap] != entry(hash, number)) {
      gap = (gap + 1) & mask;
    }
    for (int slot = (gap + 1) & mask; entries[slot] != 0; slot = (slot + 1) & mask) {
      if (((slot - hashOf(entries[slot])) & mask) >= ((slot - gap) & mask)) {
        entries[gap] = entries[slot];
        gap = slot;
      }
    }
    entries[gap] = 0;
  }
}

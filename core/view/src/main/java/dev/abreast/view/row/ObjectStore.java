package dev.abreast.view.row;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.Sizes;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The values of a {@link FlatTable} that are objects, each at a <b>place</b>. Most are short, such
 * as a name or a vertex, and are {@linkplain Packer packed}: their place is where they begin in an
 * array of bytes. The others are kept as they are, and their place is the complement of an index.
 * The room of a value that has gone is not used again, so its table moves to a new store at times.
 */
final class ObjectStore {
  private static final int OWN_BYTES = 56;
  private static final int ARRAY_BYTES = 16;
  private static final int REFERENCE_BYTES = 8;
  private static final long ODD_FACTOR = 0x9E3779B97F4A7C15L;
  private static final byte[] NO_BYTES = {};
  private static final @Nullable Object[] NO_OBJECTS = {};

  private byte[] packed = NO_BYTES;
  private int end;
  private @Nullable Object[] kept = NO_OBJECTS;
  private int keptCount;

  /** Of its arrays: what the values that are here take, and what those that have gone did. */
  private long usedBytes;

  private long wastedBytes;

  /** What the objects that it keeps take themselves. */
  private long objectBytes;

  /** The same as {@link #hash(int)} gives for an equal value. */
  static long hashOf(Object value) {
    Packer packer = Packer.ofValue(value);
    return packer == null ? Registers.wordOf(value) : hash(packer.bytes, 0, packer.length);
  }

  /** Returns the value's place. */
  int add(Object value) {
    Packer packer = Packer.ofValue(value);
    if (packer != null) {
      return append(packer.bytes, 0, packer.length);
    }
    objectBytes += Sizes.of(value);
    return keep(value);
  }

  /** Takes a value of a store that is given up, and returns its new place. */
  int takeOver(ObjectStore old, int place) {
    objectBytes = old.objectBytes;
    return place < 0
        ? keep(old.get(place))
        : append(old.packed, place, Records.end(old.packed, place) - place);
  }

  Object get(int place) {
    return requireNonNull(place < 0 ? kept[~place] : Records.value(packed, place));
  }

  boolean holds(int place, Object value) {
    if (place < 0) {
      return value.equals(kept[~place]);
    }
    // No value's bytes begin another's.
    Packer packer = Packer.ofValue(value);
    return packer != null
        && packer.length <= end - place
        && Arrays.equals(packed, place, place + packer.length, packer.bytes, 0, packer.length);
  }

  long hash(int place) {
    return place < 0
        ? Registers.wordOf(kept[~place])
        : hash(packed, place, Records.end(packed, place));
  }

  void remove(int place) {
    int bytes = place < 0 ? REFERENCE_BYTES : Records.end(packed, place) - place;
    usedBytes -= bytes;
    wastedBytes += bytes;
    if (place < 0) {
      objectBytes -= Sizes.of(kept[~place]);
      kept[~place] = null;
    }
  }

  /** Whether a move to a new store would pay, if it has to look at so many cells. */
  boolean isWasteful(long cells) {
    return wastedBytes > OWN_BYTES + usedBytes / 3 + cells;
  }

  /** What the values that are here take. */
  long valueBytes() {
    return usedBytes + objectBytes;
  }

  /** All else. */
  long spareBytes() {
    long references = kept.length == 0 ? 0 : Sizes.ofReferences(kept.length);
    return OWN_BYTES + ARRAY_BYTES + Sizes.ofBytes(packed.length) + references - usedBytes;
  }

  private int append(byte[] bytes, int from, int length) {
    int place = end;
    int needed = Math.addExact(place, length);
    if (needed > packed.length) {
      packed = Arrays.copyOf(packed, Math.addExact(needed, place / 3));
    }
    System.arraycopy(bytes, from, packed, place, length);
    end = needed;
    usedBytes += length;
    return place;
  }

  private int keep(Object value) {
    if (keptCount == kept.length) {
      kept = Arrays.copyOf(kept, Math.addExact(keptCount, 1 + keptCount / 2));
    }
    kept[keptCount] = value;
    usedBytes += REFERENCE_BYTES;
    return ~keptCount++;
  }

  private static long hash(byte[] bytes, int from, int to) {
    long hash = 0;
    for (int at = from; at < to; at++) {
      hash = (hash + bytes[at]) * ODD_FACTOR;
    }
    return hash;
  }
}

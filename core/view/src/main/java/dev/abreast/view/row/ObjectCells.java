package dev.abreast.view.row;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.eval.Sizes;
import dev.abreast.view.eval.Tag;
import dev.abreast.view.eval.ValueHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Cells whose values may be objects. Most are short, such as a name or a vertex, and are
 * {@linkplain Packer packed} into the table's own bytes, as arrays of bytes are. The bits of such a
 * cell say where its value begins, plus 1. Other objects are kept as they are, and their bits are
 * the complement of an index. Bits of 0 stand for none.
 */
abstract class ObjectCells extends Cells {
  /** What a reference takes, with its share of the room for more. */
  private static final int REFERENCE_BYTES = 12;

  /** An array is packed as this, which begins no object's bytes, then its length and itself. */
  private static final byte ARRAY = Packer.NULL;

  private static final int ARRAY_HEAD = 1 + Character.BYTES;

  /** Null until it is needed. It lies at the place after the table's. */
  private @Nullable Kept kept;

  /** The objects that can't be packed. */
  private static final class Kept {
    final List<@Nullable Object> values = new ArrayList<>(1);
    final IntArrayList free = new IntArrayList();
    long bytes;
  }

  ObjectCells(Shelf shelf, int place, int columns) {
    super(shelf, place, columns);
  }

  /** The same as {@link #hashAt} gives for an equal value. */
  static long hashOf(Object value) {
    Packer packer = Packer.ofValue(value);
    return packer == null ? ValueHash.wordOf(value) : hash(packer.bytes, 0, packer.length);
  }

  /** How much of a table's room a value takes. */
  static int packedBytes(Object value) {
    Packer packer = Packer.ofValue(value);
    return packer == null ? 0 : packer.length;
  }

  final long hashAt(int row, int column) {
    int bits = (int) number(row, column);
    return bits < 0
        ? ValueHash.wordOf(kept().values.get(~bits))
        : hash(data, startOf(bits), endOf(data, startOf(bits)));
  }

  final @Nullable Object objectAt(int row, int column) {
    int bits = (int) number(row, column);
    if (bits <= 0) {
      return bits == 0 ? null : kept().values.get(~bits);
    }
    int at = startOf(bits);
    return data[at] == ARRAY
        ? Arrays.copyOfRange(data, at + ARRAY_HEAD, endOf(data, at))
        : Records.value(data, at);
  }

  final boolean holdsObject(int row, int column, Object value) {
    int bits = tagAt(row, column) == Tag.OBJECT ? (int) number(row, column) : 0;
    if (bits <= 0) {
      return bits != 0 && value.equals(kept().values.get(~bits));
    }
    // No value's bytes begin another's.
    Packer packer = Packer.ofValue(value);
    int at = startOf(bits);
    return packer != null
        && packer.length <= data.length - at
        && Arrays.equals(data, at, at + packer.length, packer.bytes, 0, packer.length);
  }

  /**
   * The cell must hold no object, and its row must be below the limit.
   *
   * @param packer holds the value, if that can be packed
   */
  final void setObject(int row, int column, Object value, @Nullable Packer packer) {
    int bits;
    if (value instanceof byte[] array) {
      bits = reserve(ARRAY_HEAD + array.length);
      int at = startOf(bits);
      data[at] = ARRAY;
      Packer.CHARS.set(data, at + 1, (char) array.length);
      System.arraycopy(array, 0, data, at + ARRAY_HEAD, array.length);
    } else if (packer != null) {
      bits = reserve(packer.length);
      System.arraycopy(packer.bytes, 0, data, startOf(bits), packer.length);
    } else {
      bits = ~keep(value);
    }
    setCell(row, column, Tag.OBJECT, bits);
  }

  /** Lets go of a cell's object, if it holds one. */
  final void dropObject(int row, int column) {
    int bits = tagAt(row, column) == Tag.OBJECT ? (int) number(row, column) : 0;
    if (bits == 0) {
      return;
    }
    if (bits < 0) {
      Kept own = kept();
      countKept(own, -REFERENCE_BYTES - Sizes.of(own.values.set(~bits, null)));
      own.free.add(~bits);
    } else {
      int at = startOf(bits);
      int length = endOf(data, at) - at;
      setFact(USED, fact(USED) - length);
      shelf.rowBytes -= length;
      if (bits - 1 + length == fact(WRITTEN)) {
        setFact(WRITTEN, bits - 1);
      }
    }
    setCell(row, column, Tag.OBJECT, 0);
  }

  /** Whether any cell may hold an object. */
  final boolean hasObjects() {
    return fact(USED) != 0 || keptIfAny() != null;
  }

  /** Lets go of all the objects that are not packed. */
  final void dropKept() {
    Kept own = keptIfAny();
    if (own != null) {
      shelf.otherBytes -= own.bytes;
      setKept(null);
    }
  }

  private int keep(Object value) {
    if (keptIfAny() == null) {
      setKept(new Kept());
    }
    Kept own = kept();
    countKept(own, REFERENCE_BYTES + Sizes.of(value));
    if (own.free.isEmpty()) {
      own.values.add(value);
      return own.values.size() - 1;
    }
    int index = own.free.popInt();
    own.values.set(index, value);
    return index;
  }

  private void countKept(Kept own, long change) {
    own.bytes += change;
    shelf.otherBytes += change;
  }

  private Kept kept() {
    return requireNonNull(keptIfAny());
  }

  private @Nullable Kept keptIfAny() {
    return kept != null || place == Shelf.NOWHERE
        ? kept
        : (Kept) shelf.get(place + Shelf.PLACE_BYTES);
  }

  private void setKept(@Nullable Kept own) {
    kept = own;
    if (place != Shelf.NOWHERE) {
      shelf.put(place + Shelf.PLACE_BYTES, own);
    }
  }

  /** Returns the bits for a value of this length, which has yet to be written. */
  private int reserve(int length) {
    if (length > fact(ROOM) - fact(WRITTEN)) {
      makeRoom(length);
    }
    int start = fact(WRITTEN);
    setFact(WRITTEN, start + length);
    setFact(USED, fact(USED) + length);
    shelf.rowBytes += length;
    return start + 1;
  }

  /** Closes the gaps that values have left. It leaves enough to spare to pay for the next time. */
  private void makeRoom(int length) {
    int used = fact(USED);
    byte[] old = null;
    if (used < fact(WRITTEN)) {
      old = Arrays.copyOfRange(data, roomStart(), roomStart() + fact(WRITTEN));
      setFact(WRITTEN, 0);
    }
    long least = (long) used + length;
    long spare = (used + (long) fact(LIMIT) * rowBytes() / 2) / 8;
    if (fact(ROOM) < least + spare || fact(ROOM) > 4 * (least + spare)) {
      reshape(0, formOf(Tag.INTEGER, 0), capacity(), Math.toIntExact(least + 2 * spare));
    }
    for (int column = 0; old != null && column < columns; column++) {
      for (int row = mayHoldObjects(column) ? fact(LIMIT) - 1 : -1; row >= 0; row--) {
        int from = tagAt(row, column) == Tag.OBJECT ? (int) number(row, column) - 1 : -1;
        if (from >= 0) {
          int start = fact(WRITTEN);
          int count = endOf(old, from) - from;
          System.arraycopy(old, from, data, roomStart() + start, count);
          setFact(WRITTEN, start + count);
          setCell(row, column, Tag.OBJECT, start + 1L);
        }
      }
    }
  }

  private int startOf(int bits) {
    return roomStart() + bits - 1;
  }

  private static int endOf(byte[] bytes, int at) {
    return bytes[at] == ARRAY
        ? at + ARRAY_HEAD + (char) Packer.CHARS.get(bytes, at + 1)
        : Records.end(bytes, at);
  }

  private static long hash(byte[] bytes, int from, int to) {
    long hash = 0;
    if (to - from < Long.BYTES) {
      for (int at = from; at < to; at++) {
        hash = (hash << Byte.SIZE) + bytes[at];
      }
      return hash;
    }
    for (int at = from; at < to; at += Long.BYTES) {
      hash = ValueHash.fold(hash, (long) Packer.LONGS.get(bytes, Math.min(at, to - Long.BYTES)));
    }
    return hash;
  }
}

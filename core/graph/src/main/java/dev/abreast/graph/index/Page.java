package dev.abreast.graph.index;

import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.version.Cells;
import java.util.Arrays;

/**
 * A reusable copy of one node of an index's B-tree. Two bytes hold the width of its keys and
 * whether it is a leaf. Each entry is then a key, padded with zeros to that width, and a vertex. An
 * inner page adds the cell of a child, and the entry is the least that the child may hold, though
 * the first is not looked at.
 */
final class Page {
  private static final int HEADER_BYTES = 2;
  private static final int INNER = 0x80;

  /** Small, because each change copies its leaf into history. */
  static final int SMALL_LEAF_BYTES = Scale.of(248, 0);

  /** For an index that seldom changes, and is read in long runs. */
  static final int LARGE_LEAF_BYTES = Scale.of(2040, 0);

  private static final int MAX_INNER_BYTES = Scale.of(504, 0);

  /** However long the keys are, a page may have this many. */
  private static final int FEW_ENTRIES = Scale.of(8, 3);

  final Bytes bytes = new Bytes(256);
  private boolean isInner;
  private int width;
  private int stride;
  private int count;

  Page read(Cells cells, int cell, long position) {
    cells.read(cell, position, bytes);
    return bytes.length < HEADER_BYTES ? clear(false) : open();
  }

  Page clear(boolean inner) {
    bytes.clear().writeByte(inner ? INNER : 0).writeByte(0);
    return open();
  }

  private Page open() {
    isInner = (bytes.data[0] & INNER) != 0;
    width = ((bytes.data[0] & (INNER - 1)) << Byte.SIZE) | (bytes.data[1] & 0xFF);
    stride = width + (isInner ? 2 : 1) * Integer.BYTES;
    count = (bytes.length - HEADER_BYTES) / stride;
    return this;
  }

  boolean isInner() {
    return isInner;
  }

  int count() {
    return count;
  }

  boolean isFull(int leafBytes) {
    return count > FEW_ENTRIES && bytes.length > (isInner ? MAX_INNER_BYTES : leafBytes);
  }

  int vertex(int index) {
    return bytes.intAt(at(index) + width);
  }

  int child(int index) {
    return bytes.intAt(at(index) + width + Integer.BYTES);
  }

  /** The first bytes of a key. */
  long number(int index, int length) {
    return IndexEntry.number(bytes.data, at(index), at(index) + width, length);
  }

  IndexEntry copy(int index, IndexEntry out) {
    return out.set(bytes.data, at(index), at(index) + width, vertex(index));
  }

  /** How many entries are at most this one. */
  int countUpTo(IndexEntry entry) {
    int low = isInner ? 1 : 0;
    for (int high = count; low < high; ) {
      int middle = (low + high) >>> 1;
      if (compare(entry, middle) >= 0) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  int compare(IndexEntry entry, int index) {
    return entry.compareTo(bytes.data, at(index), width, vertex(index));
  }

  /** A leaf ignores the child. */
  void insert(int index, IndexEntry entry, int child) {
    if (entry.key.length > width) {
      widen(entry.key.length);
    }
    int at = at(index);
    bytes.resize(at, at, stride);
    System.arraycopy(entry.key.data, 0, bytes.data, at, entry.key.length);
    Arrays.fill(bytes.data, at + entry.key.length, at + width, (byte) 0);
    bytes.setInt(at + width, entry.vertex);
    if (isInner) {
      bytes.setInt(at + width + Integer.BYTES, child);
    }
    count++;
  }

  /** Removes the entries in {@code [from, to)}. */
  void remove(int from, int to) {
    bytes.resize(at(from), at(to), 0);
    count -= to - from;
  }

  /** Moves the entries from an index on to another page. */
  void moveTail(int from, Page other) {
    other.bytes.clear().write(bytes.data, 0, HEADER_BYTES).write(bytes.data, at(from), at(count));
    other.open().narrow();
    remove(from, count);
    narrow();
  }

  /** Drops padding that no key needs, or one long key would widen every page split from its own. */
  private void narrow() {
    int needed = 0;
    for (int index = 0; index < count; index++) {
      int length = width;
      while (length > needed && bytes.data[at(index) + length - 1] == 0) {
        length--;
      }
      needed = length;
    }
    for (int index = count - 1; index >= 0 && needed < width; index--) {
      bytes.resize(at(index) + needed, at(index) + width, 0);
    }
    setWidth(needed);
  }

  private void widen(int wider) {
    for (int index = count - 1; index >= 0; index--) {
      int end = at(index) + width;
      bytes.resize(end, end, wider - width);
      Arrays.fill(bytes.data, end, end + wider - width, (byte) 0);
    }
    setWidth(wider);
  }

  private void setWidth(int keyBytes) {
    bytes.data[0] = (byte) ((isInner ? INNER : 0) | (keyBytes >> Byte.SIZE));
    bytes.data[1] = (byte) keyBytes;
    open();
  }

  private int at(int index) {
    return HEADER_BYTES + index * stride;
  }
}

package dev.abreast.view.row;

import dev.abreast.graph.memory.Scale;
import dev.abreast.view.eval.Sizes;
import dev.abreast.view.eval.Tag;
import java.util.Arrays;

/**
 * The bytes of a table, which lie at a place of a {@link Shelf} and are all of its state. They are
 * some facts, each column's <b>form</b>, rows of one length, some buckets, and room for packed
 * values. A form is a tag, a width of 0 to 8 bytes, and where the column ends in a row. A column
 * whose values differ in their tags keeps one more byte in each row.
 *
 * <p>A number is read as the high bytes of the long that ends where it does. The facts are long
 * enough for that to be within the table.
 */
abstract class Cells {
  // The facts. Every row in use is below the limit.
  static final int SIZE = 0;
  static final int LIMIT = 1;
  static final int LAST_REMOVED = 2;
  private static final int CAPACITY = 3;

  // Of the packed values: their room, how much of that has been written, and how much is in use.
  static final int ROOM = 4;
  static final int WRITTEN = 5;
  static final int USED = 6;

  /** A table with room for no more rows has no buckets. */
  static final int FEW = Scale.of(8, 1);

  private static final int FACTS = 7;

  /** In place of a column's tag: each row has its own, just before its bits. */
  private static final int MIXED = 15;

  private static final int FIELD = 15;
  private static final int WIDTH_SHIFT = 4;
  private static final int END_SHIFT = 8;
  private static final int ARRAY_BYTES = 16;
  private static final byte[] NO_DATA = new byte[FACTS * Integer.BYTES];

  final Shelf shelf;
  final int place;

  /** At least 2. */
  final int columns;

  byte[] data = NO_DATA;
  private int base;
  private int firstRow;
  private int rowBytes;
  private int capacity;

  Cells(Shelf shelf, int place, int columns) {
    this.shelf = shelf;
    this.place = place;
    this.columns = columns;
    byte[] array = place == Shelf.NOWHERE ? null : shelf.arrayOf(place);
    if (array != null) {
      point(array, shelf.startOf(place));
    }
  }

  /** The form, without its end, of a column that holds just this value. */
  static int formOf(byte tag, long bits) {
    return tag | (widthOf(turned(tag, bits)) << WIDTH_SHIFT);
  }

  final int capacity() {
    return capacity;
  }

  final int rowBytes() {
    return rowBytes;
  }

  final int fact(int fact) {
    return (int) Packer.INTS.get(data, base + fact * Integer.BYTES);
  }

  final void setFact(int fact, int value) {
    Packer.INTS.set(data, base + fact * Integer.BYTES, value);
  }

  /** A cell of a column that holds only integers, or the bits of an object's cell. */
  final long number(int row, int column) {
    return read(data, start(row), form(column));
  }

  final byte tagAt(int row, int column) {
    return tagOf(data, start(row), form(column));
  }

  final long bitsAt(int row, int column, byte tag) {
    return turned(tag, number(row, column));
  }

  /** Whether a cell holds this value, which is no object. */
  final boolean holds(int row, int column, byte tag, long bits) {
    int form = form(column);
    int start = start(row);
    return read(data, start, form) == turned(tag, bits) && tagOf(data, start, form) == tag;
  }

  final boolean mayHoldObjects(int column) {
    return (form(column) & FIELD) == Tag.OBJECT || (form(column) & FIELD) == MIXED;
  }

  /** Widens the column if the value doesn't fit. */
  final void setCell(int row, int column, byte tag, long bits) {
    long number = turned(tag, bits);
    int form = form(column);
    if (!fits(form, number) || ((form & FIELD) != tag && (form & FIELD) != MIXED)) {
      form = widen(column, formOf(tag, bits));
    }
    writeCell(data, start(row), form, tag, number);
  }

  /** The same for a column that holds only integers. */
  final void setNumber(int row, int column, long number) {
    int form = form(column);
    if (!fits(form, number)) {
      form = widen(column, formOf(Tag.INTEGER, number));
    }
    write(data, start(row), form, number);
  }

  final void zero(int row) {
    Arrays.fill(data, start(row), start(row + 1), (byte) 0);
  }

  /** One of the numbers after the last row, which are as wide as the first column. */
  final int bucket(int index) {
    int form = form(0);
    return (int) read(data, start(capacity) + index * width(form), form);
  }

  final void setBucket(int index, int number) {
    int form = form(0);
    write(data, start(capacity) + index * width(form), form, number);
  }

  /** Where the room for packed values starts in {@link #data}. */
  final int roomStart() {
    return start(capacity) + bucketBytes(capacity, form(0));
  }

  /** Counts one row more or fewer. A table with none counts as nothing. */
  final void countRow(int change) {
    int size = fact(SIZE);
    setFact(SIZE, size + change);
    shelf.rowBytes += (long) change * rowBytes;
    if (size == 0 || size + change == 0) {
      shelf.arrayBytes += change * arrayBytes();
    }
  }

  /** Gives a table that has no bytes room for one row. */
  final void create(int[] forms, int room) {
    int end = 0;
    for (int column = 0; column < columns; column++) {
      end += cellBytes(forms[column]);
      forms[column] |= end << END_SHIFT;
    }
    byte[] fresh = new byte[(FACTS + columns) * Integer.BYTES + end + room];
    Packer.INTS.set(fresh, CAPACITY * Integer.BYTES, 1);
    Packer.INTS.set(fresh, ROOM * Integer.BYTES, room);
    for (int column = 0; column < columns; column++) {
      Packer.INTS.set(fresh, (FACTS + column) * Integer.BYTES, forms[column]);
    }
    moveTo(fresh);
  }

  /**
   * Moves to a new array. If the capacity changes, the buckets are left empty.
   *
   * @param wanted a form whose values one column has to hold from now on, besides its own
   * @param room for packed values, of which all that has been written is kept
   */
  final void reshape(int column, int wanted, int newCapacity, int room) {
    int old = form(column);
    int form =
        ((old & FIELD) == (wanted & FIELD) ? old & FIELD : MIXED)
            | (Math.max(width(old), width(wanted)) << WIDTH_SHIFT);
    int more = cellBytes(form) - cellBytes(old);
    form |= (end(old) + more) << END_SHIFT;
    int header = firstRow - base;
    int rowsEnd = Math.toIntExact(header + (long) newCapacity * (rowBytes + more));
    int bucketBytes = bucketBytes(newCapacity, column == 0 ? form : form(0));
    byte[] fresh = new byte[Math.toIntExact((long) rowsEnd + bucketBytes + room)];
    System.arraycopy(data, base, fresh, 0, header + (more == 0 ? fact(LIMIT) * rowBytes : 0));
    Packer.INTS.set(fresh, CAPACITY * Integer.BYTES, newCapacity);
    Packer.INTS.set(fresh, ROOM * Integer.BYTES, room);
    if (more != 0) {
      copyWider(fresh, column, form, more);
    }
    if (newCapacity == capacity) {
      System.arraycopy(data, start(capacity), fresh, rowsEnd, bucketBytes);
    }
    System.arraycopy(data, roomStart(), fresh, rowsEnd + bucketBytes, fact(WRITTEN));
    long oldBytes = arrayBytes();
    moveTo(fresh);
    shelf.rowBytes += (long) more * fact(SIZE);
    shelf.arrayBytes += fact(SIZE) == 0 ? 0 : arrayBytes() - oldBytes;
  }

  /** Lets go of all its bytes. */
  final void drop() {
    shelf.rowBytes -= (long) rowBytes * fact(SIZE) + fact(USED);
    shelf.arrayBytes -= fact(SIZE) == 0 ? 0 : arrayBytes();
    data = NO_DATA;
    base = 0;
    rowBytes = 0;
    capacity = 0;
    if (place != Shelf.NOWHERE) {
      shelf.put(place, null);
    }
  }

  private int widen(int column, int wanted) {
    reshape(column, wanted, capacity, fact(ROOM));
    return form(column);
  }

  /** Copies the forms and the rows, with one column so many bytes wider. */
  private void copyWider(byte[] target, int column, int form, int more) {
    for (int later = column; later < columns; later++) {
      int moved = later == column ? form : form(later) + (more << END_SHIFT);
      Packer.INTS.set(target, (FACTS + later) * Integer.BYTES, moved);
    }
    int old = form(column);
    int rows = fact(LIMIT);
    int copied = firstRow;
    for (int row = 0; row <= rows; row++) {
      int shift = row * more - base;
      int upTo = row == rows ? start(row) : start(row) + end(old) - cellBytes(old);
      System.arraycopy(data, copied, target, copied + shift, upTo - copied);
      if (row < rows) {
        writeCell(target, start(row) + shift, form, tagAt(row, column), number(row, column));
      }
      copied = upTo + cellBytes(old);
    }
  }

  private void moveTo(byte[] fresh) {
    point(fresh, 0);
    if (place != Shelf.NOWHERE) {
      shelf.put(place, fresh);
    }
  }

  private void point(byte[] array, int start) {
    data = array;
    base = start;
    firstRow = start + (FACTS + columns) * Integer.BYTES;
    rowBytes = end(form(columns - 1));
    capacity = fact(CAPACITY);
  }

  private long arrayBytes() {
    return ARRAY_BYTES + Sizes.ofBytes((long) roomStart() + fact(ROOM) - base);
  }

  private int form(int column) {
    return (int) Packer.INTS.get(data, base + (FACTS + column) * Integer.BYTES);
  }

  private int start(int row) {
    return firstRow + row * rowBytes;
  }

  private static int bucketBytes(int capacity, int firstForm) {
    return capacity > FEW ? Math.multiplyExact(capacity, width(firstForm)) : 0;
  }

  /** How many bytes a signed number needs. */
  private static int widthOf(long number) {
    return number == 0
        ? 0
        : ((Long.SIZE - Long.numberOfLeadingZeros(number ^ (number >> 63))) >> 3) + 1;
  }

  private static boolean fits(int form, long number) {
    return widthOf(number) <= width(form);
  }

  /** Short texts and round floats end in zeros, which a narrow column can drop only in front. */
  private static long turned(byte tag, long bits) {
    return tag == Tag.TEXT || tag == Tag.FLOAT ? Long.reverseBytes(bits) : bits;
  }

  private static int width(int form) {
    return (form >>> WIDTH_SHIFT) & FIELD;
  }

  private static int cellBytes(int form) {
    return width(form) + ((form & FIELD) == MIXED ? 1 : 0);
  }

  private static int end(int form) {
    return form >>> END_SHIFT;
  }

  private static byte tagOf(byte[] data, int start, int form) {
    int tag = form & FIELD;
    return tag == MIXED ? data[start + end(form) - width(form) - 1] : (byte) tag;
  }

  private static void writeCell(byte[] data, int start, int form, byte tag, long number) {
    write(data, start, form, number);
    if ((form & FIELD) == MIXED) {
      data[start + end(form) - width(form) - 1] = tag;
    }
  }

  private static long read(byte[] data, int start, int form) {
    long word = (long) Packer.LONGS.get(data, start + end(form) - Long.BYTES);
    int lacking = -Byte.SIZE * width(form);
    // The sign is a mask that makes 0 of a column with no bytes, and costs no branch.
    return (word >> lacking) & (lacking >> 31);
  }

  private static void write(byte[] data, int start, int form, long number) {
    if (width(form) != 0) {
      int at = start + end(form) - Long.BYTES;
      int shift = Long.SIZE - Byte.SIZE * width(form);
      long before = (long) Packer.LONGS.get(data, at) & ((1L << shift) - 1);
      Packer.LONGS.set(data, at, before | (number << shift));
    }
  }
}

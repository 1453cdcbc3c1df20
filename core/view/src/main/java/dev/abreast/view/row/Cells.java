package dev.abreast.view.row;

import dev.abreast.view.eval.Sizes;
import dev.abreast.view.eval.Tag;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Rows of one length in one array, behind a header that gives each column's <b>form</b>: its tag,
 * its width of 0 to 8 bytes, and where it ends in a row. A column whose values differ in their tags
 * keeps one more byte in each row.
 *
 * <p>A number is read as the high bytes of the long that ends where it does. The header is long
 * enough for that to be within the array.
 */
abstract class Cells {
  /** In place of a column's tag: each row has its own, just before its bits. */
  private static final int MIXED = 15;

  private static final int FIELD = 15;
  private static final int WIDTH_SHIFT = 4;
  private static final int END_SHIFT = 8;
  private static final int ARRAY_BYTES = 16;
  private static final byte[] NO_DATA = {};

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  /** At least 2. */
  final int columns;

  private byte[] data = NO_DATA;
  private int rowBytes;
  private int capacity;

  Cells(int columns) {
    this.columns = columns;
  }

  /** The form, without its place, of a column that holds just this value. */
  static int formOf(byte tag, long bits) {
    return tag | (widthOf(turned(tag, bits)) << WIDTH_SHIFT);
  }

  /** The narrowest form that holds all that either does. */
  static int widerForm(int one, int other) {
    int tag = (one & FIELD) == (other & FIELD) ? one & FIELD : MIXED;
    return tag | (Math.max(width(one), width(other)) << WIDTH_SHIFT);
  }

  /** How many bytes a signed number needs. */
  static int widthOf(long number) {
    return number == 0
        ? 0
        : (Long.SIZE - Long.numberOfLeadingZeros(number ^ (number >> 63))) / Byte.SIZE + 1;
  }

  final int capacity() {
    return capacity;
  }

  final int rowBytes() {
    return rowBytes;
  }

  final int form(int column) {
    return (int) INTS.get(data, column * Integer.BYTES);
  }

  final boolean fits(int column, byte tag, long bits) {
    int form = form(column);
    return ((form & FIELD) == tag || (form & FIELD) == MIXED)
        && widthOf(turned(tag, bits)) <= width(form);
  }

  /** A cell of a column that holds only integers. */
  final long number(int row, int column) {
    int form = form(column);
    return read(data, start(row) + end(form), width(form));
  }

  /** The same, for a number that fits. */
  final void setNumber(int row, int column, long number) {
    int form = form(column);
    write(data, start(row) + end(form), width(form), number);
  }

  final byte tagAt(int row, int column) {
    return tagOf(data, start(row), form(column));
  }

  final long bitsAt(int row, int column, byte tag) {
    return turned(tag, number(row, column));
  }

  /** Takes a value that fits. */
  final void setCell(int row, int column, byte tag, long bits) {
    writeCell(data, start(row), form(column), tag, turned(tag, bits));
  }

  /** One of the numbers after the last row, which are as wide as the first column. */
  final int extra(int index) {
    int width = width(form(0));
    return (int) read(data, start(capacity) + (index + 1) * width, width);
  }

  final void setExtra(int index, int number) {
    int width = width(form(0));
    write(data, start(capacity) + (index + 1) * width, width, number);
  }

  /**
   * Moves the first so many rows into a new array, with columns at least as wide as they were.
   *
   * @param extras how many numbers follow the rows. If the capacity stays, so do they
   */
  final void reshape(int[] forms, int rows, int newCapacity, int extras) {
    int header = columns * Integer.BYTES;
    int newRowBytes = 0;
    for (int column = 0; column < columns; column++) {
      newRowBytes += width(forms[column]) + ((forms[column] & FIELD) == MIXED ? 1 : 0);
      forms[column] = (forms[column] & ((1 << END_SHIFT) - 1)) | (newRowBytes << END_SHIFT);
    }
    int extraBytes = Math.multiplyExact(extras, width(forms[0]));
    byte[] fresh =
        new byte[Math.toIntExact(header + (long) newCapacity * newRowBytes + extraBytes)];
    for (int column = 0; column < columns; column++) {
      INTS.set(fresh, column * Integer.BYTES, forms[column]);
    }
    if (newRowBytes == rowBytes) {
      System.arraycopy(data, header, fresh, header, rows * rowBytes);
    } else {
      for (int row = 0; row < rows; row++) {
        copyRow(row, fresh, header + row * newRowBytes, forms);
      }
    }
    if (newCapacity == capacity) {
      System.arraycopy(data, start(capacity), fresh, fresh.length - extraBytes, extraBytes);
    }
    data = fresh;
    rowBytes = newRowBytes;
    capacity = newCapacity;
  }

  /** Lets go of all rows and forms. */
  final void drop() {
    data = NO_DATA;
    rowBytes = 0;
    capacity = 0;
  }

  /** The heap that its array takes. */
  final long arrayBytes() {
    return ARRAY_BYTES + Sizes.ofBytes(data.length);
  }

  private void copyRow(int row, byte[] target, int at, int[] forms) {
    for (int column = 0; column < columns; column++) {
      writeCell(target, at, forms[column], tagAt(row, column), number(row, column));
    }
  }

  private int start(int row) {
    return columns * Integer.BYTES + row * rowBytes;
  }

  /** Short texts and round floats end in zeros, which a narrow column can drop only in front. */
  private static long turned(byte tag, long bits) {
    return tag == Tag.TEXT || tag == Tag.FLOAT ? Long.reverseBytes(bits) : bits;
  }

  private static int width(int form) {
    return (form >>> WIDTH_SHIFT) & FIELD;
  }

  private static int end(int form) {
    return form >>> END_SHIFT;
  }

  private static byte tagOf(byte[] data, int start, int form) {
    int tag = form & FIELD;
    return tag == MIXED ? data[start + end(form) - width(form) - 1] : (byte) tag;
  }

  private static void writeCell(byte[] data, int start, int form, byte tag, long number) {
    write(data, start + end(form), width(form), number);
    if ((form & FIELD) == MIXED) {
      data[start + end(form) - width(form) - 1] = tag;
    }
  }

  private static long read(byte[] data, int end, int width) {
    long word = (long) LONGS.get(data, end - Long.BYTES);
    return width == 0 ? 0 : word >> (Long.SIZE - Byte.SIZE * width);
  }

  private static void write(byte[] data, int end, int width, long number) {
    if (width != 0) {
      int shift = Long.SIZE - Byte.SIZE * width;
      long before = (long) LONGS.get(data, end - Long.BYTES) & ((1L << shift) - 1);
      LONGS.set(data, end - Long.BYTES, before | (number << shift));
    }
  }
}

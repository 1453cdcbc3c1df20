package dev.abreast.graph;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable buffer: writes append at {@link #length}, and reads advance {@link #at}. */
final class Bytes {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_VARINT_BYTES = 10;

  byte[] data;
  int length;
  int at;

  Bytes() {
    this(64);
  }

  Bytes(int capacity) {
    data = new byte[capacity];
  }

  /** Reads from {@code bytes}, without copying them. */
  Bytes wrap(byte[] bytes) {
    data = bytes;
    length = bytes.length;
    at = 0;
    return this;
  }

  Bytes clear() {
    length = 0;
    at = 0;
    return this;
  }

  Bytes seek(int offset) {
    at = offset;
    return this;
  }

  boolean hasMore() {
    return at < length;
  }

  /** Appends room for {@code count} bytes, and returns where it starts. */
  int extend(int count) {
    reserve(count);
    length += count;
    return length - count;
  }

  private void reserve(int count) {
    if (length + count > data.length) {
      data = Arrays.copyOf(data, Math.max(length + count, data.length + (data.length >> 1)));
    }
  }

  /** Makes {@code [from, to)} take {@code count} bytes, moving what follows. */
  void resize(int from, int to, int count) {
    int growth = count - (to - from);
    if (growth != 0) {
      reserve(growth);
      System.arraycopy(data, to, data, to + growth, length - to);
      length += growth;
    }
  }

  /** Puts all of {@code source} in place of {@code [from, to)}. */
  void replace(int from, int to, Bytes source) {
    resize(from, to, source.length);
    System.arraycopy(source.data, 0, data, from, source.length);
  }

  Bytes write(byte[] source, int from, int to) {
    int start = extend(to - from);
    System.arraycopy(source, from, data, start, to - from);
    return this;
  }

  Bytes write(Bytes source) {
    return write(source.data, 0, source.length);
  }

  Bytes writeByte(int value) {
    reserve(1);
    data[length++] = (byte) value;
    return this;
  }

  Bytes writeInt(int value) {
    setInt(extend(Integer.BYTES), value);
    return this;
  }

  Bytes writeLong(long value) {
    setLong(extend(Long.BYTES), value);
    return this;
  }

  /** Seven bits to a byte, low bits first. */
  Bytes writeVarint(long value) {
    reserve(MAX_VARINT_BYTES);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      data[length++] = (byte) (rest | 0x80);
    }
    data[length++] = (byte) rest;
    return this;
  }

  /** Writes the length, and then the bytes. */
  Bytes writeSized(byte[] bytes) {
    return writeVarint(bytes.length).write(bytes, 0, bytes.length);
  }

  int readByte() {
    return data[at++] & 0xFF;
  }

  int readInt() {
    at += Integer.BYTES;
    return intAt(at - Integer.BYTES);
  }

  long readLong() {
    at += Long.BYTES;
    return longAt(at - Long.BYTES);
  }

  int readVarint() {
    int first = data[at];
    if (first >= 0) {
      at++;
      return first;
    }
    return (int) readVarlong();
  }

  long readVarlong() {
    long value = 0;
    int offset = at;
    for (int shift = 0; ; shift += 7) {
      byte next = data[offset++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        at = offset;
        return value;
      }
    }
  }

  /** Passes over what {@link #writeSized} wrote, and returns where its bytes start. */
  int skipSized() {
    int size = readVarint();
    at += size;
    return at - size;
  }

  String readString() {
    int start = skipSized();
    return new String(data, start, at - start, UTF_8);
  }

  int intAt(int offset) {
    return (int) INTS.get(data, offset);
  }

  long longAt(int offset) {
    return (long) LONGS.get(data, offset);
  }

  void setInt(int offset, int value) {
    INTS.set(data, offset, value);
  }

  void setLong(int offset, long value) {
    LONGS.set(data, offset, value);
  }

  long hash() {
    return Hashes.of(data, 0, length);
  }

  byte[] toArray() {
    return Arrays.copyOf(data, length);
  }
}

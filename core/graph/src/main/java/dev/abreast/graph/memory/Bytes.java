package dev.abreast.graph.memory;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A reusable buffer: writes append at {@link #length}, and reads advance {@link #at}. */
public final class Bytes {
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MAX_VARINT_BYTES = 10;
  private static final int MOST_KEPT_BYTES = 1 << 20;

  public byte[] data;
  public int length;
  public int at;

  public Bytes() {
    this(64);
  }

  public Bytes(int capacity) {
    data = new byte[capacity];
  }

  /** Reads from {@code bytes}, without copying them. */
  public Bytes wrap(byte[] bytes) {
    data = bytes;
    length = bytes.length;
    at = 0;
    return this;
  }

  public Bytes clear() {
    length = 0;
    at = 0;
    return this;
  }

  /** Ends a use. If that has made the buffer large, it is emptied and gives the room back. */
  public void release() {
    if (data.length > MOST_KEPT_BYTES) {
      wrap(new byte[0]);
    }
  }

  public Bytes seek(int offset) {
    at = offset;
    return this;
  }

  public boolean hasMore() {
    return at < length;
  }

  /** Appends room for {@code count} bytes, and returns where it starts. */
  public int extend(int count) {
    reserve(count);
    length += count;
    return length - count;
  }

  private void reserve(int count) {
    int needed = length + count;
    if (needed > data.length) {
      // A long value is often followed by a few bytes, which should not make it grow by half.
      data =
          Arrays.copyOf(data, Math.max(needed + (needed >> 6), data.length + (data.length >> 1)));
    }
  }

  /** Makes {@code [from, to)} take {@code count} bytes, moving what follows. */
  public void resize(int from, int to, int count) {
    int growth = count - (to - from);
    if (growth != 0) {
      reserve(growth);
      System.arraycopy(data, to, data, to + growth, length - to);
      length += growth;
    }
  }

  /** Puts all of {@code source} in place of {@code [from, to)}. */
  public void replace(int from, int to, Bytes source) {
    resize(from, to, source.length);
    System.arraycopy(source.data, 0, data, from, source.length);
  }

  public Bytes write(byte[] source, int from, int to) {
    int start = extend(to - from);
    System.arraycopy(source, from, data, start, to - from);
    return this;
  }

  public Bytes write(Bytes source) {
    return write(source.data, 0, source.length);
  }

  public Bytes writeByte(int value) {
    reserve(1);
    data[length++] = (byte) value;
    return this;
  }

  public Bytes writeInt(int value) {
    setInt(extend(Integer.BYTES), value);
    return this;
  }

  public Bytes writeLong(long value) {
    setLong(extend(Long.BYTES), value);
    return this;
  }

  /** Seven bits to a byte, low bits first. */
  public Bytes writeVarint(long value) {
    reserve(MAX_VARINT_BYTES);
    long rest = value;
    for (; (rest & ~0x7FL) != 0; rest >>>= 7) {
      data[length++] = (byte) (rest | 0x80);
    }
    data[length++] = (byte) rest;
    return this;
  }

  /** Writes the length, and then the bytes. */
  public Bytes writeSized(byte[] bytes) {
    return writeVarint(bytes.length).write(bytes, 0, bytes.length);
  }

  public int readByte() {
    return data[at++] & 0xFF;
  }

  public int readInt() {
    at += Integer.BYTES;
    return intAt(at - Integer.BYTES);
  }

  public long readLong() {
    at += Long.BYTES;
    return longAt(at - Long.BYTES);
  }

  public int readVarint() {
    int first = data[at];
    if (first >= 0) {
      at++;
      return first;
    }
    return (int) readVarlong();
  }

  public long readVarlong() {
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
  public int skipSized() {
    int size = readVarint();
    at += size;
    return at - size;
  }

  public String readString() {
    int start = skipSized();
    return new String(data, start, at - start, UTF_8);
  }

  public int intAt(int offset) {
    return (int) INTS.get(data, offset);
  }

  public long longAt(int offset) {
    return (long) LONGS.get(data, offset);
  }

  public void setInt(int offset, int value) {
    INTS.set(data, offset, value);
  }

  public void setLong(int offset, long value) {
    LONGS.set(data, offset, value);
  }

  public long hash() {
    return Hashes.of(data, 0, length);
  }

  public byte[] toArray() {
    return Arrays.copyOf(data, length);
  }
}

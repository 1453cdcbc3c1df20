package dev.abreast.graph.layout;

import dev.abreast.graph.ValueSink;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.CompoundType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How ids and property values are stored: a tag of three bits, and a payload that it explains. */
public final class Values {
  public static final int TAG_BITS = 3;
  public static final int TAG_MASK = (1 << TAG_BITS) - 1;

  public static final int NULL = 0;
  public static final int FALSE = 1;
  public static final int TRUE = 2;

  /** A zigzag varint. */
  public static final int INTEGER = 3;

  public static final int DOUBLE = 4;

  /** The length in bytes, and UTF-8. */
  public static final int STRING = 5;

  /** The length in bytes, and a tag and a payload for each element. */
  public static final int LIST = 6;

  /**
   * A point or a temporal value: as a list of its {@linkplain CompoundType#parts parts}, of which
   * the first tells its type. It needs the second feature level.
   */
  public static final int COMPOUND = 7;

  private Values() {}

  public static void writeInteger(long value, Bytes out) {
    out.writeVarint(value << 1 ^ value >> 63);
  }

  public static long readInteger(Bytes in) {
    long zigzag = in.readVarlong();
    return zigzag >>> 1 ^ -(zigzag & 1);
  }

  public static void writeDouble(double value, Bytes out) {
    out.writeLong(Double.doubleToLongBits(value));
  }

  public static double readDouble(Bytes in) {
    return Double.longBitsToDouble(in.readLong());
  }

  /** Reads the payload of any tag but {@link #NULL}. */
  public static Object read(int tag, Bytes in) {
    return switch (tag) {
      case FALSE -> false;
      case TRUE -> true;
      case INTEGER -> Long.valueOf(readInteger(in));
      case DOUBLE -> Double.valueOf(readDouble(in));
      case STRING -> in.readString();
      case LIST -> readList(in);
      case COMPOUND -> CompoundType.fromParts(readList(in));
      default -> throw unknown(tag);
    };
  }

  /** The same for any tag, into a slot. */
  public static void read(int tag, Bytes in, ValueSink sink, int slot) {
    switch (tag) {
      case NULL -> sink.set(slot, null);
      case INTEGER -> sink.setInteger(slot, readInteger(in));
      case DOUBLE -> sink.setFloat(slot, readDouble(in));
      case STRING -> {
        int from = in.skipSized();
        sink.setUtf8(slot, in.data, from, in.at);
      }
      default -> sink.set(slot, read(tag, in));
    }
  }

  private static List<Object> readList(Bytes in) {
    int length = in.readVarint();
    int end = in.at + length;
    PackedList packed = PackedList.read(in, end);
    if (packed != null) {
      return packed;
    }
    List<Object> list = new ArrayList<>();
    while (in.at < end) {
      list.add(read(in.readByte(), in));
    }
    return Collections.unmodifiableList(list);
  }

  public static void skip(int tag, Bytes in) {
    switch (tag) {
      case INTEGER -> in.readVarlong();
      case DOUBLE -> in.at += Double.BYTES;
      case STRING, LIST, COMPOUND -> in.skipSized();
      case NULL, FALSE, TRUE -> {}
      default -> throw unknown(tag);
    }
  }

  private static BrokenInvariant unknown(int tag) {
    return new BrokenInvariant("no value has the tag " + tag);
  }

  /** Whether UTF-8 can hold the text, which it can't if that has half of a surrogate pair. */
  public static boolean isWellFormed(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(i))) {
          return false;
        }
        i++;
      }
    }
    return true;
  }

  /** Equality as in Cypher, where 5 equals 5.0 and NaN equals nothing. */
  public static boolean equal(Object stored, @Nullable Object other) {
    if (other instanceof LongValue known) {
      return known.isEqualTo(stored);
    }
    return switch (stored) {
      case Long integer when other instanceof Double real -> equal(integer, real.doubleValue());
      case Double real when other instanceof Long integer -> equal(integer, real.doubleValue());
      case Double real -> other instanceof Double second && real.doubleValue() == second;
      case List<?> list -> other instanceof List<?> second && equal(list, second);
      default -> stored instanceof LongValue known ? known.isEqualTo(other) : stored.equals(other);
    };
  }

  private static boolean equal(Long integer, double real) {
    return real < 0x1p63 && integer == (long) real && real == integer.doubleValue();
  }

  private static boolean equal(List<?> stored, List<?> other) {
    for (int i = 0; i < stored.size() && i < other.size(); i++) {
      if (!equal(stored.get(i), other.get(i))) {
        return false;
      }
    }
    return stored.size() == other.size();
  }
}

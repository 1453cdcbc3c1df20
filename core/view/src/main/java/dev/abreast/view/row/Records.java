package dev.abreast.view.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Order;
import dev.abreast.model.CompoundType;
import dev.abreast.model.Ranks;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.ShortText;
import dev.abreast.view.eval.Tag;
import dev.abreast.view.eval.VertexRef;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads the records that a {@link Packer} wrote, each given by an array and where it starts. */
final class Records {
  /** By tag: the length of a value, or 0 if its payload tells. */
  private static final byte[] LENGTHS = lengths();

  private Records() {}

  private static byte[] lengths() {
    byte[] lengths = new byte[1 << Byte.SIZE];
    Arrays.fill(lengths, Packer.NULL, Packer.DOUBLE, (byte) 1);
    Arrays.fill(lengths, Packer.SMALL_INTEGER, lengths.length, (byte) 1);
    lengths[Packer.DOUBLE] = 1 + Long.BYTES;
    for (int size = 1; size <= Long.BYTES; size++) {
      lengths[Packer.HANDLE + Math.min(size, Integer.BYTES)] =
          (byte) (1 + Math.min(size, Integer.BYTES));
      lengths[Packer.INTEGER + size] = (byte) (1 + size);
    }
    return lengths;
  }

  static boolean isBoxed(byte[] data, int record) {
    return header(data, record) == Packer.BOXED;
  }

  static long weight(byte[] data, int record) {
    return data[record] < 0 ? integer(data, record + 1) : 1;
  }

  /** The values of a packed row. */
  static @Nullable Object[] values(byte[] data, int record) {
    return values(data, body(data, record), header(data, record) - Packer.PACKED);
  }

  /** The {@link Ranks rank} of a row's first value. */
  static long rank(byte[] data, int record) {
    if (header(data, record) == Packer.PACKED) {
      return 0;
    }
    int at = body(data, record);
    return isBoxed(data, record) ? integer(data, at) : rankOfValue(data, at);
  }

  static long rankOfValue(byte[] data, int at) {
    int tag = data[at] & 0xFF;
    if (tag > Packer.INTEGER) {
      return Ranks.ofInteger(integer(data, at));
    }
    if (tag == Packer.LATIN_STRING) {
      long start = ShortText.of(data, at + 2, at + 2 + Math.min(size(data, at), Long.BYTES));
      return start == ShortText.NONE ? Ranks.of(value(data, at)) : ShortText.rank(start);
    }
    return switch (tag) {
      case Packer.DOUBLE -> Ranks.ofNumber(real(data, at));
      case Packer.VERTEX, Packer.LIST, Packer.MAP -> Ranks.of(List.of());
      default -> Ranks.of(value(data, at));
    };
  }

  /** Where one of a packed row's values starts. */
  static int seek(byte[] data, int record, int position) {
    return endOfAll(data, body(data, record), position);
  }

  static int endOfRow(byte[] data, int record) {
    return seek(data, record, isBoxed(data, record) ? 2 : header(data, record) - Packer.PACKED);
  }

  /** Puts the value that starts here into a slot. */
  static void load(byte[] data, int at, Registers target, int slot) {
    int tag = data[at] & 0xFF;
    if (tag > Packer.INTEGER) {
      target.setInteger(slot, integer(data, at));
    } else if (tag > Packer.HANDLE) {
      target.setHandle(slot, (int) number(data, at, tag - Packer.HANDLE));
    } else if (tag == Packer.DOUBLE) {
      target.setFloat(slot, real(data, at));
    } else {
      long text =
          tag == Packer.LATIN_STRING ? ShortText.of(data, at + 2, end(data, at)) : ShortText.NONE;
      if (text != ShortText.NONE) {
        target.setBits(slot, Tag.TEXT, text);
      } else {
        target.set(slot, value(data, at));
      }
    }
  }

  /** Compares two values as an order does, and unpacks only those that differ and are rare. */
  static int compare(Order order, byte[] left, int a, byte[] right, int b) {
    int tag = left[a] & 0xFF;
    int otherTag = right[b] & 0xFF;
    int ascending;
    if (tag > Packer.INTEGER && otherTag > Packer.INTEGER) {
      ascending = Long.compare(integer(left, a), integer(right, b));
    } else if (tag == Packer.DOUBLE && otherTag == tag) {
      // Only the total order tells -0.0 from 0.0, which adding 0.0 makes of it.
      double zero = order.isTotal() ? -0.0 : 0.0;
      ascending = Double.compare(real(left, a) + zero, real(right, b) + zero);
    } else if (tag == Packer.LATIN_STRING && otherTag == tag) {
      ascending = compareStrings(left, a, right, b);
    } else if (tag == Packer.VERTEX && otherTag == tag) {
      int label = end(left, a + 1);
      int otherLabel = end(right, b + 1);
      int byLabel = compare(order, left, label, right, otherLabel);
      return byLabel != 0
          ? byLabel
          : compare(order, left, end(left, label), right, end(right, otherLabel));
    } else {
      if (Arrays.equals(left, a, end(left, a), right, b, end(right, b))) {
        return 0;
      }
      ascending = tag == otherTag ? Sequences.compare(tag, left, a, right, b) : 0;
      if (ascending == 0) {
        return order.compare(value(left, a), value(right, b));
      }
    }
    return order.descends() ? -ascending : ascending;
  }

  /** Most strings are short, or differ early. So a loop is quicker than the library's call. */
  private static int compareStrings(byte[] left, int a, byte[] right, int b) {
    int shared = Math.min(size(left, a), size(right, b));
    for (int i = 2; i < 2 + shared; i++) {
      if (left[a + i] != right[b + i]) {
        return Byte.compareUnsigned(left[a + i], right[b + i]);
      }
    }
    return size(left, a) - size(right, b);
  }

  /** What the values of a leaf's boxed row take. */
  static long boxBytes(byte[] data, int record) {
    return integer(data, end(data, body(data, record)));
  }

  static int header(byte[] data, int record) {
    return data[record] & (Packer.WEIGHTED - 1);
  }

  static int body(byte[] data, int record) {
    return data[record] < 0 ? end(data, record + 1) : record + 1;
  }

  private static @Nullable Object[] values(byte[] data, int first, int count) {
    @Nullable Object[] values = new Object[count];
    for (int i = 0, at = first; i < count; i++, at = end(data, at)) {
      values[i] = value(data, at);
    }
    return values;
  }

  static @Nullable Object value(byte[] data, int at) {
    int tag = data[at] & 0xFF;
    if (tag > Packer.INTEGER) {
      return Long.valueOf(integer(data, at));
    }
    return switch (tag) {
      case Packer.NULL -> null;
      case Packer.FALSE -> false;
      case Packer.TRUE -> true;
      case Packer.DOUBLE -> Double.valueOf(real(data, at));
      case Packer.LATIN_STRING -> new String(data, at + 2, size(data, at), ISO_8859_1);
      case Packer.LIST -> Arrays.asList(values(data, at + 2, size(data, at)));
      case Packer.COMPOUND ->
          CompoundType.fromParts(Arrays.asList(values(data, at + 2, size(data, at))));
      case Packer.VERTEX -> vertex(data, at + 1);
      case Packer.WIDE_STRING -> wideString(data, at);
      case Packer.MAP -> map(data, at);
      case Packer.WHOLE_VERTEX -> wholeVertex(data, at + 1);
      default -> Integer.valueOf((int) number(data, at, tag - Packer.HANDLE));
    };
  }

  /** Where the value that starts here ends. */
  static int end(byte[] data, int at) {
    int tag = data[at] & 0xFF;
    int length = LENGTHS[tag];
    if (length != 0) {
      return at + length;
    }
    return switch (tag) {
      case Packer.LATIN_STRING -> at + 2 + size(data, at);
      case Packer.LIST, Packer.COMPOUND -> endOfAll(data, at + 2, size(data, at));
      case Packer.VERTEX, Packer.WHOLE_VERTEX -> endOfAll(data, at + 1, 3);
      case Packer.WIDE_STRING -> at + 2 + Character.BYTES * size(data, at);
      case Packer.MAP -> endOfAll(data, at + 2, 2 * size(data, at));
      default -> throw new IllegalArgumentException("no value has the tag " + tag);
    };
  }

  static int endOfAll(byte[] data, int first, int count) {
    int at = first;
    for (int i = 0; i < count; i++) {
      at = end(data, at);
    }
    return at;
  }

  /** How many characters, elements or entries a value has. */
  static int size(byte[] data, int at) {
    return data[at + 1] & 0xFF;
  }

  private static String wideString(byte[] data, int at) {
    char[] chars = new char[size(data, at)];
    for (int i = 0; i < chars.length; i++) {
      chars[i] = (char) Packer.CHARS.get(data, at + 2 + Character.BYTES * i);
    }
    return new String(chars);
  }

  private static Map<String, @Nullable Object> map(byte[] data, int at) {
    @Nullable Object[] parts = values(data, at + 2, 2 * size(data, at));
    Map<String, @Nullable Object> map = LinkedHashMap.newLinkedHashMap(parts.length / 2);
    for (int i = 0; i < parts.length; i += 2) {
      map.put((String) requireNonNull(parts[i]), parts[i + 1]);
    }
    return map;
  }

  private static VertexRef vertex(byte[] data, int at) {
    int label = end(data, at);
    Object id = requireNonNull(value(data, end(data, label)));
    return new VertexRef(
        (int) integer(data, at), new VertexId((String) requireNonNull(value(data, label)), id));
  }

  @SuppressWarnings("unchecked") // It was packed from such a map, and no property is null.
  private static Vertex wholeVertex(byte[] data, int at) {
    @Nullable Object[] parts = values(data, at, 3);
    return new Vertex(
        new VertexId((String) requireNonNull(parts[0]), requireNonNull(parts[1])),
        (Map<String, Object>) requireNonNull(parts[2]));
  }

  private static double real(byte[] data, int at) {
    return Double.longBitsToDouble((long) Packer.LONGS.get(data, at + 1));
  }

  static long integer(byte[] data, int at) {
    int tag = data[at] & 0xFF;
    return tag >= Packer.SMALL_INTEGER
        ? tag - Packer.SMALL_INTEGER
        : number(data, at, tag - Packer.INTEGER);
  }

  /** Where it can, it loads the long that ends with the payload, and shifts the rest out. */
  private static long number(byte[] data, int at, int size) {
    int last = at + size;
    if (last >= Long.BYTES) {
      return (long) Packer.LONGS.get(data, last + 1 - Long.BYTES) >> (Long.SIZE - size * Byte.SIZE);
    }
    long value = data[last];
    for (int i = last - 1; i > at; i--) {
      value = (value << Byte.SIZE) | (data[i] & 0xFF);
    }
    return value;
  }
}

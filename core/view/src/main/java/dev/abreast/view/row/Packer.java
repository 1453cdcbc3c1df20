package dev.abreast.view.row;

import dev.abreast.cypher.value.Order;
import dev.abreast.model.CompoundType;
import dev.abreast.model.Vertex;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.ShortText;
import dev.abreast.view.eval.Sizes;
import dev.abreast.view.eval.Tag;
import dev.abreast.view.eval.VertexRef;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Writes one row as a record of bytes: a header, the weight unless that is 1, and a tag and a
 * payload for each value. Rows that are equal get equal records, and no record begins another.
 *
 * <p>A row that is long, or that holds a value with no tag, is <em>boxed</em>: its record has only
 * the weight, its rank and the size of its values, and the collection keeps the values beside it.
 */
final class Packer {
  /**
   * The limit on a row. Past this, packing would save little, and each copy of a leaf would pay.
   */
  static final int MAX_BYTES = 500;

  /** The limit on a value by itself. Many rows may share a longer one by reference. */
  private static final int MAX_VALUE_BYTES = 120;

  static final int MAX_WEIGHT_BYTES = 1 + Long.BYTES;

  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle CHARS =
      MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

  // The header is one of these, perhaps with WEIGHTED. That of a packed row adds its width.
  static final int BOXED = 1;
  static final int PACKED = 2;
  static final int WEIGHTED = 0x80;

  // The tags. Those of numbers add the length of the payload, and the last adds the value itself.
  static final int NULL = 0;
  static final int FALSE = 1;
  static final int TRUE = 2;
  static final int DOUBLE = 3;
  static final int LATIN_STRING = 4;
  static final int LIST = 5;
  static final int VERTEX = 6;
  static final int COMPOUND = 7;

  /** A string with a character outside Latin-1, as two bytes for each. */
  static final int WIDE_STRING = 8;

  /** Each key and its value, in the order in which two maps compare them. */
  static final int MAP = 9;

  /** A vertex as a query returns it: its one label, its id and its properties. */
  static final int WHOLE_VERTEX = 10;

  static final int HANDLE = WHOLE_VERTEX;
  static final int INTEGER = HANDLE + Integer.BYTES;
  static final int SMALL_INTEGER = INTEGER + Long.BYTES + 1;

  private static final int BYTE_VALUES = 256;
  private static final ThreadLocal<Packer> OWN = ThreadLocal.withInitial(Packer::new);

  /** With room for a few numbers past the limit, so that only long values check it first. */
  final byte[] bytes = new byte[MAX_BYTES + 4 * Long.BYTES];

  int length;
  private int limit;

  /** The one object that it holds, if any. A table asks for the same one several times. */
  private @Nullable Object packed;

  private Packer() {}

  /** This thread's packer with one object and no header, or null if that can't be packed. */
  @SuppressWarnings("ReferenceEquality") // An equal object is only packed again.
  static @Nullable Packer ofValue(Object value) {
    Packer packer = OWN.get();
    if (packer.packed != value) {
      packer.length = 0;
      packer.limit = MAX_VALUE_BYTES;
      packer.packed = packer.longValue(value) ? value : null;
    }
    return packer.packed == null ? null : packer;
  }

  /** The same for an object that no other row has, and which may therefore be as long as a row. */
  static @Nullable Packer ofOwnValue(Object value) {
    Packer packer = OWN.get();
    packer.packed = null;
    packer.length = 0;
    packer.limit = MAX_BYTES;
    return packer.longValue(value) ? packer : null;
  }

  /** This thread's packer, which holds the row's record until the thread packs another. */
  static Packer of(Registers row, int[] slots) {
    Packer packer = OWN.get();
    packer.packed = null;
    packer.limit = MAX_BYTES;
    packer.start(PACKED + slots.length);
    boolean fits = PACKED + slots.length < WEIGHTED;
    for (int i = 0; fits && i < slots.length; i++) {
      fits = packer.value(row, slots[i]);
    }
    if (!fits) {
      packer.start(BOXED);
      packer.integer(row.rank(slots[0]));
      packer.integer(Sizes.ofRow(row.values(slots)));
    }
    return packer;
  }

  /** Writes a record with another weight, and returns where that ends. */
  static int copy(byte[] data, int record, long weight, byte[] target, int at) {
    int body = Records.body(data, record);
    int bodyBytes = Records.endOfRow(data, record) - body;
    int header = Records.header(data, record);
    target[at] = (byte) (weight == 1 ? header : header | WEIGHTED);
    int next = weight == 1 ? at + 1 : integer(weight, target, at + 1);
    System.arraycopy(data, body, target, next, bodyBytes);
    return next + bodyBytes;
  }

  boolean isBoxed() {
    return Records.isBoxed(bytes, 0);
  }

  private void integer(long value) {
    length = integer(value, bytes, length);
  }

  /** Returns where it ends, and may write up to seven bytes past that. */
  static int integer(long value, byte[] target, int at) {
    if (value < 0 || value >= BYTE_VALUES - SMALL_INTEGER) {
      return number(INTEGER, value, target, at);
    }
    target[at] = (byte) (SMALL_INTEGER + value);
    return at + 1;
  }

  private boolean value(Registers row, int slot) {
    long bits = row.bits(slot);
    switch (row.tag(slot)) {
      case Tag.INTEGER -> integer(bits);
      case Tag.FLOAT -> real(bits);
      case Tag.HANDLE -> length = number(HANDLE, bits, bytes, length);
      case Tag.NULL -> bytes[length++] = NULL;
      case Tag.BOOLEAN -> bytes[length++] = (byte) (bits != 0 ? TRUE : FALSE);
      case Tag.TEXT -> {
        int size = ShortText.length(bits);
        sized(LATIN_STRING, size);
        LONGS.set(bytes, length, Long.reverseBytes(bits));
        length += size;
      }
      default -> {
        return longValue(row.object(slot));
      }
    }
    return length <= limit;
  }

  private void real(long bits) {
    bytes[length] = DOUBLE;
    LONGS.set(bytes, length + 1, bits);
    length += 1 + Long.BYTES;
  }

  private void start(int header) {
    bytes[0] = (byte) header;
    length = 1;
  }

  @SuppressWarnings("IfChainToSwitch") // A switch on types is a call that isn't always inlined.
  private boolean value(@Nullable Object value) {
    if (value instanceof Long integer) {
      integer(integer);
    } else if (value instanceof Integer handle) {
      length = number(HANDLE, handle, bytes, length);
    } else if (value instanceof Double real) {
      real(Double.doubleToLongBits(real));
    } else if (value == null) {
      bytes[length++] = NULL;
    } else if (value instanceof Boolean truth) {
      bytes[length++] = (byte) (truth ? TRUE : FALSE);
    } else {
      return longValue(value);
    }
    return length <= limit;
  }

  private boolean longValue(Object value) {
    if (value instanceof String text) {
      return string(text);
    }
    if (value instanceof VertexRef vertex) {
      bytes[length++] = VERTEX;
      integer(vertex.vertex());
      return string(vertex.id().label()) && value(vertex.id().id());
    }
    if (value instanceof Vertex vertex && vertex.otherLabels().isEmpty()) {
      bytes[length++] = WHOLE_VERTEX;
      return string(vertex.id().label()) && value(vertex.id().id()) && entries(vertex.properties());
    }
    if (value instanceof List<?> list) {
      return elements(LIST, list);
    }
    if (value instanceof Map<?, ?> map) {
      return entries(map);
    }
    CompoundType type = CompoundType.of(value);
    return type != null && elements(COMPOUND, type.parts(value));
  }

  private boolean elements(int tag, List<?> list) {
    if (!sized(tag, list.size())) {
      return false;
    }
    for (Object element : list) {
      if (!value(element)) {
        return false;
      }
    }
    return true;
  }

  private boolean entries(Map<?, ?> map) {
    if (!sized(MAP, map.size())) {
      return false;
    }
    String[] keys = map.keySet().toArray(new String[0]);
    Arrays.sort(keys, Order::strings);
    for (String key : keys) {
      if (!string(key) || !value(map.get(key))) {
        return false;
      }
    }
    return true;
  }

  private boolean string(String text) {
    if (!sized(LATIN_STRING, text.length())) {
      return false;
    }
    int allChars = 0;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      allChars |= next;
      bytes[length + i] = (byte) next;
    }
    if (allChars >= BYTE_VALUES) {
      return widen(text);
    }
    length += text.length();
    return true;
  }

  /** Writes the string that was begun again, with two bytes for each character. */
  private boolean widen(String text) {
    if (Character.BYTES * text.length() > limit - length) {
      return false;
    }
    bytes[length - 2] = WIDE_STRING;
    for (int i = 0; i < text.length(); i++, length += Character.BYTES) {
      CHARS.set(bytes, length, text.charAt(i));
    }
    return true;
  }

  private boolean sized(int tag, int size) {
    bytes[length++] = (byte) tag;
    bytes[length++] = (byte) size;
    return size < BYTE_VALUES && size <= limit - length;
  }

  /** Returns where it ends, and may write up to seven bytes past that. */
  private static int number(int tag, long value, byte[] target, int at) {
    int size = (Long.SIZE - Long.numberOfLeadingZeros(value ^ (value >> 63))) / Byte.SIZE + 1;
    target[at] = (byte) (tag + size);
    LONGS.set(target, at + 1, value);
    return at + 1 + size;
  }
}

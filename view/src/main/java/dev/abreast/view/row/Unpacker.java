package dev.abreast.view.row;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.Objects.requireNonNull;

import dev.abreast.model.VertexId;
import dev.abreast.view.eval.VertexRef;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Reads one record that a {@link Packer} wrote. */
final class Unpacker {
  final long weight;

  private final byte[] data;
  private final int header;
  private int at;

  Unpacker(byte[] data, int start) {
    this.data = data;
    this.header = data[start] & (Packer.WEIGHTED - 1);
    this.at = start + 1;
    this.weight = data[start] < 0 ? integer() : 1;
  }

  boolean isBoxed() {
    return header == Packer.BOXED;
  }

  /** The values of a packed row. */
  @Nullable Object[] values() {
    return values(header - Packer.PACKED);
  }

  /** The {@link Ranks rank} of a packed row, without an object for a number. */
  long rank() {
    if (header == Packer.PACKED) {
      return 0;
    }
    int tag = data[at] & 0xFF;
    if (tag > Packer.INTEGER) {
      return Ranks.ofNumber((double) integer());
    }
    return tag == Packer.DOUBLE
        ? Ranks.ofNumber(Double.longBitsToDouble((long) Packer.LONGS.get(data, at + 1)))
        : Ranks.of(value());
  }

  long integer() {
    int tag = data[at++] & 0xFF;
    return tag >= Packer.SMALL_INTEGER ? tag - Packer.SMALL_INTEGER : number(tag - Packer.INTEGER);
  }

  private @Nullable Object[] values(int count) {
    @Nullable Object[] values = new Object[count];
    for (int i = 0; i < count; i++) {
      values[i] = value();
    }
    return values;
  }

  private @Nullable Object value() {
    int tag = data[at] & 0xFF;
    if (tag > Packer.INTEGER) {
      return Long.valueOf(integer());
    }
    at++;
    return tag > Packer.HANDLE ? Integer.valueOf((int) number(tag - Packer.HANDLE)) : other(tag);
  }

  private @Nullable Object other(int tag) {
    return switch (tag) {
      case Packer.NULL -> null;
      case Packer.FALSE -> Boolean.FALSE;
      case Packer.TRUE -> Boolean.TRUE;
      case Packer.DOUBLE -> Double.valueOf(Double.longBitsToDouble(number(Long.BYTES)));
      case Packer.LATIN_STRING -> string();
      case Packer.LIST -> Arrays.asList(values(data[at++]));
      case Packer.VERTEX ->
          new VertexRef(
              (int) integer(),
              new VertexId((String) requireNonNull(value()), requireNonNull(value())));
      default -> throw new IllegalStateException("no packed value has the tag " + tag);
    };
  }

  private String string() {
    int size = data[at++];
    at += size;
    return new String(data, at - size, size, ISO_8859_1);
  }

  private long number(int size) {
    at += size;
    if (at >= Long.BYTES) {
      return (long) Packer.LONGS.get(data, at - Long.BYTES) >> (Long.SIZE - size * Byte.SIZE);
    }
    long value = data[at - 1];
    for (int i = 2; i <= size; i++) {
      value = (value << Byte.SIZE) | (data[at - i] & 0xFF);
    }
    return value;
  }
}

package dev.abreast.view.row;

import dev.abreast.view.eval.Registers;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@linkplain Packer record} where it lies, and a weight. One from a tree is good for as long as
 * that tree is. Within this package, one object may be pointed at row after row.
 */
public final class PackedRow {
  private static final byte[] NO_DATA = {};

  byte[] data = NO_DATA;
  int at;

  /** The values of a boxed row. */
  @Nullable Object @Nullable [] box;

  private long weight;

  PackedRow() {}

  /** The row in these slots, until this thread packs another. */
  public static PackedRow of(Registers row, int[] slots) {
    Packer packer = Packer.of(row, slots);
    return new PackedRow().point(packer.bytes, 0, packer.isBoxed() ? row.values(slots) : null);
  }

  PackedRow point(byte[] records, int record, @Nullable Object @Nullable [] values) {
    data = records;
    at = record;
    box = values;
    return this;
  }

  PackedRow weigh(long copies) {
    weight = copies;
    return this;
  }

  /** How many copies there are or, in a difference, how many came. */
  public long weight() {
    return weight;
  }

  /** All its values. The array must not be changed. */
  public @Nullable Object[] values() {
    return box != null ? box : Records.values(data, at);
  }

  public @Nullable Object value(int position) {
    return box != null ? box[position] : Records.value(data, Records.seek(data, at, position));
  }

  /** Puts one value into a slot. */
  public void load(int position, Registers target, int slot) {
    if (box != null) {
      target.set(slot, box[position]);
    } else {
      Records.load(data, Records.seek(data, at, position), target, slot);
    }
  }

  /** Puts its first values into these slots. */
  public void load(Registers target, int[] slots) {
    for (int i = 0, next = Records.body(data, at); i < slots.length; i++) {
      if (box != null) {
        target.set(slots[i], box[i]);
      } else {
        Records.load(data, next, target, slots[i]);
        next = Records.end(data, next);
      }
    }
  }

  /** The {@link Ranks rank} of its first value. */
  public long rank() {
    return Records.rank(data, at);
  }

  /** An equal row that keeps no tree alive, and that no change of one affects. */
  public PackedRow detached() {
    byte[] record = Arrays.copyOfRange(data, at, Records.endOfRow(data, at));
    return new PackedRow().point(record, 0, box).weigh(weight);
  }

  /** Whether one of its values is the same as one of another row. */
  public boolean hasValueOf(int position, PackedRow other, int otherPosition) {
    if (box != null || other.box != null) {
      return Objects.equals(value(position), other.value(otherPosition));
    }
    int own = Records.seek(data, at, position);
    int theirs = Records.seek(other.data, other.at, otherPosition);
    return Arrays.equals(
        data, own, Records.end(data, own), other.data, theirs, Records.end(other.data, theirs));
  }

  boolean hasValuesOf(PackedRow other) {
    if (box != null || other.box != null) {
      return Arrays.equals(box, other.box);
    }
    return Arrays.equals(
        data,
        Records.body(data, at),
        Records.endOfRow(data, at),
        other.data,
        Records.body(other.data, other.at),
        Records.endOfRow(other.data, other.at));
  }
}

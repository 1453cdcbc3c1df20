package dev.abreast.view.eval;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.ValueSink;
import dev.abreast.model.Ranks;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Numbered slots, each with one value: a {@link Tag}, 64 bits and, only if the tag is {@link
 * Tag#OBJECT}, a reference. A value has one form, so two are the same if their tags and bits are,
 * and their references are equal. That tells 1 from 1.0, and 0.0 from -0.0.
 */
public class Registers implements ValueSink {
  private byte[] tags;
  private long[] bits;

  /** A slot with another tag may still have the last object that it held. */
  private @Nullable Object[] objects;

  private boolean hasHadObjects;

  /** All hold null. */
  public Registers(int width) {
    tags = new byte[width];
    bits = new long[width];
    objects = new Object[width];
  }

  public final int width() {
    return tags.length;
  }

  /** Adds slots that hold null, unless it has so many. */
  public final void widenTo(int width) {
    if (width > tags.length) {
      tags = Arrays.copyOf(tags, width);
      bits = Arrays.copyOf(bits, width);
      objects = Arrays.copyOf(objects, width);
    }
  }

  public final byte tag(int slot) {
    return tags[slot];
  }

  public final long bits(int slot) {
    return bits[slot];
  }

  /** Only for a slot whose tag is {@link Tag#OBJECT}. */
  public final Object object(int slot) {
    return requireNonNull(objects[slot]);
  }

  public final boolean isNull(int slot) {
    return tags[slot] == Tag.NULL;
  }

  /** Only for a slot whose tag is {@link Tag#HANDLE}. */
  public final int handle(int slot) {
    return (int) bits[slot];
  }

  /** Only for a slot whose tag is {@link Tag#FLOAT}. */
  public final double real(int slot) {
    return Double.longBitsToDouble(bits[slot]);
  }

  /** Takes any tag but {@link Tag#OBJECT}. */
  public final void setBits(int slot, byte tag, long value) {
    tags[slot] = tag;
    bits[slot] = value;
  }

  /** Takes only a value that has no other tag, such as one that {@link #object} gave. */
  public final void setObject(int slot, Object value) {
    setBits(slot, Tag.OBJECT, 0);
    objects[slot] = value;
    hasHadObjects = true;
  }

  public final void setNull(int slot) {
    setBits(slot, Tag.NULL, 0);
  }

  public final void setBoolean(int slot, boolean value) {
    setBits(slot, Tag.BOOLEAN, value ? 1 : 0);
  }

  @Override
  public final void setInteger(int slot, long value) {
    setBits(slot, Tag.INTEGER, value);
  }

  @Override
  public final void setFloat(int slot, double value) {
    setBits(slot, Tag.FLOAT, Double.doubleToLongBits(value));
  }

  public final void setHandle(int slot, int value) {
    setBits(slot, Tag.HANDLE, value);
  }

  /** Copies a value from other registers, or from these. */
  public final void copy(int slot, Registers source, int sourceSlot) {
    byte tag = source.tags[sourceSlot];
    setBits(slot, tag, source.bits[sourceSlot]);
    if (tag == Tag.OBJECT) {
      objects[slot] = source.objects[sourceSlot];
      hasHadObjects = true;
    }
  }

  /** The value as an object, which this may have to make. */
  public final @Nullable Object get(int slot) {
    byte tag = tags[slot];
    return tag == Tag.OBJECT ? objects[slot] : box(tag, bits[slot]);
  }

  @Override
  @SuppressWarnings("IfChainToSwitch") // A switch on types is a call that isn't always inlined.
  public final void set(int slot, @Nullable Object value) {
    if (value instanceof Long integer) {
      setInteger(slot, integer);
    } else if (value instanceof String text) {
      setString(slot, text);
    } else if (value instanceof Double real) {
      setFloat(slot, real);
    } else if (value instanceof Integer handle) {
      setHandle(slot, handle);
    } else if (value instanceof Boolean truth) {
      setBoolean(slot, truth);
    } else if (value == null) {
      setNull(slot);
    } else {
      setObject(slot, value);
    }
  }

  public final void setString(int slot, String text) {
    long packed = ShortText.of(text);
    if (packed == ShortText.NONE) {
      setObject(slot, text);
    } else {
      setBits(slot, Tag.TEXT, packed);
    }
  }

  @Override
  public final void setUtf8(int slot, byte[] bytes, int from, int to) {
    long packed = ShortText.of(bytes, from, to);
    if (packed == ShortText.NONE) {
      setObject(slot, new String(bytes, from, to - from, StandardCharsets.UTF_8));
    } else {
      setBits(slot, Tag.TEXT, packed);
    }
  }

  /** The values in these slots as objects. */
  public final @Nullable Object[] values(int[] slots) {
    @Nullable Object[] values = new Object[slots.length];
    for (int i = 0; i < slots.length; i++) {
      values[i] = get(slots[i]);
    }
    return values;
  }

  /** As {@link Ranks#of}. */
  public final long rank(int slot) {
    return switch (tags[slot]) {
      case Tag.INTEGER -> Ranks.ofInteger(bits[slot]);
      case Tag.FLOAT -> Ranks.ofNumber(real(slot));
      case Tag.TEXT -> ShortText.rank(bits[slot]);
      default -> Ranks.of(get(slot));
    };
  }

  /** The object for a value with any tag but {@link Tag#OBJECT}. */
  public static @Nullable Object box(byte tag, long bits) {
    return switch (tag) {
      case Tag.INTEGER -> Long.valueOf(bits);
      case Tag.FLOAT -> Double.valueOf(Double.longBitsToDouble(bits));
      case Tag.HANDLE -> Integer.valueOf((int) bits);
      case Tag.TEXT -> ShortText.toString(bits);
      case Tag.BOOLEAN -> Boolean.valueOf(bits != 0);
      default -> null;
    };
  }

  /** Whether a slot holds the same value as one of other registers, or of these. */
  public final boolean same(int slot, Registers other, int otherSlot) {
    byte tag = tags[slot];
    return tag == other.tags[otherSlot]
        && bits[slot] == other.bits[otherSlot]
        && (tag != Tag.OBJECT || object(slot).equals(other.objects[otherSlot]));
  }

  /** The same, but an object must be that very one, which costs nothing to tell. */
  @SuppressWarnings("ReferenceEquality") // That is the point.
  public final boolean identical(int slot, Registers other, int otherSlot) {
    byte tag = tags[slot];
    return tag == other.tags[otherSlot]
        && bits[slot] == other.bits[otherSlot]
        && (tag != Tag.OBJECT || objects[slot] == other.objects[otherSlot]);
  }

  /** Makes the slots in a range null, and lets go of their objects. */
  public final void clear(int from, int to) {
    Arrays.fill(tags, from, to, Tag.NULL);
    Arrays.fill(bits, from, to, 0);
    dropObjects(from, to);
  }

  private void dropObjects(int from, int to) {
    if (hasHadObjects) {
      Arrays.fill(objects, from, to, null);
    }
  }

  /** Lets go of all objects, which are in the first so many slots. Those must be set anew. */
  public final void dropAllObjects(int count) {
    dropObjects(0, count);
    hasHadObjects = false;
  }

  /** An estimate of the heap that its objects take. */
  public final long objectBytes() {
    return Sizes.ofRow(objects);
  }
}

package dev.abreast.graph.bulk;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.apply.Sums;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import java.util.Arrays;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Works out the properties that the {@link Edits} of one vertex or edge leave. It is reusable. */
final class PropertyFold {
  private final Input input;
  private final Names names;

  /** The properties as they are stored, unless {@link #byNumber} has them. */
  private final Bytes stored = new Bytes();

  /** Each property as it is stored, once there has been more than one plain edit to nothing. */
  private final SortedMap<Integer, byte[]> byNumber = new TreeMap<>();

  private int lengthByNumber;

  PropertyFold(Input input) {
    this.input = input;
    names = input.names.propertyNames;
  }

  void clear() {
    stored.clear();
  }

  /** Applies the edit that makes up the rest of {@code in}. */
  void apply(Bytes in) {
    if (!in.hasMore()) {
      return;
    }
    long header = in.readVarlong();
    boolean isPlain = (header & Edits.IS_PLAIN) != 0;
    try {
      if (isPlain && stored.length == 0 && byNumber.isEmpty()) {
        stored.write(in.data, in.at, in.length);
      } else {
        merge(stored.seek(0), true);
        stored.clear();
        if ((header & Edits.REPLACES) != 0) {
          keepOnlyLabels();
        }
        merge(in, isPlain);
      }
      Properties.requireFitting(stored.length + lengthByNumber);
    } catch (Refusal refusal) {
      input.refuse(header >>> Edits.FLAG_BITS, refusal);
      finish().clear();
    }
  }

  /** The properties as they are stored. */
  Bytes finish() {
    if (!byNumber.isEmpty()) {
      byNumber.values().forEach(property -> stored.write(property, 0, property.length));
      byNumber.clear();
      lengthByNumber = 0;
    }
    return stored;
  }

  private void keepOnlyLabels() {
    byNumber.keySet().removeIf(number -> names.get(number).otherLabel == null);
    lengthByNumber = byNumber.values().stream().mapToInt(property -> property.length).sum();
  }

  private void merge(Bytes in, boolean isPlain) {
    while (in.hasMore()) {
      boolean isAddition = !isPlain && in.readByte() != 0;
      int from = in.at;
      int number = Properties.skipOne(in);
      byte[] value = Arrays.copyOfRange(in.data, from, in.at);
      if (isAddition) {
        set(number, sum(number, value));
      } else {
        set(number, (value[0] & Values.TAG_MASK) == Values.NULL ? null : value);
      }
    }
  }

  private void set(int number, byte @Nullable [] property) {
    byte[] old = property == null ? byNumber.remove(number) : byNumber.put(number, property);
    lengthByNumber += (property == null ? 0 : property.length) - (old == null ? 0 : old.length);
  }

  private byte[] sum(int number, byte[] addend) {
    Object sum =
        Sums.of(
            valueOf(byNumber.get(number)),
            (Number) requireNonNull(valueOf(addend)),
            names.get(number).name.text());
    var out = new Bytes(24);
    long header = (long) number << Values.TAG_BITS;
    if (sum instanceof Long integer) {
      Values.writeInteger(integer, out.writeVarint(header | Values.INTEGER));
    } else {
      Values.writeDouble((Double) sum, out.writeVarint(header | Values.DOUBLE));
    }
    return out.toArray();
  }

  private static @Nullable Object valueOf(byte @Nullable [] property) {
    if (property == null) {
      return null;
    }
    Bytes in = new Bytes(0).wrap(property);
    return Values.read(in.readVarint() & Values.TAG_MASK, in);
  }
}

package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;

import dev.abreast.transaction.PropertyMap;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** What a {@link Layer} has done to the properties of one vertex or edge. */
class PropertyEdit {
  /** Stands for a property that the layer has left alone. */
  static final Object UNTOUCHED = new Object();

  /** Up to this many are kept in an array, which takes a fraction of a map's memory. */
  private static final int FEW = 8;

  private static final @Nullable Object[] NONE = {};

  /** Names and values in turn. A null value is a property that was removed. */
  private @Nullable Object[] few = NONE;

  private @Nullable Map<String, @Nullable Object> many;

  /** Whether those below the layer are gone. */
  private boolean hidesProperties;

  /** The value, null if there is none, or {@link #UNTOUCHED}. */
  final @Nullable Object get(String name) {
    Object otherwise = hidesProperties ? null : UNTOUCHED;
    if (many != null) {
      return many.getOrDefault(name, otherwise);
    }
    int at = indexOf(name);
    return at < 0 ? otherwise : few[at + 1];
  }

  final void setAll(PropertyMap<@Nullable Object> values) {
    boolean fills = few.length == 0 && many == null && values.size() <= FEW;
    if (fills && !values.isEmpty()) {
      few = new Object[2 * values.size()];
    }
    for (int i = 0; i < values.size(); i++) {
      if (fills) {
        few[2 * i] = values.nameAt(i);
        few[2 * i + 1] = values.valueAt(i);
      } else {
        set(values.nameAt(i), values.valueAt(i));
      }
    }
  }

  final void set(String name, @Nullable Object value) {
    int at = indexOf(name);
    if (at >= 0) {
      few[at + 1] = value;
    } else if (many != null) {
      many.put(name, value);
    } else if (few.length < 2 * FEW) {
      few = Arrays.copyOf(few, few.length + 2);
      few[few.length - 2] = name;
      few[few.length - 1] = value;
    } else {
      Map<String, @Nullable Object> all = new HashMap<>();
      forEach(all::put);
      all.put(name, value);
      many = all;
      few = NONE;
    }
  }

  final void clearProperties() {
    few = NONE;
    many = null;
    hidesProperties = true;
  }

  final boolean hidesProperties() {
    return hidesProperties;
  }

  final void forEach(BiConsumer<String, @Nullable Object> visitor) {
    if (many != null) {
      many.forEach(visitor);
    }
    for (int i = 0; i < few.length; i += 2) {
      visitor.accept((String) requireNonNull(few[i]), few[i + 1]);
    }
  }

  private int indexOf(String name) {
    for (int i = 0; i < few.length; i += 2) {
      if (name.equals(few[i])) {
        return i;
      }
    }
    return -1;
  }
}

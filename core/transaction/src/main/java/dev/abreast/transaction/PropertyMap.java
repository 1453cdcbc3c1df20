package dev.abreast.transaction;

import java.util.AbstractMap;
import java.util.AbstractSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The properties that one change writes, in order of name. It is immutable, and far smaller than
 * the JDK's maps that take null values.
 */
public final class PropertyMap<V extends @Nullable Object> extends AbstractMap<String, V> {
  private static final PropertyMap<?> EMPTY = new PropertyMap<>(new String[0], new Object[0]);

  private final String[] names;
  private final @Nullable Object[] values;

  /** The names must be sorted and distinct. Neither array may change. */
  PropertyMap(String[] names, @Nullable Object[] values) {
    this.names = names;
    this.values = values;
  }

  @SuppressWarnings("unchecked") // It has no values.
  static <V extends @Nullable Object> PropertyMap<V> empty() {
    return (PropertyMap<V>) EMPTY;
  }

  static <V extends @Nullable Object> PropertyMap<V> one(String name, V value) {
    return new PropertyMap<>(new String[] {name}, new @Nullable Object[] {value});
  }

  /** The entries of a map whose keys are strings. */
  @SuppressWarnings("unchecked") // It is immutable.
  public static <V extends @Nullable Object> PropertyMap<V> sorted(Map<?, ? extends V> map) {
    if (map instanceof PropertyMap<?> same) {
      return (PropertyMap<V>) same;
    }
    if (map.isEmpty()) {
      return empty();
    }
    String[] names = map.keySet().toArray(new String[map.size()]);
    Arrays.sort(names);
    @Nullable Object[] values = new Object[names.length];
    for (int i = 0; i < names.length; i++) {
      values[i] = map.get(names[i]);
    }
    return new PropertyMap<>(names, values);
  }

  public String nameAt(int place) {
    return names[place];
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // Only such values are put there.
  public V valueAt(int place) {
    return (V) values[place];
  }

  /** The same without the entries that pass a test. It is this very map if none does. */
  PropertyMap<V> without(BiPredicate<String, V> isDropped) {
    int count = 0;
    for (int i = 0; i < names.length; i++) {
      count += isDropped.test(names[i], valueAt(i)) ? 0 : 1;
    }
    if (count == names.length) {
      return this;
    }
    var rest = new PropertyMap<V>(new String[count], new Object[count]);
    for (int i = 0, kept = 0; kept < count; i++) {
      if (!isDropped.test(names[i], valueAt(i))) {
        rest.names[kept] = names[i];
        rest.values[kept++] = values[i];
      }
    }
    return rest;
  }

  @Override
  public int size() {
    return names.length;
  }

  @Override
  public boolean isEmpty() {
    return names.length == 0;
  }

  @Override
  public boolean containsKey(@Nullable Object name) {
    return placeOf(name) >= 0;
  }

  @Override
  public @Nullable V get(@Nullable Object name) {
    int place = placeOf(name);
    return place < 0 ? null : valueAt(place);
  }

  private int placeOf(@Nullable Object name) {
    return names.length > 0 && name instanceof String ? Arrays.binarySearch(names, name) : -1;
  }

  @Override
  public void forEach(BiConsumer<? super String, ? super V> visitor) {
    for (int i = 0; i < names.length; i++) {
      visitor.accept(names[i], valueAt(i));
    }
  }

  @Override
  @SuppressWarnings("unchecked") // As in valueAt.
  public Collection<V> values() {
    return (Collection<V>) Arrays.asList(values);
  }

  @Override
  public Set<Map.Entry<String, V>> entrySet() {
    return new AbstractSet<>() {
      @Override
      public int size() {
        return names.length;
      }

      @Override
      public Iterator<Map.Entry<String, V>> iterator() {
        List<Map.Entry<String, V>> entries = new ArrayList<>(names.length);
        PropertyMap.this.forEach(
            (name, value) -> entries.add(new SimpleImmutableEntry<>(name, value)));
        return entries.iterator();
      }
    };
  }
}

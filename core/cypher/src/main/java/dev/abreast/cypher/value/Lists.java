package dev.abreast.cypher.value;

import java.math.BigInteger;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.RandomAccess;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Operations on lists. */
public final class Lists {
  private Lists() {}

  /** The list after IN, which may be null. Anything else is an error. */
  public static @Nullable List<?> orNull(@Nullable Object value) {
    if (value == null || value instanceof List) {
      return (List<?>) value;
    }
    throw QueryError.needs("IN", "a list", value);
  }

  /** What UNWIND gives: a list's elements, nothing for null, and any other value itself. */
  public static List<?> unwind(@Nullable Object value) {
    return switch (value) {
      case null -> List.of();
      case List<?> list -> list;
      default -> List.of(value);
    };
  }

  /** A new list of the function's value for each element. */
  public static List<@Nullable Object> map(
      List<?> list, Function<@Nullable Object, @Nullable Object> function) {
    List<@Nullable Object> mapped = new ArrayList<>(list.size());
    for (Object element : list) {
      mapped.add(function.apply(element));
    }
    return mapped;
  }

  static @Nullable Boolean contains(@Nullable Object value, @Nullable Object wanted) {
    if (value instanceof SearchableList searchable) {
      return searchable.search(wanted);
    }
    List<?> list = orNull(value);
    if (list == null) {
      return null;
    }
    Boolean result = false;
    for (Object element : list) {
      Boolean same = Equality.equal(wanted, element);
      if (same == null) {
        result = null;
      } else if (same) {
        return true;
      }
    }
    return result;
  }

  static List<?> concatenate(Object a, Object b) {
    List<@Nullable Object> joined = new ArrayList<>(unwind(a));
    joined.addAll(unwind(b));
    return Bounds.checked(joined);
  }

  /** Counts from the end where the index is negative. */
  static @Nullable Object element(List<?> list, long index) {
    long position = index < 0 ? index + list.size() : index;
    return position >= 0 && position < list.size() ? list.get((int) position) : null;
  }

  static List<?> slice(List<?> list, long from, long to) {
    int start = Math.clamp(from < 0 ? from + list.size() : from, 0, list.size());
    int end = Math.clamp(to < 0 ? to + list.size() : to, start, list.size());
    return new ArrayList<@Nullable Object>(list.subList(start, end));
  }

  static List<Long> range(long first, long last, long step) {
    if (step == 0) {
      throw new QueryError("range() needs a step other than 0");
    }
    if (step > 0 ? first > last : first < last) {
      return List.of();
    }
    BigInteger steps =
        BigInteger.valueOf(last)
            .subtract(BigInteger.valueOf(first))
            .divide(BigInteger.valueOf(step));
    if (steps.compareTo(BigInteger.valueOf(Bounds.ELEMENTS)) >= 0) {
      throw Bounds.tooLarge();
    }
    return new Range(first, step, steps.intValue() + 1);
  }

  /** It holds no elements, since a query is charged for a value only once that is built. */
  private static final class Range extends AbstractList<Long> implements RandomAccess {
    private final long first;
    private final long step;
    private final int size;

    Range(long first, long step, int size) {
      this.first = first;
      this.step = step;
      this.size = size;
    }

    @Override
    public Long get(int index) {
      return first + Objects.checkIndex(index, size) * step;
    }

    @Override
    public int size() {
      return size;
    }
  }
}

package dev.abreast.cypher.value;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/** When values are the same, and when one is less: for operators, and for grouping. */
public final class Equality {
  private Equality() {}

  /** Cypher's {@code =}: null where a null leaves it open. NaN equals nothing. */
  public static @Nullable Boolean equal(@Nullable Object a, @Nullable Object b) {
    if (a == null || b == null) {
      return null;
    }
    return switch (a) {
      case Number x when b instanceof Number y -> !isNaN(x) && Order.numbers(x, y) == 0;
      case String x -> x.equals(b);
      case List<?> x when b instanceof List<?> y -> equalLists(x, y);
      case Map<?, ?> x when b instanceof Map<?, ?> y -> equalMaps(x, y);
      default -> a.equals(b);
    };
  }

  /**
   * A value that is {@code equals} to another's key exactly when the two fall in one group. Whole
   * floats become integers, at any depth. A value that has none is its own key.
   */
  public static @Nullable Object groupKey(@Nullable Object value) {
    return switch (value) {
      case Double real when isWhole(real) -> Long.valueOf(real.longValue());
      case List<?> list when hasWholeFloat(list) -> {
        List<@Nullable Object> keys = new ArrayList<>(list.size());
        list.forEach(element -> keys.add(groupKey(element)));
        yield keys;
      }
      case Map<?, ?> map when hasWholeFloat(map) -> {
        Map<Object, @Nullable Object> keys = new LinkedHashMap<>();
        map.forEach((name, element) -> keys.put(name, groupKey(element)));
        yield keys;
      }
      case null, default -> value;
    };
  }

  /**
   * Cypher's {@code <} and its kin: null unless both are of one type, or numbers. Durations and
   * points don't compare. Where it is not null, it agrees with {@link Order#ASCENDING}, but for
   * NaN.
   */
  static @Nullable Boolean inOrder(
      @Nullable Object a, @Nullable Object b, IntPredicate holds, Edition edition) {
    if (a instanceof Number x && b instanceof Number y) {
      return !isNaN(x) && !isNaN(y) && holds.test(Order.numbers(x, y));
    }
    if (a instanceof List<?> x && b instanceof List<?> y) {
      for (int i = 0; i < Math.min(x.size(), y.size()); i++) {
        if (!Objects.equals(equal(x.get(i), y.get(i)), true)) {
          return inOrder(x.get(i), y.get(i), holds, edition);
        }
      }
      return holds.test(x.size() - y.size());
    }
    if ((a instanceof String && b instanceof String)
        || (a instanceof Boolean && b instanceof Boolean)
        || (ValueType.of(a) == ValueType.of(b) && Types.INSTANT.contains(ValueType.of(a)))) {
      return holds.test(Order.ASCENDING.compare(a, b));
    }
    if (!edition.atLeast(Edition.SECOND) || ValueType.of(a) != ValueType.of(b)) {
      return null;
    }
    if (a instanceof Map<?, ?> x && b instanceof Map<?, ?> y && x.keySet().equals(y.keySet())) {
      List<String> keys = Maps.sortedKeys(x);
      return inOrder(Lists.map(keys, x::get), Lists.map(keys, y::get), holds, edition);
    }
    return (a instanceof Map || a instanceof Entity || a instanceof PathValue)
        ? holds.test(Order.ASCENDING.compare(a, b))
        : null;
  }

  private static @Nullable Boolean equalMaps(Map<?, ?> a, Map<?, ?> b) {
    if (!a.keySet().equals(b.keySet())) {
      return false;
    }
    List<String> keys = Maps.sortedKeys(a);
    return equalLists(Lists.map(keys, a::get), Lists.map(keys, b::get));
  }

  private static @Nullable Boolean equalLists(List<?> a, List<?> b) {
    if (a.size() != b.size()) {
      return false;
    }
    Boolean result = true;
    for (int i = 0; i < a.size(); i++) {
      Boolean same = equal(a.get(i), b.get(i));
      if (same == null) {
        result = null;
      } else if (!same) {
        return false;
      }
    }
    return result;
  }

  private static boolean hasWholeFloat(@Nullable Object value) {
    return switch (value) {
      case Double real -> isWhole(real);
      case List<?> list -> list.stream().anyMatch(Equality::hasWholeFloat);
      case Map<?, ?> map -> map.values().stream().anyMatch(Equality::hasWholeFloat);
      case null, default -> false;
    };
  }

  private static boolean isWhole(double real) {
    return real == Math.rint(real) && real >= -0x1p63 && real < 0x1p63;
  }

  private static boolean isNaN(Number number) {
    return number instanceof Double real && real.isNaN();
  }
}

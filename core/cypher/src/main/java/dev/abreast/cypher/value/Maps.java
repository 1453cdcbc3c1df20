package dev.abreast.cypher.value;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Operations on maps. No result depends on a map's iteration order. */
final class Maps {
  private Maps() {}

  static List<String> sortedKeys(Map<?, ?> map) {
    String[] keys = map.keySet().toArray(new String[0]);
    Arrays.sort(keys, Order::strings);
    return List.of(keys);
  }

  static Map<?, ?> merge(Map<?, ?> base, Map<?, ?> overrides) {
    Map<Object, @Nullable Object> merged = new LinkedHashMap<>(base);
    merged.putAll(overrides);
    return Bounds.checked(merged);
  }
}

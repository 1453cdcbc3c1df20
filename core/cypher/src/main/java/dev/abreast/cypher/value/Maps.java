package dev.abreast.cypher.value;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Operations on maps. No result depends on a map's iteration order. */
final class Maps {
  private Maps() {}

  static List<String> sortedKeys(Map<?, ?> map) {
    return map.keySet().stream().map(String.class::cast).sorted(Order::strings).toList();
  }

  static Map<?, ?> merge(Map<?, ?> base, Map<?, ?> overrides) {
    Map<Object, @Nullable Object> merged = new LinkedHashMap<>(base);
    merged.putAll(overrides);
    return Bounds.checked(merged);
  }
}

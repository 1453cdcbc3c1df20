package dev.abreast.view;

import dev.abreast.graph.Snapshot;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The plans of one shape for views that met something unusual, by the fan-outs that they met. Any
 * thread may call it.
 */
final class PlanVariants {
  /** Past this many, views keep the plan that they have. */
  private static final int MOST = 16;

  /** Nor does a large plan get any, since only those that run are counted as memory. */
  private static final long MOST_BYTES = 256 << 10;

  private final Map<Map<Object, Long>, Planning> known = new HashMap<>(0);
  private long bytes;

  synchronized @Nullable Planning of(
      Map<Object, Long> fanOuts, Snapshot graph, Supplier<Planning> planner) {
    Planning variant = known.get(fanOuts);
    if (variant == null && known.size() < MOST && bytes < MOST_BYTES) {
      variant = planner.get();
      known.put(fanOuts, variant);
      bytes += variant.bytes();
    }
    return variant != null && !variant.isOutdated && variant.isRightFor(graph) ? variant : null;
  }
}

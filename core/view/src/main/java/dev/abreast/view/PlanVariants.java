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

  private static final int MANY_BUSY_VIEWS = 16;

  private final Map<Map<Object, Long>, Planning> known = new HashMap<>(0);
  private long bytes;

  /** How many views have started over for busy sort keys. A race costs only a count. */
  private int busyViews;

  /** If all views waited to find their keys busy, they would overload the node together. */
  void expectBusyKeys() {
    busyViews = MANY_BUSY_VIEWS;
  }

  void noteBusyKeys() {
    busyViews = Math.min(MANY_BUSY_VIEWS, busyViews + 1);
  }

  /** Whether so many have that a view which starts anyway should not wait to meet them too. */
  boolean expectsBusyKeys() {
    return busyViews == MANY_BUSY_VIEWS;
  }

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

package dev.abreast.view;

import dev.abreast.view.plan.GatedChange;
import dev.abreast.cypher.value.Order;
import dev.abreast.view.operator.Output;
import dev.abreast.view.plan.Gate;
import dev.abreast.view.row.PackedRow;
import dev.abreast.view.terms.ViewKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The views that take one shared part, sorted by the threshold that each filters it by. When the
 * part changes, it finds those that the change concerns without looking at the others, which stay
 * exact for the part's new result with no advance. For one thread at a time.
 *
 * <p>If a count goes from 40 to 42, views that show counts above their threshold are concerned if
 * that is up to 42. Those that only ask which groups are above it are if it is from 40 to 42.
 *
 * @param <T> whatever stands for a view
 */
public final class Dependents<T> {
  private final Set<T> ungated = new LinkedHashSet<>();
  private final Map<Gate, NavigableMap<Object, Set<T>>> gated = new LinkedHashMap<>();

  /** Adds a view whose {@link View#parts} has this part. */
  public void add(ViewKey key, T view) {
    Gate gate = ((ShapeKey) key).shape.gate;
    Object threshold = threshold(key, gate);
    if (gate == null || threshold == null) {
      ungated.add(view);
    } else {
      gated
          .computeIfAbsent(gate, _ -> new TreeMap<>(Order.ASCENDING))
          .computeIfAbsent(threshold, _ -> new LinkedHashSet<>(2))
          .add(view);
    }
  }

  public void remove(ViewKey key, T view) {
    Gate gate = ((ShapeKey) key).shape.gate;
    Object threshold = threshold(key, gate);
    if (gate == null || threshold == null) {
      ungated.remove(view);
      return;
    }
    gated.computeIfPresent(
        gate,
        (_, byThreshold) -> {
          byThreshold.computeIfPresent(
              threshold, (_, views) -> views.remove(view) && views.isEmpty() ? null : views);
          return byThreshold.isEmpty() ? null : byThreshold;
        });
  }

  /** Visits, once each, the views that may differ between two results of the part. */
  public void forEachConcerned(Result before, Result after, Consumer<T> visitor) {
    Output old = (SortedResult) before;
    Output now = (SortedResult) after;
    ungated.forEach(visitor);
    gated.forEach((gate, byThreshold) -> {
      List<GatedChange> spans =
          Objects.equals(old.error(), now.error())
              ? now.digestSince(old.tree(), gate)
              : List.of(new GatedChange(null, null, List.of()));
      visit(byThreshold, spans, visitor);
    });
  }

  private void visit(NavigableMap<Object, Set<T>> all, List<GatedChange> spans, Consumer<T> visitor) {
    Object next = all.firstKey();
    for (GatedChange span : spans) {
      if (next != null && span.low() != null && Order.ASCENDING.compare(next, span.low()) < 0) {
        next = all.ceilingKey(span.low());
      }
      if (next == null) {
        return;
      }
      if (span.high() == null || Order.ASCENDING.compare(next, span.high()) <= 0) {
        Object last = span.high() == null ? all.lastKey() : span.high();
        all.subMap(next, true, last, true).values().forEach(views -> views.forEach(visitor));
        next = all.higherKey(last);
      }
    }
  }

  private static @Nullable Object threshold(ViewKey key, @Nullable Gate gate) {
    return gate == null ? null : gate.threshold(((ShapeKey) key).arguments);
  }
}

package dev.abreast.view.plan;

import dev.abreast.cypher.value.Order;
import dev.abreast.view.row.PackedRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Changed rows of a shared part, which a view can tell apart only by whether they pass its {@link
 * Gate}. Together they alter only the views whose threshold is from {@code low} to {@code high},
 * inclusive, where null is no bound.
 */
public record GatedChange(@Nullable Object low, @Nullable Object high, List<PackedRow> rows) {
  /** Groups some changes, whose gated column is at a position, in the order of their low ends. */
  static List<GatedChange> allOf(List<PackedRow> changes, Gate gate, int position) {
    Map<List<@Nullable Object>, List<PackedRow>> alike = new LinkedHashMap<>();
    for (PackedRow row : changes) {
      Object value = Gate.comparable(row.value(position));
      if (value != null) {
        List<@Nullable Object> seen = Arrays.asList(row.values().clone());
        if (!gate.isReadLater() && gate.passes() != Gate.Passes.NO_OTHER) {
          seen.set(position, value instanceof Number);
        }
        alike.computeIfAbsent(seen, _ -> new ArrayList<>(2)).add(row);
      }
    }
    List<GatedChange> all = new ArrayList<>(alike.size());
    alike.values().forEach(rows -> all.add(of(rows, gate, position)));
    all.sort(Comparator.comparing(GatedChange::low, Comparator.nullsFirst(Order.ASCENDING)));
    return all;
  }

  private static GatedChange of(List<PackedRow> rows, Gate gate, int position) {
    Object least = null;
    Object greatest = null;
    long weight = 0;
    for (PackedRow row : rows) {
      Object value = row.value(position);
      least = least == null || Order.ASCENDING.compare(value, least) < 0 ? value : least;
      greatest =
          greatest == null || Order.ASCENDING.compare(value, greatest) > 0 ? value : greatest;
      weight += row.weight();
    }
    return new GatedChange(
        gate.passes() == Gate.Passes.GREATER && weight != 0 ? null : least,
        gate.passes() == Gate.Passes.LESSER && weight != 0 ? null : greatest,
        rows);
  }

  boolean concerns(Object threshold) {
    return (low == null || Order.ASCENDING.compare(low, threshold) <= 0)
        && (high == null || Order.ASCENDING.compare(threshold, high) <= 0);
  }
}

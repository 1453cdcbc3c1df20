package dev.abreast.transfer;

import dev.abreast.transfer.Elements.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What one revision did to a vertex or an edge. A state is null where the element was absent. If it
 * was there both times, the states hold only what differs.
 */
record Edit(@Nullable State before, @Nullable State after) {
  static Edit between(@Nullable State before, @Nullable State after) {
    return before == null || after == null
        ? new Edit(before, after)
        : new Edit(without(before, after), without(after, before));
  }

  private static State without(State state, State other) {
    Map<String, Object> properties = new TreeMap<>(state.properties());
    other.properties().forEach(properties::remove);
    Set<String> labels = new TreeSet<>(state.labels());
    labels.removeAll(other.labels());
    return new State(properties, labels);
  }

  boolean creates() {
    return before == null;
  }

  boolean deletes() {
    return after == null;
  }

  /** Those that differ between the states. Its existence comes last. */
  List<Cell> cells() {
    List<Cell> cells = new ArrayList<>();
    properties().forEach(name -> cells.add(new Cell(Cell.Kind.PROPERTY, name)));
    labels().forEach(name -> cells.add(new Cell(Cell.Kind.LABEL, name)));
    if (creates() || deletes()) {
      cells.add(Cell.EXISTENCE);
    }
    return cells;
  }

  /** The names of the properties in either state. */
  Set<String> properties() {
    Set<String> names = new TreeSet<>(before == null ? Set.of() : before.properties().keySet());
    names.addAll(after == null ? Set.of() : after.properties().keySet());
    return names;
  }

  /** The labels in either state. */
  Set<String> labels() {
    Set<String> names = new TreeSet<>(before == null ? Set.of() : before.labels());
    names.addAll(after == null ? Set.of() : after.labels());
    return names;
  }
}

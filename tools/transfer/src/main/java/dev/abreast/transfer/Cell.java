package dev.abreast.transfer;

import dev.abreast.transfer.Elements.State;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The least that a commit can change of a vertex or an edge. */
record Cell(Kind kind, String name) {
  enum Kind {
    EXISTENCE,
    PROPERTY,
    LABEL
  }

  static final Cell EXISTENCE = new Cell(Kind.EXISTENCE, "");

  /** A property's value, or else a boolean. The state is null for an element that is absent. */
  @Nullable Object valueIn(@Nullable State state) {
    return switch (kind) {
      case EXISTENCE -> state != null;
      case PROPERTY -> state == null ? null : state.properties().get(name);
      case LABEL -> state != null && state.labels().contains(name);
    };
  }

  /** The state with these values. An element that is absent begins empty. */
  static State overlay(@Nullable State state, Map<Cell, @Nullable Object> values) {
    Map<String, Object> properties = new TreeMap<>(state == null ? Map.of() : state.properties());
    Set<String> labels = new TreeSet<>(state == null ? Set.of() : state.labels());
    values.forEach((cell, value) -> {
      if (cell.kind == Kind.PROPERTY) {
        properties.compute(cell.name, (_, _) -> value);
      } else if (cell.kind == Kind.LABEL) {
        var _ = Boolean.TRUE.equals(value) ? labels.add(cell.name) : labels.remove(cell.name);
      }
    });
    return new State(properties, labels);
  }
}

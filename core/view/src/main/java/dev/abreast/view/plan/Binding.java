package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.Entities;
import dev.abreast.graph.Name;
import dev.abreast.view.operator.lookup.LookupStep;
import dev.abreast.view.watch.Load;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where a variable's value comes from. */
sealed interface Binding {
  Kind kind();

  /**
   * A slot of the row, and those of any of its properties that came with it.
   *
   * @param route where the parts are, if it holds a path or a chain's edges and they are known
   */
  record Stored(int slot, Kind kind, Map<String, Integer> properties, @Nullable Route route)
      implements Binding {
    Stored(int slot, Kind kind) {
      this(slot, kind, Map.of(), null);
    }

    Stored(int slot, Kind kind, Map<String, Integer> properties) {
      this(slot, kind, properties, null);
    }

    Stored(int slot, Kind kind, Route route) {
      this(slot, kind, Map.of(), route);
    }
  }

  /** A vertex or an edge that a lookup finds, and can still be asked to read. */
  record Found(LookupStep step, Kind kind, Flow flow) implements Binding {
    int value() {
      return offer(Load.Kind.VERTEX, Load.Kind.EDGE, null);
    }

    /** The graph's number for it: cheaper than the value, and enough to tell two apart. */
    int handle() {
      return offer(Load.Kind.VERTEX_HANDLE, Load.Kind.EDGE_HANDLE, null);
    }

    /** A slot that is true, or null where an OPTIONAL MATCH found nothing. */
    int presence() {
      return offer(Load.Kind.PRESENCE, Load.Kind.PRESENCE, null);
    }

    int hasLabel(String label) {
      return offer(Load.Kind.VERTEX_HAS_LABEL, Load.Kind.EDGE_HAS_TYPE, Name.of(label));
    }

    /** The slot of a property, or of a vertex's id. */
    int property(String name) {
      return step.offers.offer(load(name), flow::newSlot);
    }

    /** The same, for a use that can't tell one text from another, or one list from another. */
    int outline(String name) {
      Load whole = load(name);
      return step.offers.offer(
          new Load(whole.kind(), whole.name(), whole.canChange()), flow::newSlot);
    }

    Load load(String property) {
      if (kind == Kind.VERTEX && property.equals(Entities.ID)) {
        return new Load(Load.Kind.VERTEX_ID, null);
      }
      return new Load(
          kind == Kind.VERTEX ? Load.Kind.VERTEX_PROPERTY : Load.Kind.EDGE_PROPERTY,
          Name.of(property));
    }

    private int offer(Load.Kind ofVertex, Load.Kind ofEdge, @Nullable Name name) {
      return step.offers.offer(
          new Load(kind == Kind.VERTEX ? ofVertex : ofEdge, name), flow::newSlot);
    }
  }

  /** The variable of a comprehension, a quantifier or reduce(). Its slot is no part of the row. */
  record Local(int slot, Kind kind) implements Binding {}

  /**
   * An expression that moves with the clock, and stands in wherever the variable is used. In a slot
   * it would change every row at every revision; in a comparison it has a threshold.
   */
  record Moving(Expr value) implements Binding {
    @Override
    public Kind kind() {
      return Kind.ANY;
    }
  }

  /** A part of an expression that is compiled only when the whole comes to it. */
  record Deferred(Supplier<Typed> value) implements Binding {
    @Override
    public Kind kind() {
      return Kind.ANY;
    }
  }
}

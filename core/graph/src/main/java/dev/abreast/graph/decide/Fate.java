package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Entity;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.layout.Values;
import dev.abreast.model.AbreastException;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Target;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Data;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the leader expects the log to make of a pending commit. */
enum Fate {
  APPLIES,
  FAILS,
  /** Finding out would take longer than waiting for it. */
  UNKNOWN;

  private static final int MOST_STEPS = 2000;

  /** Tries a commit's plain guards and its changes on some data, which stay as they are. */
  static Fate of(Content content, Source data) {
    return of(content, data, _ -> false);
  }

  /** The same for one that also fails if the data that it leaves break a constraint. */
  static Fate of(Content content, Source data, Predicate<Layer> breaks) {
    Layer layer = new Layer(data);
    layer.chargeTo(new Budget(MOST_STEPS));
    try {
      for (Guard guard : content.guards()) {
        if (!holds(layer, guard)) {
          return FAILS;
        }
      }
      requireNonNull(content.changes()).forEach(layer::apply);
      return breaks.test(layer) ? FAILS : APPLIES;
    } catch (Refusal _) {
      return FAILS;
    } catch (Budget.Exhausted | AbreastException _) {
      return UNKNOWN;
    }
  }

  private static boolean holds(Layer layer, Guard guard) {
    return switch (guard) {
      case Guard.Exists(Target target, var with) -> hasMatch(layer, target, with);
      case Guard.Absent(Target target) -> !hasMatch(layer, target, Map.of());
      case Guard.ByQuery _ -> throw new IllegalArgumentException("the guard is not plain");
    };
  }

  private static boolean hasMatch(Layer layer, Target target, Map<String, @Nullable Object> with) {
    return switch (target) {
      case EdgePattern edges -> !layer.matches(edges, edge -> !has(layer, edge, with, null));
      case VertexId id -> {
        Data.Vertex vertex = layer.find(id);
        yield vertex != null && has(layer, vertex, with, id.id());
      }
    };
  }

  /** A vertex's {@code id} reads as a property. */
  private static boolean has(
      Layer layer, Entity entity, Map<String, @Nullable Object> with, @Nullable Object id) {
    for (var wanted : with.entrySet()) {
      if (layer.hasMoreElements(entity, wanted.getKey(), MOST_STEPS, Long.BYTES)) {
        layer.charge(MOST_STEPS + 1);
      }
      Object stored = layer.property(entity, wanted.getKey());
      stored = stored == null && wanted.getKey().equals("id") ? id : stored;
      if (stored == null ? wanted.getValue() != null : !Values.equal(stored, wanted.getValue())) {
        return false;
      }
    }
    return true;
  }
}

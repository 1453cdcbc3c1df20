package dev.abreast.cypher.value;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The arguments of one call, none of them null, and each of a type that the function takes. */
final class Arguments {
  private final ScalarFunction function;
  private final Object[] values;
  private final GraphReader graph;
  private final Edition edition;

  Arguments(ScalarFunction function, Object[] values, GraphReader graph, Edition edition) {
    this.function = function;
    this.values = values;
    this.graph = graph;
    this.edition = edition;
  }

  GraphReader graph() {
    return graph;
  }

  Edition edition() {
    return edition;
  }

  int given() {
    return values.length;
  }

  boolean has(int index) {
    return index < values.length;
  }

  Object get(int index) {
    return values[index];
  }

  long integer(int index) {
    return (Long) values[index];
  }

  /** An integer that must not be negative. */
  long count(int index) {
    if (integer(index) < 0) {
      throw new QueryError(function.label() + " needs a position or length that is not negative");
    }
    return integer(index);
  }

  double real(int index) {
    return ((Number) values[index]).doubleValue();
  }

  String text(int index) {
    return (String) values[index];
  }

  List<?> list(int index) {
    return (List<?>) values[index];
  }

  /** A map, or the properties of a vertex or an edge. A vertex's id is among them. */
  Map<?, ?> entries(int index) {
    return switch (values[index]) {
      case VertexHandle vertex -> {
        Map<String, Object> all = new LinkedHashMap<>(graph.properties(vertex));
        all.put(Entities.ID, vertex.id().id());
        yield all;
      }
      case EdgeHandle edge -> graph.properties(edge);
      default -> (Map<?, ?>) values[index];
    };
  }

  /** The size of a list, a string or a map. */
  long size(int index) {
    return switch (values[index]) {
      case String text -> Strings.length(text);
      case Map<?, ?> map -> map.size();
      default -> list(index).size();
    };
  }
}

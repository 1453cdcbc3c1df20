package dev.abreast.cypher.value;

import dev.abreast.model.CompoundType;
import dev.abreast.model.Edge;
import dev.abreast.model.Path;
import dev.abreast.model.Vertex;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Operations on vertices, edges and paths. */
public final class Entities {
  /** The property under which a query reads a vertex's id. */
  public static final String ID = "id";

  private Entities() {}

  /** {@code subject.name}, of a vertex, an edge, a map, a point, a temporal value or null. */
  public static @Nullable Object property(
      @Nullable Object subject, String name, GraphReader graph) {
    return property(subject, name, graph, Edition.NEWEST);
  }

  public static @Nullable Object property(
      @Nullable Object subject, String name, GraphReader graph, Edition edition) {
    if (subject instanceof VertexHandle vertex) {
      return name.equals(ID) ? vertex.id().id() : graph.property(vertex, name);
    }
    return switch (subject) {
      case null -> null;
      case Entity entity -> graph.property(entity, name);
      case Map<?, ?> map -> map.get(name);
      default -> {
        if (CompoundType.of(subject) == null) {
          throw QueryError.needs("a property lookup", "a vertex, an edge or a map", subject);
        }
        yield Compounds.component(subject, name, edition);
      }
    };
  }

  /** {@code subject:label}, of a vertex, an edge or null. */
  public static @Nullable Boolean hasLabel(
      @Nullable Object subject, String label, GraphReader graph) {
    return (subject instanceof VertexHandle vertex && graph.otherLabels(vertex).contains(label))
        ? Boolean.valueOf(true)
        : hasLabel(subject, label);
  }

  /** The same, where no vertex has this label besides its first. */
  public static @Nullable Boolean hasLabel(@Nullable Object subject, String label) {
    return switch (subject) {
      case null -> null;
      case VertexHandle vertex -> vertex.id().label().equals(label);
      case EdgeHandle edge -> edge.id().type().equals(label);
      default -> throw QueryError.needs("a label test", "a vertex or an edge", subject);
    };
  }

  /**
   * The value as a client gets it: handles become model values with their properties, and a map's
   * keys are sorted, so that equal values are sent alike, and a map never reads as a vertex.
   */
  public static @Nullable Object export(@Nullable Object value, GraphReader graph) {
    return switch (value) {
      case VertexHandle vertex -> export(vertex, graph);
      case EdgeHandle edge -> export(edge, graph);
      case PathValue(var vertices, var edges) ->
          new Path(
              vertices.stream().map(vertex -> export(vertex, graph)).toList(),
              edges.stream().map(edge -> export(edge, graph)).toList());
      case List<?> list -> Lists.map(list, element -> export(element, graph));
      case Map<?, ?> map -> {
        Map<String, @Nullable Object> sorted = new LinkedHashMap<>();
        Maps.sortedKeys(map).forEach(key -> sorted.put(key, export(map.get(key), graph)));
        yield sorted;
      }
      case null, default -> value;
    };
  }

  private static Vertex export(VertexHandle vertex, GraphReader graph) {
    return new Vertex(vertex.id(), graph.properties(vertex), graph.otherLabels(vertex));
  }

  private static Edge export(EdgeHandle edge, GraphReader graph) {
    return new Edge(edge.id(), graph.properties(edge));
  }

  static List<String> labels(VertexHandle vertex, GraphReader graph) {
    return new Vertex(vertex.id(), Map.of(), graph.otherLabels(vertex)).labels();
  }

  /** The path from a vertex along hops, each an edge or a list of edges, either way round. */
  static PathValue path(VertexHandle start, List<?> hops) {
    List<VertexHandle> vertices = new ArrayList<>(List.of(start));
    List<EdgeHandle> edges = new ArrayList<>();
    for (Object hop : hops) {
      for (Object step : Lists.unwind(hop)) {
        EdgeHandle edge = (EdgeHandle) step;
        edges.add(edge);
        vertices.add(edge.from().equals(vertices.getLast()) ? edge.to() : edge.from());
      }
    }
    return new PathValue(vertices, edges);
  }
}

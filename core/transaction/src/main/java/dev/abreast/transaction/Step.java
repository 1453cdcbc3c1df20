package dev.abreast.transaction;

import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What a {@linkplain Rule#grounded grounded} condition is told of one step of a {@link WriteOrder}.
 *
 * @param isPending takes the id of a vertex or an edge, and tells if it is new and has yet to pass
 * @param leads tells if a pattern may go on from a vertex to what is pending
 */
record Step(Predicate<Object> isPending, Predicate<Vertex> leads) {
  /** For a vertex, an edge with its ends, or any edge of a list. */
  boolean hasPending(@Nullable Object part) {
    return switch (part) {
      case Vertex vertex -> isPending.test(vertex.id());
      case Edge edge ->
          isPending.test(edge.id()) || hasPending(edge.from()) || hasPending(edge.to());
      case List<?> edges -> edges.stream().anyMatch(this::hasPending);
      case null, default -> false;
    };
  }

  /** For a vertex, or all ends of a list of edges. */
  boolean leadsOn(@Nullable Object part) {
    return switch (part) {
      case Vertex vertex -> leads.test(vertex);
      case Edge edge -> leadsOn(edge.from()) && leadsOn(edge.to());
      case List<?> edges -> edges.stream().allMatch(this::leadsOn);
      case null, default -> false;
    };
  }
}

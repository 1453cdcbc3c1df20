package dev.abreast.view.watch;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import org.jspecify.annotations.Nullable;

/**
 * Reports a change to a vertex under other keys too: those by which a lookup comes to that vertex.
 */
public sealed interface Relay {
  /** The label of the vertices, or null for any. */
  @Nullable Name label();

  /**
   * Under {@link Keys#edges}, for each edge that leads to the vertex, as if the edge had changed.
   *
   * @param direction of the edges, as their near ends see them
   */
  record AlongEdges(@Nullable Name label, Name type, Direction direction) implements Relay {}

  /** Under {@link Keys#indexValue}, for the old and the new value of one of its properties. */
  record ByValue(Name label, Name property) implements Relay {}
}

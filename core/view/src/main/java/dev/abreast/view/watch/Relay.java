package dev.abreast.view.watch;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.Terms;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reports a change under other keys too: those by which a lookup comes to what changed. */
public sealed interface Relay {
  /** The label of the vertices, or null for any. */
  @Nullable Name label();

  /**
   * Under {@link Keys#edges}, for each edge that leads to the vertex, as if the edge had changed.
   *
   * @param direction of the edges, as their near ends see them
   */
  record AlongEdges(@Nullable Name label, Name type, Direction direction) implements Relay {}

  /**
   * Under the route's own keys, for each first element from which it leads to the change. A route
   * of one edge alone reports under {@link Keys#vertex} and {@link Route#nearEnds}, as if its near
   * end had just come.
   *
   * @param ofEdges whether it is for changes to the edges of the last leg, or else to their far
   *     ends
   */
  record Back(Route route, boolean ofEdges) implements Relay {
    @Override
    public @Nullable Name label() {
      return route.legs.getLast().label();
    }

    /** The legs that it walks back along. */
    List<AlongEdges> legsWalked() {
      return route.legs.subList(0, route.legs.size() - (ofEdges ? 1 : 0));
    }
  }

  /** As another would report a property, when an edge of a vertex's foreign key comes or goes. */
  record OfForeignKey(ForeignKey key, AlongEdges along) implements Relay {
    @Override
    public @Nullable Name label() {
      return along.label();
    }
  }

  /** Under {@link Keys#indexValue}, for the old and the new terms of one of its properties. */
  record ByValue(Name label, Name property, Terms terms) implements Relay {}
}

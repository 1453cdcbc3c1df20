package dev.abreast.view.rowview;

import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Route;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How the vertices or the edges at one place in a pattern are watched. It changes only while its
 * plan is made.
 */
final class Site {
  final int number;

  /** Whether its elements are the same for all units, so that a change starts the view over. */
  final boolean isFixed;

  /** The aspects that the query is known to read. Any other gets a watch of its own. */
  long mask;

  /** Whether changes come under a key of the source, so that no unit needs a watch. */
  boolean isOfSource;

  /** If so: what brings them there, unless they are the source's own edges. */
  List<? extends Relay> relays = List.of();

  /** And the route whose key that is, unless it is the key of the source's list. */
  @Nullable Route route;

  /** Whether its vertices' records are read, so that it pays to fetch them ahead. */
  boolean isLoaded;

  /** Null if every change to those aspects matters. */
  @Nullable VertexSieve sieve;

  Site(int number, boolean isFixed, long mask) {
    this.number = number;
    this.isFixed = isFixed;
    this.mask = mask;
  }

  boolean covers(long aspects) {
    return (aspects & ~mask) == 0;
  }
}

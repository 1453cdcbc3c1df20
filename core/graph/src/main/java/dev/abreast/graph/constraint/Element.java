package dev.abreast.graph.constraint;

import dev.abreast.graph.Name;
import org.jspecify.annotations.Nullable;

/** A vertex or an edge, as far as a {@link Rule} looks at it. */
public interface Element {
  /** A vertex's id. */
  Object id();

  /** Unless it {@code isWhole}, a text or a list may be given as an empty one. */
  @Nullable Object property(Name name, boolean isWhole);

  boolean hasMoreEdges(Name type, boolean isOutgoing, int most);
}

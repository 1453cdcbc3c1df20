package dev.abreast.graph.constraint;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Name;
import dev.abreast.model.Condition;
import org.jspecify.annotations.Nullable;

/** A vertex or an edge, as far as a {@link Rule} looks at it. */
public interface Element {
  /** The rules by which it is judged. */
  FeatureLevel level();

  /** A vertex's id. */
  Object id();

  /** Unless it {@code isWhole}, a text or a list may be given as an empty one. */
  @Nullable Object property(Name name, boolean isWhole);

  /** Whether a vertex has a label, first or not. */
  boolean hasLabel(String label);

  /** The vertex at which an edge starts, or that at which it ends. */
  Element end(boolean isStart);

  default Element at(Condition.Side side) {
    return side == Condition.Side.OWN ? this : end(side == Condition.Side.START);
  }

  boolean hasMoreEdges(Name type, boolean isOutgoing, int most);
}

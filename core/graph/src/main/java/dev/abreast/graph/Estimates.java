package dev.abreast.graph;

import org.jspecify.annotations.Nullable;

/** Cheap, rough facts about a {@link Snapshot}, by which queries are planned. */
public interface Estimates {
  /** A vertex of the label, picked about evenly by a seed, or {@link Snapshot#NONE}. */
  int sampleVertex(Name label, long seed);

  /**
   * About how many edges {@link Snapshot#edges} would give, in O(log degree). Zero is exact, as are
   * small counts.
   */
  long degree(int vertex, @Nullable Name type, Direction direction);

  /** How many vertices have a label (any, if null) at some recent revision. */
  long vertices(@Nullable Name label);

  /** How many edges have a type (any, if null) at some recent revision. */
  long edges(@Nullable Name type);
}

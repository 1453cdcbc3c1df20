package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.value.Types;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What the planner knows of the graph. All but the last three are guesses. */
public interface Estimates {
  /** How many vertices and edges the plan of a match visits for each row. */
  double visits(Clause.Match match);

  double vertices(@Nullable String label);

  /** How many vertices of a label share one value of a property. */
  double verticesPerValue(String label, String property);

  /** The edges that a hop follows from one of its ends, which has this label. */
  double degree(@Nullable String label, Hop hop, boolean fromLeft);

  /** How many rows of one group are worth a further step for that group. Tests make it 0. */
  int manyRows();

  /**
   * Whether no vertex has this label besides its first, so that an id names at most one of them.
   * The plan is given up when that stops being true.
   */
  boolean isOnlyFirst(String label);

  /**
   * The first label of all the vertices from which a hop of one type and direction finds an edge,
   * if they have the same and the caller can use it. The plan is then given up when that changes.
   */
  @Nullable String onlyLabelBefore(Hop hop, boolean fromLeft, Predicate<String> isOfUse);

  /**
   * Whether vertices have only these types in a property. The plan is given up when that changes.
   */
  boolean holdsOnly(String property, Types types);
}

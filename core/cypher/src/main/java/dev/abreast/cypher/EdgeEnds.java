package dev.abreast.cypher;

import dev.abreast.cypher.ast.Hop;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The first label that all edges of a type start from, and the one that all lead to, for the types
 * that have one in some graph. A vertex that a query leaves unlabelled then needs only that label's
 * policy.
 */
public record EdgeEnds(Map<String, String> from, Map<String, String> to) {
  public static final EdgeEnds UNKNOWN = new EdgeEnds(Map.of(), Map.of());

  public EdgeEnds {
    from = new TreeMap<>(from);
    to = new TreeMap<>(to);
  }

  /** The label on the left or on the right of each edge that a hop can take, if there is one. */
  public @Nullable String beside(Hop hop, boolean isLeft) {
    List<Map<String, String>> sides =
        hop.direction() == Hop.Direction.EITHER
            ? List.of(from, to)
            : List.of((hop.direction() == Hop.Direction.LEFT_TO_RIGHT) == isLeft ? from : to);
    String only = null;
    for (String type : hop.types()) {
      for (Map<String, String> side : sides) {
        String label = side.get(type);
        if (label == null || (only != null && !only.equals(label))) {
          return null;
        }
        only = label;
      }
    }
    return only;
  }

  /** That of the vertices between two edges of a chain. */
  public @Nullable String within(Hop chain) {
    String left = beside(chain, true);
    return left == null ? beside(chain, false) : left;
  }

  /** Both labels, or none unless both are known. */
  public List<String> around(Hop hop) {
    String left = beside(hop, true);
    String right = beside(hop, false);
    if (left == null || right == null) {
      return List.of();
    }
    return Objects.equals(left, right) ? List.of(left) : List.of(left, right);
  }
}

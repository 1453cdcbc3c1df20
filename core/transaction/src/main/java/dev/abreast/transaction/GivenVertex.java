package dev.abreast.transaction;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.Pattern.Node;
import java.util.ArrayList;
import java.util.List;

/** A vertex of a pattern that the incoming row holds, and that the statement may have deleted. */
final class GivenVertex {
  final Node node;

  /** Those that the pattern tests it for. */
  private final List<String> labels = new ArrayList<>();

  /** Whether the pattern reads more of it, and could match though it has no edges. */
  private final boolean isRead;

  GivenVertex(PatternVertex vertex, Clause.Match match) {
    node = new Node(vertex);
    if (vertex.label() != null) {
      labels.add(vertex.label());
    }
    List<Expr> uses =
        match.conditions().stream()
            .flatMap(Parts::of)
            .filter(part -> part.children().contains(vertex.variable()))
            .toList();
    for (Expr use : uses) {
      if (use instanceof Expr.HasLabel(_, String label)) {
        labels.add(label);
      }
    }
    isRead =
        uses.stream().anyMatch(GivenVertex::readsContents)
            && match.hops().stream().noneMatch(hop -> needsEdgeAt(vertex, hop));
  }

  private static boolean readsContents(Expr use) {
    return switch (use) {
      case Expr.Property(_, String name) -> !name.equals(Entities.ID);
      case Expr.Call(var function, _) ->
          function.readsProperties() || function == ScalarFunction.LABELS;
      default -> false;
    };
  }

  private static boolean needsEdgeAt(PatternVertex vertex, Hop hop) {
    return hop.variables().contains(vertex.variable())
        && (hop.length() == null || hop.length().min() > 0);
  }

  /**
   * A pattern finds nothing at a deleted vertex. That must not pass for an answer about its labels
   * or properties.
   *
   * @throws QueryError if it could
   */
  void checkDeleted(Vertex vertex, Reader reader) {
    labels.forEach(label -> reader.requireTestable(vertex, label));
    if (isRead) {
      reader.requireAlive(vertex);
    }
  }
}

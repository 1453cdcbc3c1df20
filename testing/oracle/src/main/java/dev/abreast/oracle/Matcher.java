package dev.abreast.oracle;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.EdgeHandle;
import dev.abreast.cypher.value.VertexHandle;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds every match of a pattern for one row, by trying every vertex and every edge. For a hop that
 * is searched, it binds only the ends.
 */
final class Matcher {
  private final Clause.Match match;
  private final Handles graph;
  private final List<Handles.OfVertex> vertices;
  private final List<Handles.OfEdge> edges;
  private final List<Row> found = new ArrayList<>();

  Matcher(Clause.Match match, Handles graph) {
    this.match = match;
    this.graph = graph;
    this.vertices = graph.vertices();
    this.edges = graph.edges();
  }

  List<Row> matches(Row row) {
    for (PatternVertex node : match.nodes()) {
      if (node.bound() && !(row.get(node.variable()) instanceof VertexHandle)) {
        return List.of();
      }
    }
    matchHops(0, row, List.of());
    return found;
  }

  private void matchHops(int index, Row row, List<EdgeHandle> used) {
    if (index == match.hops().size()) {
      matchNodes(0, row);
      return;
    }
    if (match.hops().get(index).search() != null) {
      matchHops(index + 1, row, used);
      return;
    }
    Variable left = match.hops().get(index).left();
    for (VertexHandle start : candidates(left, row)) {
      walk(index, row.with(left, start), start, List.of(), used);
    }
  }

  /** Ends the hop at this vertex if it may, and goes on by one more edge if it may. */
  private void walk(
      int index, Row row, VertexHandle at, List<EdgeHandle> chain, List<EdgeHandle> used) {
    Hop hop = match.hops().get(index);
    Hop.Length length = hop.length() == null ? new Hop.Length(1, 1) : hop.length();
    if (chain.size() >= length.min() && candidates(hop.right(), row).contains(at)) {
      Object value = hop.length() == null ? chain.getFirst() : chain;
      if (!hop.bound() || value.equals(row.get(hop.edge()))) {
        matchHops(index + 1, row.with(hop.right(), at).with(hop.edge(), value), used);
      }
    }
    if (chain.size() == length.max()) {
      return;
    }
    for (EdgeHandle edge : edges) {
      VertexHandle next = across(edge, at, hop.direction());
      if (next != null
          && !used.contains(edge)
          && (hop.types().isEmpty() || hop.types().contains(edge.id().type()))) {
        walk(index, row, next, plus(chain, edge), plus(used, edge));
      }
    }
  }

  static @Nullable VertexHandle across(EdgeHandle edge, VertexHandle at, Hop.Direction direction) {
    if (direction != Hop.Direction.RIGHT_TO_LEFT && edge.from().equals(at)) {
      return edge.to();
    }
    return direction != Hop.Direction.LEFT_TO_RIGHT && edge.to().equals(at) ? edge.from() : null;
  }

  /** Binds the nodes that no hop touches, and checks every label. */
  private void matchNodes(int index, Row row) {
    if (index == match.nodes().size()) {
      found.add(row);
      return;
    }
    PatternVertex node = match.nodes().get(index);
    for (VertexHandle vertex : candidates(node.variable(), row)) {
      if (node.label() == null
          || node.label().equals(vertex.id().label())
          || graph.otherLabels(vertex).contains(node.label())) {
        matchNodes(index + 1, row.with(node.variable(), vertex));
      }
    }
  }

  private List<? extends VertexHandle> candidates(Variable node, Row row) {
    return row.has(node) ? List.of((VertexHandle) Objects.requireNonNull(row.get(node))) : vertices;
  }

  static List<EdgeHandle> plus(List<EdgeHandle> list, EdgeHandle edge) {
    return Stream.concat(list.stream(), Stream.of(edge)).toList();
  }
}

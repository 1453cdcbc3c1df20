package dev.abreast.cypher.check;

import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the patterns of one policy's condition can find. A pattern starts at its anchors: the
 * vertices that the tested element, or an earlier clause, determines.
 */
public final class PolicyPatterns {
  private final Set<String> labels = new HashSet<>();
  private final Set<String> types = new HashSet<>();
  private boolean findsAnyLabel;
  private boolean followsAnyType;

  /** The anchors that an IN determines, as {@code t} in {@code this IN [(u)-->(t) | t]}. */
  private final Set<Variable> sought = new HashSet<>();

  /** The policy's own label, or null if it is for edges. */
  private final @Nullable String ownLabel;

  private final Query grounded;

  /**
   * @param condition as {@link Checker#checkPolicy} gives it
   */
  public PolicyPatterns(Query condition, @Nullable String ownLabel) {
    this.ownLabel = ownLabel;
    var traversal =
        new Traversal() {
          @Override
          Clause.Match match(Clause.Match match) {
            return grounded(super.match(match));
          }
        };
    Parts.of(condition.shape())
        .forEach(part -> {
          if (part instanceof Expr.HasLabel(_, String label)) {
            labels.add(label);
          } else if (part instanceof Expr.Binary(var operator, Expr value, Expr.Collect(Block list))
              && operator == BinaryOperator.IN) {
            noteSought(value, list);
          }
        });
    grounded = ((CheckedQuery) condition).with(traversal.block(condition.shape()));
  }

  /** Only the rows that yield the value count, so it determines a vertex as an equality does. */
  private void noteSought(Expr value, Block list) {
    Expr yielded = list.columns().getFirst();
    for (Clause clause : list.clauses().reversed()) {
      if (clause instanceof Clause.Match match) {
        for (PatternVertex node : match.nodes()) {
          if (!node.bound() && names(yielded, value, node, match)) {
            sought.add(node.variable());
          }
        }
      }
      if (!(clause instanceof Clause.Let let)) {
        return;
      }
      for (Clause.Binding binding : let.bindings()) {
        yielded = yielded.equals(binding.variable()) ? binding.value() : yielded;
      }
    }
  }

  public boolean finds(String label) {
    return findsAnyLabel || labels.contains(label);
  }

  public boolean follows(String type) {
    return followsAnyType || types.contains(type);
  }

  /**
   * The same condition, whose patterns come to what the running commit has created only from a new
   * anchor, and only through new vertices. So a new vertex may be linked to its first owner, but
   * can give no right over anything that was stored.
   */
  public Query grounded() {
    return grounded;
  }

  private Clause.Match grounded(Clause.Match match) {
    List<Expr> conditions = new ArrayList<>(match.conditions());
    Set<Variable> reached = new HashSet<>();
    for (PatternVertex node : match.nodes()) {
      if (node.bound() || sought.contains(node.variable()) || isAnchored(node, match)) {
        reached.add(node.variable());
      } else {
        findsAnyLabel |= node.label() == null;
      }
      if (node.label() != null) {
        labels.add(node.label());
      }
    }
    List<Hop> left = new ArrayList<>();
    for (Hop hop : match.hops()) {
      types.addAll(hop.types());
      followsAnyType |= hop.types().isEmpty() && !hop.bound();
      if (hop.bound()) {
        reached.addAll(List.of(hop.left(), hop.right()));
      } else {
        left.add(hop);
      }
    }
    for (int before = -1; before != left.size(); ) {
      before = left.size();
      Set<Variable> near = Set.copyOf(reached);
      for (Hop hop : List.copyOf(left)) {
        List<Expr> ways = new ArrayList<>();
        for (Variable end : List.of(hop.left(), hop.right())) {
          if (near.contains(end)) {
            ways.add(isNew(end));
          }
        }
        if (!ways.isEmpty()) {
          ways.add(isStored(hop.edge()));
          conditions.add(new Expr.Or(ways));
          reached.addAll(List.of(hop.left(), hop.right()));
          left.remove(hop);
        }
      }
    }
    left.forEach(hop -> conditions.add(isStored(hop.edge())));
    match.nodes().stream()
        .filter(node -> !reached.contains(node.variable()))
        .forEach(node -> conditions.add(isStored(node.variable())));
    return match.with(match.nodes(), match.hops(), List.copyOf(conditions));
  }

  /** Whether a condition equates it with an outer vertex, or its id with a value of one. */
  private boolean isAnchored(PatternVertex node, Clause.Match match) {
    return match.conditions().stream()
        .anyMatch(each ->
            each instanceof Expr.Binary(var operator, Expr left, Expr right)
                && operator == BinaryOperator.EQUAL
                && (names(left, right, node, match) || names(right, left, node, match)));
  }

  private boolean names(Expr side, Expr value, PatternVertex node, Clause.Match match) {
    if (side instanceof Expr.Call(var function, var own)
        && value instanceof Expr.Call(var other, var outer)
        && function == other
        && (function == ScalarFunction.ID || function == ScalarFunction.ELEMENT_ID)) {
      return names(own.getFirst(), outer.getFirst(), node, match);
    }
    if (side.equals(new Expr.Property(node.variable(), Entities.ID))) {
      // A vertex could name itself in any property of its own.
      return value instanceof Expr.Property(Expr owner, String name)
          && isOuter(owner, match)
          && (name.equals(Entities.ID) || (node.label() != null && !node.label().equals(ownLabel)));
    }
    return side.equals(node.variable()) && isOuter(value, match);
  }

  private static boolean isOuter(Expr element, Clause.Match match) {
    return switch (element) {
      case Variable variable ->
          match.nodes().stream()
                  .noneMatch(node -> !node.bound() && node.variable().equals(variable))
              && match.hops().stream()
                  .noneMatch(hop -> !hop.bound() && hop.edge().equals(variable));
      case Expr.Call(var function, var arguments) ->
          (function == ScalarFunction.START_NODE || function == ScalarFunction.END_NODE)
              && isOuter(arguments.getFirst(), match);
      default -> false;
    };
  }

  private static Expr isNew(Variable part) {
    return new Expr.Call(ScalarFunction.HAS_NEW_VERTEX, List.of(part));
  }

  private static Expr isStored(Variable part) {
    return new Expr.Unary(UnaryOperator.NOT, isNew(part));
  }
}

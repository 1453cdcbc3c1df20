package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Brings out what the conditions of a clause say about where its pattern may start.
 *
 * <pre>{@code
 * MATCH (n) WHERE n:Item                     MATCH (n:Item)
 * MATCH (n)-->(m) WHERE n IN friends         for each of the friends, once
 * n.at < $at OR (n.at = $at AND n.id < $id)  the same, AND n.at <= $at
 * }</pre>
 */
final class Anchoring {
  /** The types in which a value that is equal to another is also not greater. */
  private static final Types ORDERED = Types.NUMBER.or(Types.STRING).or(Types.INSTANT);

  private final Clause.Match match;
  private final Context context;
  private final Facts facts;
  private final List<Variable> own;

  private Anchoring(Clause.Match match, Context context) {
    this.match = match;
    this.context = context;
    this.facts = context.facts();
    this.own = Trees.binds(match);
  }

  static Block apply(Block block, Context context) {
    List<Clause> clauses = new ArrayList<>();
    for (Clause clause : block.clauses()) {
      if (clause instanceof Clause.Match match && !Trees.isGuarded(match)) {
        clauses.addAll(new Anchoring(match, context).clauses());
      } else if (clause instanceof Clause.Filter filter && !Trees.isGuarded(filter)) {
        clauses.add(filter.with(apart(filter.conditions(), context.facts())));
      } else {
        clauses.add(clause);
      }
    }
    return Trees.with(block, clauses);
  }

  /** Whether a match starts from a vertex that its row holds, or from an id. */
  static boolean isAnchored(Clause.Match match) {
    return match.nodes().stream().anyMatch(PatternVertex::bound)
        || match.conditions().stream()
            .anyMatch(each ->
                each instanceof Expr.Binary(var operator, _, _)
                    && (operator == BinaryOperator.EQUAL || operator == BinaryOperator.IN)
                    && each.children().stream().anyMatch(Trees::isId));
  }

  /** The same, without one of its conditions. */
  static boolean isAnchored(Clause.Match match, Expr besides) {
    return isAnchored(
        Trees.withConditions(match, Trees.without(match.conditions(), List.of(besides))));
  }

  /** An AND that can fail stays whole, since a null operand doesn't save it as it saves a row. */
  private static List<Expr> apart(List<Expr> conditions, Facts facts) {
    return conditions.stream()
        .flatMap(each ->
            each instanceof Expr.And(var operands) && !facts.canFail(each)
                ? operands.stream()
                : Stream.of(each))
        .toList();
  }

  private List<Clause> clauses() {
    List<Expr> conditions = new ArrayList<>(apart(match.conditions(), facts));
    for (Expr condition : match.conditions()) {
      for (PatternVertex node : match.nodes()) {
        List<Clause> anchored = node.bound() ? List.of() : anchor(node, condition);
        if (!anchored.isEmpty()) {
          return anchored;
        }
      }
      implied(condition)
          .filter(each -> Trees.readsAny(each, own) && !conditions.contains(each))
          .forEach(conditions::add);
    }
    return List.of(Trees.withConditions(match, conditions));
  }

  /** The clauses in which a node itself says what a condition did, or none. */
  private List<Clause> anchor(PatternVertex node, Expr condition) {
    Variable vertex = node.variable();
    if (node.label() == null
        && condition instanceof Expr.HasLabel(var subject, String label)
        && subject.equals(vertex)) {
      return List.of(without(condition, new PatternVertex(vertex, false, label)));
    }
    if (!(condition instanceof Expr.Binary(var operator, var left, var list))
        || operator != BinaryOperator.IN
        || !left.equals(vertex)
        || Trees.readsAny(list, own)
        || facts.canFail(condition)
        || isAnchored(match, condition)) {
      return List.of();
    }
    List<Clause> each =
        List.of(
            new Clause.Unwind(match.stage(), list, vertex, null),
            new Clause.Aggregate(match.stage(), List.of(vertex), List.of(), List.of()));
    return List.of(
        new Clause.Apply(match.stage(), Trees.block(each, List.of(vertex)), false),
        without(condition, new PatternVertex(vertex, true, node.label())));
  }

  private Clause without(Expr condition, PatternVertex node) {
    return match.with(
        Trees.map(match.nodes(), old -> old.variable().equals(node.variable()) ? node : old),
        match.hops(),
        Trees.without(match.conditions(), List.of(condition)));
  }

  /** The conditions that hold whichever alternative does. */
  private Stream<Expr> implied(Expr condition) {
    if (!(condition instanceof Expr.Or(var alternatives)) || facts.canFail(condition)) {
      return Stream.empty();
    }
    return alternatives.stream()
        .flatMap(each -> Trees.conjuncts(each).stream())
        .filter(each -> !Trees.hasSubquery(each))
        .map(Anchoring::loosened)
        .distinct()
        .filter(test ->
            alternatives.stream()
                .allMatch(each -> Trees.conjuncts(each).stream().anyMatch(c -> implies(c, test))));
  }

  private static Expr loosened(Expr test) {
    if (!(test instanceof Expr.Binary(var operator, Expr.Property property, var bound))) {
      return test;
    }
    return switch (operator) {
      case LESS -> new Expr.Binary(BinaryOperator.LESS_OR_EQUAL, property, bound);
      case GREATER -> new Expr.Binary(BinaryOperator.GREATER_OR_EQUAL, property, bound);
      default -> test;
    };
  }

  private boolean implies(Expr test, Expr other) {
    return loosened(test).equals(other)
        || (other instanceof Expr.Binary(var operator, var left, var right)
            && (operator == BinaryOperator.LESS_OR_EQUAL
                || operator == BinaryOperator.GREATER_OR_EQUAL)
            && test.equals(Trees.equal(left, right))
            && (context.ask(right).type().isAmong(ORDERED) || facts.is(right, ORDERED)));
  }
}

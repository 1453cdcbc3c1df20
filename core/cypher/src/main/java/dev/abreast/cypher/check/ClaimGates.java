package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Handling;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Spares {@link StrictPermissions} from testing a permission on every row, where only the user's
 * own data can make it fail, as with {@code l.carrier IN $auth.carriers}. A gate tests those data
 * once, before the pattern, whose filters then keep their indexes.
 */
final class ClaimGates {
  private final Typing typing;

  ClaimGates(Typing typing) {
    this.typing = typing;
  }

  /** Adds the gates of a match to some clauses, and gives the match that is to follow them. */
  Clause.Match putBefore(Clause.Match match, int stage, List<Clause> clauses) {
    Barrier barrier = match.barrier();
    List<Expr> ungated = new ArrayList<>();
    List<Expr> risks = new ArrayList<>();
    for (Expr permission : barrier.permissions()) {
      List<Expr> own = new ArrayList<>();
      if (!match.nodes().isEmpty()
          && !barrier.policies().contains(permission)
          && addRisks(permission, own)
          && Parts.freeVariables(new Expr.ListOf(own)).stream()
              .allMatch(each -> isKnown(each, match))) {
        risks.addAll(own);
      } else {
        ungated.add(permission);
      }
    }
    Clause.Match rest = match.with(barrier.withPermissions(List.copyOf(ungated)));
    if (risks.isEmpty()) {
      return rest;
    }
    Expr allRun = new Expr.Unary(UnaryOperator.IS_NOT_NULL, new Expr.ListOf(List.copyOf(risks)));
    Set<Variable> reads = new HashSet<>(Parts.freeVariables(allRun));
    List<PatternVertex> nodes = new ArrayList<>();
    for (PatternVertex node : match.nodes()) {
      boolean goesFirst = !node.bound() && reads.contains(node.variable());
      if (goesFirst) {
        clauses.add(new Clause.Match(stage, List.of(node), List.of(), ids(node.variable(), match)));
      }
      nodes.add(goesFirst ? new PatternVertex(node.variable(), true, node.label()) : node);
    }
    // A row goes on after its error, so the second test rejects it.
    for (Expr test :
        List.of(new Expr.Handled(allRun, Handling.REFUSES), Expr.Tentative.orFalse(allRun))) {
      clauses.add(new Clause.Filter(stage, List.of(test), Barrier.NONE));
    }
    return rest.with(List.copyOf(nodes), rest.hops(), rest.conditions());
  }

  /** Whether an earlier clause gives a variable, or a permission names it by its id. */
  private boolean isKnown(Variable variable, Clause.Match match) {
    boolean isNew =
        match.nodes().stream().anyMatch(node -> !node.bound() && node.variable().equals(variable))
            || match.hops().stream().anyMatch(hop -> hop.edge().equals(variable));
    return !isNew || !ids(variable, match).isEmpty();
  }

  private List<Expr> ids(Variable vertex, Clause.Match match) {
    return match.barrier().first().stream()
        .filter(each -> vertex.equals(Origins.namedBy(each)) && !typing.mayFail(each))
        .filter(each -> Parts.freeVariables(each).size() == 1)
        .toList();
  }

  /** Adds simpler tests, of which one fails wherever this one does, or says that it can't. */
  private boolean addRisks(Expr test, List<Expr> risks) {
    return switch (test) {
      case Expr.And _, Expr.Or _ ->
          test.children().stream().allMatch(each -> addRisks(each, risks));
      case Expr.Unary(var operator, var operand) when operator == UnaryOperator.NOT ->
          addRisks(operand, risks);
      case Expr.Parameter flag -> risks.add(new Expr.Unary(UnaryOperator.NOT, flag));
      case Expr.Binary(var operator, var element, var list)
          when operator == BinaryOperator.IN && typing.neverFails(element) ->
          (typing.neverFails(list)
                  || (list instanceof Expr.ListOf
                      && list.children().stream().allMatch(typing::neverFails)))
              && risks.add(new Expr.Binary(operator, new Expr.Literal(true), list));
      default -> !typing.mayFail(test);
    };
  }
}

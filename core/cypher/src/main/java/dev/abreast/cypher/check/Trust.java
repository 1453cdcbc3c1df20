package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.Edition;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Follows a token's claims through a query, to the variables that come from them. A {@link
 * dev.abreast.cypher.Permission} starts from those.
 */
final class Trust {
  private final Checker checker;
  private final Set<Variable> variables = new HashSet<>();

  Trust(Checker checker) {
    this.checker = checker;
  }

  /** Notes that a variable is computed from an expression. */
  void derive(Variable variable, Expr from) {
    if (Parts.of(from).anyMatch(this::isTrusted)) {
      variables.add(variable);
    }
  }

  /** The match with what it trusts. If that is anything, its new variables are trusted after it. */
  Clause.Match tie(Clause.Match match, int firstSlot) {
    List<Expr> trusted = among(Parts.of(List.of(match)), firstSlot);
    if (!trusted.isEmpty()) {
      match.nodes().stream()
          .filter(node -> !node.bound())
          .forEach(node -> variables.add(node.variable()));
      match.hops().stream().filter(hop -> !hop.bound()).forEach(hop -> variables.add(hop.edge()));
    }
    return new Clause.Match(
        match.stage(), match.nodes(), match.hops(), match.conditions(), trusted);
  }

  /** What is trusted in a clause whose own variables begin at this slot. */
  List<Expr> among(Stream<Expr> parts, int firstSlot) {
    return parts
        .filter(this::isTrusted)
        .filter(part -> !(part instanceof Variable own && own.slot() >= firstSlot))
        .distinct()
        .toList();
  }

  private boolean isTrusted(Expr part) {
    return checker.edition.atLeast(Edition.SECOND)
        && (part instanceof Variable ? variables.contains(part) : checker.parameters.isClaim(part));
  }
}

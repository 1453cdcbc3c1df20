package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Shows that a policy holds wherever some patterns match, by finding the policy's own pattern in
 * them. A query that walks from the user to its rows then pays nothing more for their policies.
 */
final class Implication {
  private static final int MOST_STEPS = 2000;

  /** The variables and the conditions of the known patterns that a policy's stand for. */
  record Proof(Set<Variable> variables, List<Expr> conditions) {}

  private final Checker checker;
  private final List<Clause.Match> known;
  private int steps;

  Implication(Checker checker, List<Clause.Match> known) {
    this.checker = checker;
    this.known = known;
  }

  /** The pattern that has a match exactly where a condition holds, if it is that simple. */
  static Clause.@Nullable Match patternOf(Expr condition) {
    return condition instanceof Expr.Exists(Block body)
            && body.clauses().size() == 1
            && body.clauses().getFirst() instanceof Clause.Match match
        ? match
        : null;
  }

  @Nullable Proof of(Expr condition) {
    if (condition instanceof Expr.Or(var operands)) {
      return operands.stream().map(this::of).filter(Objects::nonNull).findFirst().orElse(null);
    }
    Clause.Match wanted = patternOf(condition);
    if (wanted == null || !isPlain(wanted)) {
      return null;
    }
    Map<Variable, Variable> places = new HashMap<>();
    condition.children().forEach(each -> places.put((Variable) each, (Variable) each));
    return extend(wanted, 0, places);
  }

  /** It can't fail, and no two of its hops could take one edge, which a match forbids. */
  private boolean isPlain(Clause.Match wanted) {
    Set<String> types = new HashSet<>();
    return wanted.conditions().stream().noneMatch(checker.typing::mayFail)
        && wanted.hops().stream()
            .allMatch(hop ->
                hop.length() == null
                    && !hop.types().isEmpty()
                    && hop.types().stream().allMatch(types::add));
  }

  /** Finds a place for each hop from an index on. */
  private @Nullable Proof extend(Clause.Match wanted, int index, Map<Variable, Variable> places) {
    if (index == wanted.hops().size()) {
      return finish(wanted, places);
    }
    Hop hop = wanted.hops().get(index);
    for (Clause.Match pattern : known) {
      for (Hop other : pattern.hops()) {
        for (boolean isTurned : new boolean[] {false, true}) {
          if (fits(hop, other, isTurned) && ++steps < MOST_STEPS) {
            Map<Variable, Variable> more = new HashMap<>(places);
            Proof proof =
                place(hop.left(), isTurned ? other.right() : other.left(), more)
                        && place(hop.right(), isTurned ? other.left() : other.right(), more)
                        && place(hop.edge(), other.edge(), more)
                    ? extend(wanted, index + 1, more)
                    : null;
            if (proof != null) {
              // Another policy's pattern is known to match only once its vertex has passed.
              pattern.nodes().stream()
                  .filter(PatternVertex::bound)
                  .forEach(node -> proof.variables.add(node.variable()));
              return proof;
            }
          }
        }
      }
    }
    return null;
  }

  private static boolean fits(Hop wanted, Hop other, boolean isTurned) {
    return other.length() == null
        && !other.types().isEmpty()
        && wanted.types().containsAll(other.types())
        && (wanted.direction() == Hop.Direction.EITHER
            || (other.direction() != Hop.Direction.EITHER
                && (wanted.direction() != other.direction()) == isTurned));
  }

  private static boolean place(Variable own, Variable other, Map<Variable, Variable> places) {
    return places.computeIfAbsent(own, _ -> other).equals(other);
  }

  private @Nullable Proof finish(Clause.Match wanted, Map<Variable, Variable> places) {
    for (PatternVertex node : wanted.nodes()) {
      Variable place = places.get(node.variable());
      if (place == null || (node.label() != null && !hasLabel(place, node.label()))) {
        return null;
      }
    }
    List<Expr> used = new ArrayList<>();
    for (Expr condition : wanted.conditions()) {
      Expr sought = spelledOut(condition, places);
      Expr found =
          known.stream()
              .flatMap(pattern -> pattern.conditions().stream())
              .filter(each -> ++steps < MOST_STEPS && spelledOut(each, Map.of()).equals(sought))
              .findFirst()
              .orElse(null);
      if (found == null) {
        return null;
      }
      used.add(found);
    }
    return new Proof(new HashSet<>(places.values()), used);
  }

  private boolean hasLabel(Variable vertex, String label) {
    return known.stream()
        .flatMap(pattern -> pattern.nodes().stream())
        .anyMatch(node -> node.variable().equals(vertex) && label.equals(node.label()));
  }

  /** Each literal of a text is a parameter of its own, so two are alike only by their values. */
  private Expr spelledOut(Expr expr, Map<Variable, Variable> places) {
    if (expr instanceof Variable variable) {
      return places.getOrDefault(variable, variable);
    }
    return checker.parameters.isConstant(expr)
        ? new Expr.Literal(checker.parameters.valueOf(expr))
        : expr.mapOperands(operand -> spelledOut(operand, places));
  }
}

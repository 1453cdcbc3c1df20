package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Matches;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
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
  private static final Hop.Length ONE_EDGE = new Hop.Length(1, 1);

  /**
   * The variables and the conditions of the known patterns that a policy's stand for.
   *
   * @param direct those conditions that stand for a whole alternative of the policy
   */
  record Proof(Set<Variable> variables, List<Expr> conditions, List<Expr> direct) {
    Proof() {
      this(new HashSet<>(), new ArrayList<>(), new ArrayList<>());
    }
  }

  /** A hop of the policy, and the one in a known pattern that it stands for. */
  private record Step(Hop wanted, Clause.Match pattern, Hop found) {}

  private final Checker checker;
  private final List<Clause.Match> known;
  private final boolean isThorough;
  private int steps;

  /**
   * The first pattern is that of the clause itself.
   *
   * @param isThorough whether it also sees through chains, repeated types and plain alternatives.
   *     The work of a statement is part of its outcome, so what is proved there never changes
   */
  Implication(Checker checker, List<Clause.Match> known, boolean isThorough) {
    this.checker = checker;
    this.known = known;
    this.isThorough = isThorough;
  }

  /** The pattern that has a match exactly where a condition holds, if it is that simple. */
  static Clause.@Nullable Match patternOf(Expr condition) {
    return condition instanceof Expr.Exists(Block body)
            && body.clauses().size() == 1
            && body.clauses().getFirst() instanceof Clause.Match match
        ? match
        : null;
  }

  /** What a match tells of a vertex between two edges of one of its chains. */
  static Clause.Match splitAt(Clause.Match match, Hop chain, PatternVertex inner) {
    var shorter = new Hop.Length(1, Objects.requireNonNull(chain.length()).max() - 1);
    List<Hop> hops = new ArrayList<>(match.hops());
    hops.remove(chain);
    for (List<Variable> ends :
        List.of(
            List.of(chain.left(), inner.variable()), List.of(inner.variable(), chain.right()))) {
      hops.add(
          new Hop(
              ends.getFirst(),
              chain.edge(),
              ends.getLast(),
              false,
              chain.types(),
              chain.direction(),
              shorter,
              null));
    }
    List<PatternVertex> nodes = new ArrayList<>(match.nodes());
    nodes.add(inner);
    return match.with(nodes, hops, match.conditions());
  }

  @Nullable Proof of(Expr condition) {
    if (condition instanceof Expr.Or(var operands)) {
      return operands.stream()
          .map(this::ofAlternative)
          .filter(Objects::nonNull)
          .findFirst()
          .orElse(null);
    }
    Clause.Match wanted = patternOf(condition);
    if (wanted == null || !isPlain(wanted)) {
      return null;
    }
    Map<Variable, Variable> places = new HashMap<>();
    condition.children().forEach(each -> places.put((Variable) each, (Variable) each));
    return extend(wanted, 0, places, List.of());
  }

  private @Nullable Proof ofAlternative(Expr condition) {
    if (!isThorough || condition instanceof Expr.Or || condition instanceof Expr.Exists) {
      return of(condition);
    }
    var proof = new Proof();
    if (condition instanceof Expr.And(var operands)) {
      for (Expr operand : operands) {
        Proof part = ofAlternative(operand);
        if (part == null) {
          return null;
        }
        proof.variables.addAll(part.variables);
        proof.conditions.addAll(part.conditions);
        proof.direct.addAll(part.direct);
      }
      return proof;
    }
    Expr found =
        checker.typing.mayFail(condition) || Forms.isCostly(condition)
            ? null
            : find(condition, Map.of(), known.subList(0, 1));
    if (found == null) {
      return null;
    }
    proof.variables.addAll(Parts.freeVariables(found));
    proof.conditions.add(found);
    proof.direct.add(found);
    return proof;
  }

  private boolean isPlain(Clause.Match wanted) {
    Set<String> types = new HashSet<>();
    return wanted.conditions().stream().noneMatch(checker.typing::mayFail)
        && wanted.hops().stream()
            .allMatch(hop ->
                hop.search() == null
                    && !hop.types().isEmpty()
                    && (isThorough
                        || (hop.length() == null && hop.types().stream().allMatch(types::add))));
  }

  /** Finds a place for each hop from an index on. */
  private @Nullable Proof extend(
      Clause.Match wanted, int index, Map<Variable, Variable> places, List<Step> taken) {
    if (index == wanted.hops().size()) {
      return finish(wanted, places, taken);
    }
    Hop hop = wanted.hops().get(index);
    Variable end = places.getOrDefault(hop.left(), places.get(hop.right()));
    if (lengthOf(hop).min() == 0 && end != null) {
      Map<Variable, Variable> more = new HashMap<>(places);
      Proof proof =
          place(hop.left(), end, more) && place(hop.right(), end, more) && ++steps < MOST_STEPS
              ? extend(wanted, index + 1, more, taken)
              : null;
      if (proof != null) {
        return proof;
      }
    }
    for (Clause.Match pattern : known) {
      for (Hop other : pattern.hops()) {
        var step = new Step(hop, pattern, other);
        for (boolean isTurned : new boolean[] {false, true}) {
          if (fits(hop, other, isTurned) && takesOtherEdges(step, taken) && ++steps < MOST_STEPS) {
            Map<Variable, Variable> more = new HashMap<>(places);
            List<Step> longer = new ArrayList<>(taken);
            longer.add(step);
            Proof proof =
                place(hop.left(), isTurned ? other.right() : other.left(), more)
                        && place(hop.right(), isTurned ? other.left() : other.right(), more)
                        && (hop.length() != null
                            || other.length() != null
                            || place(hop.edge(), other.edge(), more))
                    ? extend(wanted, index + 1, more, longer)
                    : null;
            if (proof != null) {
              return proof;
            }
          }
        }
      }
    }
    return null;
  }

  private static Hop.Length lengthOf(Hop hop) {
    return Objects.requireNonNullElse(hop.length(), ONE_EDGE);
  }

  private boolean fits(Hop wanted, Hop other, boolean isTurned) {
    // A chain names no edge, so it can't stand for the very edge that a policy is about.
    return (other.length() == null || (isThorough && other.search() == null && !wanted.bound()))
        && lengthOf(wanted).min() <= lengthOf(other).min()
        && lengthOf(other).max() <= lengthOf(wanted).max()
        && !other.types().isEmpty()
        && wanted.types().containsAll(other.types())
        && (wanted.direction() == Hop.Direction.EITHER
            || (other.direction() != Hop.Direction.EITHER
                && (wanted.direction() != other.direction()) == isTurned));
  }

  /** A match takes no edge twice, which only two hops of one known match can promise. */
  @SuppressWarnings("ReferenceEquality") // Equal patterns may have matched different edges.
  private static boolean takesOtherEdges(Step next, List<Step> taken) {
    return taken.stream()
        .allMatch(each ->
            !Matches.mayShareEdge(List.of(each.found), List.of(next.found))
                || (each.pattern == next.pattern && !each.found.equals(next.found)));
  }

  private static boolean place(Variable own, Variable other, Map<Variable, Variable> places) {
    return places.computeIfAbsent(own, _ -> other).equals(other);
  }

  private @Nullable Proof finish(
      Clause.Match wanted, Map<Variable, Variable> places, List<Step> taken) {
    for (PatternVertex node : wanted.nodes()) {
      Variable place = places.get(node.variable());
      if (place == null || (node.label() != null && !hasLabel(place, node))) {
        return null;
      }
    }
    var proof = new Proof();
    for (Expr condition : wanted.conditions()) {
      Expr found = find(condition, places, known);
      if (found == null) {
        return null;
      }
      proof.conditions.add(found);
    }
    proof.variables.addAll(places.values());
    for (Step step : taken) {
      proof.variables.add(step.found.edge());
      // Another policy's pattern is known to match only once its vertex has passed.
      step.pattern.nodes().stream()
          .filter(PatternVertex::bound)
          .forEach(node -> proof.variables.add(node.variable()));
    }
    return proof;
  }

  /** The condition of some patterns that says the same as one of the policy's. */
  private @Nullable Expr find(
      Expr condition, Map<Variable, Variable> places, List<Clause.Match> patterns) {
    Expr sought = spelledOut(condition, places);
    Expr turned =
        isThorough
                && sought instanceof Expr.Binary(var operator, var one, var other)
                && operator == BinaryOperator.EQUAL
            ? new Expr.Binary(operator, other, one)
            : sought;
    return patterns.stream()
        .flatMap(pattern -> pattern.conditions().stream())
        .filter(each ->
            ++steps < MOST_STEPS && List.of(sought, turned).contains(spelledOut(each, Map.of())))
        .findFirst()
        .orElse(null);
  }

  private boolean hasLabel(Variable vertex, PatternVertex wanted) {
    return known.stream()
        .flatMap(pattern -> pattern.nodes().stream())
        .anyMatch(node ->
            node.variable().equals(vertex)
                && Objects.equals(wanted.label(), node.label())
                && (node.isFirstLabel() || !wanted.isFirstLabel() || !isThorough));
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

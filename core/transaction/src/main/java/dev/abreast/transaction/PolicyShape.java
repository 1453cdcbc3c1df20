package dev.abreast.transaction;

import dev.abreast.cypher.ast.Exemption;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PolicyKey;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What the policies of one vertex say of its properties, in the terms of an index. */
final class PolicyShape {
  private static final int MOST_ALTERNATIVES = 8;
  private static final int MOST_KEYS = 3;

  /**
   * One way to be visible.
   *
   * @param gates conditions that don't read the vertex, such as {@code $auth.admin}
   * @param keys the values that some properties must have
   */
  record Alternative(List<Expr> gates, Map<String, Move.Values> keys) {
    private static final Alternative ANY = new Alternative(List.of(), Map.of());

    /** Null if no index could hold both. */
    private @Nullable Alternative and(Alternative other) {
      Map<String, Move.Values> all = new TreeMap<>(keys);
      for (var key : other.keys.entrySet()) {
        if (!all.computeIfAbsent(key.getKey(), _ -> key.getValue()).equals(key.getValue())) {
          return null;
        }
      }
      return all.size() > MOST_KEYS
          ? null
          : new Alternative(Stream.concat(gates.stream(), other.gates.stream()).toList(), all);
    }
  }

  /** The labels that may hide the vertex if it has them besides its own. */
  final SortedSet<String> hidingLabels = new TreeSet<>();

  /** The keys that every visible vertex has. */
  final Map<String, Move.Values> commonKeys = new TreeMap<>();

  /**
   * A vertex with none of those labels is visible just if it meets one of these. Null if the
   * policies ask more, such as for a path.
   */
  final @Nullable List<Alternative> alternatives;

  private final Variable vertex;
  private final String label;

  PolicyShape(Variable vertex, String label, List<Expr> tests) {
    this.vertex = vertex;
    this.label = label;
    List<Alternative> all = List.of(Alternative.ANY);
    for (Expr test : tests.stream().map(Exemption::forOthers).toList()) {
      Set<String> labels = labelsNeededToFail(test, vertex);
      if (labels != null) {
        hidingLabels.addAll(labels);
        continue;
      }
      List<Alternative> own = alternativesOf(test);
      if (own != null && own.size() == 1) {
        commonKeys.putAll(own.getFirst().keys);
      }
      all = both(all, own);
    }
    alternatives = all;
  }

  /** Whether only a further label can hide the vertex. */
  boolean isPublic() {
    return List.of(Alternative.ANY).equals(alternatives);
  }

  /** Some other labels, if a vertex that has none of them passes a test, and else null. */
  private @Nullable Set<String> labelsNeededToFail(Expr test, Variable subject) {
    return switch (test) {
      case Expr.HasLabel(var own, String name) when own.equals(subject) && name.equals(label) ->
          Set.of();
      case Expr.Unary(var operator, Expr.HasLabel(var own, String name))
          when operator == UnaryOperator.NOT && own.equals(subject) && !name.equals(label) ->
          Set.of(name);
      case Expr.Quantified(var quantifier, Variable each, Expr.ListOf(var elements), Expr inner)
          when quantifier == Quantifier.ALL && elements.equals(List.of(subject)) ->
          labelsNeededToFail(inner, each);
      case Expr.Or(var operands) ->
          operands.stream()
              .map(each -> labelsNeededToFail(each, subject))
              .filter(Objects::nonNull)
              .findFirst()
              .orElse(null);
      case Expr.And(var operands) -> {
        Set<String> all = new TreeSet<>();
        for (Expr operand : operands) {
          Set<String> own = labelsNeededToFail(operand, subject);
          if (own == null) {
            yield null;
          }
          all.addAll(own);
        }
        yield all;
      }
      default -> null;
    };
  }

  private @Nullable List<Alternative> alternativesOf(Expr test) {
    if (test instanceof Expr.Call(var function, _) && function == ScalarFunction.HELD_BEFORE) {
      // It rejects nothing until the commit changes what a gate reads, and each row still gets it.
      return List.of(Alternative.ANY);
    }
    if (Parts.freeVariables(test).isEmpty()) {
      return List.of(new Alternative(List.of(test), Map.of()));
    }
    PolicyKey key = PolicyKey.in(test, vertex);
    if (key != null) {
      return keyed(key.property(), new Move.Values(key.value(), key.isList(), true));
    }
    return switch (test) {
      case Expr.Or(var operands) -> {
        List<Alternative> any = List.of();
        for (Expr operand : operands) {
          any = either(any, alternativesOf(operand));
        }
        yield any;
      }
      case Expr.And(var operands) -> {
        List<Alternative> all = List.of(Alternative.ANY);
        for (Expr operand : operands) {
          all = both(all, alternativesOf(operand));
        }
        yield all;
      }
      case Expr.Unary(var operator, Expr operand) when operator == UnaryOperator.NOT ->
          flag(operand, new Expr.Literal(false));
      case Expr.Unary(var operator, Expr operand) when operator == UnaryOperator.IS_NULL ->
          flag(operand, null);
      default -> flag(test, new Expr.Literal(true));
    };
  }

  private @Nullable List<Alternative> flag(Expr side, @Nullable Expr value) {
    return side instanceof Expr.Property(Variable owner, String name)
            && owner.equals(vertex)
            && !name.equals(Entities.ID)
        ? keyed(name, new Move.Values(value, false, true))
        : null;
  }

  private static List<Alternative> keyed(String property, Move.Values values) {
    return List.of(new Alternative(List.of(), Map.of(property, values)));
  }

  private static @Nullable List<Alternative> either(
      @Nullable List<Alternative> some, @Nullable List<Alternative> others) {
    return some == null || others == null || some.size() + others.size() > MOST_ALTERNATIVES
        ? null
        : Stream.concat(some.stream(), others.stream()).toList();
  }

  private static @Nullable List<Alternative> both(
      @Nullable List<Alternative> some, @Nullable List<Alternative> others) {
    if (some == null || others == null || some.size() * others.size() > MOST_ALTERNATIVES) {
      return null;
    }
    List<Alternative> pairs = new ArrayList<>();
    for (Alternative one : some) {
      for (Alternative other : others) {
        Alternative pair = one.and(other);
        if (pair == null) {
          return null;
        }
        pairs.add(pair);
      }
    }
    return pairs;
  }
}

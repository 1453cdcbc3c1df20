package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.PolicyKey;
import dev.abreast.cypher.ast.PolicyShape;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.transaction.Data.Index;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets the caller's filters find a vertex that a policy may hide, since a commit has too few steps
 * for all of a tenant's vertices. A caller who fills the budget learns of a single step, so no
 * index may come to a hidden vertex by one of its values. Either the index has the policy's keys as
 * its prefix, or the values are a unique key, which is looked up as an id is.
 */
final class PolicyChoice {
  private final PatternVertex node;
  private final String label;
  private final Predicate<Expr> isKnown;
  private final Barrier barrier;
  private final @Nullable Limit limit;
  private final List<Expr> policies;
  private final List<Expr> filters;
  private final PolicyShape shape;

  /** The filters' ranges. */
  private final WalkChoice ranges;

  /** The values that the filters give, single ones first. */
  private final Map<String, Move.Values> given = new LinkedHashMap<>();

  /** The node must have a label, and no variable may be awaited. */
  PolicyChoice(
      PatternVertex node,
      List<Expr> untested,
      Predicate<Expr> isKnown,
      Barrier barrier,
      @Nullable Limit limit) {
    this.node = node;
    this.label = requireNonNull(node.label());
    this.isKnown = isKnown;
    this.barrier = barrier;
    this.limit = limit;
    List<Expr> own =
        untested.stream().filter(each -> Parts.freeVariables(each).contains(vertex())).toList();
    policies = own.stream().filter(barrier.policies()::contains).toList();
    filters = own.stream().filter(each -> !policies.contains(each)).toList();
    shape = new PolicyShape(vertex(), label, policies);
    ranges = new WalkChoice(node, isKnown, Barrier.NONE, null);
    filters.forEach(ranges::add);
    for (BinaryOperator operator : List.of(BinaryOperator.EQUAL, BinaryOperator.IN)) {
      for (Expr filter : filters) {
        if (filter instanceof Expr.Binary test && test.operator() == operator) {
          addGiven(test.left(), test.right(), operator == BinaryOperator.IN);
          if (operator == BinaryOperator.EQUAL) {
            addGiven(test.right(), test.left(), false);
          }
        }
      }
    }
  }

  private void addGiven(Expr side, Expr value, boolean isList) {
    if (side instanceof Expr.Property(Variable owner, String name)
        && owner.equals(vertex())
        && !name.equals(Entities.ID)
        && isKnown.test(value)) {
      given.putIfAbsent(name, new Move.Values(value, isList, false));
    }
  }

  /** Whether a filter gives the value of a property that the policies don't give. */
  boolean looksUp() {
    return !shape.commonKeys().keySet().containsAll(given.keySet());
  }

  /** The move that does better than one which goes through all that the policies find, or that. */
  Move improve(Move plain) {
    Move sound = looksUp() ? byUniqueKey(plain) : plain;
    if (!shape.isOfKeys() || PolicyKey.hasWitnesses(vertex(), barrier)) {
      return sound;
    }
    Move narrow = amongVisible(sound);
    Move unsealed = shape.isPublic() ? asIfUnsealed() : null;
    if (unsealed == null) {
      return narrow;
    }
    return shape.hidingLabels().isEmpty()
        ? unsealed
        : new Move.UnlessCarried(node, shape.hidingLabels(), unsealed, narrow);
  }

  private Move byUniqueKey(Move plain) {
    SortedMap<String, Move.Values> known = new TreeMap<>(given);
    known.putAll(Move.Values.ofPolicy(shape.commonKeys()));
    known.values().removeIf(values -> values.value() == null);
    List<Move.Test> tests = policies.stream().map(each -> new Move.Test(each, barrier)).toList();
    return new Move.ByUniqueKey(node, known, tests, plain);
  }

  /** A move that finds no hidden vertex by a filter, if that does better than another. */
  private Move amongVisible(Move otherwise) {
    String order = stoppingKey();
    String bounded = ranges.mostBounded();
    if (!looksUp() && bounded == null && order == null) {
      return otherwise;
    }
    String property = order != null ? order : bounded != null ? bounded : Entities.ID;
    var stretch =
        new Move.Stretch(
            new Index(label, property, true, List.of()),
            List.of(),
            ranges.boundsOf(property),
            order != null && requireNonNull(limit).descends());
    return new Move.Union(node, shape, given, stretch, order != null, otherwise);
  }

  private @Nullable Move asIfUnsealed() {
    var choice = new WalkChoice(node, isKnown, Barrier.NONE, limit);
    filters.forEach(choice::add);
    Move start = new Move.Scan(node);
    if (!given.isEmpty()) {
      var first = given.entrySet().iterator().next();
      Move.Values values = first.getValue();
      start =
          new Move.Seek(
              node,
              new Index(label, first.getKey()),
              requireNonNull(values.value()),
              values.isList());
    }
    Move best = choice.improve(start);
    return best instanceof Move.Scan ? null : best;
  }

  /** The property in whose order a walk may stop at the limit, or null. */
  private @Nullable String stoppingKey() {
    String key = limit == null ? null : limit.keyOf(vertex());
    if (limit == null || key == null) {
      return null;
    }
    String bounded = ranges.mostBounded();
    // Any other risk is ruled out by an index of the whole label.
    boolean isSafe =
        limit.flagsOf(vertex()).isEmpty()
            && List.<Demand>of().equals(limit.demandsBesideFlagsOf(vertex()));
    return isSafe && (bounded == null || bounded.equals(key) || limit.isOrdered()) ? key : null;
  }

  private Variable vertex() {
    return node.variable();
  }
}

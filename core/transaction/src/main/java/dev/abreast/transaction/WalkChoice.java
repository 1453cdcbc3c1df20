package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Exemption;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.transaction.Data.Index;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Puts a {@link Move.Walk} in the place of a scan or a lookup, where a range or a {@link Limit}
 * spares it some of their vertices. It goes by no value of a vertex that may be hidden, except as a
 * policy does.
 */
final class WalkChoice {
  private static final int MOST_GROUPS = 3;

  /** Each comparison, and the one that says the same with its sides swapped. */
  private static final Map<BinaryOperator, BinaryOperator> SWAPPED =
      Map.of(
          BinaryOperator.EQUAL, BinaryOperator.EQUAL,
          BinaryOperator.LESS, BinaryOperator.GREATER,
          BinaryOperator.LESS_OR_EQUAL, BinaryOperator.GREATER_OR_EQUAL,
          BinaryOperator.GREATER, BinaryOperator.LESS,
          BinaryOperator.GREATER_OR_EQUAL, BinaryOperator.LESS_OR_EQUAL);

  private final PatternVertex node;
  private final Predicate<Expr> isKnown;
  private final Barrier barrier;
  private final @Nullable Limit limit;
  private final Map<String, @Nullable Expr> groups = new LinkedHashMap<>();
  private final List<Move.Bound> bounds = new ArrayList<>();

  WalkChoice(PatternVertex node, Predicate<Expr> isKnown, Barrier barrier, @Nullable Limit limit) {
    this.node = node;
    this.isKnown = isKnown;
    this.barrier = barrier;
    this.limit = limit;
  }

  /** Notes what a condition says of one of the node's properties. */
  void add(Expr condition) {
    switch (Exemption.forOthers(condition)) {
      case Expr.Binary(var operator, var left, var right) when SWAPPED.containsKey(operator) -> {
        add(condition, left, operator, right);
        add(condition, right, SWAPPED.get(operator), left);
      }
      case Expr.Binary(var operator, var left, var right)
          when operator == BinaryOperator.STARTS_WITH ->
          add(condition, left, operator, right);
      // Many vertices may pass the tests below, so those are worth an index only before a LIMIT.
      case Expr.Unary(var operator, var operand) when limit != null -> {
        switch (operator) {
          case IS_NULL -> add(condition, operand, BinaryOperator.EQUAL, null);
          case IS_NOT_NULL -> {
            // Such a walk goes by the values, and its work would tell which of them are equal.
            if (!barrier.hides(node.variable())) {
              add(condition, operand, null, new Expr.Literal(true));
            }
          }
          case NOT -> add(condition, operand, BinaryOperator.EQUAL, new Expr.Literal(false));
          default -> {}
        }
      }
      case Expr.Property _ when limit != null ->
          add(condition, condition, BinaryOperator.EQUAL, new Expr.Literal(true));
      default -> {}
    }
  }

  private void add(
      Expr condition, Expr sought, @Nullable BinaryOperator operator, @Nullable Expr value) {
    if (sought instanceof Expr.Property(Variable subject, String name)
        && subject.equals(node.variable())
        && (value == null || isKnown.test(value))
        && (name.equals(Entities.ID) || barrier.allowsIndex(condition, subject))) {
      if (operator != BinaryOperator.EQUAL) {
        bounds.add(new Move.Bound(name, operator, requireNonNull(value)));
      } else if (!name.equals(Entities.ID) && groups.size() < MOST_GROUPS) {
        groups.put(name, value);
      }
    }
  }

  /** The walk that does better than a move, or that move. */
  Move improve(Move move) {
    String label = node.label();
    Move.Seek seek = move instanceof Move.Seek one ? one : null;
    if (label == null || (seek != null && !groups.containsKey(seek.index().property()))) {
      return move;
    }
    String key = sortKey();
    String bounded = mostBounded();
    if (key != null && limit != null && mayStop(limit)) {
      if (bounded == null || bounded.equals(key)) {
        return walk(stretch(label, key, limit.descends()), true, null, null, null);
      }
      Move.Walk whole = walk(stretch(label, bounded, false), false, null, null, seek);
      if (limit.isOrdered()) {
        return walk(stretch(label, key, limit.descends()), true, null, whole, null);
      }
      if (key.equals(Entities.ID)) {
        return walk(stretch(label, key, false), true, whole.stretch(), whole, null);
      }
    }
    boolean groupsHelp = groups.size() > (seek == null ? 0 : 1);
    String property = bounded == null && groupsHelp ? key : bounded;
    return property == null ? move : walk(stretch(label, property, false), false, null, null, seek);
  }

  /** Whether a walk could tell that the rows which it leaves out do not fail. */
  private boolean mayStop(Limit at) {
    Variable vertex = node.variable();
    return at.demandsBesideFlagsOf(vertex) != null
        && (!barrier.hides(vertex) || groups.keySet().containsAll(at.flagsOf(vertex)));
  }

  private Move.Stretch stretch(String label, String property, boolean descends) {
    List<String> names = groups.keySet().stream().sorted().toList();
    List<@Nullable Expr> values = new ArrayList<>();
    names.forEach(name -> values.add(groups.get(name)));
    return new Move.Stretch(
        new Index(label, property, true, names), values, boundsOf(property), descends);
  }

  private Move.Walk walk(
      Move.Stretch stretch,
      boolean stops,
      Move.@Nullable Stretch range,
      Move.@Nullable Walk otherwise,
      Move.@Nullable Seek usually) {
    List<Index> flags =
        (limit == null ? List.<String>of() : limit.flagsOf(node.variable()))
            .stream()
                .filter(name -> stops || groups.containsKey(name))
                .map(name -> new Index(stretch.index().label(), name, true, List.of()))
                .toList();
    List<Demand> demands =
        stops && limit != null
            ? requireNonNull(limit.demandsBesideFlagsOf(node.variable()))
            : List.of();
    return new Move.Walk(
        node, stretch, stops, range, flags, demands, demands.isEmpty() ? null : otherwise, usually);
  }

  private @Nullable String sortKey() {
    String key = limit == null ? null : limit.keyOf(node.variable());
    return Entities.ID.equals(key) || !barrier.hides(node.variable()) ? key : null;
  }

  /** The property that has the most bounds, or null if none has any. */
  @Nullable String mostBounded() {
    return bounds.stream()
        .map(Move.Bound::property)
        .max(
            Comparator.comparingLong(
                name -> boundsOf(name).stream().filter(bound -> bound.operator() != null).count()))
        .orElse(null);
  }

  List<Move.Bound> boundsOf(String property) {
    return bounds.stream().filter(bound -> bound.property().equals(property)).toList();
  }
}

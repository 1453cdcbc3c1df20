package dev.abreast.view.plan;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Permission;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Chooses the order in which a pattern is bound. It tries each of the cheapest first moves, goes on
 * from each by the move that visits the least, and keeps the order with the least visits in all.
 */
final class MoveOrder {
  private static final int FIRST_MOVES_TRIED = 8;

  /** Guesses: the length of a list after IN, and the rows that a hop between two vertices keeps. */
  private static final double LIST_LENGTH = 4;

  private static final double CLOSING_SHARE = 0.5;

  /** Guesses: the share of a label that is beyond one bound, and between two. */
  private static final double OPEN_RANGE_SHARE = 0.3;

  private static final double CLOSED_RANGE_SHARE = 0.01;

  /** Guesses: the share of rows that any other condition keeps, and one with a subquery. */
  private static final double CONDITION_SHARE = 0.5;

  private static final double SUBQUERY_SHARE = 0.9;

  /**
   * Where a pattern has an anchor of the view's own, a seek that finds more than a few vertices
   * counts this many times over: every view would hold the same rows, and the node would build an
   * index for them.
   */
  private static final double COMMON_WEIGHT = 32;

  private static final double FEW_VERTICES = 16;

  /**
   * Guesses, in visits: running a subquery for a row, and keeping one of its {@link Candidates}.
   */
  private static final double SUBQUERY_VISITS = 4;

  private static final double CANDIDATE_VISITS = 2;

  /** A guess at the rows that a ranking keeps, with its spares. */
  private static final double RANKED_ROWS = 50;

  private final Clause.Match match;
  private final Statistics statistics;
  private final Draft draft;
  private final Permission permission;
  private final Map<Variable, PatternVertex> nodes = new HashMap<>();
  private final List<Anchor> anchors = new ArrayList<>();
  private final List<Bound> bounds = new ArrayList<>();
  private final List<Move.Same> aliases = new ArrayList<>();
  private final List<Candidates> candidates = new ArrayList<>();

  /** The conditions that read each variable, and the least share of its label that a seek keeps. */
  private final Map<Variable, List<Filter>> filters = new HashMap<>();

  private final Map<Variable, Double> soughtShares = new HashMap<>();

  private record Filter(Set<Variable> reads, double share) {}

  private final boolean hasOwnAnchor;

  /** A condition that limits a property from below, from above or both. */
  private record Bound(
      Expr.Property side,
      PatternVertex node,
      boolean isLower,
      boolean isUpper,
      Set<Variable> needs) {}

  /** A seek, how many vertices it finds, and the pattern's variables that its value needs. */
  private record Anchor(Move.Seek seek, double visits, Set<Variable> needs) {}

  /** A move, how many vertices or edges it visits for each row, and how many of them it keeps. */
  private record Option(Move move, double visits, double kept) {
    boolean walksPaths() {
      return move instanceof Move.Follow follow && follow.hop().length() != null;
    }

    boolean searches() {
      return move instanceof Move.Follow follow && follow.hop().search() != null;
    }
  }

  private MoveOrder(Clause.Match match, Draft draft) {
    this.match = match;
    this.draft = draft;
    this.statistics = draft.statistics;
    this.permission = Permission.of(match);
    match.nodes().forEach(node -> nodes.put(node.variable(), node));
    for (Expr condition : match.conditions()) {
      var filter =
          new Filter(
              variablesOf(condition),
              condition instanceof Expr.Subquery ? SUBQUERY_SHARE : CONDITION_SHARE);
      filter.reads.forEach(
          read -> filters.computeIfAbsent(read, _ -> new ArrayList<>()).add(filter));
      addCandidates(condition);
      if (condition instanceof Expr.Or(var operands)) {
        addAlternatives(condition, operands);
      }
      if (condition instanceof Expr.Binary(var operator, var left, var right)) {
        if (operator == BinaryOperator.EQUAL || operator == BinaryOperator.IN) {
          addAnchor(condition, left, right, operator == BinaryOperator.IN);
        }
        if (operator == BinaryOperator.EQUAL) {
          addAnchor(condition, right, left, false);
        }
        boolean isLess =
            operator == BinaryOperator.LESS || operator == BinaryOperator.LESS_OR_EQUAL;
        if (isLess
            || operator == BinaryOperator.GREATER
            || operator == BinaryOperator.GREATER_OR_EQUAL) {
          addBound(left, List.of(right), !isLess, isLess);
          addBound(right, List.of(left), isLess, !isLess);
          if ((isLess ? left : right) instanceof Expr.Call(var function, var ends)
              && function == ScalarFunction.DISTANCE) {
            addArea(ends.getFirst(), List.of(ends.getLast(), isLess ? right : left));
            addArea(ends.getLast(), List.of(ends.getFirst(), isLess ? right : left));
          }
        }
        if (operator == BinaryOperator.STARTS_WITH) {
          addBound(left, List.of(right), true, true);
        }
      }
      if (condition instanceof Expr.Call(var function, var arguments)
          && function == ScalarFunction.WITHIN_BOX) {
        addArea(arguments.getFirst(), arguments.subList(1, arguments.size()));
      }
    }
    hasOwnAnchor =
        match.nodes().stream().anyMatch(PatternVertex::bound)
            || anchors.stream().anyMatch(anchor -> anchor.seek.property().equals(Entities.ID));
  }

  /**
   * An order of moves.
   *
   * @param pending the variables still to be bound at the start, and after each move
   * @param visits a guess at how many vertices and edges it visits for each row
   * @param rows a guess at how many matches it finds for each
   */
  record Chosen(
      List<Move> moves,
      List<Set<Variable>> pending,
      double visits,
      double rows,
      boolean hasOwnAnchor) {}

  static Chosen of(Clause.Match match, Draft draft) {
    MoveOrder order = new MoveOrder(match, draft);
    return order.new Attempt()
        .options().stream()
            .limit(FIRST_MOVES_TRIED)
            .map(first -> order.new Attempt().complete(first))
            .min(Comparator.comparingDouble(attempt -> attempt.cost))
            .orElseGet(() -> order.new Attempt())
            .chosen();
  }

  /** The variables that the clause binds. */
  static Set<Variable> newVariables(Clause.Match match) {
    Set<Variable> variables = new HashSet<>();
    match.nodes().stream().filter(node -> !node.bound()).forEach(n -> variables.add(n.variable()));
    match.hops().stream().filter(hop -> !hop.bound()).forEach(hop -> variables.add(hop.edge()));
    return variables;
  }

  private void addCandidates(Expr condition) {
    if (draft.within(condition).noneMatch(Expr.Subquery.class::isInstance)) {
      return;
    }
    Set<Variable> reads = Parts.freeVariables(condition);
    for (PatternVertex node : match.nodes()) {
      if (!node.bound() && reads.contains(node.variable()) && mayGoFirst(condition, node)) {
        Stream.ofNullable(Candidates.of(condition, node, match, draft))
            .filter(this::beatsRanking)
            .forEach(candidates::add);
      }
    }
  }

  /**
   * A ranking takes its vertices best first, and stops once enough have passed. The more that a
   * condition accepts, the sooner that is. A permission has to see them all.
   */
  private boolean beatsRanking(Candidates found) {
    return permission.isNeeded()
        || !draft.lateReads.ranks(found.node().variable())
        || found.rows() * found.rows() < RANKED_ROWS * statistics.vertices(found.node().label());
  }

  /**
   * Whether a condition may see a node's vertices before any other does. One that a caller's
   * parameters steer must be the whole permission. Any other need not wait for flags.
   */
  private boolean mayGoFirst(Expr condition, PatternVertex node) {
    if (!permission.isNeeded()) {
      return true;
    }
    boolean isSteered =
        draft
            .within(condition)
            .anyMatch(part ->
                part instanceof Expr.Parameter
                    && !match.trusted().contains(part)
                    && !match.constants().contains(part));
    List<Expr> others =
        permission.ordered().stream().filter(each -> !each.equals(condition)).toList();
    if (isSteered
        && (match.nodes().stream().anyMatch(each -> match.trusted().contains(each.variable()))
            || others.stream().flatMap(draft::within).anyMatch(match.trusted()::contains))) {
      return false;
    }
    return permission.ordered().stream()
        .filter(each -> variablesOf(each).contains(node.variable()))
        .filter(each -> isSteered || !Permission.isFlag(each))
        .findFirst()
        .filter(condition::equals)
        .isPresent();
  }

  private void addAnchor(Expr condition, Expr side, Expr value, boolean anyOf) {
    if (side instanceof Variable own
        && value instanceof Variable other
        && !anyOf
        && nodes.containsKey(own)) {
      aliases.add(new Move.Same(node(own), other));
    }
    if (side instanceof Expr.Call(var function, var arguments)
        && function == ScalarFunction.ELEMENT_ID) {
      // The condition itself is still tested, and rules out the same id under another label.
      Expr id = new Expr.Property(arguments.getFirst(), Entities.ID);
      addAnchor(condition, id, new Expr.Call(ScalarFunction.IDS_OF_ELEMENTS, List.of(value)), true);
    }
    if (side instanceof Expr.Property(Variable owner, String property)
        && nodes.containsKey(owner)
        && !node(owner).bound()
        && (node(owner).label() != null || property.equals(Entities.ID))
        && Syntax.within(value).noneMatch(Expr.Subquery.class::isInstance)) {
      Set<Variable> needs = variablesOf(value);
      Move.Seek seek = new Move.Seek(node(owner), condition, property, value, anyOf);
      anchors.add(new Anchor(seek, visits(seek), needs));
      soughtShares.merge(owner, visits(seek) / statistics.vertices(seek.node().label()), Math::min);
    }
  }

  /** {@code n.p = a OR n.p = b} is sought as {@code n.p IN [a, b]} is. */
  private void addAlternatives(Expr condition, List<Expr> operands) {
    Set<Expr> sides = new HashSet<>();
    List<Expr> values = new ArrayList<>();
    for (Expr operand : operands) {
      if (operand instanceof Expr.Binary(var operator, var left, var right)
          && operator == BinaryOperator.EQUAL) {
        sides.add(left);
        values.add(right);
      }
    }
    if (sides.size() == 1 && values.size() == operands.size()) {
      addAnchor(condition, sides.iterator().next(), new Expr.ListOf(values), true);
    }
  }

  /** A point that is made of two properties goes by the first. */
  private void addArea(Expr point, List<Expr> limits) {
    Expr property =
        point instanceof Expr.Call(var function, var arguments)
                && function == ScalarFunction.POINT
                && arguments.getFirst() instanceof Expr.MapOf(_, var values)
                && values.size() == 2
            ? values.getFirst()
            : point;
    addBound(property, limits, true, true);
  }

  private void addBound(Expr side, List<Expr> limits, boolean isLower, boolean isUpper) {
    Expr all = new Expr.ListOf(limits);
    if (side instanceof Expr.Property(Variable owner, _)
        && nodes.containsKey(owner)
        && node(owner).label() != null
        && Syntax.within(all).noneMatch(Expr.Subquery.class::isInstance)) {
      bounds.add(new Bound((Expr.Property) side, node(owner), isLower, isUpper, variablesOf(all)));
    }
  }

  private Set<Variable> variablesOf(Expr expr) {
    return draft
        .within(expr)
        .filter(Variable.class::isInstance)
        .map(Variable.class::cast)
        .collect(Collectors.toSet());
  }

  private double visits(Move.Range range) {
    boolean isOpen = !range.hasLower() || !range.hasUpper();
    return statistics.vertices(range.node().label())
        * (isOpen ? OPEN_RANGE_SHARE : CLOSED_RANGE_SHARE);
  }

  private PatternVertex node(Variable variable) {
    return requireNonNull(nodes.get(variable));
  }

  private double visits(Move.Seek seek) {
    draft.charge(Samples.SIZE);
    double each =
        seek.property().equals(Entities.ID)
            ? 1
            : statistics.verticesPerValue(requireNonNull(seek.node().label()), seek.property());
    return seek.anyOf() ? each * LIST_LENGTH : each;
  }

  private final class Attempt {
    final List<Move> moves = new ArrayList<>();
    final Set<Variable> unbound = newVariables(match);
    final List<Hop> hops = new ArrayList<>(match.hops());
    double rows = 1;
    double cost;
    double visits;

    Chosen chosen() {
      Set<Variable> left = newVariables(match);
      match.hops().forEach(hop -> left.add(hop.edge()));
      List<Set<Variable>> pending = new ArrayList<>();
      for (int step = 0; permission.isNeeded() && step <= moves.size(); step++) {
        if (step > 0) {
          Move move = moves.get(step - 1);
          left.remove(target(move));
          if (move instanceof Move.Follow follow) {
            left.remove(follow.hop().edge());
          }
        }
        pending.add(Set.copyOf(left));
      }
      return new Chosen(moves, pending, visits, rows, hasOwnAnchor);
    }

    Attempt complete(Option first) {
      take(first);
      for (List<Option> next = options(); !next.isEmpty(); next = options()) {
        take(next.getFirst());
      }
      return this;
    }

    /** The possible moves, cheapest first. */
    List<Option> options() {
      List<Option> options = new ArrayList<>();
      draft.charge(
          hops.size()
              + anchors.size()
              + bounds.size()
              + nodes.size()
              + aliases.size()
              + candidates.size());
      for (Hop hop : hops) {
        addFollow(hop, true, options);
        addFollow(hop, false, options);
        if (hop.bound() && unbound.contains(hop.left()) && unbound.contains(hop.right())) {
          options.add(new Option(new Move.EndOf(node(hop.left()), hop), 2, 2));
        }
      }
      for (Anchor anchor : anchors) {
        if (unbound.contains(anchor.seek.node().variable())
            && anchor.needs.stream().noneMatch(unbound::contains)) {
          options.add(
              start(
                  anchor.seek,
                  anchor.seek.node(),
                  statistics.atLeastAsMet(anchor.seek, anchor.visits)));
        }
      }
      for (Move.Same alias : aliases) {
        if (unbound.contains(alias.node().variable()) && !unbound.contains(alias.other())) {
          options.add(new Option(alias, 1, 1));
        }
      }
      candidates.stream().filter(this::canFind).map(this::find).forEach(options::add);
      for (Move.Range range : ranges()) {
        options.add(start(range, range.node(), statistics.atLeastAsMet(range, visits(range))));
      }
      for (PatternVertex node : match.nodes()) {
        if (unbound.contains(node.variable())) {
          options.add(start(new Move.Scan(node), node, statistics.vertices(node.label())));
        }
      }
      // A path of variable length is walked whole for each row, even if both its ends are known.
      if (options.stream().anyMatch(Option::walksPaths)) {
        options.removeIf(option ->
            !(option.move instanceof Move.Follow)
                && option.visits
                    > (match.hops().stream().anyMatch(hop -> hop.search() != null)
                        ? FEW_VERTICES
                        : 1));
      }
      if (options.stream().anyMatch(option -> !option.walksPaths())) {
        options.removeIf(this::searchesUnpermitted);
      }
      // Many rows and many more ends would be searched pair by pair.
      if (rows > FEW_VERTICES && options.stream().anyMatch(Option::searches)) {
        options.removeIf(option -> !option.walksPaths() && option.kept > FEW_VERTICES);
      }
      Set<Variable> postponed = permission.postponed(unbound);
      if (options.stream()
          .anyMatch(
              option -> !(option.move instanceof Move.Scan || multiplies(option, postponed)))) {
        options.removeIf(option -> multiplies(option, postponed));
      }
      options.sort(Comparator.comparingDouble(option -> option.visits + option.kept));
      return options;
    }

    /**
     * Whether it finds many vertices, whose conditions must wait for another part of the pattern.
     */
    private static boolean multiplies(Option option, Set<Variable> postponed) {
      return option.visits > 1 && postponed.contains(target(option.move));
    }

    private static Variable target(Move move) {
      return switch (move) {
        case Move.Scan(PatternVertex node) -> node.variable();
        case Move.Seek seek -> seek.node().variable();
        case Move.Range range -> range.node().variable();
        case Move.EndOf end -> end.node().variable();
        case Move.Same alias -> alias.node().variable();
        case Move.Accepted(Candidates found) -> found.node().variable();
        case Move.Follow follow -> follow.far().variable();
      };
    }

    /** Whether it would test steps from a vertex that the rest of the pattern may yet reject. */
    private boolean searchesUnpermitted(Option option) {
      return option.move instanceof Move.Follow follow
          && follow.hop().search() != null
          && permission.leadingTo(follow.near().variable()).stream()
              .anyMatch(each -> unbound.contains(each) && !each.equals(follow.hop().edge()));
    }

    private boolean canFind(Candidates found) {
      Variable vertex = found.node().variable();
      return unbound.contains(vertex)
          && Stream.concat(
                  found.imports().stream(), permission.waitsFor(found.condition()).stream())
              .noneMatch(each -> !each.equals(vertex) && unbound.contains(each));
    }

    private Option find(Candidates found) {
      double weight =
          hasOwnAnchor && !found.isOwn() && found.rows() > FEW_VERTICES ? COMMON_WEIGHT : 1;
      return new Option(
          new Move.Accepted(found),
          weight * (found.visits() + CANDIDATE_VISITS * found.rows()),
          weight * found.rows());
    }

    private Option start(Move move, PatternVertex node, double found) {
      double weight = hasOwnAnchor && found > FEW_VERTICES ? COMMON_WEIGHT : 1;
      double share = move instanceof Move.Scan ? shareKept(List.of(node.variable())) : 1;
      return new Option(move, weight * found, weight * found * share);
    }

    /** The ranges of the unbound nodes, by those bounds that can be computed now. */
    private Collection<Move.Range> ranges() {
      Map<Expr, Move.Range> ranges = new LinkedHashMap<>();
      for (Bound bound : bounds) {
        if (unbound.contains(bound.node.variable()) && Collections.disjoint(bound.needs, unbound)) {
          ranges.merge(
              bound.side,
              new Move.Range(bound.node, bound.side.name(), bound.isLower, bound.isUpper),
              Move.Range::and);
        }
      }
      return ranges.values();
    }

    private void addFollow(Hop hop, boolean fromLeft, List<Option> options) {
      PatternVertex near = node(fromLeft ? hop.left() : hop.right());
      PatternVertex far = node(fromLeft ? hop.right() : hop.left());
      if (unbound.contains(near.variable())
          || !Collections.disjoint(SearchRules.needs(hop, draft), unbound)) {
        return;
      }
      boolean closes = !unbound.contains(far.variable());
      draft.charge(hop.types().size());
      var follow = new Move.Follow(near, hop, fromLeft, far, closes);
      double degree =
          statistics.atLeastAsMet(
              follow, statistics.degree(near.label(), hop.types(), follow.directions()));
      Hop.Length length = hop.length();
      double visits = closes ? 1 - CLOSING_SHARE / degree : degree;
      double share = closes ? CLOSING_SHARE : shareKept(List.of(far.variable(), hop.edge()));
      if (hop.search() != null) {
        visits = Math.max(2, statistics.reach(hop.types(), follow.directions()));
        share = closes ? 1 / visits : share;
      } else if (length != null) {
        // Only a walk from the left can stop at a test that may fail.
        boolean isRuled =
            fromLeft
                && match.conditions().stream().anyMatch(each -> StepRule.of(each, hop) != null);
        visits = Math.pow(degree, length.max()) * (isRuled ? CONDITION_SHARE : 1);
      }
      options.add(new Option(follow, visits, visits * share));
    }

    private void take(Option option) {
      moves.add(option.move);
      cost += rows * (option.visits + option.kept);
      visits += rows * option.visits;
      rows *= option.kept;
      unbound.remove(target(option.move));
      if (option.move instanceof Move.Follow follow) {
        hops.remove(follow.hop());
        unbound.remove(follow.hop().edge());
      }
      for (Candidates each : candidates) {
        if (each.node().variable().equals(target(option.move))
            && !(each.isExact() && option.move.equals(new Move.Accepted(each)))) {
          cost += rows * SUBQUERY_VISITS;
        }
      }
    }

    /** The share of rows that is left by the conditions which some more variables complete. */
    private double shareKept(List<Variable> next) {
      double share = 1;
      for (Variable variable : next) {
        for (Filter filter : filters.getOrDefault(variable, List.of())) {
          draft.charge(filter.reads.size() - 1L);
          if (filter.reads.stream()
              .allMatch(each -> next.contains(each) || !unbound.contains(each))) {
            share *= filter.share;
          }
        }
      }
      return Math.min(share, soughtShares.getOrDefault(next.getFirst(), 1.0));
    }
  }
}

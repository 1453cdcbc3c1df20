package dev.abreast.view.plan;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.PolicyKey;
import dev.abreast.cypher.ast.PolicyShape;
import dev.abreast.cypher.ast.PolicyShape.Alternative;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.graph.Terms;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The ways in which a pattern's conditions can find its vertices without a hop or a scan. */
final class Starts {
  /** A guess at the length of a list after IN. */
  private static final double LIST_LENGTH = 4;

  /** Guesses: the share of a label that is beyond one bound, and between two. */
  private static final double OPEN_RANGE_SHARE = 0.3;

  private static final double CLOSED_RANGE_SHARE = 0.01;

  /** A term is taken to keep as much as a closed range, and this many more, so that an id wins. */
  private static final double FEW_WITH_TERM = 4;

  /** A guess at the share of a tenant's vertices that have one value. */
  private static final double VALUE_SHARE = 0.0001;

  /** A guess at the rows that a ranking keeps, with its spares. */
  static final double RANKED_ROWS = 50;

  final List<Anchor> anchors = new ArrayList<>();
  final List<Move.SeekEdges> edgeSeeks = new ArrayList<>();
  final List<Bound> bounds = new ArrayList<>();
  final List<Move.Same> aliases = new ArrayList<>();
  final List<Candidates> candidates = new ArrayList<>();

  /** The filters on vertices that a policy may hide, which need its key as a prefix. */
  private final List<Move.Seek> sealedSeeks = new ArrayList<>();

  private final List<Bound> sealedBounds = new ArrayList<>();

  /** The least share of its label that a seek keeps, for each variable. */
  final Map<Variable, Double> soughtShares = new HashMap<>();

  private final Clause.Match match;
  private final Barrier barrier;
  private final Draft draft;
  private final Statistics statistics;
  private final Map<Variable, PatternVertex> nodes = new HashMap<>();

  /** A condition that limits a property from below, from above or both. */
  record Bound(
      Expr condition,
      Expr.Property side,
      PatternVertex node,
      boolean isLower,
      boolean isUpper,
      Set<Variable> needs) {}

  /** A seek, how many vertices it finds, and the pattern's variables that its value needs. */
  record Anchor(Move.Seek seek, double visits, Set<Variable> needs) {}

  Starts(Clause.Match match, Draft draft) {
    this.match = match;
    this.barrier = match.barrier();
    this.draft = draft;
    this.statistics = draft.statistics;
    match.nodes().forEach(node -> nodes.put(node.variable(), node));
    for (Expr condition : match.conditions()) {
      int known = bounds.size();
      add(condition);
      bounds
          .subList(known, bounds.size())
          .removeIf(each ->
              !barrier.allowsIndex(condition, each.node.variable()) && sealedBounds.add(each));
    }
    match.conditions().forEach(this::addCandidates);
    if (!hasOwnAnchor()) {
      anchors.replaceAll(anchor -> narrowed(anchor));
    }
  }

  /**
   * Whether a seek goes by the key that is its vertex's whole policy, in a label that is worth
   * indexes. A sample can miss one large tenant among many, so the label's size decides.
   */
  boolean prefixesIndexes(Move.Seek seek) {
    Variable vertex = seek.node().variable();
    return isKey(seek.condition(), vertex, barrier)
        && PolicyKey.deciding(vertex, barrier) != null
        && statistics.isLarge(requireNonNull(seek.node().label()));
  }

  /**
   * The ways to be visible that may prefix the indexes of a lookup, or null if there are none.
   *
   * @param seek the lookup, unless it is a scan. Only its own key may have a pattern
   */
  @Nullable List<Alternative> alternativesOf(PatternVertex node, Move.@Nullable Seek seek) {
    Variable vertex = node.variable();
    String label = node.label();
    if (label == null
        || !barrier.hides(vertex)
        || (seek != null && seek.property().equals(Entities.ID))
        || PolicyKey.hasWitnesses(vertex, barrier)
        || !statistics.isLarge(label)) {
      return null;
    }
    List<Expr> tests = PolicyKey.testsOf(vertex, barrier);
    if (tests.isEmpty()
        || tests.stream()
            .filter(each -> seek == null || !each.equals(seek.condition()))
            .flatMap(draft::within)
            .anyMatch(Expr.Subquery.class::isInstance)) {
      return null;
    }
    var shape = new PolicyShape(vertex, label, tests);
    return shape.isOfKeys()
        ? shape.alternatives(
            shape.hidingLabels().stream()
                .filter(each -> statistics.labels().carriersOf(each).contains(label))
                .toList())
        : null;
  }

  /** How many vertices a scan visits. A seek that has the same indexes watches less, so it wins. */
  double visitsOfScan(PatternVertex node) {
    double all = statistics.vertices(node.label());
    boolean isSought =
        anchors.stream().anyMatch(each -> each.seek.node().equals(node) && each.needs.isEmpty());
    return isSought || hasOwnAnchor() || alternativesOf(node, null) == null
        ? all
        : Math.min(all, narrowed(node, "", all));
  }

  /** Whether a condition is a {@link PolicyKey} of a vertex. */
  static boolean isKey(Expr condition, Variable vertex, Barrier barrier) {
    return barrier.hidesAny()
        && barrier.policies().contains(condition)
        && PolicyKey.in(condition, vertex) != null;
  }

  /**
   * The filters that indexes prefixed by a policy's keys could answer, the narrowest kinds first.
   */
  List<Move.Seek> filtersWithin(PatternVertex node) {
    return sealedSeeks.stream()
        .filter(each ->
            each.node().equals(node) && !variablesOf(each.value()).contains(node.variable()))
        .sorted(Comparator.comparingDouble(this::shareKeptBy))
        .toList();
  }

  /** The guesses go by the text alone, since a sample would tell of hidden values. */
  private double shareKeptBy(Move.Seek filter) {
    if (filter.value() instanceof Expr.Literal) {
      return OPEN_RANGE_SHARE;
    }
    return filter.terms() == Terms.ELEMENTS || filter.terms().areStarts()
        ? CLOSED_RANGE_SHARE
        : VALUE_SHARE * (filter.anyOf() ? LIST_LENGTH : 1);
  }

  /** A seek by a key visits only the vertices that its prefixed indexes find. */
  private Anchor narrowed(Anchor anchor) {
    Move.Seek seek = anchor.seek;
    return prefixesIndexes(seek) || alternativesOf(seek.node(), seek) != null
        ? new Anchor(seek, narrowed(seek.node(), seek.property(), anchor.visits), anchor.needs)
        : anchor;
  }

  private double narrowed(PatternVertex node, String key, double all) {
    Set<Variable> unbound = MoveOrder.newVariables(match);
    double share = 1;
    for (Move.Seek filter : filtersWithin(node)) {
      if (!filter.property().equals(key)
          && Collections.disjoint(variablesOf(filter.value()), unbound)) {
        share = Math.min(share, shareKeptBy(filter));
      }
    }
    List<Bound> own =
        sealedBounds.stream()
            .filter(each -> each.node.equals(node) && Collections.disjoint(each.needs, unbound))
            .toList();
    for (Bound bound : own) {
      boolean isClosed =
          bound.isLower
              && own.stream().anyMatch(other -> other.isUpper && other.side.equals(bound.side));
      share = Math.min(share, isClosed ? CLOSED_RANGE_SHARE : OPEN_RANGE_SHARE);
    }
    double visits = Math.max(FEW_WITH_TERM, share * all);
    boolean ranks = draft.lateReads.ranks(node.variable());
    return ranks ? Math.min(visits, RANKED_ROWS) : visits;
  }

  /** Whether it has a vertex that is bound already, or is named by its id. */
  boolean hasOwnAnchor() {
    return match.nodes().stream().anyMatch(PatternVertex::bound)
        || anchors.stream().anyMatch(anchor -> anchor.seek.property().equals(Entities.ID));
  }

  PatternVertex node(Variable variable) {
    return requireNonNull(nodes.get(variable));
  }

  private void add(Expr condition) {
    if (condition instanceof Expr.Quantified loop && loop.quantifier() == Quantifier.ANY) {
      addSharedElement(loop);
    }
    for (TieBreak tie : TieBreak.in(condition)) {
      addBound(condition, tie.key(), tie.limits(), !tie.isUpper(), tie.isUpper());
    }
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
      if (operator == BinaryOperator.IN) {
        addSeek(condition, right, Terms.ELEMENTS, left, false);
      }
      boolean isLess = operator == BinaryOperator.LESS || operator == BinaryOperator.LESS_OR_EQUAL;
      if (isLess
          || operator == BinaryOperator.GREATER
          || operator == BinaryOperator.GREATER_OR_EQUAL) {
        addBound(condition, left, List.of(right), !isLess, isLess);
        addBound(condition, right, List.of(left), isLess, !isLess);
        if ((isLess ? left : right) instanceof Expr.Call(var function, var ends)
            && function == ScalarFunction.DISTANCE) {
          addArea(condition, ends.getFirst(), List.of(ends.getLast(), isLess ? right : left));
          addArea(condition, ends.getLast(), List.of(ends.getFirst(), isLess ? right : left));
        }
      }
      if (operator == BinaryOperator.STARTS_WITH) {
        addBound(condition, left, List.of(right), true, true);
        addSeek(
            condition, argumentOf(ScalarFunction.TO_LOWER, left), Terms.LOWER_STARTS, right, false);
        addSeek(
            condition, argumentOf(ScalarFunction.TO_UPPER, left), Terms.UPPER_STARTS, right, false);
      }
    }
    if (condition instanceof Expr.Call(var function, var arguments)
        && function == ScalarFunction.SEARCH) {
      addSeek(condition, arguments.getFirst(), Terms.WORD_STARTS, arguments.getLast(), false);
    }
    if (condition instanceof Expr.Call(var function, var arguments)
        && function == ScalarFunction.WITHIN_BOX) {
      addArea(condition, arguments.getFirst(), arguments.subList(1, arguments.size()));
    }
  }

  private void addCandidates(Expr condition) {
    if (draft.within(condition).noneMatch(Expr.Subquery.class::isInstance)) {
      return;
    }
    Set<Variable> reads = Parts.freeVariables(condition);
    for (PatternVertex node : match.nodes()) {
      if (!node.bound()
          && reads.contains(node.variable())
          && (!barrier.hides(node.variable()) || barrier.rank(condition) == 0)) {
        Stream.ofNullable(Candidates.of(condition, node, match, draft))
            .filter(this::beatsRanking)
            .forEach(candidates::add);
      }
    }
  }

  /**
   * A ranking takes its vertices best first, and stops once enough have passed. The more that a
   * condition accepts, the sooner that is. A hop keeps nothing for the others, while each candidate
   * is kept and watched. A permission has to see them all. A view that has met a long walk may have
   * a condition that accepts little. A test that follows a path keeps that for each vertex that it
   * rejects.
   */
  private boolean beatsRanking(Candidates found) {
    Variable vertex = found.node().variable();
    if (barrier.hides(vertex) || !draft.lateReads.ranks(vertex)) {
      return true;
    }
    boolean isInHop =
        match.hops().stream()
            .anyMatch(hop -> hop.left().equals(vertex) || hop.right().equals(vertex));
    return (isInHop && hasOwnAnchor() && !statistics.hasMetFanOuts() && found.pathVisits() == 0)
        ? found.rows() <= RANKED_ROWS
        : found.rows() * found.rows()
            < RANKED_ROWS * (1 + found.pathVisits()) * statistics.vertices(found.node().label());
  }

  private void addAnchor(Expr condition, Expr side, Expr value, boolean anyOf) {
    if (side instanceof Variable own
        && value instanceof Variable other
        && !anyOf
        && nodes.containsKey(own)) {
      aliases.add(new Move.Same(node(own), other));
    }
    if (side instanceof Expr.Call(var function, var arguments)
        && function == ScalarFunction.ELEMENT_ID
        && arguments.getFirst() instanceof Variable vertex
        && nodes.containsKey(vertex)) {
      // The condition itself is still tested, and rules out the same id under another label.
      Expr id = new Expr.Property(vertex, Entities.ID);
      addAnchor(condition, id, new Expr.Call(ScalarFunction.IDS_OF_ELEMENTS, List.of(value)), true);
    }
    addSeek(condition, side, Terms.VALUE, value, anyOf);
    addEdgeSeek(condition, side, value, anyOf);
    addSeek(condition, argumentOf(ScalarFunction.TO_LOWER, side), Terms.LOWER, value, anyOf);
    addSeek(condition, argumentOf(ScalarFunction.TO_UPPER, side), Terms.UPPER, value, anyOf);
  }

  /** An edge is hidden if either of its ends is, so any policy in the clause rules this out. */
  private void addEdgeSeek(Expr condition, Expr side, Expr value, boolean anyOf) {
    if (!(side instanceof Expr.Property(Variable edge, String property))
        || nodes.containsKey(edge)
        || !barrier.allowsDetour(condition)
        || !barrier.allowsIndex(condition, edge)
        || Syntax.within(value).anyMatch(Expr.Subquery.class::isInstance)) {
      return;
    }
    draft.charge(match.hops().size());
    for (Hop hop : match.hops()) {
      if (hop.edge().equals(edge)
          && hop.length() == null
          && !hop.bound()
          && hop.types().size() == 1
          && !hop.left().equals(hop.right())
          && statistics.isRareOnEdges(hop.types().getFirst(), property)) {
        edgeSeeks.add(
            new Move.SeekEdges(node(hop.left()), hop, node(hop.right()), property, value, anyOf));
      }
    }
  }

  double visits(Move.SeekEdges seek) {
    draft.charge(Samples.SIZE);
    return statistics.edgesPerValue(seek.hop().types().getFirst(), seek.property())
        * (seek.anyOf() ? LIST_LENGTH : 1);
  }

  private static @Nullable Expr argumentOf(ScalarFunction function, Expr expr) {
    return expr instanceof Expr.Call call && call.function() == function
        ? call.arguments().getFirst()
        : null;
  }

  private void addSeek(
      Expr condition, @Nullable Expr side, Terms terms, Expr value, boolean anyOf) {
    if (side instanceof Expr.Property(Variable owner, String property)
        && nodes.containsKey(owner)
        && !node(owner).bound()
        && (property.equals(Entities.ID) ? terms == Terms.VALUE : node(owner).label() != null)
        && (Syntax.within(value).noneMatch(Expr.Subquery.class::isInstance)
            || isKey(condition, owner, barrier))) {
      Move.Seek seek = new Move.Seek(node(owner), condition, property, terms, value, anyOf);
      if (!property.equals(Entities.ID)
          && barrier.hides(owner)
          && !barrier.policies().contains(condition)) {
        sealedSeeks.add(seek);
        if (!barrier.allowsIndex(condition, owner)) {
          return;
        }
      }
      anchors.add(new Anchor(seek, visits(seek), variablesOf(value)));
      soughtShares.merge(owner, visits(seek) / statistics.vertices(seek.node().label()), Math::min);
    }
  }

  /**
   * {@code any(t IN n.tags WHERE t = $tag)}, or the same with IN and the lists either way round.
   */
  private void addSharedElement(Expr.Quantified any) {
    if (!(any.test() instanceof Expr.Binary(var operator, var left, var right))) {
      return;
    }
    Expr other = left.equals(any.element()) ? right : right.equals(any.element()) ? left : null;
    if (other == null || variablesOf(other).contains(any.element())) {
      return;
    }
    if (operator == BinaryOperator.EQUAL) {
      addSeek(any, any.list(), Terms.ELEMENTS, other, false);
      addAnchor(any, other, any.list(), true);
    } else if (operator == BinaryOperator.IN
        && left.equals(any.element())
        && barrier.rank(any) == 0) {
      // Each vertex's list is read at once, to keep it from coming twice.
      for (List<Expr> pair : List.of(List.of(any.list(), other), List.of(other, any.list()))) {
        if (isArguments(pair.getLast())) {
          addSeek(any, pair.getFirst(), Terms.ELEMENTS, pair.getLast(), true);
        }
      }
    }
  }

  private static boolean isArguments(Expr list) {
    return list instanceof Expr.Parameter
        || (list instanceof Expr.ListOf(var elements)
            && elements.stream().allMatch(Expr.Parameter.class::isInstance));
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
  private void addArea(Expr condition, Expr point, List<Expr> limits) {
    Expr property =
        point instanceof Expr.Call(var function, var arguments)
                && function == ScalarFunction.POINT
                && arguments.getFirst() instanceof Expr.MapOf(_, var values)
                && values.size() == 2
            ? values.getFirst()
            : point;
    addBound(condition, property, limits, true, true);
  }

  private void addBound(
      Expr condition, Expr side, List<Expr> limits, boolean isLower, boolean isUpper) {
    Expr all = new Expr.ListOf(limits);
    if (side instanceof Expr.Property(Variable owner, _)
        && nodes.containsKey(owner)
        && node(owner).label() != null
        && Syntax.within(all).noneMatch(Expr.Subquery.class::isInstance)) {
      bounds.add(
          new Bound(
              condition, (Expr.Property) side, node(owner), isLower, isUpper, variablesOf(all)));
    }
  }

  Set<Variable> variablesOf(Expr expr) {
    return draft
        .within(expr)
        .filter(Variable.class::isInstance)
        .map(Variable.class::cast)
        .collect(Collectors.toSet());
  }

  double visits(Move.Range range) {
    boolean isOpen = !range.hasLower() || !range.hasUpper();
    return statistics.vertices(range.node().label())
        * (isOpen ? OPEN_RANGE_SHARE : CLOSED_RANGE_SHARE);
  }

  private double visits(Move.Seek seek) {
    draft.charge(Samples.SIZE);
    double each =
        seek.property().equals(Entities.ID)
            ? 1
            : seek.terms() == Terms.ELEMENTS || seek.terms().areStarts()
                ? statistics.vertices(seek.node().label()) * CLOSED_RANGE_SHARE + FEW_WITH_TERM
                : statistics.verticesPerValue(requireNonNull(seek.node().label()), seek.property());
    return seek.anyOf() ? each * LIST_LENGTH : each;
  }
}

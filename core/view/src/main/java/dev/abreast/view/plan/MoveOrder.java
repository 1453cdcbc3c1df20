package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.Entities;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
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
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the order in which a pattern is bound. It tries each of the cheapest first moves, goes on
 * from each by the move that visits the least, and keeps the order with the least visits in all. If
 * that is still dear, it also tries the second best move at each later point.
 */
final class MoveOrder {
  private static final int FIRST_MOVES_TRIED = 8;

  /** An order that costs this much is worth more planning. */
  private static final double DEAR = 256;

  /**
   * The guesses are rough, so a second best move has to look this many times cheaper in the end.
   */
  private static final double SECOND_BEST_MARGIN = 2;

  /** A guess at the rows that a hop between two vertices keeps. */
  private static final double CLOSING_SHARE = 0.5;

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

  /** The visits for each edge that is found by its value. */
  private static final double ENDS_AND_EDGE = 3;

  /**
   * Guesses, in visits: running a subquery for a row, and keeping one of its {@link Candidates}.
   */
  private static final double SUBQUERY_VISITS = 4;

  private static final double CANDIDATE_VISITS = 2;

  /**
   * A pattern with an anchor of its own starts from candidates, or from a policy, only if that
   * looks this many times cheaper. The hops from an anchor mostly keep no rows, and its subquery
   * runs once for a vertex however many rows come to it.
   */
  private static final double CANDIDATES_MARGIN = 8;

  /** A guess at the visits by which a vertex that a seek has found comes to a ranking. */
  private static final double VISITS_OF_A_MATCH = 4;

  private final Clause.Match match;
  private final Statistics statistics;
  private final Draft draft;
  private final Barrier barrier;
  private final Starts starts;

  /** The conditions that read each variable. */
  private final Map<Variable, List<Filter>> filters = new HashMap<>();

  private record Filter(Set<Variable> reads, double share) {}

  private final boolean hasOwnAnchor;

  /** Whether the query would have had a start with no policy. */
  private final boolean hasWrittenStart;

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
    this.barrier = match.barrier();
    this.starts = new Starts(match, draft);
    this.hasOwnAnchor = starts.hasOwnAnchor();
    this.hasWrittenStart =
        hasOwnAnchor || starts.anchors.stream().anyMatch(each -> !isByPolicy(each.seek()));
    for (Expr condition : match.conditions()) {
      var filter =
          new Filter(
              starts.variablesOf(condition),
              condition instanceof Expr.Subquery ? SUBQUERY_SHARE : CONDITION_SHARE);
      filter.reads.forEach(
          read -> filters.computeIfAbsent(read, _ -> new ArrayList<>()).add(filter));
    }
  }

  /**
   * An order of moves.
   *
   * @param kept a guess at how many rows each move gives for one
   * @param visits a guess at how many vertices and edges it visits for each row
   * @param rows a guess at how many matches it finds for each
   */
  record Chosen(List<Move> moves, List<Double> kept, double visits, double rows, Starts starts) {
    boolean hasOwnAnchor() {
      return starts.hasOwnAnchor();
    }
  }

  static Chosen of(Clause.Match match, Draft draft) {
    MoveOrder order = new MoveOrder(match, draft);
    Attempt inOrder = order.fromRankedEnd();
    if (inOrder != null) {
      draft.statistics.countOnRanking();
      return inOrder.chosen();
    }
    return order.new Attempt()
        .options().stream()
            .limit(FIRST_MOVES_TRIED)
            .map(first -> order.new Attempt().complete(first))
            .min(Comparator.comparingDouble(Attempt::weighedCost))
            .map(order::improved)
            .orElseGet(() -> order.new Attempt())
            .chosen();
  }

  /**
   * For a view whose seek has found very many vertices: a scan of the label that the query ranks,
   * which goes on only from its best. It is null unless that looks no dearer than what the seek has
   * already cost, so a wrong guess loses little.
   */
  private @Nullable Attempt fromRankedEnd() {
    if (!statistics.hasMetFanOuts() || hasOwnAnchor || barrier.hidesAny()) {
      return null;
    }
    List<Variable> ranked = newVariables(match).stream().filter(draft.lateReads::ranks).toList();
    double met =
        starts.anchors.stream()
            .filter(each -> !ranked.contains(each.seek().node().variable()))
            .mapToDouble(each -> statistics.atLeastAsMet(each.seek(), 0))
            .max()
            .orElse(0);
    if (ranked.size() != 1 || met == 0) {
      return null;
    }
    for (Option first : new Attempt().options()) {
      if (first.move instanceof Move.Scan(var node) && ranked.contains(node.variable())) {
        Attempt scan = new Attempt().complete(first);
        double onward = (scan.visits - first.visits) * Math.min(1, Starts.RANKED_ROWS / met);
        return first.visits + onward <= VISITS_OF_A_MATCH * met ? scan : null;
      }
    }
    return null;
  }

  /** Whether a move finds all the vertices that a policy allows, and those may be many. */
  private boolean isByPolicy(Move move) {
    return switch (move) {
      case Move.Seek seek ->
          !seek.property().equals(Entities.ID) && barrier.policies().contains(seek.condition());
      case Move.Accepted(Candidates found) -> barrier.policies().contains(found.condition());
      default -> false;
    };
  }

  /** The cheapest move may multiply the rows of a dearer one that has to come anyway. */
  private Attempt improved(Attempt greedy) {
    Attempt best = greedy;
    for (int at = 1;
        at < best.taken.size() - 1 && best.cost > DEAR && draft.hasWorkToSpare();
        at++) {
      var other = new Attempt();
      best.taken.subList(0, at).forEach(other::take);
      List<Option> options = other.options();
      if (options.size() > 1
          && SECOND_BEST_MARGIN * other.complete(options.get(1)).weighedCost()
              < best.weighedCost()) {
        best = other;
      }
    }
    return best;
  }

  /** The variables that the clause binds. */
  static Set<Variable> newVariables(Clause.Match match) {
    Set<Variable> variables = new HashSet<>();
    match.nodes().stream().filter(node -> !node.bound()).forEach(n -> variables.add(n.variable()));
    match.hops().stream().filter(hop -> !hop.bound()).forEach(hop -> variables.add(hop.edge()));
    return variables;
  }

  private final class Attempt {
    final List<Move> moves = new ArrayList<>();
    final List<Option> taken = new ArrayList<>();
    final Set<Variable> unbound = newVariables(match);
    final List<Hop> hops = new ArrayList<>(match.hops());
    double rows = 1;
    double cost;
    double visits;

    Chosen chosen() {
      return new Chosen(moves, taken.stream().map(Option::kept).toList(), visits, rows, starts);
    }

    double weighedCost() {
      boolean turnsRound = hasOwnAnchor && moves.stream().anyMatch(Move.Accepted.class::isInstance);
      boolean passesOverQuery = hasWrittenStart && !moves.isEmpty() && isByPolicy(moves.getFirst());
      return turnsRound || passesOverQuery ? CANDIDATES_MARGIN * cost : cost;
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
              + starts.anchors.size()
              + starts.bounds.size()
              + match.nodes().size()
              + starts.aliases.size()
              + starts.candidates.size());
      for (Hop hop : hops) {
        addFollow(hop, true, options);
        addFollow(hop, false, options);
        if (hop.bound() && unbound.contains(hop.left()) && unbound.contains(hop.right())) {
          options.add(new Option(new Move.EndOf(starts.node(hop.left()), hop), 2, 2));
        }
      }
      for (Starts.Anchor anchor : starts.anchors) {
        if (unbound.contains(anchor.seek().node().variable())
            && anchor.needs().stream().noneMatch(unbound::contains)) {
          options.add(
              start(
                  anchor.seek(),
                  anchor.seek().node(),
                  statistics.atLeastAsMet(anchor.seek(), anchor.visits())));
        }
      }
      // An index of all the edges of a type is too dear for a pattern that has an id to start from.
      for (Move.SeekEdges seek : hasOwnAnchor ? List.<Move.SeekEdges>of() : starts.edgeSeeks) {
        if (unbound.containsAll(List.of(seek.hop().left(), seek.hop().right()))
            && Collections.disjoint(starts.variablesOf(seek.value()), unbound)) {
          double found = starts.visits(seek);
          options.add(new Option(seek, ENDS_AND_EDGE * found, found));
        }
      }
      for (Move.Same alias : starts.aliases) {
        if (unbound.contains(alias.node().variable()) && !unbound.contains(alias.other())) {
          options.add(new Option(alias, 1, 1));
        }
      }
      starts.candidates.stream().filter(this::canFind).map(this::find).forEach(options::add);
      for (Move.Range range : ranges()) {
        options.add(
            start(range, range.node(), statistics.atLeastAsMet(range, starts.visits(range))));
      }
      for (PatternVertex node : match.nodes()) {
        if (unbound.contains(node.variable())) {
          options.add(start(new Move.Scan(node), node, starts.visitsOfScan(node)));
        }
      }
      keepToBarrier(options);
      // All that a policy finds would be paired with each row, which an edge leads on from anyway.
      if (options.stream().anyMatch(option -> option.move instanceof Move.Follow)) {
        options.removeIf(option -> isByPolicy(option.move));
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
      // Many rows and many more ends would be searched pair by pair.
      if (rows > FEW_VERTICES && options.stream().anyMatch(Option::searches)) {
        options.removeIf(option -> !option.walksPaths() && option.kept > FEW_VERTICES);
      }
      options.sort(Comparator.comparingDouble(option -> option.visits + option.kept));
      return options;
    }

    /** No filter can thin the rows while a variable is awaited, so the plan goes there next. */
    private void keepToBarrier(List<Option> options) {
      if (!barrier.hidesAny()) {
        return;
      }
      Set<Variable> pending = new HashSet<>(unbound);
      hops.forEach(hop -> pending.add(hop.edge()));
      draft.charge(barrier.witnesses().size());
      Set<Variable> awaited = barrier.awaited(pending);
      if (!awaited.isEmpty()) {
        options.removeIf(option -> !isAllowedDetour(option.move));
        if (options.stream().anyMatch(option -> leadsTo(option.move, awaited))) {
          options.removeIf(option -> !leadsTo(option.move, awaited) && !findsById(option.move));
        }
      }
    }

    private boolean isAllowedDetour(Move move) {
      return switch (move) {
        case Move.Seek seek -> barrier.allowsDetour(seek.condition());
        case Move.Accepted(Candidates found) -> barrier.allowsDetour(found.condition());
        case Move.Range _, Move.Same _, Move.SeekEdges _ -> barrier.sealed().isEmpty();
        case Move.Scan _, Move.EndOf _, Move.Follow _ -> true;
      };
    }

    private static boolean leadsTo(Move move, Set<Variable> awaited) {
      return awaited.contains(
          move instanceof Move.Follow follow ? follow.hop().edge() : move.target().variable());
    }

    private static boolean findsById(Move move) {
      return move instanceof Move.Seek seek && seek.property().equals(Entities.ID);
    }

    private boolean canFind(Candidates found) {
      Variable vertex = found.node().variable();
      // Later in a pattern that has an anchor, they would be paired with the rows of its hops.
      return unbound.contains(vertex)
          && (!hasOwnAnchor || moves.isEmpty() || !found.imports().isEmpty())
          && Collections.disjoint(found.imports(), unbound);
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
      for (Starts.Bound bound : starts.bounds) {
        if (unbound.contains(bound.node().variable())
            && Collections.disjoint(bound.needs(), unbound)) {
          ranges.merge(
              bound.side(),
              new Move.Range(bound.node(), bound.side().name(), bound.isLower(), bound.isUpper()),
              Move.Range::and);
        }
      }
      return ranges.values();
    }

    private void addFollow(Hop hop, boolean fromLeft, List<Option> options) {
      PatternVertex near = starts.node(fromLeft ? hop.left() : hop.right());
      PatternVertex far = starts.node(fromLeft ? hop.right() : hop.left());
      if (unbound.contains(near.variable())
          || !Collections.disjoint(SearchRules.needs(hop, draft), unbound)) {
        return;
      }
      boolean closes = !unbound.contains(far.variable());
      draft.charge(hop.types().size());
      var follow = new Move.Follow(near, hop, fromLeft, far, closes);
      double degree = degree(follow);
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
        double onward = onwardDegree(follow);
        double walked = paths(degree, onward, 1, length.max());
        visits = Math.min(walked, mostPaths(follow, degree)) * (isRuled ? CONDITION_SHARE : 1);
        share *= paths(degree, onward, length.min(), length.max()) / Math.max(1, walked);
      }
      String label = far.label();
      if (length != null
          && !closes
          && label != null
          && statistics.hasLeavesBesides(Name.of(label), hop.types(), follow.directions())) {
        // Such a chain passes no leaf.
        visits =
            Math.max(2, visits / statistics.meanDegree(label, hop.types(), follow.directions()));
      }
      options.add(new Option(follow, visits, visits * share));
    }

    /** One hub says little about a scan that keeps most of its label. */
    private double degree(Move.Follow follow) {
      return !startsFromScan(follow) || starts.soughtShares.containsKey(follow.near().variable())
          ? statistics.atLeastAsMet(follow, usualDegree(follow))
          : usualDegree(follow);
    }

    private double usualDegree(Move.Follow follow) {
      String label = follow.near().label();
      List<String> types = follow.hop().types();
      return startsFromScan(follow)
          ? statistics.meanDegree(label, types, follow.directions())
          : statistics.degree(label, types, follow.directions());
    }

    /**
     * That of a chain's later edges. A hub that the view has met counts only once. But a chain with
     * no direction comes to hubs by their edges, even from a scan.
     */
    private double onwardDegree(Move.Follow follow) {
      return follow.directions().size() > 1 && startsFromScan(follow)
          ? Math.max(
              usualDegree(follow),
              statistics.degree(null, follow.hop().types(), follow.directions()))
          : usualDegree(follow);
    }

    private boolean startsFromScan(Move.Follow follow) {
      return moves.contains(new Move.Scan(follow.near()));
    }

    /** Down a tree there is one path to each vertex, and most of those have no children. */
    private double mostPaths(Move.Follow follow, double degree) {
      List<String> types = follow.hop().types();
      List<Direction> directions = follow.directions();
      boolean descends =
          types.size() == 1
              && directions.size() == 1
              && statistics.neverBranches(types.getFirst(), directions.getFirst().reverse());
      return descends
          ? Math.max(degree, statistics.reach(types, directions))
          : Double.POSITIVE_INFINITY;
    }

    private static double paths(double first, double onward, int shortest, int longest) {
      return IntStream.rangeClosed(shortest, longest)
          .mapToDouble(each -> each == 0 ? 1 : first * Math.pow(onward, each - 1))
          .sum();
    }

    private void take(Option option) {
      moves.add(option.move);
      taken.add(option);
      cost += rows * (option.visits + option.kept);
      visits += rows * option.visits;
      rows *= option.kept;
      unbound.remove(option.move.target().variable());
      if (option.move instanceof Move.Follow follow) {
        hops.remove(follow.hop());
        unbound.remove(follow.hop().edge());
      }
      if (option.move instanceof Move.SeekEdges seek) {
        hops.remove(seek.hop());
        unbound.removeAll(Set.of(seek.hop().left(), seek.hop().edge()));
      }
      for (Candidates each : starts.candidates) {
        if (each.node().variable().equals(option.move.target().variable())
            && !(each.isExact() && option.move.equals(new Move.Accepted(each)))) {
          cost += rows * SUBQUERY_VISITS * (1 + each.pathVisits());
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
      return Math.min(share, starts.soughtShares.getOrDefault(next.getFirst(), 1.0));
    }
  }
}

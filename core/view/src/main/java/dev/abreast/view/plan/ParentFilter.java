package dev.abreast.view.plan;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Matches;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Order;
import dev.abreast.graph.Name;
import dev.abreast.view.eval.Code;
import dev.abreast.view.operator.walk.Condition;
import dev.abreast.view.operator.walk.Constraint;
import dev.abreast.view.rewrite.Trees;
import dev.abreast.view.watch.ForeignKey;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Relay;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Lets a ranked hop out of a hub test a condition on its rows' parents itself, as in "this
 * customer's newest tickets in the queues that I may see". The plan first lists the few parents
 * that the condition accepts, and the hop looks for each row's {@link ForeignKey} among them. So
 * the view keeps nothing of the rows that fail, and a policy has passed before a row is ranked.
 *
 * @param move the hop
 * @param parents the pattern that finds the accepted parents, and reads nothing of the match
 * @param condition the subquery that the list answers. It is about the row, or about the parent if
 *     the match goes there itself
 * @param barrier that of the match, where nothing waits for the parent any more
 */
record ParentFilter(
    Move.Follow move,
    ForeignKey key,
    Variable parent,
    Clause.Match parents,
    Expr.Exists condition,
    Barrier barrier) {
  /** Every view lists the parents, even one whose hub turns out to be small. */
  private static final double MOST_VISITS = 256;

  /** That of the first hop that can have one, if any. */
  static @Nullable ParentFilter of(Clause.Match match, List<Move> moves, Flow flow) {
    if (!flow.isOutermost()
        || !flow.draft.canRelay
        || match.conditions().stream().noneMatch(Expr.Exists.class::isInstance)) {
      return null;
    }
    Set<Variable> unbound = MoveOrder.newVariables(match);
    double rows = flow.spreads.of(flow.bindings().keySet());
    // Each row that comes to the hop keeps the list.
    for (int i = 0; i < moves.size() && rows <= CutVertices.MORE_ROWS; i++) {
      Move move = moves.get(i);
      rows = Math.max(rows, flow.spreads.of(move.target().variable()));
      unbound.remove(move.target().variable());
      if (move instanceof Move.SeekEdges seek) {
        unbound.remove(seek.left().variable());
      }
      if (move instanceof Move.Follow follow
          && flow.draft.lateReads.ranks(follow.far().variable())) {
        ParentFilter found = new Finder(match, follow, unbound, flow.draft).find();
        if (found != null) {
          return found;
        }
      }
    }
    return null;
  }

  /** Appends the steps that list the parents, and returns the slot of their ids. */
  int listParents(int stage, Flow flow) {
    var id = new Variable(flow.draft.newVariable().slot(), Text.of(parent) + "." + Entities.ID);
    List<Clause> clauses =
        List.of(
            parents,
            new Clause.Let(
                stage, List.of(new Clause.Binding(id, new Expr.Property(parent, Entities.ID)))),
            new Clause.Aggregate(stage, List.of(id), List.of(), List.of()));
    var body = new Block(List.of(), clauses, List.of(id), List.of(new SortKey(id, Order.TOTAL)));
    // The pattern stands for conditions that may see any element.
    boolean hidSome = flow.hidesSome;
    flow.hidesSome &= !barrier.hidesAny();
    String text = "list each " + Text.of(parent) + " that " + Text.of(condition) + " accepts";
    int slot = Subqueries.keys(body, text, flow);
    flow.hidesSome = hidSome;
    return slot;
  }

  /** Has the lookup that finds the rows test them first, by the ids in a slot. */
  void applyTo(Binding.Found row, int ids, Filters filters, Flow flow) {
    Load load = Load.of(key);
    Code own = Code.ofSlot(row.step().offers.offer(load, flow::newSlot));
    filters.testFirst(
        new Condition(
            isAmong(key, own, ids), new BitSet(), new Constraint.Among(load, Code.ofSlot(ids))));
    if (condition.body().imports().contains(parent)) {
      Expr id = new Expr.Property(parent, Entities.ID);
      filters.answer(condition, () -> isAmong(key, new Expressions(flow).compile(id).code(), ids));
    } else {
      filters.drop(condition);
    }
  }

  /** For the plan's explanation. */
  String describe() {
    return " whose " + key.type() + " edge leads to one of those";
  }

  private static Code isAmong(ForeignKey key, Code value, int ids) {
    return Code.over(
        frame ->
            key.isAmong(
                value.scalar().eval(frame), (List<?>) requireNonNull(frame.get(ids)), frame),
        value,
        Code.ofSlot(ids));
  }

  /** Looks for the filter of one hop. */
  private record Finder(Clause.Match match, Move.Follow move, Set<Variable> unbound, Draft draft) {
    @Nullable ParentFilter find() {
      for (Expr each : match.conditions()) {
        if (each instanceof Expr.Exists exists
            && exists.body().imports().size() == 1
            && exists.body().clauses().size() == 1
            && exists.body().clauses().getFirst() instanceof Clause.Match pattern
            && pattern.barrier().isOpen()
            && pattern.nodes().stream().noneMatch(node -> node.bound() && node.label() != null)
            && leavesHub()
            && mayGoFirst(exists)) {
          ParentFilter found =
              exists.body().imports().contains(row())
                  ? throughSubquery(exists, pattern)
                  : throughMatch(exists, pattern);
          if (found != null && pays(found)) {
            return found;
          }
        }
      }
      return null;
    }

    private Variable row() {
      return move.far().variable();
    }

    /**
     * Behind a barrier, a view would keep every row of its hub. Otherwise it keeps many only if few
     * pass, which it learns from a long walk.
     */
    private boolean leavesHub() {
      Statistics statistics = draft.statistics;
      double expected =
          match.barrier().hides(row())
              ? statistics.typicalDegree(move.near().label(), move.hop().types(), move.directions())
              : 0;
      return !move.closes()
          && isOneEdge(move.hop())
          && hasOneLabel(move.far())
          && statistics.atLeastAsMet(move, expected) >= statistics.tuning.sharedEdges()
          && statistics.areWorthRunning(
              draft.edges(move).relays(Name.of(requireNonNull(move.far().label()))));
    }

    private boolean mayGoFirst(Expr test) {
      return match.barrier().rank(test) == 0
          && !draft.facts.canFailAsTest(test)
          && draft.within(test).noneMatch(Expr.Timestamp.class::isInstance);
    }

    /** For a subquery that goes from the row to its parent, and on from there. */
    private @Nullable ParentFilter throughSubquery(Expr.Exists exists, Clause.Match pattern) {
      List<Hop> first = hopsAt(row(), pattern);
      if (first.size() != 1 || !isOnlyWay(first.getFirst(), pattern)) {
        return null;
      }
      Hop up = first.getFirst();
      if (Stream.concat(
              pattern.conditions().stream().flatMap(draft::within),
              pattern.hops().stream().flatMap(hop -> SearchRules.needs(hop, draft).stream()))
          .anyMatch(List.of(row(), up.edge())::contains)) {
        return null;
      }
      List<PatternVertex> nodes = pattern.nodes().stream().filter(node -> !node.bound()).toList();
      Clause.Match rest =
          pattern.with(nodes, Trees.without(pattern.hops(), first), pattern.conditions());
      return filter(up, rest, exists, match.barrier());
    }

    /** For a subquery about a parent that the match comes to later. */
    private @Nullable ParentFilter throughMatch(Expr.Exists exists, Clause.Match pattern) {
      Variable parent = exists.body().imports().getFirst();
      List<Hop> ways =
          hopsAt(row(), match).stream().filter(hop -> hop.variables().contains(parent)).toList();
      if (!unbound.contains(parent)
          || ways.size() != 1
          || !CutVertices.farEnd(ways.getFirst(), row()).equals(parent)
          || !isOnlyWay(ways.getFirst(), match)) {
        return null;
      }
      List<Expr> tests =
          match.conditions().stream()
              .filter(each -> Parts.freeVariables(each).equals(Set.of(parent)) && mayGoFirst(each))
              .toList();
      Barrier barrier = withoutWaits(parent, ways.getFirst(), tests);
      if (barrier == null) {
        return null;
      }
      List<PatternVertex> nodes = new ArrayList<>(pattern.nodes());
      nodes.removeIf(PatternVertex::bound);
      nodes.add(nodeOf(parent, match));
      List<Expr> conditions =
          Trees.concat(pattern.conditions(), Trees.without(tests, List.<Expr>of(exists)));
      return filter(
          ways.getFirst(), pattern.with(nodes, pattern.hops(), conditions), exists, barrier);
    }

    /**
     * The barrier for rows that are known to have a parent which passes some tests, or null if that
     * is not all that they wait to learn of it.
     */
    private @Nullable Barrier withoutWaits(Variable parent, Hop up, List<Expr> tests) {
      Barrier barrier = match.barrier();
      Set<Variable> beyond = Set.of(parent, up.edge());
      Set<Variable> further = new HashSet<>();
      hopsAt(parent, match).forEach(hop -> further.add(hop.edge()));
      further.remove(up.edge());
      if (barrier.first().stream()
          .anyMatch(each ->
              !tests.contains(each) && !Collections.disjoint(Parts.freeVariables(each), beyond))) {
        return null;
      }
      Set<Variable> others = MoveOrder.newVariables(match);
      others.removeAll(up.variables());
      Map<Variable, Set<Variable>> witnesses = new HashMap<>(barrier.witnesses());
      for (Map.Entry<Variable, Set<Variable>> each : witnesses.entrySet()) {
        Set<Variable> needed = new HashSet<>(each.getValue());
        if (beyond.contains(each.getKey())) {
          if (!Collections.disjoint(needed, others) || !Collections.disjoint(needed, further)) {
            return null;
          }
        } else if (!Collections.disjoint(needed, beyond)) {
          if (!needed.containsAll(up.variables()) || !Collections.disjoint(needed, further)) {
            return null;
          }
          needed.removeAll(beyond);
          each.setValue(needed);
        }
      }
      return new Barrier(barrier.permissions(), barrier.policies(), barrier.first(), witnesses);
    }

    private @Nullable ParentFilter filter(
        Hop up, Clause.Match parents, Expr.Exists exists, Barrier barrier) {
      PatternVertex parent = nodeOf(CutVertices.farEnd(up, row()), parents);
      if (!hasOneLabel(parent)) {
        return null;
      }
      var key =
          new ForeignKey(
              Name.of(up.types().getFirst()),
              Move.directions(up, up.left().equals(row())).getFirst(),
              Name.of(requireNonNull(parent.label())));
      return new ParentFilter(move, key, parent.variable(), parents, exists, barrier);
    }

    /** With no barrier, the hop's chain follows the one edge to a given parent at less cost. */
    private boolean pays(ParentFilter found) {
      ForeignKey key = found.key;
      if ((found.parents.hops().isEmpty() && !match.barrier().hides(row()))
          || !draft.statistics.mostlyFindsOne(
              new Relay.AlongEdges(key.label(), key.type(), key.direction()))) {
        return false;
      }
      MoveOrder.Chosen order = MoveOrder.of(found.parents, draft);
      return order.hasOwnAnchor()
          && order.rows() <= CutVertices.MORE_ROWS
          && order.visits() <= MOST_VISITS;
    }

    /** Whether a hop is one edge to another vertex, which no other hop of its pattern may take. */
    private static boolean isOnlyWay(Hop up, Clause.Match pattern) {
      return isOneEdge(up)
          && !up.left().equals(up.right())
          && !Matches.mayShareEdge(List.of(up), Trees.without(pattern.hops(), List.of(up)));
    }

    private static boolean isOneEdge(Hop hop) {
      return hop.length() == null
          && hop.search() == null
          && !hop.bound()
          && hop.types().size() == 1
          && hop.direction() != Hop.Direction.EITHER;
    }

    /** Whether the node's label is the first of each vertex that has it. */
    private boolean hasOneLabel(PatternVertex node) {
      return node.label() != null
          && (node.isFirstLabel() || draft.statistics.labels().carriersOf(node.label()).isEmpty());
    }

    private static List<Hop> hopsAt(Variable vertex, Clause.Match pattern) {
      return pattern.hops().stream().filter(hop -> hop.variables().contains(vertex)).toList();
    }

    private static PatternVertex nodeOf(Variable vertex, Clause.Match pattern) {
      return pattern.nodes().stream()
          .filter(node -> node.variable().equals(vertex))
          .findFirst()
          .orElseThrow();
    }
  }
}

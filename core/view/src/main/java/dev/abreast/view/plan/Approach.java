package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.view.rewrite.Nesting;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How to run a subquery of one pattern. Such a pattern often joins each of many rows with one
 * vertex of the view's own, as in {@code EXISTS { (doc)-->(folder)<--(group)<--(me) }}. Matched for
 * each row, the view's own side would be walked, kept and watched as often. So there are two more
 * ways.
 *
 * <ul>
 *   <li>The pattern is matched once without one of its given vertices, and its matches <b>meet</b>
 *       the outer rows at that vertex, in a hash join.
 *   <li>An EXISTS is {@linkplain Nesting cut in two}, and the far half has the same choices.
 * </ul>
 *
 * @param meeting null unless the join is by hash. Then the vertex at which they meet, which is not
 *     bound in the body's pattern, or none if the join is only to {@linkplain #hasMovingBound keep
 *     its scopes}
 * @param cost a guess for the whole view, in visits
 */
record Approach(Block body, @Nullable List<Variable> meeting, double cost) {
  /** The ways to cut a longer pattern are too many to try. */
  private static final int MOST_HOPS = 6;

  /**
   * In visits: keeping a scope, keeping and watching a lookup's input row, and that of a search.
   */
  private static final double SCOPE = 1;

  private static final double LOOKUP = 3;

  private static final double SEARCH = 30;

  /** The guesses are rough, so the plain way stays unless it looks this many times dearer. */
  private static final double MARGIN = 1.5;

  /** One side's matches are found even if no row needs them, and some users have many. */
  private static final double CAUTION = 1.5;

  /** The share of the rows of a hop that come to a vertex to which no other row has come. */
  private static final double APART = 0.5;

  /** What the subquery yields decides what may be done with it. */
  enum Use {
    /** Only whether it has rows, or its least error. */
    EXISTENCE,
    /** How many rows it has, or its least error. */
    COUNT,
    /** Its rows. An error would fail the whole query, even for a match that meets no outer row. */
    ROWS
  }

  static Approach of(Block body, Use use, Flow flow) {
    boolean isOpen =
        body.clauses().size() == 1
            && body.clauses().getFirst() instanceof Clause.Match match
            && !match.barrier().hidesAny()
            && (!flow.hidesSome || match.conditions().stream().allMatch(Approach::maySeeAnything))
            && match.hops().size() <= MOST_HOPS
            && match.hops().stream().noneMatch(Hop::bound)
            && (use != Use.ROWS || CutVertices.isSafe(match))
            && body.imports().stream().allMatch(each -> isInRow(flow.binding(each)))
            && flow.draft.hasWorkToSpare();
    if (!isOpen) {
      return new Approach(body, null, 0);
    }
    List<Approach> all = all(body, use, flow.spreads, flow.draft);
    if (flow.draft.statistics.tuning.sharedEdges() == 0) {
      return all.get(Math.floorMod(QueryText.of(body).hashCode(), all.size()));
    }
    Approach best = cheapest(all);
    return MARGIN * best.cost < all.getFirst().cost ? best : all.getFirst();
  }

  /**
   * Whether many elements are compared with a property of the outer row, as in {@code p.at >
   * m.seen}. A plain scope goes by that value, and would be run anew. One that goes by the row's
   * vertices and edges stays, so its lookup walks only what the bound has passed.
   */
  private static boolean hasMovingBound(Block body, Draft draft) {
    var match = (Clause.Match) body.clauses().getFirst();
    return match.conditions().stream()
            .filter(each -> each instanceof Expr.Binary test && Syntax.isOrder(test.operator()))
            .flatMap(Syntax::within)
            .anyMatch(part ->
                part instanceof Expr.Property(Variable owner, _) && body.imports().contains(owner))
        && MoveOrder.of(match, draft).visits() >= draft.statistics.tuning.sharedEdges();
  }

  Clause.Match pattern() {
    return (Clause.Match) body.clauses().getFirst();
  }

  /** One side's matches may be hidden, so no test that a caller can steer may run on them. */
  private static boolean maySeeAnything(Expr condition) {
    return Syntax.parameters(Syntax.within(condition)).isEmpty()
        || (condition
                instanceof
                Expr.Binary(var operator, Expr.Property(Variable _, String name), Expr.Parameter _)
            && operator == BinaryOperator.EQUAL
            && name.equals(Entities.ID));
  }

  private static boolean isInRow(Binding binding) {
    return binding instanceof Binding.Found || binding instanceof Binding.Stored;
  }

  private static Approach cheapest(List<Approach> all) {
    return Collections.min(all, Comparator.comparingDouble(Approach::cost));
  }

  /** The plain way comes first. */
  private static List<Approach> all(Block body, Use use, Spreads spreads, Draft draft) {
    var match = (Clause.Match) body.clauses().getFirst();
    double scopes = spreads.of(body.imports());
    List<Approach> all = new ArrayList<>();
    all.add(
        new Approach(
            body,
            hasMovingBound(body, draft) ? List.of() : null,
            scopes * (SCOPE + cost(MoveOrder.of(match, draft), draft))));
    for (PatternVertex node : match.nodes()) {
      Approach meeting = node.bound() ? meetingAt(node, body, spreads, draft) : null;
      if (meeting != null) {
        all.add(meeting);
      }
    }
    for (Nesting cut : use == Use.EXISTENCE ? Nesting.allOf(match) : List.<Nesting>of()) {
      MoveOrder.Chosen near = MoveOrder.of(cut.near(), draft);
      double cost = scopes * (SCOPE + cost(near, draft));
      if (cost < cheapest(all).cost && draft.hasWorkToSpare()) {
        Spreads further = spreads.copy();
        further.follow(near, draft);
        further.put(cut.vertex(), Math.max(near.rows(), APART * further.of(cut.vertex())));
        cost += cheapest(all(cut.beyond(), use, further, draft)).cost;
        all.add(new Approach(cut.whole(), null, cost));
      }
    }
    return all;
  }

  private static @Nullable Approach meetingAt(
      PatternVertex node, Block body, Spreads spreads, Draft draft) {
    var match = (Clause.Match) body.clauses().getFirst();
    Variable vertex = node.variable();
    var open = new PatternVertex(vertex, false, node.label(), node.isFirstLabel());
    Clause.Match side =
        match.with(
            match.nodes().stream().map(each -> each.equals(node) ? open : each).toList(),
            match.hops(),
            match.conditions());
    MoveOrder.Chosen order = MoveOrder.of(side, draft);
    if (draft.statistics.hasSurprised(List.of(vertex))
        || !order.moves().stream().allMatch(move -> staysNear(move, draft))) {
      return null;
    }
    List<Variable> others = body.imports().stream().filter(each -> !each.equals(vertex)).toList();
    double cost =
        CAUTION * spreads.of(others) * (cost(order, draft) + SCOPE * order.rows())
            + SCOPE * spreads.of(body.imports());
    return new Approach(
        new Block(others, List.of(side), body.columns(), body.order()), List.of(vertex), cost);
  }

  /** Whether what it finds is one view's own, and is not known only to be much. */
  private static boolean staysNear(Move move, Draft draft) {
    return switch (move) {
      case Move.Follow follow ->
          follow.hop().search() == null
              || draft.statistics.reach(follow.hop().types(), follow.directions())
                  < (double) Samples.FAR / Samples.SEARCHES_TRIED;
      case Move.Seek seek -> seek.property().equals(Entities.ID);
      default -> move instanceof Move.Same;
    };
  }

  /** Each lookup keeps its input rows and watches them, even if it finds nothing. */
  private static double cost(MoveOrder.Chosen order, Draft draft) {
    double cost = order.visits();
    double rows = 1;
    for (int i = 0; i < order.moves().size(); i++) {
      cost += rows * upkeepOf(order.moves().get(i), draft);
      rows *= order.kept().get(i);
    }
    return cost;
  }

  private static double upkeepOf(Move move, Draft draft) {
    if (move instanceof Move.Follow follow && follow.hop().length() != null) {
      return SearchRules.isSearched(follow, draft.statistics)
          ? SEARCH
          : LOOKUP * follow.hop().length().max();
    }
    return LOOKUP;
  }
}

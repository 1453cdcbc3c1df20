package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.Entities;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A plan goes through all the rows that a written permission finds, so that its work tells nothing
 * of hidden values. Where that could pass the limit on work, this {@linkplain Barrier#unsealed lets
 * a filter's index find them}: if they or their joins are millions, or many for each of many
 * values.
 */
final class Unsealing {
  private static final double MOST_VISITS = 2_000_000;
  private static final double MOST_VISITS_FOR_EACH = 2_000;

  /** An index has to spare all but this share of the visits. */
  private static final double WORTHWHILE_SHARE = 0.25;

  /** The vertices that the plan has found by one id, which is the same for all its rows. */
  private final Set<Variable> singles = new HashSet<>();

  /** Takes each match of a plan in turn, and gives the one to plan in its place. */
  Clause.Match affordable(Clause.Match match, Draft draft) {
    match.conditions().forEach(this::noteSingle);
    Barrier barrier = match.barrier();
    boolean isSealed = !barrier.sealed().equals(barrier.declared());
    List<Expr> fused = barrier.declared().isEmpty() ? fusedTests(match, draft) : List.of();
    if (!isSealed && fused.isEmpty()) {
      return match;
    }
    draft.statistics.noteWrittenPermission();
    if (draft.statistics.mayJoinByIndex() && draft.hasWorkToSpare()) {
      Clause.Match joined = joinedByIndex(match, fused, draft);
      if (joined != null) {
        return joined;
      }
    }
    Clause.Match chosen = isSealed ? byEstimates(match, draft) : match;
    boolean isDear = draft.statistics.hasSurprised(Statistics.MANY_SEALED);
    return isDear ? pairedInLookups(chosen, fused) : chosen;
  }

  private Clause.Match byEstimates(Clause.Match match, Draft draft) {
    double visits = visitsThroughHubs(MoveOrder.of(match, draft), draft);
    if (visits <= MOST_VISITS_FOR_EACH) {
      return match;
    }
    Clause.Match open = match.with(match.barrier().unsealed());
    MoveOrder.Chosen order = MoveOrder.of(open, draft);
    boolean isTooMuch = visits > MOST_VISITS || order.moves().stream().anyMatch(this::repeats);
    return isTooMuch && visitsThroughHubs(order, draft) < WORTHWHILE_SHARE * visits ? open : match;
  }

  /**
   * Each side of a join waits for the other's permission too, so a view keeps each pair before it
   * compares them. In the match that this gives, a side that no filter reads by itself doesn't
   * wait. The other's lookup then makes the comparison, after its own permission.
   */
  private Clause.Match pairedInLookups(Clause.Match match, List<Expr> fused) {
    Barrier barrier = match.barrier();
    Set<Variable> own = MoveOrder.newVariables(match);
    Set<Variable> compared = new HashSet<>();
    Set<Variable> waiting = new HashSet<>(barrier.declared());
    for (Expr condition : match.conditions()) {
      if (barrier.rank(condition) > 0 || !barrier.hidesAny()) {
        Set<Variable> reads = Parts.freeVariables(condition);
        for (Variable side : reads) {
          boolean joins = reads.stream().anyMatch(each -> own.contains(each) && !each.equals(side));
          (joins ? compared : waiting).add(side);
        }
      }
    }
    match.hops().forEach(hop -> waiting.addAll(hop.variables()));
    if (own.size() > 2 || !Collections.disjoint(own, singles)) {
      // A third may be what hides the pair.
      waiting.addAll(own);
    }
    compared.removeAll(waiting);
    return singles.containsAll(compared)
        ? match
        : withTests(match, fused).with(barrier.apart(compared));
  }

  private static Clause.Match withTests(Clause.Match match, List<Expr> more) {
    List<Expr> conditions = Stream.concat(match.conditions().stream(), more.stream()).toList();
    return match.with(match.nodes(), match.hops(), conditions);
  }

  /**
   * The comparisons that a match makes only {@linkplain Forms#allOf all at once}, so that no index
   * answers them. They can't fail, so to make them singly as well changes no row and no error.
   */
  private static List<Expr> fusedTests(Clause.Match match, Draft draft) {
    return match.conditions().stream()
        .map(Forms::testsOf)
        .filter(tests -> tests.size() > 1)
        .flatMap(List::stream)
        .filter(test -> Syntax.isBoolean(test) && !draft.facts.canFail(test))
        .filter(test -> !match.conditions().contains(test))
        .toList();
  }

  /**
   * The rows that come through a vertex mostly come through a hub, so its next hop finds far more
   * than the mean that an order is chosen by.
   */
  private static double visitsThroughHubs(MoveOrder.Chosen order, Draft draft) {
    Set<Variable> passed = new HashSet<>();
    double rows = 1;
    double most = order.visits();
    for (int i = 0; i < order.moves().size(); i++) {
      if (order.moves().get(i) instanceof Move.Follow follow) {
        if (passed.contains(follow.near().variable()) && !follow.closes()) {
          double degree = draft.statistics.degree(null, follow.hop().types(), follow.directions());
          most = Math.max(most, rows * degree);
        }
        passed.addAll(follow.hop().variables());
      }
      rows *= order.kept().get(i);
    }
    return most;
  }

  private void noteSingle(Expr condition) {
    if (Forms.isEquality(condition)
        && condition instanceof Expr.Binary(_, Expr.Property(Variable vertex, var name), var id)
        && name.equals(Entities.ID)
        && singles.containsAll(Parts.freeVariables(id))) {
      singles.add(vertex);
    }
  }

  private boolean repeats(Move move) {
    Expr value =
        switch (move) {
          case Move.Seek seek -> seek.value();
          case Move.SeekEdges seek -> seek.value();
          default -> null;
        };
    return value != null && !singles.containsAll(Parts.freeVariables(value));
  }

  /**
   * The match in which an index finds the rows for each of many values or ranges, if there is one.
   * Estimates can't tell how many rows come to a clause, or how large one tenant is. A view's work
   * can, but its caller may add to that. So a lookup of a single value stays sealed whatever it is.
   */
  private Clause.@Nullable Match joinedByIndex(Clause.Match match, List<Expr> fused, Draft draft) {
    Clause.Match open = withTests(match, fused).with(match.barrier().unsealed());
    List<Move> moves = new ArrayList<>(MoveOrder.of(open, draft).moves());
    moves.removeAll(MoveOrder.of(match, draft).moves());
    List<Expr> bounds =
        new Starts(open, draft)
            .bounds.stream()
                .filter(bound -> moves.stream().anyMatch(move -> goesBy(move, bound)))
                .filter(bound -> !bound.needs().contains(bound.node().variable()))
                .filter(bound -> !singles.containsAll(bound.needs()))
                .map(Starts.Bound::condition)
                .filter(condition -> !Forms.isCostly(condition))
                .distinct()
                .toList();
    if (!bounds.isEmpty() && match.barrier().declared().isEmpty()) {
      // A range is narrowed only by the tests that need not wait.
      return open.with(open.barrier().withFirst(bounds));
    }
    return moves.stream().anyMatch(this::repeats) ? open : null;
  }

  private static boolean goesBy(Move move, Starts.Bound bound) {
    return move instanceof Move.Range range
        && bound.side().equals(new Expr.Property(range.node().variable(), range.property()));
  }
}

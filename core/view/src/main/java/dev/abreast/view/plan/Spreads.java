package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/** Guesses at the <b>spread</b> of each variable: how many values it takes in one view. */
final class Spreads {
  /** That of a variable of which nothing is known, such as an element of a list. */
  private static final double SOME = 8;

  /** A guess at the rows that a limit leaves. */
  private static final double PAGE = 16;

  private final Map<Variable, Double> known = new HashMap<>();

  Spreads copy() {
    var copy = new Spreads();
    copy.known.putAll(known);
    return copy;
  }

  double of(Variable variable) {
    return known.getOrDefault(variable, SOME);
  }

  /** That of several together. It errs low, since one of them often decides the others. */
  double of(Collection<Variable> variables) {
    return variables.stream().mapToDouble(this::of).reduce(1, Math::max);
  }

  void put(Variable variable, double spread) {
    known.put(variable, Math.max(1, spread));
  }

  void define(Variable variable, Expr value) {
    put(variable, of(Parts.freeVariables(value)));
  }

  void limitToAPage() {
    known.replaceAll((_, spread) -> Math.min(spread, PAGE));
  }

  /** Notes the variables that a pattern binds. A ranking lets only its best rows go on. */
  void follow(MoveOrder.Chosen order, Draft draft) {
    for (int i = 0; i < order.moves().size(); i++) {
      Move move = order.moves().get(i);
      double spread =
          order.kept().get(i)
              * switch (move) {
                case Move.Follow follow -> of(follow.near().variable());
                case Move.Seek seek -> of(Parts.freeVariables(seek.value()));
                case Move.Same alias -> of(alias.other());
                default -> 1;
              };
      Variable vertex = move.target().variable();
      Variable edge = move instanceof Move.Follow follow ? follow.hop().edge() : vertex;
      if (draft.lateReads.ranks(vertex) || draft.lateReads.ranks(edge)) {
        spread = Math.min(spread, Starts.RANKED_ROWS);
      }
      put(edge, spread);
      if (!(move instanceof Move.Follow follow && follow.closes())) {
        put(vertex, Math.min(spread, draft.statistics.vertices(move.target().label())));
      }
    }
  }
}

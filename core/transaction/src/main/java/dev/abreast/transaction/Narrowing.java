package dev.abreast.transaction;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Matches;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Edition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A MATCH that would scan, in a form that needn't. That form takes in the next matches and filters,
 * has in its pattern the labels that WHERE tests, and has IN for an OR of one property's values.
 *
 * @param taken how many of the later clauses it does the work of
 * @param plans the first still scans, since the label may be small and the other start a hub
 */
record Narrowing(Clause.Match match, int taken, List<List<Move>> plans) {
  private static final int MOST_TAKEN = 3;

  /** Null unless the {@code written} plan scans, and such a form does not. */
  static @Nullable Narrowing of(
      Clause.Match first, List<Move> written, List<Clause> later, Edition edition) {
    Variable scanned = scannedBy(written);
    Clause.Match match = scanned != null && first.barrier().equals(Barrier.NONE) ? first : null;
    for (int taken = 0; match != null && taken <= MOST_TAKEN; taken++) {
      match = restated(match);
      List<List<Move>> plans = MoveOrder.plansOf(match, null, edition);
      if (scannedBy(plans.getFirst()) == null) {
        List<Move> scan = MoveOrder.scanning(nodeOf(scanned, match).orElseThrow(), match, edition);
        List<List<Move>> all = Stream.concat(Stream.of(scan), plans.stream()).distinct().toList();
        return all.stream().anyMatch(MoveOrder::walks) ? null : new Narrowing(match, taken, all);
      }
      match = taken < later.size() ? joined(match, later.get(taken)) : null;
    }
    return null;
  }

  private static @Nullable Variable scannedBy(List<Move> moves) {
    for (Move move : moves) {
      if (move instanceof Move.Scan(var node)) {
        return node.variable();
      }
    }
    return null;
  }

  private static Optional<PatternVertex> nodeOf(@Nullable Variable variable, Clause.Match match) {
    return match.nodes().stream().filter(node -> node.variable().equals(variable)).findAny();
  }

  /** The first must be unable to fail, since its errors count for rows that the next rejects. */
  private static Clause.@Nullable Match joined(Clause.Match first, Clause next) {
    Clause pattern =
        next instanceof Clause.Filter filter
            ? new Clause.Match(filter.stage(), List.of(), List.of(), filter.conditions())
                .with(filter.barrier())
            : next;
    return pattern instanceof Clause.Match second
            && second.barrier().equals(Barrier.NONE)
            && Matches.canJoin(first, second)
            && !Forms.drawsUuid(first)
            && first.hops().stream().allMatch(hop -> nodeOf(hop.edge(), second).isEmpty())
            && first.conditions().stream().allMatch(new RowErrors(first, List.of())::neverFails)
        ? Matches.joined(first, second)
        : null;
  }

  private static Clause.Match restated(Clause.Match match) {
    var errors = new RowErrors(match, List.of());
    List<PatternVertex> labelled = new ArrayList<>();
    List<Expr> conditions = new ArrayList<>();
    for (Expr condition : match.conditions()) {
      if (condition instanceof Expr.HasLabel(Variable vertex, String label)
          && nodeOf(vertex, match).filter(node -> !node.bound()).isPresent()) {
        labelled.add(new PatternVertex(vertex, true, label));
      } else {
        conditions.add(
            condition instanceof Expr.Or or && errors.neverFails(or) ? asList(or) : condition);
      }
    }
    return Matches.joined(
        match.with(match.nodes(), match.hops(), conditions),
        new Clause.Match(match.stage(), labelled, List.of(), List.of()));
  }

  private static Expr asList(Expr.Or or) {
    Expr sought = null;
    List<Expr> keys = new ArrayList<>();
    List<Expr> open = new ArrayList<>(or.operands());
    while (!open.isEmpty()) {
      Expr test = open.removeLast();
      if (test instanceof Expr.Or(var operands)) {
        open.addAll(operands);
      } else if (test instanceof Expr.Binary(var operator, Expr.Property property, var key)
          && operator == BinaryOperator.EQUAL
          && !Forms.drawsUuid(key)
          && (sought == null || sought.equals(property))) {
        sought = property;
        keys.add(key);
      } else {
        return or;
      }
    }
    return sought == null
        ? or
        : new Expr.Binary(BinaryOperator.IN, sought, new Expr.ListOf(List.copyOf(keys)));
  }
}

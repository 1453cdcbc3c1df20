package dev.abreast.transaction;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import java.util.ArrayList;
import java.util.List;

/**
 * Says whether the work of a query can depend on the values of rows that a written permission
 * hides. A caller who fills a fixed limit to the brim learns of a single step more, so such a query
 * runs {@linkplain Budget#veiled veiled}. Its limit then acts as a timeout does.
 */
public final class Veil {
  /** The indexes that may find hidden vertices. */
  private final List<Data.Index> indexes = new ArrayList<>();

  /** Whether a filter may be tested before the permission, even with no index. */
  private boolean filtersEarly;

  Veil() {}

  /**
   * Turns random bits into a slack between 0 and 1, and mostly near a half. Its chances fade out
   * towards both ends, since a sharp edge would be a fixed limit again.
   */
  public static double slackOf(long randomBits) {
    double sum = 0;
    for (int shift = 0; shift < Long.SIZE; shift += Character.SIZE) {
      sum += (char) (randomBits >>> shift) / (double) Character.MAX_VALUE;
    }
    return sum * Character.SIZE / Long.SIZE;
  }

  /** Notes one of the query's plans, while that is being compiled. */
  void add(Barrier barrier, List<Move> plan) {
    // Any of several comparisons in turn may be the permission.
    filtersEarly |= !barrier.tied().isEmpty() && barrier.inTurn().size() > 1;
    for (Move move : plan) {
      if (move instanceof Move.Seek seek && mayBeHidden(seek.node().variable(), barrier)) {
        indexes.addAll(Move.indexesOf(List.of(seek)));
      } else if (move instanceof Move.Walk walk && mayBeHidden(walk.node().variable(), barrier)) {
        indexes.add(walk.stretch().index());
        indexes.addAll(walk.indexes());
      }
    }
  }

  /** Notes the clauses after a match, in a query that reads claims. They may hide its rows. */
  void addLater(Clause.Match match, List<Clause> later) {
    filtersEarly |=
        match.conditions().stream().anyMatch(each -> isLookup(each, match.barrier()))
            && later.stream()
                .anyMatch(each -> each instanceof Clause.Match || each instanceof Clause.Filter);
  }

  private static boolean isLookup(Expr condition, Barrier barrier) {
    return Forms.isLookup(condition)
        && !Forms.readsOnlyIds(condition)
        && !barrier.first().contains(condition);
  }

  private static boolean mayBeHidden(Variable found, Barrier barrier) {
    return barrier.hides(found) && !barrier.declared().contains(found);
  }

  /** A small label has no index, and is gone through whatever its values are. */
  boolean isNeeded(Reader reader) {
    return filtersEarly || (!indexes.isEmpty() && indexes.stream().anyMatch(reader::has));
  }
}

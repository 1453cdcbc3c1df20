package dev.abreast.transaction;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Order;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Pattern.Rest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Matches a pattern that can start in several places, of which any may be a hub or a common value.
 * The plan that won last is tried within a small allowance of steps, then each other within less,
 * and then all again with more. The matches are sorted, so only the cost tells which plan won.
 */
final class PlanRace implements Pattern.Step {
  /** One plan, and the indexes without which it is not tried. */
  record Runner(Rest steps, List<Index> indexes) {}

  private static final int LEAST_STEPS = 256;
  private static final int MOST_STEPS = 8192;
  private static final int GROWTH = 4;

  /** Every later write pays for an index, so only a match that takes this many asks for one. */
  private static final int STEPS_WORTH_AN_INDEX = 4096;

  private final List<Runner> runners;
  private final Comparator<Row> order;

  // Threads share these two with no lock, since any value gives the same matches.

  private int favourite;

  /** It rises to what the matches usually take, so that the other plans are seldom tried. */
  private int allowance = LEAST_STEPS;

  /** The first runner binds these variables in this order, and goes on alone if none wins. */
  PlanRace(List<Runner> runners, List<Variable> bound) {
    this.runners = runners;
    order = Row.by(bound.stream().map(each -> new SortKey(each, Order.TOTAL)).toList());
  }

  @Override
  public void take(Matcher matcher) {
    List<Row> rows = matcher.run.transaction.racing == Racing.NONE ? null : race(matcher);
    if (rows == null) {
      rows = new ArrayList<>();
      (matcher.keepsAll() ? matcher.into(rows) : matcher).goOn(runners.getFirst().steps);
    }
    rows.sort(order);
    matcher.deliver(rows);
  }

  private @Nullable List<Row> race(Matcher matcher) {
    int first = favourite;
    for (int steps = allowance; ; steps = after(steps)) {
      for (int turn = 0; turn < runners.size(); turn++) {
        int number = (first + turn) % runners.size();
        Runner runner = runners.get(number);
        matcher.run.transaction.hasTriedRival |= number > 0;
        List<Row> rows =
            hasIndexes(runner, matcher.reader, turn > 0 && steps >= STEPS_WORTH_AN_INDEX)
                ? attempt(runner, matcher, turn == 0 || steps > MOST_STEPS ? steps : steps / GROWTH)
                : null;
        if (rows != null) {
          // A rival's allowance sinks until it loses, or it could keep a far cheaper plan out.
          int less = Math.min(steps - Math.ceilDiv(steps, LEAST_STEPS), MOST_STEPS);
          remember(number, Math.max(number == 0 ? LEAST_STEPS : GROWTH, less));
          return rows;
        }
      }
      if (steps == MOST_STEPS && matcher.run.transaction.racing != Racing.PATIENT) {
        matcher.run.transaction.hasGivenUpRace = true;
        remember(first, steps);
        return null;
      }
    }
  }

  /** A patient race wastes less of the budget by smaller rises. */
  private static int after(int steps) {
    return steps < MOST_STEPS ? Math.min(steps * GROWTH, MOST_STEPS) : 2 * steps;
  }

  private void remember(int winner, int steps) {
    if (favourite != winner || allowance != steps) {
      favourite = winner;
      allowance = steps;
    }
  }

  private static boolean hasIndexes(Runner runner, Reader reader, boolean mayAsk) {
    for (int i = 0; i < runner.indexes.size(); i++) {
      if (!reader.has(runner.indexes.get(i))) {
        if (mayAsk) {
          reader.onWanted.accept(runner.indexes.get(i));
        }
        return false;
      }
    }
    return true;
  }

  /** The matches, or null if they take more steps. */
  private static @Nullable List<Row> attempt(Runner runner, Matcher matcher, int steps) {
    Run run = matcher.run;
    QueryError least = run.least;
    List<Row> rows = new ArrayList<>(1);
    if (run.budget.fitsIn(steps, () -> matcher.into(rows).goOn(runner.steps))) {
      return rows;
    }
    run.least = least;
    return null;
  }
}

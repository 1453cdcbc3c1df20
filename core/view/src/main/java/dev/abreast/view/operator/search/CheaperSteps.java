package dev.abreast.view.operator.search;

import dev.abreast.cypher.value.Costs;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Condition;
import dev.abreast.view.operator.walk.Edges;
import dev.abreast.view.watch.Event;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Makes the sieves of a search's {@link Corridor}s, which pass a change to an edge only if it may
 * add a step or make one cheaper. Views that share a sieve cost a few bytes for each watch, and
 * those that don't cost far more. So it runs the search's tests only for a few of their values.
 */
final class CheaperSteps {
  private static final int MOST_TESTING_SIEVES = Scale.of(16, 1);

  /** What a formula gives for a step that one of its tests rejects. */
  private static final Object REJECTED = new Object();

  /** With the tests that read only the edge, and with none. Null if the cost is tracked. */
  private final @Nullable Test testing;

  private final @Nullable Test plain;
  private final Set<Sieve> testingSieves = ConcurrentHashMap.newKeySet(0);

  CheaperSteps(SearchStep.Rules rules) {
    boolean isTracked = rules.cost() != null && rules.cost().code().tracked();
    List<Condition> ofEdge = rules.tests().stream().filter(test -> isOfEdge(test, rules)).toList();
    testing = isTracked || ofEdge.isEmpty() ? null : new Test(rules, ofEdge);
    plain = isTracked ? null : new Test(rules, List.of());
  }

  /** The number of the sieve for the frame's row, which is to be released unless there is none. */
  int hold(Run run, Watches watches) {
    if (testing != null) {
      Sieve sieve = testing.formula.bind(testing, run);
      if (testingSieves.size() < MOST_TESTING_SIEVES) {
        testingSieves.add(sieve);
      }
      if (testingSieves.contains(sieve)) {
        return watches.hold(sieve);
      }
    }
    return plain == null ? Watches.NO_SIEVE : watches.hold(plain.formula.bind(plain, run));
  }

  private static boolean isOfEdge(Condition test, SearchStep.Rules rules) {
    List<SearchStep.Read> reads = rules.readBy(List.of(test.code()));
    return !test.code().tracked()
        && reads.size() == test.code().reads().cardinality()
        && reads.stream().map(SearchStep.Read::load).allMatch(Load::isOfEdge);
  }

  private static final class Test implements Sieve.Test {
    final StepFormula formula;

    private final Edges edges;

    /** What the tests read that it doesn't run. */
    private final List<SearchStep.Read> untested;

    Test(SearchStep.Rules rules, List<Condition> made) {
      edges = rules.edges();
      untested =
          rules.readBy(
              rules.tests().stream()
                  .filter(test -> !made.contains(test))
                  .map(Condition::code)
                  .toList());
      List<Code> tests = made.stream().map(Condition::code).toList();
      Code cost = rules.cost() == null ? Code.pure(_ -> Costs.ZERO) : rules.cost().code();
      BitSet parameters = new BitSet();
      made.forEach(test -> parameters.or(test.parameters()));
      if (rules.cost() != null) {
        parameters.or(rules.cost().parameters());
      }
      Code code =
          Code.over(
              frame ->
                  tests.stream().anyMatch(test -> rejects(test, frame))
                      ? REJECTED
                      : cost.scalar().eval(frame),
              Stream.concat(tests.stream(), Stream.of(cost)).toArray(Code[]::new));
      formula = new StepFormula(code, parameters, rules.reads());
    }

    private static boolean rejects(Code test, Frame frame) {
      try {
        return !Logic.accepts(test.scalar().eval(frame));
      } catch (QueryError _) {
        return false;
      }
    }

    @Override
    public boolean isWorthAsking(long mask, int views) {
      return true;
    }

    @Override
    public boolean passes(Event event, Sieve sieve) {
      Snapshot before = event.graphBefore();
      Snapshot after = event.graphAfter();
      if (after == null) {
        return false;
      }
      boolean mayBeNew =
          (event.mask() & (Keys.EXISTENCE | SearchStep.mask(untested, true, after))) != 0;
      try {
        return edges.anyWay(
            event.edge(),
            after,
            (near, edge, far) -> {
              Object now = formula.eval(sieve, after, near, edge, far);
              return !REJECTED.equals(now)
                  && (before == null
                      || mayBeNew
                      || isCheaper(now, formula.eval(sieve, before, near, edge, far)));
            });
      } catch (RuntimeException _) {
        // The view meets the same trouble when it advances, and ends alone.
        return true;
      }
    }

    private static boolean isCheaper(@Nullable Object now, @Nullable Object old) {
      return REJECTED.equals(old) || Costs.compare(Costs.orZero(now), Costs.orZero(old)) < 0;
    }
  }
}

package dev.abreast.view;

import dev.abreast.graph.Graph;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;

/** Answers a query in each of the ways that must agree, for tests in other packages. */
public final class ThreeWays {
  public static final long TIME_MILLIS = 1000;

  private ThreeWays() {}

  /**
   * The result after the commits: from the naive evaluator, from a fresh read, and from a view of
   * each strategy that was opened on the empty graph and has followed each commit.
   */
  public static List<MemberResult> results(Member member, List<Commit> commits) {
    Planner planner = new Planner(ViewLimits.DEFAULT);
    ViewKey key = planner.key(member);
    NaiveStore naive = new NaiveStore();
    try (Graph graph = new Graph()) {
      Watched watched = new Watched(planner, key, graph);
      watched.buildIndexes();
      Planner other = Strategy.OPERATORS_ONLY.planner();
      // Unless it is a row view, it runs on the operators already.
      Watched second =
          watched.view instanceof RowView ? new Watched(other, other.key(member), graph) : watched;
      Result live = watched.catchUp();
      Result ofOperators = second.catchUp();
      for (Commit commit : commits) {
        naive.apply(TIME_MILLIS, commit);
        graph.apply(TIME_MILLIS, commit);
        live = watched.catchUp();
        ofOperators = second.catchUp();
      }
      watched.close();
      return List.of(
          NaiveEvaluator.evaluate(member, naive.newest()),
          Watched.read(planner, key, graph.pinNewest()).toMemberResult(),
          live.toMemberResult(),
          ofOperators.toMemberResult());
    }
  }
}

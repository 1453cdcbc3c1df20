package dev.abreast.graph.constraint;

import dev.abreast.graph.apply.CommitParts;
import dev.abreast.model.Constraint;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Numbers the commits of feature level 8 in which an index of edges shows a duplicate, from when
 * the graph was loaded. Release 0.9.0 could leave an edge out of such an index, and then accepted
 * the commit. A voter that replays that log must overlook the same duplicates.
 */
public final class EdgeDuplicates {
  private final LongPredicate isOverlooked;
  private long count;

  /** It overlooks the duplicates of the commits whose numbers pass a test. They count from 0. */
  public EdgeDuplicates(LongPredicate isOverlooked) {
    this.isOverlooked = isOverlooked;
  }

  /** Whether a constraint has an index of edges. */
  public static boolean concern(Constraint constraint) {
    return constraint.isOfEdges() && constraint.demand() instanceof Constraint.Unique;
  }

  /** Whether one of these encoded commits puts such a constraint on trial. */
  public static boolean areCheckedAfter(List<byte[]> commits) {
    CommitParts parts = new CommitParts();
    return commits.stream()
        .anyMatch(commit ->
            !parts.open(commit).awaitsLevel()
                && parts.commit.constraintCommand()
                    instanceof ConstraintCommand.Try(Constraint tried)
                && concern(tried));
  }

  /** How many such commits there have been. */
  public long count() {
    return count;
  }

  boolean overlooksNext() {
    return isOverlooked.test(count++);
  }
}

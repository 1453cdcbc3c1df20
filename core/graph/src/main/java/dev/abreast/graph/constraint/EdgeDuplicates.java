package dev.abreast.graph.constraint;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.apply.CommitParts;
import dev.abreast.model.Constraint;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the commits of feature level 8 in which an index of edges shows a duplicate, from when
 * the graph was loaded. Release 0.9.0 could leave an edge out of such an index, and then accepted
 * the commit. A voter that replays that log must overlook the same duplicates.
 */
public final class EdgeDuplicates {
  private final LongPredicate isOverlooked;
  private final @Nullable DigestTrail trail;
  private long count;

  /** It overlooks the duplicates of the commits whose numbers pass a test. They count from 0. */
  public EdgeDuplicates(LongPredicate isOverlooked) {
    this(isOverlooked, null);
  }

  /** The same, and it fills a trail. */
  public EdgeDuplicates(LongPredicate isOverlooked, @Nullable DigestTrail trail) {
    this.isOverlooked = isOverlooked;
    this.trail = trail;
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

  /** Whether it must be {@linkplain #note told} of the commit that has just ended. */
  public boolean follows(boolean isAccepted) {
    return trail != null && trail.needs(count, isAccepted);
  }

  /** Notes what that commit adds, or would have added, to this revision's digest. */
  public void note(long revision, long digest, DigestTrail.Link link) {
    requireNonNull(trail).add(count, revision, digest, link);
  }

  boolean overlooksNext() {
    return isOverlooked.test(count++);
  }
}

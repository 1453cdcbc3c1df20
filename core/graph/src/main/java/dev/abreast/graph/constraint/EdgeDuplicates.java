package dev.abreast.graph.constraint;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Turn;
import dev.abreast.graph.apply.CommitParts;
import dev.abreast.graph.apply.Decision;
import dev.abreast.model.Constraint;
import dev.abreast.model.Outcome;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides about the commits of feature level 8 in which an index of edges shows a duplicate.
 * Release 0.9.0 could leave an edge out of such an index, and then accepted the commit. A voter
 * that replays that log must overlook the same duplicates. A commit is known by its number in its
 * {@link Turn}.
 */
public final class EdgeDuplicates {
  private final LongPredicate isOverlooked;
  private final @Nullable Consumer<DigestTrail.Step> steps;

  // The commit that is being applied.
  private long turn;
  private boolean isInTurn;
  private boolean isRefused;
  private DigestTrail.@Nullable State before;
  private DigestTrail.@Nullable Link link;

  /** It overlooks the duplicates of the commits whose numbers pass a test. */
  public EdgeDuplicates(LongPredicate isOverlooked) {
    this(isOverlooked, null);
  }

  /** The same, and it reports every commit that is in turn. */
  public EdgeDuplicates(LongPredicate isOverlooked, @Nullable Consumer<DigestTrail.Step> steps) {
    this.isOverlooked = isOverlooked;
    this.steps = steps;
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

  /** Starts the commit with this number, on a graph with this trail, revision and digest. */
  public void begin(long number, long trail, long revision, long digest) {
    turn = number;
    isInTurn = true;
    isRefused = false;
    link = null;
    before = steps == null ? null : new DigestTrail.State(revision, digest, trail);
  }

  /** Whether it must be {@linkplain #note told} of that commit's changes. */
  public boolean follows(boolean isAccepted) {
    return steps != null && (isAccepted || isRefused);
  }

  /** Notes what they add, or would have added, to the digest. */
  public void note(DigestTrail.Link added) {
    link = added;
  }

  /** Ends that commit. */
  public void end(@Nullable Decision decision, Outcome outcome) {
    isInTurn = false;
    if (steps != null) {
      OptionalLong assumed = decision == null ? OptionalLong.empty() : decision.trail();
      boolean isVoid = Turn.VOID.equals(outcome);
      steps.accept(
          new DigestTrail.Step(turn, requireNonNull(before), assumed, link, isRefused, isVoid));
    }
  }

  /** Whether that commit's duplicates are overlooked. */
  boolean overlooks() {
    isRefused = !isInTurn || !isOverlooked.test(turn);
    return !isRefused;
  }
}

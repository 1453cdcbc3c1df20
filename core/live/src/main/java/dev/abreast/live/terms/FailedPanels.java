package dev.abreast.live.terms;

import dev.abreast.graph.Definitions;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.view.Planner;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Makes the panels of members that fail for a reason which another definition can end. Such a panel
 * shows its error, and takes part in its group's cuts through a view that never changes. Any thread
 * may call it.
 */
public final class FailedPanels {
  private static final Member CONSTANT = new Member("RETURN 0 AS failed");

  private FailedPanels() {}

  /** For a member that doesn't resolve. Null if no definition is to blame. */
  @SuppressWarnings("ReferenceEquality") // Each token and each define makes a new object.
  public static @Nullable Panel unresolved(
      String name,
      Member asked,
      Failure failure,
      Caller caller,
      Definitions definitions,
      Planner planner) {
    boolean lacksPolicy = caller.isConsoleWithOwnQueries() && failure.code() == ErrorCode.FORBIDDEN;
    return failure.code().isTransient() || (asked.name() == null && !lacksPolicy)
        ? null
        : of(name, asked, failure, (who, by) -> who == caller && by == definitions, planner);
  }

  /**
   * The roster after a member's view has failed, which is not tried again while the member means
   * the same. Null if no definition is to blame.
   */
  public static @Nullable Roster afterFailure(
      Roster roster, @Nullable String name, Failure failure, Planner planner) {
    Panel failed =
        roster.panels().stream().filter(it -> it.name().equals(name)).findAny().orElse(null);
    if (failed == null
        || failed.asked().name() == null
        || failed.failure() != null
        || failure.code().isTransient()) {
      return null;
    }
    Panel next = of(failed.name(), failed.asked(), failure, failed::isCurrent, planner);
    return roster.modified(new Roster(List.of(next)), List.of()).next();
  }

  private static Panel of(
      String name,
      Member asked,
      Failure failure,
      BiPredicate<Caller, Definitions> isCurrent,
      Planner planner) {
    Digest digest = Digest.NONE.followedBy(List.of(failure.code().wireName(), failure.message()));
    return new Panel(
        Identifier.of(name),
        CONSTANT,
        planner.key(CONSTANT),
        asked,
        new Panel.Provenance(0, 0, false, digest),
        new Panel.Fault(failure, isCurrent));
  }
}

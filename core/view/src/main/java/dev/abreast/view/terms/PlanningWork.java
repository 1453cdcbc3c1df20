package dev.abreast.view.terms;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Bounds all that a thread does to prepare one query: rewriting it, weighing choices and making
 * each of its plans. A unit is about one look at a node of the query's tree.
 */
public final class PlanningWork {
  /** The limit for a single plan, which bounds that plan's memory too. */
  public static final long MOST_FOR_A_PLAN = 20_000_000;

  private static final long MOST_IN_ALL = 5 * MOST_FOR_A_PLAN;
  private static final long UNITS_BETWEEN_CHECKS = 10_000;

  private static final ScopedValue<PlanningWork> CURRENT = ScopedValue.newInstance();
  private static final ScopedValue<BooleanSupplier> IS_ABANDONED = ScopedValue.newInstance();

  private long done;
  private long nextCheck = UNITS_BETWEEN_CHECKS;

  private PlanningWork() {}

  /** Runs a step of preparing a query, within the limit. */
  public static <T> T counted(Supplier<T> step) {
    return CURRENT.isBound()
        ? step.get()
        : ScopedValue.where(CURRENT, new PlanningWork()).call(step::get);
  }

  /** Runs a step whose planning fails soon after nobody wants it any more. */
  public static <T> T unless(BooleanSupplier isAbandoned, Supplier<T> step) {
    return ScopedValue.where(IS_ABANDONED, isAbandoned).call(step::get);
  }

  /**
   * Counts work, if this thread is in a {@link #counted} step.
   *
   * @throws AbreastException if the step must stop
   */
  public static void charge(long units) {
    if (CURRENT.isBound()) {
      CURRENT.get().add(units);
    }
  }

  /** The refusal of a query that has passed a limit. */
  public static AbreastException tooMuch(long limit) {
    return new AbreastException(
        ErrorCode.TOO_LARGE,
        "the query takes more than "
            + limit
            + " steps to plan; split it, or pass its data as parameters");
  }

  private void add(long units) {
    done += units;
    if (done < nextCheck) {
      return;
    }
    if (done > MOST_IN_ALL) {
      throw tooMuch(MOST_IN_ALL);
    }
    if (IS_ABANDONED.isBound() && IS_ABANDONED.get().getAsBoolean()) {
      throw new AbreastException(ErrorCode.UNAVAILABLE, "the request ended while it was planned");
    }
    nextCheck = done + UNITS_BETWEEN_CHECKS;
  }
}

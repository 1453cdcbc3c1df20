package dev.abreast.graph.apply;

import dev.abreast.graph.store.Registers;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;

/**
 * Keeps the work of refused commits to a {@link LogShare}. A few bytes can remove or search a hub's
 * edges and then fail, and since the hub stays, they can do so again and again. A guard's search
 * leaves the hub as it is even if the commit applies, so it always counts. While the share is used
 * up, any commit that would do much of such work must wait.
 */
final class RefusedWork {
  static final Failure MUST_WAIT =
      new Failure(
          ErrorCode.OVERLOADED,
          "refused commits and long searches have had their share of the log's time, and this one is long too; nothing was applied");

  static final int STEPS_PER_REMOVED_EDGE = 4;
  private static final int COMPARED_EDGES_PER_STEP = 2;

  /** The largest commits may be refused twice running, and hold nobody back. */
  private static final long MOST_DEBT = 10_000_000;

  private final Registers registers;
  private final LogShare share;

  private boolean isHeldBack;
  private long steps;
  private long searchSteps;

  RefusedWork(Registers registers) {
    this.registers = registers;
    share = new LogShare(registers.get(Register.REFUSAL_DEBT), MOST_DEBT);
  }

  void saveRegister() {
    registers.set(Register.REFUSAL_DEBT, share.encode());
  }

  /** Starts on a commit that the voters have yet to decide. */
  void begin(long ageMillis) {
    share.age(ageMillis);
    isHeldBack = share.isUsedUp();
    steps = 0;
    searchSteps = 0;
  }

  boolean isHeldBack() {
    return isHeldBack;
  }

  /**
   * Notes work before it is done. Its sum must be the same on every voter.
   *
   * @throws Refusal if the commit must wait
   */
  void charge(long moreSteps) {
    steps += moreSteps;
    if (isHeldBack && steps > LogShare.FREE_STEPS) {
      throw new Refusal(MUST_WAIT.code(), MUST_WAIT.message());
    }
  }

  /** The same for a guard that compares this many edges with values. */
  void chargeForSearch(long comparisons) {
    searchSteps += comparisons / COMPARED_EDGES_PER_STEP;
    charge(comparisons / COMPARED_EDGES_PER_STEP);
  }

  /** Ends the commit, and returns its outcome. One that must wait says for how long. */
  Outcome end(Outcome outcome) {
    isHeldBack = false;
    if (outcome instanceof Failure failure && failure.message().equals(MUST_WAIT.message())) {
      return MUST_WAIT.retryAfter(share.waitMillis());
    }
    // A search that finds its edge stops halfway, on average.
    share.spend(outcome instanceof Failure ? steps : searchSteps / 2);
    return outcome;
  }
}

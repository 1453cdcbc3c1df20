package dev.abreast.graph.apply;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.graph.store.Store;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;

/**
 * Keeps the work of refused commits to a {@link LogShare}. A few bytes can remove or search a hub's
 * edges and then fail, and since the hub stays, they can do so again and again. A guard's search
 * leaves the hub as it is even if the commit applies, so it always counts. While the share is used
 * up, any commit that would do much of such work must wait. From feature level 3, searches have a
 * share of their own, which allows a far shorter burst.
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

  /** Two million edges, which take about 0.1 s to search. */
  private static final long MOST_SEARCH_DEBT = 500_000;

  private final Store store;
  private final LogShare share;
  private final LogShare searchShare;

  private boolean isHeldBack;
  private long steps;
  private long searchSteps;

  RefusedWork(Store store) {
    this.store = store;
    share = new LogShare(store.registers.get(Register.REFUSAL_DEBT), MOST_DEBT);
    searchShare = new LogShare(store.registers.get(Register.SEARCH_DEBT), MOST_SEARCH_DEBT);
  }

  void saveRegister() {
    store.registers.set(Register.REFUSAL_DEBT, share.encode());
    if (sharesSearchesApart()) {
      store.registers.set(Register.SEARCH_DEBT, searchShare.encode());
    }
  }

  private boolean sharesSearchesApart() {
    return store.level.atLeast(FeatureLevel.THREE);
  }

  static Refusal mustWait() {
    return new Refusal(MUST_WAIT.code(), MUST_WAIT.message());
  }

  void notePause(long millis) {
    share.notePause(millis);
    searchShare.notePause(millis);
  }

  /** Starts on a commit that the voters have yet to decide. */
  void begin(long ageMillis) {
    share.age(ageMillis);
    searchShare.age(ageMillis);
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
      throw mustWait();
    }
  }

  /** How many more edges the commit's guards may compare with values, and not have to wait. */
  long comparisonsAllowed() {
    return searchShare.isUsedUp()
        ? (LogShare.FREE_STEPS - searchSteps) * COMPARED_EDGES_PER_STEP
        : Long.MAX_VALUE;
  }

  /** The same for a guard that compares this many edges with values. */
  void chargeForSearch(long comparisons) {
    searchSteps += comparisons / COMPARED_EDGES_PER_STEP;
    if (!sharesSearchesApart()) {
      charge(comparisons / COMPARED_EDGES_PER_STEP);
    }
  }

  /** Ends the commit, and returns its outcome. One that must wait says for how long. */
  Outcome end(Outcome outcome) {
    isHeldBack = false;
    if (outcome instanceof Failure failure && failure.message().equals(MUST_WAIT.message())) {
      return MUST_WAIT.retryAfter(Math.max(share.waitMillis(), searchShare.waitMillis()));
    }
    // A search that finds its edge stops halfway, on average.
    if (sharesSearchesApart()) {
      share.spend(outcome instanceof Failure ? steps : 0);
      searchShare.spend(outcome instanceof Failure ? searchSteps : searchSteps / 2);
    } else {
      share.spend(outcome instanceof Failure ? steps : searchSteps / 2);
    }
    return outcome;
  }
}

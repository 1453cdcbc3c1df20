package dev.abreast.graph.apply;

import static dev.abreast.graph.apply.LogShare.FREE_STEPS;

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
 * share of their own, which allows a far shorter burst. From level 5, each console's subject has a
 * part of both.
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
  private final SubjectDebts debts;
  private final SubjectDebts searchDebts;

  private long subject;
  private boolean isHeldBack;
  private long steps;
  private long searchSteps;

  RefusedWork(Store store, SubjectShares subjects) {
    debts = subjects.refusalDebts;
    searchDebts = subjects.searchDebts;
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
  void begin(long subject, long ageMillis) {
    this.subject = subject;
    share.age(ageMillis);
    searchShare.age(ageMillis);
    isHeldBack = share.isUsedUp() || debts.waitMillis(subject, MOST_DEBT) > 0;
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
    if (isHeldBack && steps > FREE_STEPS) {
      throw mustWait();
    }
  }

  /** How many more edges the commit's guards may compare with values, and not have to wait. */
  long comparisonsAllowed() {
    return searchShare.isUsedUp() || searchDebts.waitMillis(subject, MOST_SEARCH_DEBT) > 0
        ? (FREE_STEPS - searchSteps) * COMPARED_EDGES_PER_STEP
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
    if (outcome instanceof Failure failure && isWait(failure)) {
      // It owes nothing, but has shown that the time is wanted.
      spendForSubject(share.isUsedUp() ? FREE_STEPS : 0, searchShare.isUsedUp() ? FREE_STEPS : 0);
      return MUST_WAIT.retryAfter(waitMillis());
    }
    // A search that finds its edge stops halfway, on average.
    if (sharesSearchesApart()) {
      long refused = outcome instanceof Failure ? steps : Math.min(steps, FREE_STEPS);
      long searched = outcome instanceof Failure ? searchSteps : searchSteps / 2;
      share.spend(refused);
      searchShare.spend(searched);
      spendForSubject(refused, Math.max(searched, Math.min(searchSteps, FREE_STEPS)));
    } else {
      share.spend(outcome instanceof Failure ? steps : searchSteps / 2);
    }
    return outcome;
  }

  private boolean isWait(Failure failure) {
    return store.level.ignoresWordsOfRefusals()
        ? failure.is(MUST_WAIT)
        : failure.message().equals(MUST_WAIT.message());
  }

  private void spendForSubject(long refused, long searched) {
    if (store.level.atLeast(FeatureLevel.FIVE)) {
      debts.spend(subject, refused);
      searchDebts.spend(subject, searched);
    }
  }

  private long waitMillis() {
    return Math.max(
        Math.max(share.waitMillis(), debts.waitMillis(subject, MOST_DEBT)),
        Math.max(searchShare.waitMillis(), searchDebts.waitMillis(subject, MOST_SEARCH_DEBT)));
  }
}

package dev.abreast.graph.decide;

import dev.abreast.graph.Verdicts;
import dev.abreast.model.Failure;
import org.jspecify.annotations.Nullable;

/** One try at giving a commit its place in the log. If that is void, the commit gets another. */
final class Attempt {
  /** A commit that has been void so often no longer runs on a guess, but waits for the log. */
  private static final int MOST_GUESSES = 2;

  /** A long commit that has run aside so often, and still conflicts, runs while all others wait. */
  private static final int MOST_RUNS_ASIDE = 4;

  final Submission submission;
  final int index;
  final byte[] sent;

  /** How many attempts came to nothing before this one. */
  final int voids;

  /** Whether it waits for a worker, or is with one. The sequencer's lock guards it. */
  boolean isRunning;

  /** Whether a worker had no room for its ruling. It then runs at its turn. */
  boolean isPutOff;

  /** Whether its queries are the leader's to run. */
  boolean isDecidedHere;

  /** How often it has stepped out of line for a long run. */
  int runsAside;

  /** Whether it was found at its turn to need such a run, or another. */
  boolean needsRunAside;

  /** What the last such run has read, and how long it took. */
  @Nullable Claim claim;

  long tookMillis;

  /** Whether it would write what a long commit has claimed, and so has to wait for that. */
  boolean givesWay;

  /** Whether it has gone back to the workers, which it does only once. */
  boolean wasRenewed;

  /** Whether it is long, and the share was used up while it waited behind another. */
  boolean isHeldBack;

  /**
   * If it came past its deadline, the first time at which it expires. It must get no earlier one.
   */
  long earliestMillis = Long.MIN_VALUE;

  /** A worker may read it while it is given a later one. */
  volatile long timeMillis;

  /** What a worker made of it, and the number of the first commit that its snapshot lacked. */
  @Nullable Ruling ruling;

  long snapshotEnd;

  Premises premises = Premises.NONE;

  /**
   * The forecast that its worker told, its {@linkplain Forecast#mark mark} then, and what it
   * expects.
   */
  @Nullable Forecast forecast;

  long forecastMark;
  Content expected = Content.REFUSED;

  /** Its place in line, for the {@link Forecast}. */
  long order;

  /** These are final once it has been settled. */
  byte[] logged;

  boolean needsItsTime;

  /** Why it is kept out of the log, if it is, and how many commits had been settled by then. */
  @Nullable Failure refusal;

  long refusedAfter;

  /** Where its worker's ruling is counted, and with how much. */
  private @Nullable HeapShare room;

  private long countedBytes;

  Attempt(Submission submission, int index, byte[] sent, int voids) {
    this.submission = submission;
    this.index = index;
    this.sent = sent;
    this.voids = voids;
    logged = sent;
  }

  boolean mayGuess() {
    return voids < MOST_GUESSES;
  }

  boolean wasAside() {
    return runsAside > 0;
  }

  /** Whether it has been found to need a long run, which it has not had. */
  boolean isLong() {
    return needsRunAside
        || (isDecidedHere && !isRunning && ruling == null && snapshotEnd >= 0 && !wasAside());
  }

  /**
   * Returns whether it gets one aside. Verdicts count only at their revision, so nothing may pass a
   * commit that has them. Nor could anything pass one that rests on all the data.
   */
  boolean askForLongRun() {
    needsRunAside =
        wasAside() ? claim != null && runsAside < MOST_RUNS_ASIDE : !Verdicts.areIn(sent);
    if (needsRunAside && !wasAside()) {
      dropRuling();
    }
    return needsRunAside;
  }

  /** Takes a ruling, and tells the forecast. */
  void setRuling(@Nullable Ruling next) {
    ruling = next;
    if (forecast != null && next != null) {
      forecast.expect(this, next.content());
    }
  }

  /** Tells the forecast that it has left its place. */
  void withdraw() {
    if (forecast != null) {
      forecast.expect(this, Content.REFUSED);
      forecast = null;
    }
  }

  /** Counts its ruling until that is dropped. */
  void countIn(HeapShare rulings) {
    long bytes = ruling == null ? 0 : ruling.heapBytes();
    rulings.add(bytes - countedBytes);
    countedBytes = bytes;
    room = rulings;
  }

  void dropRuling() {
    withdraw();
    ruling = null;
    premises = Premises.NONE;
    if (room != null) {
      countIn(room);
    }
  }

  /** Takes its last ruling, if it has any, and lets go of all that the log doesn't need. */
  void settleWith(@Nullable Ruling last) {
    if (last != null) {
      setRuling(last);
      logged = last.logged();
      needsItsTime = last.timeMillis().isPresent();
    }
    forecast = null;
    dropRuling();
    expected = Content.REFUSED;
    claim = null;
  }

  /** Takes it out of the sequence, which has this many commits. */
  void refuse(Failure failure, long end) {
    withdraw();
    settleWith(null);
    refusal = failure;
    refusedAfter = end;
  }

  /** Whether a worker's ruling holds only at the time that it was made for. */
  boolean hasReadClock() {
    return ruling != null && ruling.timeMillis().isPresent();
  }

  /** A fresh attempt at the same commit. */
  Attempt again(boolean wasVoid) {
    return new Attempt(submission, index, sent, wasVoid ? voids + 1 : voids);
  }
}

package dev.abreast.graph.decide;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** One try at giving a commit its place in the log. If that is void, the commit gets another. */
final class Attempt {
  final Submission submission;
  final int index;
  final byte[] sent;

  /** How many attempts came to nothing before this one. */
  final int voids;

  /** Whether it waits for a worker, or is with one. The sequencer's lock guards it. */
  boolean isRunning;

  /** Whether its queries are the leader's to run. */
  boolean isDecidedHere;

  /** Whether it has stepped out of line for a long run. */
  boolean wasAside;

  /** Whether it has gone back to the workers, which it does only once. */
  boolean wasRenewed;

  /** Whether it is long, and the share was used up while it waited behind another. */
  boolean isHeldBack;

  /** A worker may read it while it is given a later one. */
  volatile long timeMillis;

  /** What a worker made of it, and the number of the first commit that its snapshot lacked. */
  @Nullable Ruling ruling;

  long snapshotEnd;

  /** The earlier commits that the worker laid over that snapshot, in order. */
  List<Premise> premises = List.of();

  /** Its ruling, as later commits may take it for granted. */
  @Nullable Premise own;

  /** Its place in line, for the {@link Forecast}. */
  long order;

  /** These are final once it has been settled. */
  byte[] logged;

  boolean needsItsTime;

  Attempt(Submission submission, int index, byte[] sent, int voids) {
    this.submission = submission;
    this.index = index;
    this.sent = sent;
    this.voids = voids;
    logged = sent;
  }

  /** Whether a worker has found that it needs a long run, which it has not had. */
  boolean isLong() {
    return isDecidedHere && !isRunning && ruling == null && snapshotEnd >= 0 && !wasAside;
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

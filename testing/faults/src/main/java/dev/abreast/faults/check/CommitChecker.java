package dev.abreast.faults.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.RetryKey;
import dev.abreast.protocol.Response;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** Follows each commit through its attempts to its one outcome. */
final class CommitChecker {
  private static final long REMEMBERED_MILLIS = 60_000;
  private static final long NO_OUTCOME = 0;

  /** A commit that has no outcome yet. */
  private static final class Unanswered {
    final Seen firstSent;

    /** The attempts that have not been told that they applied nothing. */
    int possibleAttempts;

    /** The newest revision seen when the oldest of those was sent. */
    long floor;

    Unanswered(Seen firstSent) {
      this.firstSent = firstSent;
    }
  }

  /** By seq: when it was first sent, and its revision, or -1 less the revision that refused it. */
  private record Outcomes(IntArrayList sentMillis, LongArrayList revisions) {}

  private final Verdict verdict;
  private final Replay replay;
  private final LinkedHashMap<RetryKey, Unanswered> unanswered = new LinkedHashMap<>();
  private final Map<String, Outcomes> writers = new HashMap<>();

  CommitChecker(Verdict verdict, Replay replay) {
    this.verdict = verdict;
    this.replay = replay;
  }

  void onSent(Commit commit, Seen seen) {
    RetryKey key = requireNonNull(commit.retryKey());
    if (outcomes(key).revisions().getLong((int) key.seq()) == NO_OUTCOME) {
      Unanswered attempts = unanswered.computeIfAbsent(key, _ -> new Unanswered(seen));
      if (attempts.possibleAttempts++ == 0) {
        attempts.floor = seen.newestRevision();
      }
    }
  }

  void onCommitted(Commit commit, Response.Committed answer, Seen seen) {
    Unanswered attempts = unanswered.get(commit.retryKey());
    if (attempts != null) {
      verdict.check(
          Promise.REVISIONS_FOLLOW_REAL_TIME,
          answer.revision() > attempts.floor,
          seen,
          () -> "revision " + attempts.floor + " was seen before this was sent: " + commit);
      replay.add(commit, answer, seen);
    }
    settle(commit, answer.revision(), seen);
  }

  void onRefused(Commit commit, Failure failure, Seen seen) {
    RetryKey key = requireNonNull(commit.retryKey());
    Unanswered attempts = unanswered.get(key);
    if (failure.code() == ErrorCode.GUARD_FAILED) {
      long at = failure.revision();
      long floor = attempts == null ? 0 : attempts.floor;
      replay.at(
          at,
          () ->
              verdict.check(
                  Promise.GUARDS_DECIDE,
                  at >= floor && !replay.ledger.guardsHold(commit, at),
                  seen,
                  () -> "refused, after revision " + floor + " was seen: " + commit.guards()));
      settle(commit, -1 - at, seen);
    } else if (failure.code() == ErrorCode.OUTCOME_FORGOTTEN) {
      long sentMillis =
          attempts == null
              ? outcomes(key).sentMillis().getInt((int) key.seq())
              : attempts.firstSent.millis();
      verdict.check(
          Promise.RETRIES_GET_FIRST_OUTCOME,
          seen.millis() - sentMillis > REMEMBERED_MILLIS,
          seen,
          () -> key + " was first sent only " + (seen.millis() - sentMillis) + " ms ago");
    } else if (attempts != null && failure.code() != ErrorCode.UNKNOWN_OUTCOME) {
      attempts.possibleAttempts--;
    }
  }

  private void settle(Commit commit, long outcome, Seen seen) {
    RetryKey key = requireNonNull(commit.retryKey());
    Outcomes outcomes = outcomes(key);
    Unanswered attempts = unanswered.remove(key);
    if (attempts == null) {
      long first = outcomes.revisions().getLong((int) key.seq());
      verdict.check(
          Promise.RETRIES_GET_FIRST_OUTCOME,
          outcome == first,
          seen,
          () ->
              key + " was first " + (first > 0 ? "accepted at " + first : "refused at " + ~first));
      return;
    }
    outcomes.revisions().set((int) key.seq(), outcome);
    outcomes.sentMillis().set((int) key.seq(), (int) attempts.firstSent.millis());
    replay.advance(
        unanswered.isEmpty()
            ? Long.MAX_VALUE
            : unanswered.firstEntry().getValue().firstSent.position());
  }

  /** Checks that every commit has an outcome. If not, later revisions cannot be checked. */
  void onSettled() {
    unanswered.forEach((key, attempts) ->
        verdict.check(
            Promise.EVERYTHING_SETTLES, false, attempts.firstSent, () -> "it has no outcome"));
    if (unanswered.isEmpty()) {
      replay.finish();
    }
  }

  private Outcomes outcomes(RetryKey key) {
    Outcomes outcomes =
        writers.computeIfAbsent(
            key.writer(), _ -> new Outcomes(new IntArrayList(), new LongArrayList()));
    while (outcomes.revisions().size() <= key.seq()) {
      outcomes.revisions().add(NO_OUTCOME);
      outcomes.sentMillis().add(0);
    }
    return outcomes;
  }
}

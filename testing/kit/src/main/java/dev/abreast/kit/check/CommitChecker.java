package dev.abreast.kit.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Follows each commit through its attempts to its one outcome. */
public final class CommitChecker {
  private static final long REMEMBERED_MILLIS = 60_000;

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

  /** A commit's first outcome, and when the commit was first sent. */
  private record Decided(Outcome outcome, long sentMillis) {}

  private final Verdict verdict;
  private final Replay replay;
  private final LinkedHashMap<RetryKey, Unanswered> unanswered = new LinkedHashMap<>();
  private final Map<String, List<@Nullable Decided>> decidedBySeq = new HashMap<>();
  private final Set<RetryKey> ruledOut = new HashSet<>();

  CommitChecker(Replay replay) {
    this.replay = replay;
    verdict = replay.verdict;
  }

  /** The log has made this of a commit, at this time. The cluster's own have no retry key. */
  public void onLogged(Commit commit, long timeMillis, Outcome outcome) {
    RetryKey key = commit.retryKey();
    Decided first = key == null ? null : decided(key);
    Outcome right =
        first == null
            ? replay.model.outcomeAfter(replay.revision(), timeMillis, commit)
            : first.outcome();
    verdict.check(
        Promise.COMMITS_KEPT_ONCE,
        bare(outcome).equals(bare(right)),
        () -> commit + " got " + outcome + " in the log, not " + right);
    if (key == null || first != null) {
      if (outcome instanceof Committed it && it.revision() > replay.revision()) {
        replay.add(commit, it, Seen.UNRECORDED);
        replay.advance(Long.MAX_VALUE);
      }
      return;
    }
    Unanswered attempts = unanswered.get(key);
    verdict.check(
        Promise.COMMITS_KEPT_ONCE,
        outcome instanceof Failure
            || (attempts != null && attempts.possibleAttempts > 0 && !ruledOut.contains(key)),
        () -> key + " was refused, yet is " + outcome);
    decide(commit, outcome, Seen.UNRECORDED);
  }

  /** The client library has told its program that a commit never applies. */
  public void onRuledOut(RetryKey key) {
    ruledOut.add(key);
    Decided first = decided(key);
    verdict.check(
        Promise.COMMITS_KEPT_ONCE,
        first == null || first.outcome() instanceof Failure,
        () -> key + " was refused, yet is " + first);
  }

  /** The client library has given its program this outcome. */
  public void onReturned(RetryKey key, Outcome outcome) {
    checkIsFirst(Promise.COMMITS_KEPT_ONCE, key, outcome, Seen.UNRECORDED);
  }

  void onSent(RetryKey key, Seen seen) {
    if (decided(key) == null) {
      Unanswered attempts = unanswered.computeIfAbsent(key, _ -> new Unanswered(seen));
      if (attempts.possibleAttempts++ == 0) {
        attempts.floor = seen.newestRevision();
      }
    }
  }

  void onAnswered(Commit commit, Outcome answer, Seen seen) {
    RetryKey key = requireNonNull(commit.retryKey());
    Unanswered attempts = unanswered.get(key);
    ErrorCode code = answer instanceof Failure failure ? failure.code() : null;
    if (code == ErrorCode.OUTCOME_FORGOTTEN) {
      long ageMillis =
          seen.millis()
              - (attempts == null
                  ? requireNonNull(decided(key)).sentMillis()
                  : attempts.firstSent.millis());
      verdict.check(
          Promise.RETRIES_GET_FIRST_OUTCOME,
          ageMillis > REMEMBERED_MILLIS,
          seen,
          () -> key + " was first sent only " + ageMillis + " ms ago");
    } else if (code != null && !isOutcome(code)) {
      if (attempts != null && code != ErrorCode.UNKNOWN_OUTCOME) {
        attempts.possibleAttempts--;
      }
    } else if (attempts == null || replay.followsLog()) {
      checkIsFirst(Promise.RETRIES_GET_FIRST_OUTCOME, key, answer, seen);
    } else {
      if (answer instanceof Failure refusal) {
        checkRefusal(commit, refusal, attempts.floor, seen);
      }
      decide(commit, answer, seen);
    }
  }

  /** Whether the log refuses a sound commit in this way, for good. */
  static boolean isOutcome(ErrorCode code) {
    return switch (code) {
      case GUARD_FAILED, MISSING_VERTEX, BAD_VALUE, EXPIRED -> true;
      default -> false;
    };
  }

  private void checkRefusal(Commit commit, Failure refusal, long floor, Seen seen) {
    long at = refusal.revision();
    replay.at(
        at,
        () ->
            verdict.check(
                Promise.GUARDS_DECIDE,
                at >= floor && bare(replay.model.outcomeAfter(at, 0, commit)).equals(bare(refusal)),
                seen,
                () -> "refused, after revision " + floor + " was seen: " + commit));
  }

  private void checkIsFirst(Promise promise, RetryKey key, Outcome outcome, Seen seen) {
    Decided first = decided(key);
    verdict.check(
        promise,
        first != null && first.outcome().equals(bare(outcome)),
        seen,
        () -> key + " got " + outcome + ", but was first " + first);
  }

  private void decide(Commit commit, Outcome outcome, Seen seen) {
    RetryKey key = requireNonNull(commit.retryKey());
    Unanswered attempts = Objects.requireNonNullElse(unanswered.remove(key), new Unanswered(seen));
    seqs(key).set((int) key.seq(), new Decided(bare(outcome), attempts.firstSent.millis()));
    if (outcome instanceof Committed committed) {
      verdict.check(
          Promise.REVISIONS_FOLLOW_REAL_TIME,
          committed.revision() > attempts.floor,
          seen,
          () -> "revision " + attempts.floor + " was seen before this was sent: " + commit);
      replay.add(commit, committed, seen);
    }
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

  private @Nullable Decided decided(RetryKey key) {
    return seqs(key).get((int) key.seq());
  }

  private List<@Nullable Decided> seqs(RetryKey key) {
    List<@Nullable Decided> seqs =
        decidedBySeq.computeIfAbsent(key.writer(), _ -> new ArrayList<>());
    while (seqs.size() <= key.seq()) {
      seqs.add(null);
    }
    return seqs;
  }

  /** A failure's words are no part of the outcome. */
  private static Outcome bare(Outcome outcome) {
    return outcome instanceof Failure it
        ? new Failure(it.code(), "", it.index(), it.revision(), Failure.NONE)
        : outcome;
  }
}

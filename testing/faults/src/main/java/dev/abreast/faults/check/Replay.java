package dev.abreast.faults.check;

import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.protocol.Response;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/** Applies acknowledged commits to the ledger in order, and runs the checks that wait for them. */
final class Replay {
  private static final long UNKNOWN_TIME = -1;

  private record Acknowledged(Commit commit, long timeMillis, Seen seen) {}

  final Ledger ledger = new Ledger();
  final Comparisons comparisons;

  private final Verdict verdict;
  private final TreeMap<Long, Acknowledged> unapplied = new TreeMap<>();
  private final Long2ObjectMap<List<Runnable>> waiting = new Long2ObjectOpenHashMap<>();

  /** The time of each revision from {@link #firstRevision} to {@link #revision}. */
  private final LongArrayList times = new LongArrayList();

  private long firstRevision;
  private long revision = -1;
  private long lastTimeMillis;
  private long emptyCommitsAllowed;

  Replay(Verdict verdict, BooleanSupplier mayUseAllCores) {
    this.verdict = verdict;
    comparisons = new Comparisons(ledger, verdict, mayUseAllCores);
  }

  /** A request has been sent for which the cluster may make a commit of its own. */
  void allowEmptyCommit() {
    emptyCommitsAllowed++;
  }

  void add(Commit commit, Response.Committed answer, Seen seen) {
    boolean unique =
        answer.revision() > revision
            && unapplied.putIfAbsent(
                    answer.revision(), new Acknowledged(commit, answer.timeMillis(), seen))
                == null;
    verdict.check(Promise.REVISIONS_UNIQUE, unique, seen, () -> "taken twice: " + commit);
  }

  /**
   * Applies all that can be. A gap before an acknowledged revision can only be filled by a commit
   * that was sent before that acknowledgement came. Once none of those is unanswered, it is empty.
   *
   * @param oldestUnanswered the position in the record of the oldest commit without an outcome
   */
  void advance(long oldestUnanswered) {
    while (!unapplied.isEmpty()) {
      long next = unapplied.firstKey();
      Acknowledged acknowledged = unapplied.firstEntry().getValue();
      if (next != revision + 1 && oldestUnanswered < acknowledged.seen().position()) {
        break;
      }
      unapplied.remove(next);
      apply(next, acknowledged);
    }
  }

  /** Runs the checks that still wait: they lie before the first commit, or after the last. */
  void finish() {
    runChecks(waiting.keySet().toLongArray());
  }

  private void apply(long next, Acknowledged acknowledged) {
    Seen seen = acknowledged.seen();
    if (times.isEmpty()) {
      firstRevision = next;
      revision = next - 1;
    }
    long gap = next - revision - 1;
    boolean dense = gap <= emptyCommitsAllowed;
    verdict.check(
        Promise.REVISIONS_DENSE, dense, seen, () -> gap + " revisions before it are gone");
    emptyCommitsAllowed -= dense ? gap : 0;
    while (times.size() < next - firstRevision) {
      times.add(UNKNOWN_TIME);
    }
    long earlierMillis = lastTimeMillis;
    verdict.check(
        Promise.TIME_NEVER_GOES_BACK,
        acknowledged.timeMillis() >= earlierMillis,
        seen,
        () -> "an earlier revision has the time " + earlierMillis);
    lastTimeMillis = acknowledged.timeMillis();
    times.add(lastTimeMillis);
    Commit commit = acknowledged.commit();
    if (!commit.guards().isEmpty()) {
      boolean held = ledger.guardsHold(commit, next - 1);
      verdict.check(Promise.GUARDS_DECIDE, held, seen, () -> "accepted despite " + commit.guards());
    }
    ledger.apply(commit, next);
    revision = next;
    for (long reached = next - gap; reached <= next; reached++) {
      runChecks(reached);
    }
  }

  /** Runs a check once the ledger holds this revision. */
  void at(long wanted, Runnable check) {
    if (wanted <= revision) {
      check.run();
    } else {
      waiting.computeIfAbsent(wanted, _ -> new ArrayList<>()).add(check);
    }
  }

  private void runChecks(long... revisions) {
    for (long reached : revisions) {
      List<Runnable> checks = waiting.remove(reached);
      if (checks != null) {
        checks.forEach(Runnable::run);
      }
    }
  }

  /** Checks that a message gives its revision the time that the commit's writer was told. */
  void checkTime(long at, long timeMillis, Seen seen) {
    at(
        at,
        () -> {
          long known =
              at >= firstRevision && at <= revision
                  ? times.getLong((int) (at - firstRevision))
                  : UNKNOWN_TIME;
          verdict.check(
              Promise.TIME_NEVER_GOES_BACK,
              known == UNKNOWN_TIME || known == timeMillis,
              seen,
              () -> "this revision was acknowledged with the time " + known);
        });
  }

  /** Checks each member's result against the ledger at a revision, under its own promise. */
  void compare(
      Map<String, Member> members,
      Map<String, MemberResult> results,
      long at,
      Function<Member, Promise> promise,
      Seen seen) {
    at(
        at,
        () ->
            members.forEach((name, member) ->
                comparisons.add(
                    new Comparisons.Claim(
                        promise.apply(member), name, member, results.get(name), at, seen))));
  }
}

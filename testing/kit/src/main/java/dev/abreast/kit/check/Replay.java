package dev.abreast.kit.check;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.oracle.RandomQueries;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;

/** Applies accepted commits to the model in order, and runs the checks that wait for them. */
public final class Replay {

  private record Acknowledged(Commit commit, long timeMillis, Seen seen) {}

  final Model model;
  final Comparisons comparisons;

  final Verdict verdict;
  private final boolean followsLog;
  private final TreeMap<Long, Acknowledged> unapplied = new TreeMap<>();
  private final Long2ObjectMap<List<Runnable>> waiting = new Long2ObjectOpenHashMap<>();

  private long revision = -1;
  private long lastTimeMillis;
  private long emptyCommitsAllowed;

  private Replay(Verdict verdict, Model model, boolean followsLog, BooleanSupplier mayUseAllCores) {
    this.verdict = verdict;
    this.model = model;
    this.followsLog = followsLog;
    comparisons = new Comparisons(model, verdict, mayUseAllCores);
  }

  /** Learns of commits from their writers. While a load runs, its cores must be left to it. */
  public static Replay ofAcknowledgements(
      Verdict verdict, Model model, BooleanSupplier mayUseAllCores) {
    return new Replay(verdict, model, false, mayUseAllCores);
  }

  /** Is told of every commit of a new cluster, before any client is. */
  public static Replay ofLog(Verdict verdict, Model model) {
    var replay = new Replay(verdict, model, true, () -> false);
    replay.revision = 0;
    return replay;
  }

  /** Leaves the model to its caller, and compares nothing with it until {@link #finish}. */
  public static Replay deferred(Verdict verdict, Model model) {
    return new Replay(verdict, model, false, () -> false);
  }

  boolean followsLog() {
    return followsLog;
  }

  long revision() {
    return revision;
  }

  /** A request has been sent for which the cluster may make a commit of its own. */
  void allowEmptyCommit() {
    emptyCommitsAllowed += followsLog ? 0 : 1;
  }

  void add(Commit commit, Committed answer, Seen seen) {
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
  public void finish() {
    runChecks(waiting.keySet().toLongArray());
  }

  private void apply(long next, Acknowledged acknowledged) {
    Seen seen = acknowledged.seen();
    if (revision < 0) {
      revision = next - 1;
    }
    long gap = next - revision - 1;
    boolean dense = gap <= emptyCommitsAllowed;
    verdict.check(
        Promise.REVISIONS_DENSE, dense, seen, () -> gap + " revisions before it are gone");
    emptyCommitsAllowed -= dense ? gap : 0;
    long earlierMillis = lastTimeMillis;
    verdict.check(
        Promise.TIME_NEVER_GOES_BACK,
        acknowledged.timeMillis() >= earlierMillis,
        seen,
        () -> "an earlier revision has the time " + earlierMillis);
    lastTimeMillis = acknowledged.timeMillis();
    Commit commit = acknowledged.commit();
    boolean sound = model.apply(commit, next, lastTimeMillis);
    if (!sound || !commit.guards().isEmpty()) {
      verdict.check(Promise.GUARDS_DECIDE, sound, seen, () -> "wrongly accepted: " + commit);
    }
    revision = next;
    for (long reached = next - gap; reached <= next; reached++) {
      runChecks(reached);
    }
  }

  /** Runs a check once the model holds this revision. */
  void at(long wanted, Runnable check) {
    if (wanted <= revision) {
      check.run();
    } else if (followsLog) {
      verdict.check(
          Promise.REVISIONS_DENSE,
          false,
          () -> "a client is told of " + wanted + ", but the log ends at " + revision);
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
          long known = model.timeMillis(at);
          verdict.check(
              Promise.TIME_NEVER_GOES_BACK,
              known == Model.UNKNOWN_TIME || known == timeMillis,
              seen,
              () -> "this revision was acknowledged with the time " + known);
        });
  }

  /** Checks a read that was asked for after this revision had been acknowledged. */
  public void checkRead(Freshness asked, long acknowledged, GroupChecker.State read, Seen seen) {
    boolean fresh =
        switch (asked) {
          case Freshness.Latest _ -> read.revision() >= acknowledged;
          case Freshness.AtLeast(long min) -> read.revision() >= min;
          case Freshness.Exactly(long at) -> read.revision() == at;
        };
    verdict.check(
        Promise.READS_FRESH,
        fresh,
        seen,
        () ->
            "%d answers %s, after %d was acknowledged"
                .formatted(read.revision(), asked, acknowledged));
    verdict.check(
        Promise.READS_EXACT,
        read.results().keySet().equals(read.members().keySet()),
        seen,
        () -> "the members must be " + read.members().keySet());
    checkExact(
        member -> model.countsCommits(member) ? Promise.COMMITS_KEPT_ONCE : Promise.READS_EXACT,
        read,
        seen);
  }

  /** Checks a state's time, and its members' results at its revision. */
  void checkExact(Function<Member, Promise> promise, GroupChecker.State state, Seen seen) {
    checkTime(state.revision(), state.timeMillis(), seen);
    compare(state, state.revision(), promise, _ -> true, seen);
  }

  /** Checks that the members which don't read the clock are the same at a later revision. */
  public void checkUnchanged(Promise promise, GroupChecker.State state, long at, Seen seen) {
    compare(state, at, _ -> promise, member -> !RandomQueries.readsClock(member), seen);
  }

  /** The same for all members. */
  void checkAllUnchanged(Promise promise, GroupChecker.State state, long at, Seen seen) {
    compare(state, at, _ -> promise, _ -> true, seen);
  }

  private void compare(
      GroupChecker.State state,
      long at,
      Function<Member, Promise> promise,
      Predicate<Member> counts,
      Seen seen) {
    BiConsumer<String, Member> claim =
        (name, member) -> {
          if (counts.test(member)) {
            comparisons.add(
                new Comparisons.Claim(
                    promise.apply(member), name, member, state.results().get(name), at, seen));
          }
        };
    at(at, () -> state.members().forEach(claim));
  }
}

package dev.abreast.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Changes that apply in order, all or none, if every guard holds.
 *
 * @param deadlineMillis the Unix time after which the commit is refused, or {@link #NO_DEADLINE}
 * @param stage null unless this is a part of a staged commit
 * @param jobSteps they are no part of what a retry must repeat
 * @param user the user for whom a back end acts, or empty. Nor is that
 */
public record Commit(
    List<Guard> guards,
    List<Change> changes,
    @Nullable RetryKey retryKey,
    long deadlineMillis,
    @Nullable Stage stage,
    List<JobStep> jobSteps,
    String user) {

  public static final long NO_DEADLINE = Long.MAX_VALUE;

  public Commit(
      List<Guard> guards,
      List<Change> changes,
      @Nullable RetryKey retryKey,
      long deadlineMillis,
      @Nullable Stage stage) {
    this(guards, changes, retryKey, deadlineMillis, stage, List.of(), "");
  }

  public Commit(
      List<Guard> guards, List<Change> changes, @Nullable RetryKey retryKey, long deadlineMillis) {
    this(guards, changes, retryKey, deadlineMillis, null);
  }

  public Commit(List<Guard> guards, List<Change> changes) {
    this(guards, changes, null, NO_DEADLINE);
  }

  /** A commit with no guards. */
  public static Commit of(Change... changes) {
    return new Commit(List.of(), List.of(changes));
  }

  /** The named write that this commit calls, if it is such a call. */
  public @Nullable Member namedWrite() {
    return changes.size() == 1
            && changes.get(0) instanceof Change.Cypher call
            && call.statement().name() != null
        ? call.statement()
        : null;
  }

  public Commit withDeadline(long millis) {
    return new Commit(guards, changes, retryKey, millis, stage, jobSteps, user);
  }

  public Commit withRetryKey(RetryKey key) {
    return new Commit(guards, changes, key, deadlineMillis, stage, jobSteps, user);
  }

  public Commit asPart(@Nullable Stage part) {
    return new Commit(guards, changes, retryKey, deadlineMillis, part, jobSteps, user);
  }

  /** The same with these steps before any that it has. */
  public Commit withJobSteps(List<? extends JobStep> first) {
    List<JobStep> all = new ArrayList<>(first);
    all.addAll(jobSteps);
    return new Commit(guards, changes, retryKey, deadlineMillis, stage, all, user);
  }

  public Commit actingFor(String newUser) {
    return new Commit(guards, changes, retryKey, deadlineMillis, stage, jobSteps, newUser);
  }
}

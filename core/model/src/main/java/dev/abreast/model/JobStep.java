package dev.abreast.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a commit asks of a {@link Job}, or does to it. A commit's steps apply in order, and together
 * with its changes or not at all.
 */
public sealed interface JobStep {
  /** Begins the message of a check that has failed. */
  String REFUSAL = "the job ";

  /** That of its job. */
  String name();

  /** Whether a commit was refused by one of its checks, and not by a guard. */
  static boolean isRefusal(Failure failure) {
    return failure.code() == ErrorCode.GUARD_FAILED
        && failure.index() == Failure.NONE
        && failure.message().startsWith(REFUSAL);
  }

  /**
   * Refuses the commit unless the job has this token, and this position if one is given.
   *
   * @param token {@link Job#NO_TOKEN} if the job must not exist
   */
  record Check(String name, String token, @Nullable Long position) implements JobStep {
    public Check(String name, String token) {
      this(name, token, null);
    }
  }

  /** Refuses the commit if the job may have had an {@link End} with a time after a revision. */
  record CheckNotEnded(String name, long sinceRevision) implements JobStep {
    /** Is in the message of such a refusal. */
    public static final String PROBLEM = "may have ended since revision ";
  }

  /** Starts a job, or replaces all of its record. */
  record Put(Job job) implements JobStep {
    @Override
    public String name() {
      return job.name();
    }
  }

  /**
   * Changes what is given, if the job exists.
   *
   * @param state the entries to set, with null for those to remove
   */
  record Edit(
      String name,
      @Nullable String token,
      @Nullable Long position,
      Map<String, @Nullable String> state)
      implements JobStep {}

  /**
   * Removes the job, if it exists.
   *
   * @param timeMillis if given, the cluster remembers the end for a while, with this time
   */
  record End(String name, @Nullable Long timeMillis) implements JobStep {
    public End(String name) {
      this(name, null);
    }
  }
}

package dev.abreast.kit.check;

import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Outcome;
import dev.abreast.protocol.Response;

/** What the graph must be at every revision. Only {@link #apply} changes it. */
public interface Model {
  long UNKNOWN_TIME = -1;

  /**
   * Makes a revision of a commit that the cluster accepted, and says whether it should have.
   * Revisions come in order, and any that are left out were empty.
   */
  boolean apply(Commit commit, long revision, long timeMillis);

  /** What would become of a commit at this time, on the graph of this revision. */
  Outcome outcomeAfter(long revision, long timeMillis, Commit commit);

  /** A revision's time, or {@link #UNKNOWN_TIME} if it was left out. */
  long timeMillis(long revision);

  MemberResult result(Member member, long revision);

  /** Whether an item of the change feed tells what its revision did. */
  boolean agreesWith(Response.Revision told);

  /** Whether a member counts commits, so that a wrong result is a lost or a repeated one. */
  default boolean countsCommits(Member member) {
    return false;
  }
}

package dev.abreast.replication.feed;

import java.util.List;

/**
 * A way to the leader: a link to a parent, or on the leader Raft itself. Answers come back through
 * {@link Forwarder#onOutcomes} and {@link FreshnessCheck#onConfirmed}, or never.
 */
interface Upstream {
  /** False while it can confirm revisions, or try to, but commits must wait. */
  default boolean takesCommits() {
    return true;
  }

  /** {@code gone} runs once no link of this node holds the commits any longer. */
  void forward(long id, List<byte[]> commits, Runnable gone);

  void confirm(long id, boolean urgent);
}

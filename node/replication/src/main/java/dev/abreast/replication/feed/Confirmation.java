package dev.abreast.replication.feed;

import dev.abreast.graph.Head;
import java.util.OptionalLong;

/**
 * Where the leader's history ended, at a moment when a majority confirmed that it led.
 *
 * @param digest empty if a node of 0.2.0 gave the answer or passed it on
 * @param epoch the leader's {@link FeedHost#epoch}
 * @param clockMillis the time that a commit would have got, or {@link #NO_CLOCK}
 */
record Confirmation(long revision, OptionalLong digest, long epoch, long clockMillis) {
  /** From a node of 0.4.0 or earlier, which gave the answer or passed it on. */
  static final long NO_CLOCK = 0;

  static Confirmation of(Head head, long epoch, long clockMillis) {
    return new Confirmation(head.revision(), OptionalLong.of(head.digest()), epoch, clockMillis);
  }
}

package dev.abreast.replication.feed;

import dev.abreast.graph.Head;
import java.util.OptionalLong;

/**
 * Where the leader's history ended, at a moment when a majority confirmed that it led.
 *
 * @param digest empty if a node of 0.2.0 gave the answer or passed it on
 * @param epoch the leader's {@link FeedHost#epoch}
 */
record Confirmation(long revision, OptionalLong digest, long epoch) {
  static Confirmation of(Head head, long epoch) {
    return new Confirmation(head.revision(), OptionalLong.of(head.digest()), epoch);
  }
}

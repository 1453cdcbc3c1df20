package dev.abreast.replication.feed;

import dev.abreast.graph.Head;

/**
 * Where the leader's history ended, at a moment when a majority confirmed that it led.
 *
 * @param epoch the leader's {@link FeedHost#epoch}
 * @param clockMillis the time that a commit would have got
 */
record Confirmation(long revision, long digest, long epoch, long clockMillis) {

  static Confirmation of(Head head, long epoch, long clockMillis) {
    return new Confirmation(head.revision(), head.digest(), epoch, clockMillis);
  }
}

package dev.abreast.server.port;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What all of a node's connections hold of messages that are too short for the {@link
 * MessageMemory}. Each holds little, but many thousands may stall. Past the limit, those that have
 * not moved for longest must give way. Safe for any thread.
 */
final class Backlogs {
  private final long limitBytes;
  private final SequencedMap<Backlog, Long> stalestFirst = new LinkedHashMap<>();
  private long totalBytes;

  Backlogs(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  /** A connection has moved, and now holds so much. */
  synchronized void count(Backlog backlog, long bytes) {
    Long before = stalestFirst.remove(backlog);
    totalBytes += bytes - (before == null ? 0 : before);
    if (bytes > 0) {
      stalestFirst.put(backlog, bytes);
    }
    while (totalBytes > limitBytes) {
      var stalest = stalestFirst.pollFirstEntry();
      totalBytes -= stalest.getValue();
      stalest.getKey().giveWay(stalest.getValue());
    }
  }
}

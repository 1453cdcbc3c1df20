package dev.abreast.server.port;

import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * What all of a node's connections hold of messages that are too short for the {@link
 * MessageMemory}. Each holds little, but many thousands may stall. Past the limit, those that have
 * not moved for longest must give way. Safe for any thread.
 */
final class Backlogs {
  private final BufferAccount.Allowance allowance;
  private final SequencedMap<Backlog, Long> stalestFirst = new LinkedHashMap<>();

  Backlogs(BufferAccount.Allowance allowance) {
    this.allowance = allowance;
  }

  /** A connection has moved, and now holds so much. */
  synchronized void count(Backlog backlog, long bytes) {
    Long before = stalestFirst.remove(backlog);
    allowance.add(bytes - (before == null ? 0 : before));
    if (bytes > 0) {
      stalestFirst.put(backlog, bytes);
    }
    while (allowance.usedBytes() > allowance.limitBytes()) {
      var stalest = stalestFirst.pollFirstEntry();
      allowance.add(-stalest.getValue());
      stalest.getKey().giveWay(stalest.getValue());
    }
  }
}

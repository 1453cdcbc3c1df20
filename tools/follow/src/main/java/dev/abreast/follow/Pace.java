package dev.abreast.follow;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * How many transactions may share a commit. Only the graph knows how much a delete removes, so
 * transactions that it refuses together go again in smaller groups.
 */
final class Pace {
  /** They may all have changed one row. */
  private static final int MOST_TRANSACTIONS = 10_000;

  /** The number of transactions in each commit that has no answer yet, by where it ends. */
  private final NavigableMap<Long, Integer> unanswered = new TreeMap<>();

  /** The limits that refusals have set, by the position up to which each holds. */
  private final NavigableMap<Long, Integer> limits = new TreeMap<>();

  /**
   * @param mayBeMany whether only a refusal sets a limit
   */
  boolean isFull(int transactions, long lsn, boolean mayBeMany) {
    Map.Entry<Long, Integer> limit = limits.ceilingEntry(lsn);
    return limit == null
        ? !mayBeMany && transactions >= MOST_TRANSACTIONS
        : transactions >= limit.getValue() || lsn == limit.getKey();
  }

  /** The stream starts again from the bookmark. */
  void restart() {
    unanswered.clear();
  }

  void sending(int transactions, long lsn) {
    unanswered.putIfAbsent(lsn, transactions);
  }

  void acknowledged(long lsn) {
    unanswered.headMap(lsn, true).clear();
    limits.headMap(lsn, true).clear();
  }

  /**
   * The commit after {@code lsn} was too large. Returns whether smaller ones can take its place.
   */
  boolean slowDownAfter(long lsn) {
    Map.Entry<Long, Integer> refused = unanswered.higherEntry(lsn);
    if (refused == null || refused.getValue() <= 1) {
      return false;
    }
    limits.put(refused.getKey(), refused.getValue() / 2);
    return true;
  }
}

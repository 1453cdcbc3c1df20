package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.util.Comparator;

/** A place in the log, ordered as Raft orders candidates: by term, then by index. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  static final LogPosition NONE = new LogPosition(0, 0);

  /** Where the checkpoint that founds a recovered or restored cluster stands. */
  static final LogPosition FOUNDING = new LogPosition(1, 1);

  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  static LogPosition of(LogEntry entry) {
    return new LogPosition(entry.getId().getTerm(), entry.getId().getIndex());
  }

  static LogPosition of(SnapshotMeta checkpoint) {
    return new LogPosition(checkpoint.getLastIncludedTerm(), checkpoint.getLastIncludedIndex());
  }

  /** Where the candidate's log ends. */
  static LogPosition of(RequestVoteRequest request) {
    return new LogPosition(request.getLastLogTerm(), request.getLastLogIndex());
  }

  /** Where the leader's log stands after this many of an append's entries. */
  static LogPosition in(AppendEntriesRequest append, int entries) {
    long term = entries == 0 ? append.getPrevLogTerm() : append.getEntries(entries - 1).getTerm();
    return new LogPosition(term, append.getPrevLogIndex() + entries);
  }

  static LogPosition endOf(AppendEntriesRequest append) {
    return in(append, append.getEntriesCount());
  }

  /** Whether one log could hold both. */
  boolean fitsWith(LogPosition other) {
    if (index == other.index) {
      return term == other.term;
    }
    return index < other.index ? term <= other.term : term >= other.term;
  }

  boolean isBelow(LogPosition other) {
    return compareTo(other) < 0;
  }

  @Override
  public String toString() {
    return "entry %d of term %d".formatted(index, term);
  }

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }
}

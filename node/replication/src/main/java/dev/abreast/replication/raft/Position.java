package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import java.util.Comparator;

/** A place in the log, ordered as Raft orders candidates: by term, then by index. */
record Position(long term, long index) implements Comparable<Position> {
  static final Position NONE = new Position(0, 0);

  /** Where the checkpoint that founds a recovered or restored cluster stands. */
  static final Position FOUNDING = new Position(1, 1);

  private static final Comparator<Position> ORDER =
      Comparator.comparingLong(Position::term).thenComparingLong(Position::index);

  static Position of(LogEntry entry) {
    return new Position(entry.getId().getTerm(), entry.getId().getIndex());
  }

  static Position of(SnapshotMeta checkpoint) {
    return new Position(checkpoint.getLastIncludedTerm(), checkpoint.getLastIncludedIndex());
  }

  /** Where the candidate's log ends. */
  static Position of(RequestVoteRequest request) {
    return new Position(request.getLastLogTerm(), request.getLastLogIndex());
  }

  /** Where the leader's log stands after this many of an append's entries. */
  static Position in(AppendEntriesRequest append, int entries) {
    long term = entries == 0 ? append.getPrevLogTerm() : append.getEntries(entries - 1).getTerm();
    return new Position(term, append.getPrevLogIndex() + entries);
  }

  static Position endOf(AppendEntriesRequest append) {
    return in(append, append.getEntriesCount());
  }

  boolean isBelow(Position other) {
    return compareTo(other) < 0;
  }

  @Override
  public String toString() {
    return "entry %d of term %d".formatted(index, term);
  }

  @Override
  public int compareTo(Position other) {
    return ORDER.compare(this, other);
  }
}

package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;

/**
 * How long a silent voter is waited for. The end of a leader's process is noticed sooner, by {@link
 * FastFailover}. Any thread may call it.
 *
 * <p>A commit of many megabytes can keep a small machine's collector busy for longer than we would
 * like to wait for a dead one, so for a while after such an entry every voter waits longer.
 */
final class ElectionTimeout {
  /** Heartbeats are a tenth of this apart. */
  static final int USUAL_MILLIS = 700;

  private static final int BULK_MILLIS = 2_500;
  private static final int BULK_BYTES = 2 << 20;
  private static final long BULK_NANOS = SECONDS.toNanos(10);

  private volatile long bulkUntilNanos = System.nanoTime();

  /** Notes an append that this voter sends or receives. */
  void note(AppendEntriesRequest append) {
    if (append.getData().size() >= BULK_BYTES) {
      bulkUntilNanos = System.nanoTime() + BULK_NANOS;
    }
  }

  /** How long a follower waits for its leader. */
  int electionTimeoutMillis() {
    return System.nanoTime() - bulkUntilNanos < 0 ? BULK_MILLIS : USUAL_MILLIS;
  }

  /**
   * How long a leader waits for a majority. It can neither commit nor confirm a read meanwhile, so
   * waiting costs little, and spares an election when the followers are only slow.
   */
  int quorumTimeoutMillis() {
    return 2 * electionTimeoutMillis();
  }
}

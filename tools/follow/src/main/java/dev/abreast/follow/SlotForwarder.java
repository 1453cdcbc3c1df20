package dev.abreast.follow;

import java.nio.ByteBuffer;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** Passes transactions from a slot to the graph. Those that wait together go in one commit. */
final class SlotForwarder {
  /** A batch of this size goes even if more transactions are waiting. */
  private static final int BATCH_BYTES = 1 << 20;

  /**
   * The size up to which a backlog goes as one batch, where partitions or an audit call for that.
   */
  private static final long BACKLOG_BYTES =
      Math.min(32 << 20, Runtime.getRuntime().maxMemory() / 16);

  /** The same for transactions that must apply together or not at all. */
  private static final long WHOLE_BYTES = Runtime.getRuntime().maxMemory() / 3;

  /** Each batch costs PostgreSQL a check of its catalog, so batches begin this far apart. */
  private static final long PACE_NANOS = 2_000_000;

  private static final long IDLE_MILLIS = 250;

  /** How much of its log PostgreSQL may have to keep because only other tables are changing. */
  private static final long IDLE_LOG_BYTES = 16 << 20;

  /**
   * Where a batch may end at the earliest, and why.
   *
   * @param mayPass whether the doubt may be gone once a migration has ended
   */
  private record Reach(long lsn, String doubt, boolean mayPass) {}

  private final Lookups lookups;
  private final Slot slot;
  private final SlotStream stream;
  private final Decoder decoder;
  private final CatalogWatch watch;
  private final Sender sender;
  private final Pace pace;
  private final GraphReader graph;
  private final Collection<Table> tables;

  private Batch batch;
  private long sentLsn;

  private @Nullable Reach reach;

  SlotForwarder(
      Lookups lookups,
      Slot slot,
      SlotStream stream,
      Decoder decoder,
      CatalogWatch watch,
      Sender sender,
      Pace pace,
      GraphReader graph,
      Collection<Table> tables) {
    this.lookups = lookups;
    this.slot = slot;
    this.stream = stream;
    this.decoder = decoder;
    this.watch = watch;
    this.sender = sender;
    this.pace = pace;
    this.graph = graph;
    this.tables = tables;
    pace.restart();
    sentLsn = sender.acknowledged().lsn();
    batch = new Batch(tables, this::settledGraph);
  }

  /** Returns once the stream has shown that it is of the graph's history, and else throws. */
  void verify() throws SQLException, InterruptedException {
    boolean hasAsked = false;
    while (decoder.isRepeating()) {
      ByteBuffer message = stream.next(IDLE_MILLIS);
      if (message != null) {
        decoder.read(message, batch);
      } else if (hasAsked) {
        watch.check();
      } else {
        // Another history may have no transaction of its own to show.
        slot.sendHeartbeat();
        hasAsked = true;
      }
    }
    batch = new Batch(tables, this::settledGraph);
  }

  /**
   * Returns only when the watch has doubts.
   *
   * <p>What the follower asks of PostgreSQL is answered for the present. If that leaves the states
   * before in doubt, a batch must reach the present, so that none of them becomes a revision. The
   * first batch also tries to where a doubt might have gone unnoticed.
   *
   * @param auditedLsn the position up to which an audit has settled all doubts, or 0
   */
  void run(Bookmark bookmark, long auditedLsn) throws SQLException, InterruptedException {
    boolean hasPartitions = tables.stream().anyMatch(table -> table.relation.isPartitioned());
    long backlogLsn = auditedLsn == 0 ? slot.endOfLog() : auditedLsn;
    Departures departures = new Departures(slot.connection, tables, bookmark.departures());
    RowCounts counts = new RowCounts(tables, bookmark.rows());
    if (bookmark.wholeLsn() > sentLsn) {
      reach =
          new Reach(
              bookmark.wholeLsn(),
              "a table or a partition has been rewritten, or a column may have lent its name to another",
              false);
    }
    while (true) {
      ByteBuffer message = stream.next(IDLE_MILLIS);
      if (message != null) {
        decoder.read(message, batch);
      }
      if (decoder.isInTransaction()) {
        continue;
      }
      long lsn = decoder.place().lsn();
      if (fallsShort(lsn)) {
        if (message == null) {
          watch.check();
        }
        continue;
      }
      if (message == null && lsn < backlogLsn && slot.hasSent(backlogLsn)) {
        backlogLsn = 0;
      }
      boolean isInBacklog = (hasPartitions || auditedLsn != 0) && lsn < backlogLsn;
      boolean isDue =
          isInBacklog
              ? batch.heapBytes() > BACKLOG_BYTES
              : !stream.hasMore() || batch.heapBytes() > BATCH_BYTES || lsn == auditedLsn;
      if (isDue || pace.isFull(batch.transactions(), lsn, isInBacklog)) {
        long startNanos = System.nanoTime();
        watch.check();
        if (watch.hasDoubts() && lsn > auditedLsn) {
          return;
        }
        Departures.Finding left = departures.look(watch.facts());
        if (left != Departures.Finding.NONE) {
          reachPresent(
              "a partition has come and gone, and PostgreSQL did not send its rows",
              left == Departures.Finding.DURING_MIGRATION);
          continue;
        }
        OldEdges.Outdated outdated = batch.outdatedEdges(lookups);
        if (outdated.isForPresent() && reach == null) {
          reachPresent("a deleted row had an edge that a foreign key may have needed since", false);
          continue;
        }
        Map<String, Object> news = watch.takeNews();
        departures.takeChange().ifPresent(lines -> news.putAll(Bookmark.accountFor(lines)));
        pass(
            counts,
            outdated,
            news,
            message == null,
            lsn == auditedLsn && lsn > sentLsn,
            startNanos);
      }
    }
  }

  private void reachPresent(String doubt, boolean mayPass) throws SQLException {
    reach = new Reach(slot.sendHeartbeat(), doubt, mayPass);
  }

  /** Whether the batch must take more transactions. It throws if it has no room for them. */
  private boolean fallsShort(long lsn) throws SQLException {
    if (reach == null || lsn >= reach.lsn()) {
      return false;
    }
    if (batch.heapBytes() > WHOLE_BYTES || pace.isFull(batch.transactions(), lsn, true)) {
      if (reach.mayPass()) {
        throw new SQLException(
            "a migration must end before it shows whether a partition has come and gone", "55006");
      }
      throw CannotFollow.withoutNewCopy(
          reach.doubt() + ", so the backlog must apply at one revision, for which it is too large");
    }
    return true;
  }

  private void pass(
      RowCounts counts,
      OldEdges.Outdated outdated,
      Map<String, Object> news,
      boolean isIdle,
      boolean mustMove,
      long startNanos)
      throws SQLException {
    Place read = decoder.place();
    if (mustMove || batch.size() > 0 || !news.isEmpty() || read.lsn() - sentLsn > IDLE_LOG_BYTES) {
      news.putAll(Bookmark.count(read, counts.pass(batch, this::settledGraph)));
      pace.sending(batch.transactions(), read.lsn());
      batch.write(outdated, sender);
      sender.finish(read, news);
      sentLsn = read.lsn();
    }
    batch = new Batch(tables, this::settledGraph);
    reach = null;
    // The next batch is what arrives during these waits.
    sender.awaitRoom();
    LockSupport.parkNanos(startNanos + PACE_NANOS - System.nanoTime());
    pace.acknowledged(sender.acknowledged().lsn());
    stream.confirm(sender.acknowledged().resumeLsn());
    if (isIdle && slot.endOfLog() - sentLsn > IDLE_LOG_BYTES) {
      slot.sendHeartbeat();
    }
  }

  private GraphReader settledGraph() {
    sender.awaitAll();
    return graph;
  }
}

package dev.abreast.replication.voter;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.replication.raft.Founding;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Disk;
import dev.abreast.replication.storage.Voucher;
import it.unimi.dsi.fastutil.longs.Long2LongAVLTreeMap;
import it.unimi.dsi.fastutil.longs.Long2LongSortedMap;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.SortedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The longest history that a stopped node's folder holds: a checkpoint, then a voter's log, then a
 * replica's blocks. A node that has been both has both. The log counts to its end, where entries
 * may never have committed. Blocks always have, so where the two part ways, the blocks count.
 */
final class Salvage implements AutoCloseable {
  /** Native memory for the collector's threads, which end the process if they can't get any. */
  private static final long RESERVE_BYTES =
      Math.max(64L, 4L * Runtime.getRuntime().availableProcessors()) << 20;

  private static final int UNMAP_ATTEMPTS = 100;
  private static final long UNMAP_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private final DataFolder folder;
  private final boolean acceptsReplay;

  /** The digest at each revision that the graph has passed through. */
  private final Long2LongSortedMap digests = new Long2LongAVLTreeMap();

  private @Nullable GraphMachine machine = GraphMachine.offline();
  private Head confirmed = Head.EMPTY;
  private long halting;

  /**
   * What a folder turned out to hold.
   *
   * @param setAside the index of an entry that was set aside and that the graph holds, or 0
   * @param endsAsReplica whether its last commits come from a replica's files
   */
  record Found(History history, long setAside, boolean endsAsReplica) {}

  Salvage(DataFolder folder, boolean acceptsReplay, boolean withoutSetAside) throws IOException {
    this.halting = withoutSetAside ? Founding.setAsideIndex(folder) : Long.MAX_VALUE;
    this.acceptsReplay = acceptsReplay;
    this.folder = folder;
  }

  /** Builds the graph. */
  Found read() throws IOException {
    BlockLog blocks = new BlockLog(folder);
    Founding.Replayed log = replayLog(Long.MAX_VALUE);
    List<String> leftOut = new ArrayList<>(log.leftOut());
    long setAside = log.setAside();
    long fork = firstFork(blocks);
    if (fork < graph().revision()) {
      startAgain();
      setAside = replayLog(fork).setAside();
      leftOut.add(
          ("the log from this node's time as a voter goes on past revision %d with commits that"
                  + " the cluster did not keep, so those that it got as a replica take their place")
              .formatted(fork));
    }
    long withoutBlocks = graph().revision();
    String gap =
        blocks
            .replayInto(
                graph(),
                block -> {
                  graph().replay(block);
                  note(true);
                })
            .gap();
    if (gap != null) {
      leftOut.add(gap);
    }
    long revision = graph().revision();
    long term = revision > withoutBlocks ? 0 : log.term();
    if (leftOut.isEmpty() && revision < log.witnessed()) {
      leftOut.add(
          "this node had reached revision %d as a voter, but no intact file holds revision %d"
              .formatted(log.witnessed(), revision + 1));
    }
    if (leftOut.isEmpty()
        && revision > 0
        && (term == 0 ? blocks.isMissing() : log.isLogMissing())) {
      leftOut.add(
          "any commits after revision %d, since the log that goes on from the checkpoint is missing"
              .formatted(revision));
    }
    Head unsaved = blocks.reachedFrom(graph().head());
    if (unsaved != null) {
      digests.put(unsaved.revision(), unsaved.digest());
    }
    Lineage saved = log.isFounding() ? Lineage.read(folder, graph().head()) : null;
    boolean endsAsReplica = revision > withoutBlocks || (term == 0 && !log.isFounding());
    // A lone voter's commits are no majority's, whatever it has heard. And a replica that is being
    // made a voter stores the leader's epoch before their histories have been compared.
    boolean isUnproven =
        log.voters() == 1 || (endsAsReplica && log.hasVoterFiles() && !Voucher.covers(folder));
    long epoch = isUnproven && folder.epoch() % 2 == 0 ? 0 : folder.epoch();
    SortedMap<Long, Long> known = saved != null ? saved.digests() : digests;
    History history =
        new History(
            folder.path().toString(),
            saved != null ? saved.cluster() : clusterHash(),
            epoch,
            saved != null ? saved.term() : term,
            saved != null ? saved.digests().firstKey() : confirmed.revision(),
            revision,
            known,
            folder.ancestry().before(known.firstKey(), known.firstEntry().getValue()),
            leftOut);
    return new Found(history, setAside, endsAsReplica);
  }

  private int clusterHash() {
    String clusterId = folder.clusterId();
    return clusterId == null ? 0 : Disk.checksum(UTF_8.encode(clusterId));
  }

  Graph graph() {
    return Objects.requireNonNull(machine).graph();
  }

  @Override
  public void close() {
    if (machine != null) {
      machine.close();
      machine = null;
    }
  }

  private Founding.Replayed replayLog(long lastRevision) throws IOException {
    try (Arena reserve = Arena.ofConfined()) {
      if (Founding.setAsideIndex(folder) < halting) {
        // The entry may take all other memory, and starting again needs a collection.
        var _ = reserve.allocate(RESERVE_BYTES);
      }
      return Founding.replay(
          folder,
          Objects.requireNonNull(machine),
          !acceptsReplay,
          halting,
          isCommitted -> {
            note(isCommitted);
            return graph().revision() < lastRevision;
          });
    } catch (Founding.HaltedException e) {
      halting = e.index();
      startAgain();
      return replayLog(lastRevision);
    }
  }

  private void note(boolean isCommitted) {
    Head head = graph().head();
    digests.put(head.revision(), head.digest());
    confirmed = isCommitted ? head : confirmed;
  }

  /**
   * The old graph may have taken all that the process is allowed. Its memory is unmapped only after
   * it has been collected, and by another thread.
   */
  private void startAgain() {
    close();
    digests.clear();
    for (int attempt = 1; machine == null; attempt++) {
      System.gc();
      try {
        machine = GraphMachine.offline();
      } catch (OutOfMemoryError e) {
        if (attempt == UNMAP_ATTEMPTS) {
          throw e;
        }
        LockSupport.parkNanos(UNMAP_PAUSE_NANOS);
      }
    }
  }

  /** The first revision of the log that a block goes on from, to one that the log lacks. */
  private long firstFork(BlockLog blocks) throws IOException {
    LongSummaryStatistics forks = new LongSummaryStatistics();
    blocks.forEach(block -> {
      long before = block.firstRevision() - 1;
      if (isLogged(before, block.previousDigest())
          && !isLogged(block.lastRevision(), block.digest())) {
        forks.accept(before);
      }
    });
    return forks.getMin();
  }

  private boolean isLogged(long revision, long digest) {
    return digests.containsKey(revision) && digests.get(revision) == digest;
  }
}

package dev.abreast.replication.voter;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.replication.raft.Founding;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.DataFolder;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/**
 * The longest history that a stopped node's folder holds: a checkpoint, then a voter's log, then a
 * replica's blocks. A node that has been both has both. The log counts to its end, where entries
 * may never have committed. Blocks always have, so where the two part ways, the blocks count.
 */
final class Salvage implements AutoCloseable {
  private final DataFolder folder;
  private final boolean acceptsReplay;

  /** The digest at each revision that the log passes through. */
  private final Long2LongMap logged = new Long2LongOpenHashMap();

  private GraphMachine machine = GraphMachine.offline();
  private Head confirmed = Head.EMPTY;

  Salvage(DataFolder folder, boolean acceptsReplay) {
    this.acceptsReplay = acceptsReplay;
    this.folder = folder;
  }

  /** Builds the graph, and returns what it may lack. */
  List<String> read() throws IOException {
    BlockLog blocks = new BlockLog(folder);
    List<String> leftOut = new ArrayList<>(replayLog(Long.MAX_VALUE));
    long logEnd = graph().revision();
    long fork = firstFork(blocks);
    if (fork < logEnd) {
      machine.close();
      machine = GraphMachine.offline();
      replayLog(fork);
      leftOut.add(
          ("the log from this node's time as a voter goes on past revision %d with commits that"
                  + " the cluster did not keep, so those that it got as a replica take their place")
              .formatted(fork));
    }
    long withoutBlocks = graph().revision();
    String gap = blocks.replayInto(graph()).gap();
    if (graph().revision() > withoutBlocks) {
      confirmed = graph().head();
    }
    if (gap != null) {
      leftOut.add(gap);
    }
    return leftOut;
  }

  Graph graph() {
    return machine.graph();
  }

  /** The last revision that is known to have committed. */
  Milestone confirmed() {
    return Milestone.of(confirmed);
  }

  /** Whether the graph holds a revision that has committed in this cluster. */
  boolean holds(Milestone committed) {
    return committed.revision() <= confirmed.revision()
        || (committed.revision() <= graph().revision()
            && isLogged(committed.revision(), committed.digest()));
  }

  @Override
  public void close() {
    machine.close();
  }

  private List<String> replayLog(long lastRevision) throws IOException {
    return Founding.replay(
        folder,
        machine,
        !acceptsReplay,
        isCommitted -> {
          Head head = graph().head();
          logged.put(head.revision(), head.digest());
          confirmed = isCommitted ? head : confirmed;
          return head.revision() < lastRevision;
        });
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
    return logged.containsKey(revision) && logged.get(revision) == digest;
  }
}

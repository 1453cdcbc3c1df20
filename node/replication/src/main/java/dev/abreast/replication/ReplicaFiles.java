package dev.abreast.replication;

import dev.abreast.graph.Block;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Head;
import dev.abreast.model.AbreastException;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.CheckpointDraft;
import dev.abreast.replication.storage.CheckpointSchedule;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.StoredGraph;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's graph on disk: a checkpoint, and the blocks after it. The apply thread makes every
 * call, and its writing is done by other threads, so a slow disk never delays a console. A file
 * that cannot be written does not stop the replica, since a parent has what it lacks. Refused
 * blocks are tried again each second, and a checkpoint makes up for any that had to be dropped.
 *
 * <p>These files may be all that is left for a recovery. So blocks go to the kernel at once, and to
 * the disk within about a second, and a start deletes only what is of no use.
 */
final class ReplicaFiles implements AutoCloseable {
  private static final int BATCH_BYTES = 256 << 10;

  /** While this much waits for the disk, blocks are not logged, until the next checkpoint. */
  private static final long MAX_UNWRITTEN_BYTES = 64L << 20;

  private static final Executor SOON =
      CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS, Runnable::run);

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);

  private final DataFolder folder;
  private final GraphOptions options;
  private final Executor applyThread;
  private final BlockLog log;
  private final BlockBacklog backlog;
  private final Worker logWriter = new Worker("replica-log");
  private final Worker checkpointWriter = new Worker("replica-checkpoint");
  private final AtomicLong unwrittenBytes = new AtomicLong();
  private final AtomicBoolean isFlushDue = new AtomicBoolean();

  private final CheckpointSchedule schedule;

  private @Nullable StoredGraph stored;
  private List<Block> batch = new ArrayList<>();
  private long batchBytes;
  private volatile Head reached = Head.EMPTY;
  private volatile boolean hasGap;

  /**
   * Opens the files.
   *
   * @param refusedBytes how much heap the blocks that the disk has refused may take
   * @param applyThread runs a task between blocks, if the loaded graph is still whole and open
   */
  ReplicaFiles(DataFolder folder, GraphOptions options, long refusedBytes, Executor applyThread)
      throws IOException {
    this.applyThread = applyThread;
    this.folder = folder;
    this.options = options;
    log = new BlockLog(folder);
    backlog = new BlockBacklog(log, refusedBytes, () -> hasGap = true);
    schedule =
        new CheckpointSchedule(
            folder.checkpoints(),
            CheckpointSchedule.LEAST_LOG_BYTES,
            () -> stored == null ? 0 : stored.graph().logicalBytes());
  }

  /**
   * As much of the graph as the files hold intact, which may be none of it.
   *
   * @param watch often hears how much memory the graph has taken, and may throw to stop
   */
  Graph load(LongConsumer watch) throws IOException {
    stored = null;
    DamagedFileException damage =
        folder.checkpoints().readNewestIntact(checkpoint -> load(checkpoint, watch));
    if (damage != null) {
      // It may be readable later, and the last copy. The next checkpoint replaces it.
      LOG.warn("{}. What it held will come from the feed.", damage.getMessage());
    }
    stored = Objects.requireNonNullElseGet(stored, () -> new StoredGraph(new Graph(options)));
    long startNanos = System.nanoTime();
    Graph graph = stored.graph();
    BlockLog.Replayed replayed;
    try {
      replayed = log.replayInto(graph, block -> graph.replay(block, watch));
    } catch (RuntimeException stopped) {
      stored = null;
      graph.close();
      throw stopped;
    }
    schedule.onApplied(replayed.bytes(), System.nanoTime() - startNanos);
    if (replayed.gap() != null) {
      LOG.info("The feed will make up for a gap in the files: {}", replayed.gap());
    }
    reached = graph.head();
    flushSoon();
    return graph;
  }

  /** Notes the block that the loaded graph has just applied, and how long that took. */
  void record(Block block, long applyNanos) {
    batch.add(block);
    batchBytes += block.bytes().length;
    reached = block.head();
    if (batchBytes >= BATCH_BYTES) {
      append();
    }
    schedule.onApplied(block.bytes().length, applyNanos);
    checkpointIfDue();
  }

  private void checkpointIfDue() {
    if (stored != null && schedule.begin(hasGap, false)) {
      startCheckpoint(reached.revision());
    }
  }

  /** No more blocks are at hand, so those that have been noted must not wait for others. */
  void endBatch() {
    append();
    flushSoon();
  }

  /**
   * Waits for the writers, which is quick once the graph is closed, and swaps in a peer's copy. The
   * old files are kept, since they may hold commits that the copy lacks.
   */
  void replaceWith(CheckpointDraft copy, long copyBytes) throws IOException {
    append();
    checkpointWriter.awaitIdle();
    write(logWriter, this::finishLog);
    logWriter.awaitIdle();
    folder.replaced().keep();
    copy.commit();
    write(logWriter, () -> backlog.forgetThrough(Long.MAX_VALUE));
    write(logWriter, log::clear);
    logWriter.awaitIdle();
    folder.replaced().trim(copyBytes);
  }

  @Override
  public void close() {
    append();
    checkpointWriter.close();
    write(logWriter, this::finishLog);
    write(logWriter, () -> log.flush(reached));
    logWriter.close();
  }

  private void load(Checkpoint checkpoint, LongConsumer watch) throws IOException {
    stored = StoredGraph.load(checkpoint, options, watch);
    schedule.onCut(checkpoint.fileBytes());
  }

  private void finishLog() throws IOException {
    var _ = backlog.retry();
    log.endSegment();
  }

  private void flushSoon() {
    if (!isFlushDue.getAndSet(true)) {
      SOON.execute(() ->
          write(
              logWriter,
              () -> {
                isFlushDue.set(false);
                if (!backlog.retry() || hasGap) {
                  flushSoon();
                }
                if (hasGap) {
                  applyThread.execute(this::checkpointIfDue);
                }
                log.flush(reached);
              }));
    }
  }

  private void append() {
    List<Block> blocks = batch;
    long bytes = batchBytes;
    batch = new ArrayList<>();
    batchBytes = 0;
    if (blocks.isEmpty()) {
      return;
    }
    if (unwrittenBytes.get() >= MAX_UNWRITTEN_BYTES) {
      hasGap = true;
      return;
    }
    unwrittenBytes.addAndGet(bytes);
    write(
        logWriter,
        () -> {
          unwrittenBytes.addAndGet(-bytes);
          // After a stall, the flush that was due when these came may be over already.
          flushSoon();
          backlog.append(blocks);
        });
  }

  private void startCheckpoint(long revision) {
    append();
    boolean closesGap = hasGap;
    hasGap = false;
    write(logWriter, backlog::endSegment);
    Capture state = Objects.requireNonNull(stored).capture(false);
    schedule.onCut(state.wholeBytes());
    String clusterId = Objects.requireNonNull(folder.clusterId());
    write(
        checkpointWriter,
        () -> {
          boolean saved = false;
          try (state) {
            folder.replaced().makeRoom(state.wholeBytes());
            schedule.save(clusterId, new byte[0], state, false);
            saved = true;
            write(logWriter, () -> backlog.forgetThrough(revision));
            write(logWriter, () -> log.deleteThrough(revision));
          } finally {
            schedule.end(saved);
            if (closesGap && !saved) {
              hasGap = true;
              flushSoon();
            }
          }
        });
  }

  private static void write(Worker writer, Worker.Task task) {
    writer.execute(() -> {
      try {
        task.run();
      } catch (IOException | AbreastException e) {
        LOG.warn("Cannot save the graph, so a restart may have to copy it: {}", e.getMessage());
      }
    });
  }
}

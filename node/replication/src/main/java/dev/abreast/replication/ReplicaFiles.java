package dev.abreast.replication;

import dev.abreast.graph.Block;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.AbreastException;
import dev.abreast.replication.storage.BlockLog;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.CheckpointDraft;
import dev.abreast.replication.storage.CheckpointSchedule;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.StoredGraph;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's graph on disk: a checkpoint, and the blocks after it. The apply thread makes every
 * call, and its writing is done by other threads, so a slow disk never delays a console. The files
 * only save a restart from copying the graph, so one that cannot be written is no more than logged.
 */
final class ReplicaFiles implements AutoCloseable {
  private static final int BATCH_BYTES = 256 << 10;

  /** While this much waits for the disk, blocks are not logged, until the next checkpoint. */
  private static final long MAX_UNWRITTEN_BYTES = 64L << 20;

  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);

  private final DataFolder folder;
  private final GraphOptions options;
  private final BlockLog log;
  private final Worker logWriter = new Worker("replica-log");
  private final Worker checkpointWriter = new Worker("replica-checkpoint");
  private final AtomicLong unwrittenBytes = new AtomicLong();

  private final CheckpointSchedule schedule;

  private @Nullable StoredGraph stored;
  private List<Block> batch = new ArrayList<>();
  private long batchBytes;

  ReplicaFiles(DataFolder folder, GraphOptions options) throws IOException {
    this.folder = folder;
    this.options = options;
    log = new BlockLog(folder);
    schedule =
        new CheckpointSchedule(
            folder.checkpoints(),
            CheckpointSchedule.LEAST_LOG_BYTES,
            () -> stored == null ? 0 : stored.graph().logicalBytes());
  }

  /** As much of the graph as the files hold intact, which may be none of it. */
  Graph load() throws IOException {
    stored = readCheckpoint();
    long startNanos = System.nanoTime();
    long bytes = log.replayInto(stored.graph());
    schedule.onApplied(bytes, System.nanoTime() - startNanos);
    return stored.graph();
  }

  /** Notes the block that the loaded graph has just applied, and how long that took. */
  void record(Block block, long applyNanos) {
    batch.add(block);
    batchBytes += block.bytes().length;
    if (batchBytes >= BATCH_BYTES) {
      flush();
    }
    schedule.onApplied(block.bytes().length, applyNanos);
    if (schedule.begin(false, false)) {
      startCheckpoint(block.lastRevision());
    }
  }

  /** Waits for the writers, which is quick once the graph is closed, and swaps in a peer's copy. */
  void replaceWith(CheckpointDraft copy) throws IOException {
    batch = new ArrayList<>();
    batchBytes = 0;
    checkpointWriter.awaitIdle();
    logWriter.awaitIdle();
    log.clear();
    copy.commit();
  }

  @Override
  public void close() {
    flush();
    checkpointWriter.close();
    logWriter.close();
  }

  private StoredGraph readCheckpoint() throws IOException {
    try (var checkpoint = folder.checkpoints().latest()) {
      if (checkpoint != null) {
        schedule.onCut(checkpoint.fileBytes());
        return StoredGraph.load(checkpoint, options);
      }
    } catch (DamagedFileException e) {
      LOG.warn("{}. The graph will come from the feed.", e.getMessage());
      folder.checkpoints().deleteFrom(0);
    }
    return new StoredGraph(new Graph(options));
  }

  private void flush() {
    List<Block> blocks = batch;
    long bytes = batchBytes;
    batch = new ArrayList<>();
    batchBytes = 0;
    if (!blocks.isEmpty() && unwrittenBytes.get() < MAX_UNWRITTEN_BYTES) {
      unwrittenBytes.addAndGet(bytes);
      write(
          logWriter,
          () -> {
            unwrittenBytes.addAndGet(-bytes);
            log.append(blocks);
          });
    }
  }

  private void startCheckpoint(long revision) {
    flush();
    logWriter.execute(log::endSegment);
    Capture state = Objects.requireNonNull(stored).capture(false);
    schedule.onCut(state.wholeBytes());
    String clusterId = Objects.requireNonNull(folder.clusterId());
    write(
        checkpointWriter,
        () -> {
          boolean saved = false;
          try (state) {
            schedule.save(clusterId, new byte[0], state, false);
            saved = true;
            write(logWriter, () -> log.deleteThrough(revision));
          } finally {
            schedule.end(saved);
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

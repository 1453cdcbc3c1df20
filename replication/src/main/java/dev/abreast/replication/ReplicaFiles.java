package dev.abreast.replication;

import dev.abreast.graph.Block;
import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.AbreastException;
import dev.abreast.replication.storage.CheckpointDraft;
import dev.abreast.replication.storage.DamagedFileException;
import dev.abreast.replication.storage.DataFolder;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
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

  /** A checkpoint is due after half its own size in blocks, within these bounds. */
  private static final long MIN_LOG_BYTES = 64L << 20;

  private static final long MAX_LOG_BYTES = 1L << 30;
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFiles.class);

  private final DataFolder folder;
  private final GraphOptions options;
  private final BlockLog log;
  private final Worker logWriter = new Worker("replica-log");
  private final Worker checkpointWriter = new Worker("replica-checkpoint");
  private final AtomicLong unwrittenBytes = new AtomicLong();

  /** Keeps replicas that started together from all writing checkpoints at once. */
  private final double stagger = ThreadLocalRandom.current().nextDouble(0.75, 1.25);

  private List<Block> batch = new ArrayList<>();
  private long batchBytes;
  private long loggedBytes;
  private volatile long checkpointBytes;
  private volatile boolean checkpointing;

  ReplicaFiles(DataFolder folder, GraphOptions options) throws IOException {
    this.folder = folder;
    this.options = options;
    log = new BlockLog(folder.path().resolve("blocks"));
  }

  /** As much of the graph as the files hold intact, which may be none of it. */
  Graph load() throws IOException {
    Graph graph = readCheckpoint();
    loggedBytes = log.replayInto(graph);
    return graph;
  }

  /** Notes the block that the graph has just applied. */
  void record(Graph graph, Block block) {
    batch.add(block);
    batchBytes += block.bytes().length;
    loggedBytes += block.bytes().length;
    if (batchBytes >= BATCH_BYTES) {
      flush();
    }
    if (!checkpointing
        && loggedBytes >= stagger * Math.clamp(checkpointBytes / 2, MIN_LOG_BYTES, MAX_LOG_BYTES)) {
      startCheckpoint(graph);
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

  private Graph readCheckpoint() throws IOException {
    try (var checkpoint = folder.checkpoints().latest()) {
      if (checkpoint != null) {
        checkpointBytes = checkpoint.fileBytes();
        return Graph.read(checkpoint, options);
      }
    } catch (DamagedFileException e) {
      LOG.warn("{}. The graph will come from the feed.", e.getMessage());
      folder.checkpoints().clear();
    }
    return new Graph(options);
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

  private void startCheckpoint(Graph graph) {
    flush();
    logWriter.execute(log::endSegment);
    loggedBytes = 0;
    checkpointing = true;
    Checkpoint checkpoint = graph.checkpoint(false);
    long revision = checkpoint.head().revision();
    String clusterId = Objects.requireNonNull(folder.clusterId());
    write(
        checkpointWriter,
        () -> {
          try (checkpoint) {
            folder.checkpoints().write(clusterId, new byte[0], checkpoint::writeTo);
            write(logWriter, () -> log.deleteThrough(revision));
            try (var written = Objects.requireNonNull(folder.checkpoints().latest())) {
              checkpointBytes = written.fileBytes();
            }
          } finally {
            checkpointing = false;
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

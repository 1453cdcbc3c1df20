package dev.abreast.replication.storage;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads a peer's copy of the graph while it arrives, for a node that holds no other graph. Nobody
 * gets the result before the copy is durable. This only saves time: whatever goes wrong, the node
 * loads the finished checkpoint as usual, and meets the trouble there. Any thread may call it.
 */
public final class ArrivingGraph implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ArrivingGraph.class);

  private final GraphOptions options;
  private @Nullable Load load;

  private record Load(DraftReader body, CompletableFuture<@Nullable Graph> graph) {}

  public ArrivingGraph(GraphOptions options) {
    this.options = options;
  }

  /** Begins on a draft that is still empty, in place of any earlier one. */
  public synchronized void begin(CheckpointDraft draft) {
    close();
    try {
      var next = new Load(draft.openReader(), new CompletableFuture<>());
      start(next);
      load = next;
    } catch (IOException e) {
      LOG.debug("Could not begin to load the copy", e);
    }
  }

  /** Loads a checkpoint as {@link StoredGraph#load} does, but sooner if it is that draft. */
  public synchronized StoredGraph load(Checkpoint checkpoint, LongConsumer watch)
      throws IOException {
    Graph early = load != null && load.body.became(checkpoint) ? load.graph.join() : null;
    if (early != null) {
      load = null;
      return new StoredGraph(early, checkpoint);
    }
    close();
    return StoredGraph.load(checkpoint, options, watch);
  }

  /** Ends the present load, and returns once its memory is free. */
  @Override
  public synchronized void close() {
    if (load == null) {
      return;
    }
    try {
      load.body.close();
    } catch (IOException e) {
      LOG.debug("Could not close the copy", e);
    }
    Graph unused = load.graph.join();
    load = null;
    if (unused != null) {
      unused.close();
    }
  }

  private void start(Load next) throws IOException {
    try {
      Thread.ofPlatform().name("copy-loader").daemon().start(() -> run(next));
    } catch (OutOfMemoryError noThread) {
      next.body.close();
      throw new IOException(noThread);
    }
  }

  private void run(Load own) {
    Graph graph = null;
    try (DraftReader body = own.body) {
      graph = Graph.read(body, options, ForkJoinPool.commonPool(), this::requireRoom);
      body.awaitCommit();
    } catch (IOException | RuntimeException e) {
      LOG.debug("Stopped loading the copy while it arrives", e);
      if (graph != null) {
        graph.close();
        graph = null;
      }
    } finally {
      own.graph.complete(graph);
    }
  }

  private void requireRoom(long memoryBytes) {
    if (memoryBytes > options.memoryBytes()) {
      throw new IllegalStateException("the graph may be too large for this node");
    }
  }
}

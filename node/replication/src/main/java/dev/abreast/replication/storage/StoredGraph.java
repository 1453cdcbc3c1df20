package dev.abreast.replication.storage;

import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.concurrent.ForkJoinPool;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A graph, and which of the node's checkpoints it can add an increment to. */
public final class StoredGraph {
  private static final Logger LOG = LoggerFactory.getLogger(StoredGraph.class);

  private final Graph graph;
  private volatile long parent;

  /** For a graph that no checkpoint holds yet. */
  public StoredGraph(Graph graph) {
    this.graph = graph;
  }

  /** For a graph that has been read from this checkpoint. */
  StoredGraph(Graph graph, Checkpoint checkpoint) {
    this.graph = graph;
    parent = checkpoint.number();
  }

  public static StoredGraph load(Checkpoint checkpoint, GraphOptions options) throws IOException {
    return load(checkpoint, options, _ -> {});
  }

  /** {@code watch} often hears how much memory the graph has taken, and may throw to stop. */
  public static StoredGraph load(Checkpoint checkpoint, GraphOptions options, LongConsumer watch)
      throws IOException {
    // Loading may run out of memory before the node can say anything else.
    if (checkpoint.fileBytes() > options.capacityBytes()) {
      LOG.warn(
          "This node may be too small for the graph: it has room for {} MiB, and is loading a"
              + " checkpoint of {} MiB. Give it more memory.",
          options.capacityBytes() >> 20,
          checkpoint.fileBytes() >> 20);
    }
    return new StoredGraph(
        Graph.read(checkpoint, options, ForkJoinPool.commonPool(), watch), checkpoint);
  }

  public Graph graph() {
    return graph;
  }

  /**
   * Marks the present state, at once. Only one capture may be open at a time.
   *
   * @param isForVoter whether to include the outcomes of recent commits
   */
  public Capture capture(boolean isForVoter) {
    var marked = isForVoter ? graph.checkpoint(true) : graph.checkpointForReplica();
    return new Capture() {
      @Override
      public long wholeBytes() {
        return marked.wholeBytes();
      }

      @Override
      public long parent() {
        return parent;
      }

      @Override
      public void writeTo(WritableByteChannel channel) throws IOException {
        marked.writeTo(channel);
      }

      @Override
      public void writeIncrementTo(WritableByteChannel channel) throws IOException {
        marked.writeIncrementTo(channel);
      }

      @Override
      public void onSaved(long number) {
        marked.markSaved();
        parent = number;
      }

      @Override
      public void close() {
        marked.close();
      }
    };
  }
}

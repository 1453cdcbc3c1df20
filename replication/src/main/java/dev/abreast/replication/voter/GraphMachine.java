package dev.abreast.replication.voter;

import dev.abreast.graph.Applied;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.replication.raft.Proposal;
import dev.abreast.replication.raft.StateMachine;
import dev.abreast.replication.storage.Checkpoint;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import org.jspecify.annotations.Nullable;

/** Applies the log to the graph, and tells the listener. One thread at a time changes it. */
final class GraphMachine implements StateMachine {
  /** A node may not have room for two graphs of this size, so the old one goes first. */
  private static final long LARGE_CHECKPOINT_BYTES = 1L << 30;

  private final GraphOptions options;
  private final Voter.Listener listener;
  private Graph graph;
  private @Nullable Graph published;
  private volatile long revision;

  GraphMachine(GraphOptions options, Voter.Listener listener) {
    this.options = options;
    this.listener = listener;
    graph = new Graph(options);
  }

  /** Marks the state of {@code graph}, with its retry table, to be written later. */
  static Capture capture(Graph graph) {
    var marked = graph.checkpoint(true);
    return new Capture() {
      @Override
      public void writeTo(WritableByteChannel channel) throws IOException {
        marked.writeTo(channel);
      }

      @Override
      public void close() {
        marked.close();
      }
    };
  }

  @Override
  public Capture capture() {
    return capture(graph);
  }

  /** The newest revision that the listener has heard of. Any thread may ask. */
  long revision() {
    return revision;
  }

  @Override
  public void load(Checkpoint checkpoint) throws IOException {
    Graph old = graph;
    if (checkpoint.fileBytes() >= LARGE_CHECKPOINT_BYTES) {
      old.close();
    }
    graph = Graph.read(checkpoint, options);
    if (!old.equals(published)) {
      old.close();
    }
  }

  @Override
  public void publish() {
    Graph old = published;
    published = graph;
    listener.onGraph(graph);
    revision = graph.revision();
    if (old != null) {
      old.close();
    }
  }

  @Override
  public void apply(ByteBuffer bytes, @Nullable Proposal proposal) {
    if (proposal instanceof Batcher.Batch own) {
      own.answer(apply(own.entry()).outcomes());
    } else {
      apply(Entry.decode(bytes));
    }
  }

  private Applied apply(Entry entry) {
    Applied applied = graph.apply(entry.timeMillis(), entry.commits());
    if (applied.block() != null) {
      listener.onBlock(applied.block());
      revision = applied.block().lastRevision();
    }
    return applied;
  }

  @Override
  public void onChange() {
    listener.onChange();
  }

  @Override
  public void onFatal(Throwable cause) {
    listener.onFatal(cause);
  }

  Graph graph() {
    return graph;
  }

  void close() {
    graph.close();
  }
}

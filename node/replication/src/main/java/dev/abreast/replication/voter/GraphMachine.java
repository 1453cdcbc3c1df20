package dev.abreast.replication.voter;

import dev.abreast.graph.Applied;
import dev.abreast.graph.Block;
import dev.abreast.graph.CommitFormat;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Head;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.Capabilities;
import dev.abreast.replication.raft.Proposal;
import dev.abreast.replication.raft.StateMachine;
import dev.abreast.replication.raft.WitnessedLog;
import dev.abreast.replication.storage.ArrivingGraph;
import dev.abreast.replication.storage.Capture;
import dev.abreast.replication.storage.Checkpoint;
import dev.abreast.replication.storage.CheckpointDraft;
import dev.abreast.replication.storage.StoredGraph;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies the log to the graph, and tells the listener. One thread at a time changes it. */
final class GraphMachine implements StateMachine {
  private static final Logger LOG = LoggerFactory.getLogger(GraphMachine.class);

  /** A node may not have room for two graphs of this size, so the old one goes first. */
  private static final long LARGE_CHECKPOINT_BYTES = 1L << 30;

  private final GraphOptions options;
  private final Voter.Listener listener;
  private final Runnable onChange;
  private final DeepStack deepStack = new DeepStack("log-queries", 1);
  private final ArrivingGraph arriving;
  private volatile StoredGraph stored;
  private @Nullable Graph published;
  private volatile long revision;

  GraphMachine(GraphOptions options, Voter.Listener listener, Runnable onChange) {
    this.onChange = onChange;
    this.options = options;
    this.listener = listener;
    arriving = new ArrivingGraph(options);
    stored = empty(options);
  }

  private static StoredGraph empty(GraphOptions options) {
    return new StoredGraph(new Graph(options, FeatureLevel.ONE));
  }

  /** For a command that works on a stopped voter's folder. */
  static GraphMachine offline() {
    return offline(GraphOptions.DEFAULT);
  }

  static GraphMachine offline(GraphOptions options) {
    return new GraphMachine(options, new Unheard(), () -> {});
  }

  @Override
  public Capture capture() {
    return stored.capture(true);
  }

  @Override
  public void vet(Address node, Capabilities capabilities) {
    if (capabilities.level() < FeatureLevel.NEWEST.number()) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST, node + " runs an older release than the leader: upgrade it first");
    }
    long sizeBytes = graph().stats().sizeBytes();
    if (capabilities.capacityBytes() < sizeBytes) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST,
          "%s is too small: it has room for %d MiB, and the graph takes %d MiB"
              .formatted(node, capabilities.capacityBytes() >> 20, sizeBytes >> 20));
    }
  }

  @Override
  public int level() {
    return graph().level().number();
  }

  @Override
  public long logicalBytes() {
    return stored.graph().logicalBytes();
  }

  @Override
  public Capabilities capabilities() {
    return Capabilities.of(options, graph());
  }

  /** The newest revision that the listener has heard of. Any thread may ask. */
  long revision() {
    return revision;
  }

  @Override
  public void load(Checkpoint checkpoint) throws IOException {
    Graph old = graph();
    if (checkpoint.fileBytes() >= Math.min(LARGE_CHECKPOINT_BYTES, options.capacityBytes() / 4)) {
      old.close();
      if (published == null) {
        // If the checkpoint is damaged, the whole log may be applied to this one instead.
        stored = empty(options);
        old = graph();
      }
    }
    stored = arriving.load(checkpoint, _ -> {});
    if (!old.equals(published)) {
      old.close();
    }
    graph().buildQueryIndexes();
  }

  @Override
  public void onCopyBegun(CheckpointDraft draft) {
    if (graph().revision() == 0) {
      arriving.begin(draft);
    }
  }

  @Override
  public void prepareReplay(WitnessedLog log) throws IOException {
    OverlookedDuplicates.prepare(this, log);
  }

  @Override
  public boolean mayBeAmbiguous(Stream<ByteBuffer> entries) {
    return graph().checksKeysOfEdges() && OverlookedDuplicates.mayBeAmong(entries, graph());
  }

  /** Puts an empty graph in place of one that has not been published. */
  void clear() {
    graph().close();
    stored = empty(options);
  }

  @Override
  public void publish() {
    deepStack.start();
    Graph old = published;
    published = graph();
    listener.onGraph(graph());
    revision = graph().revision();
    if (old != null) {
      old.close();
    }
  }

  @Override
  public void apply(
      ByteBuffer bytes,
      @Nullable Proposal proposal,
      Runnable beforeShowing,
      Runnable beforeAnswering) {
    if (proposal instanceof Batcher.Batch own) {
      own.answer(apply(own.entry(), beforeShowing, beforeAnswering).outcomes());
    } else {
      apply(Entry.decode(bytes), beforeShowing, beforeAnswering);
    }
  }

  @Override
  public boolean isUnreleased(ByteBuffer entry) {
    return Entry.decode(entry).isUnreleased();
  }

  @Override
  public int levelOf(ByteBuffer entry) {
    return Entry.levelOf(entry);
  }

  @Override
  public Head head() {
    return graph().head();
  }

  private Applied apply(Entry entry, Runnable beforeShowing, Runnable beforeAnswering) {
    FeatureLevel level = graph().level();
    Applied applied = applyUnheard(entry, beforeShowing);
    beforeAnswering.run();
    if (graph().level() != level) {
      LOG.info("The cluster is at feature level {}.", graph().level().number());
      listener.onChange();
    }
    if (applied.block() != null) {
      listener.onBlock(applied.block());
      revision = applied.block().lastRevision();
    }
    return applied;
  }

  /** Applies an entry, and tells nobody. */
  Applied applyUnheard(Entry entry, Runnable beforeShowing) {
    Supplier<Applied> work =
        () -> graph().apply(entry.stamp(), entry.turn(), entry.commits(), beforeShowing);
    boolean hasQueries = entry.commits().stream().anyMatch(CommitFormat::isUndecided);
    return hasQueries ? deepStack.get(work) : work.get();
  }

  @Override
  public void onChange() {
    onChange.run();
    listener.onChange();
  }

  @Override
  public void onFatal(Throwable cause) {
    listener.onFatal(cause);
  }

  Graph graph() {
    return stored.graph();
  }

  void close() {
    arriving.close();
    graph().close();
    deepStack.close();
  }

  private static final class Unheard implements Voter.Listener {
    @Override
    public void onGraph(Graph graph) {}

    @Override
    public void onBlock(Block block) {}

    @Override
    public void onChange() {}

    @Override
    public void onFatal(Throwable cause) {}
  }
}

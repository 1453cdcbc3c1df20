package dev.abreast.replication;

import static java.util.stream.Collectors.joining;

import dev.abreast.graph.Block;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.graph.decide.DiskRoom;
import dev.abreast.replication.feed.ClientLoad;
import dev.abreast.replication.feed.FeedHost;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.storage.DataFolder;
import dev.abreast.replication.storage.Strikes;
import dev.abreast.replication.voter.GuardViews;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the node's present graph, and tells the server and the feed when it is replaced. */
final class GraphHost implements FeedHost {
  private static final Logger LOG = LoggerFactory.getLogger(GraphHost.class);
  private static final long LEAST_RING_BYTES = 192 << 20;

  /** A block takes longer to replay than a graph of this many times its size takes to copy. */
  private static final int GRAPH_BYTES_PER_RING_BYTE = 10;

  private final Replication.Listener listener;
  private final Executor feedThread;
  private final AtomicInteger unannounced = new AtomicInteger();
  private final MemoryKeeper memory = new MemoryKeeper();
  private final DataFolder folder;
  private final Worker folderWriter = new Worker("folder");
  private final CompletableFuture<Divergence> diverged = new CompletableFuture<>();
  private final CompletableFuture<List<Address>> listedAsVoter = new CompletableFuture<>();
  private long requestedEpoch;
  private final Graph standIn;
  private volatile Graph graph;

  /** What the feed gave {@link #onDiverged}. */
  record Divergence(String why, List<Address> voters) {}

  /** Starts with an empty graph, which stands in until the real one has loaded. */
  GraphHost(Graph empty, DataFolder folder, Replication.Listener listener, Executor feedThread) {
    this.folder = folder;
    this.listener = listener;
    this.feedThread = feedThread;
    standIn = empty;
    graph = empty;
    listener.onGraph(empty);
  }

  Graph graph() {
    return graph;
  }

  /** Whether the real graph has taken the place of the empty one that it started with. */
  boolean hasGraph() {
    return !graph.equals(standIn);
  }

  /** Whether what the feed says, such as the lag, is about the present graph. */
  boolean isKnownToFeed() {
    return unannounced.get() == 0;
  }

  /**
   * Serves from another graph. Only its writer thread may call this.
   *
   * @param announce told where its history ends, on the feed's thread
   */
  void replace(Graph next, Consumer<Head> announce) {
    next.countAgeFromArrival(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));
    unannounced.incrementAndGet();
    graph = next;
    listener.onGraph(next);
    Head head = next.head();
    feedThread.execute(() -> {
      announce.accept(head);
      unannounced.decrementAndGet();
    });
  }

  @Nullable GuardViews openViews(byte[] commit) {
    return listener.openViews(commit);
  }

  void onBlock(Block block) {
    listener.onBlock(block);
    memory.afterBlock(graph);
  }

  @Override
  public long appliedRevision() {
    return graph.revision();
  }

  @Override
  public FeatureLevel level() {
    return graph.level();
  }

  @Override
  public long usefulRingBytes() {
    return Math.max(LEAST_RING_BYTES, graph.stats().memoryBytes() / GRAPH_BYTES_PER_RING_BYTE);
  }

  @Override
  public boolean hasNoCommitAt(long timeMillis) {
    return folder.pauses().covers(timeMillis);
  }

  @Override
  public ClientLoad load() {
    return listener.load();
  }

  @Override
  public DiskRoom diskRoom() {
    return folder.space().room();
  }

  @Override
  public long groupLagMillis() {
    return listener.groupLagMillis();
  }

  @Override
  public long epoch() {
    return folder.epoch();
  }

  @Override
  public void raiseEpoch(long epoch) {
    if (epoch > requestedEpoch) {
      requestedEpoch = epoch;
      folderWriter.execute(() -> folder.raiseEpoch(epoch));
    }
  }

  @Override
  public void onDiverged(String why, List<Address> voters) {
    diverged.complete(new Divergence(why, voters));
  }

  void saveAncestry() {
    folderWriter.execute(folder.ancestry()::saveEnded);
  }

  void forgiveStrike() {
    folderWriter.execute(new Strikes(folder)::forgive);
  }

  /** Completes once the graph has turned out not to be the cluster's. */
  CompletableFuture<Divergence> diverged() {
    return diverged;
  }

  @Override
  public void onListedAsVoter(List<Address> voters) {
    if (listedAsVoter.complete(voters)) {
      LOG.warn(
          "--voters lacks this node, but the cluster counts on its vote, so it starts again as a"
              + " voter. Correct --voters to {}",
          voters.stream().map(Address::toString).collect(joining(",")));
    }
  }

  /** Completes with the cluster's voters if this replica turns out to be one of them. */
  CompletableFuture<List<Address>> listedAsVoter() {
    return listedAsVoter;
  }

  /** Finishes writing to the folder. */
  void close() {
    folderWriter.close();
    memory.close();
  }

  @Override
  public Export export(Consumer<byte[]> chunks, Consumer<Boolean> ended) {
    return CheckpointExport.start(graph, folder.ancestry(), feedThread, chunks, ended);
  }
}

package dev.abreast.simulation;

import dev.abreast.graph.Applied;
import dev.abreast.graph.Block;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Head;
import dev.abreast.kit.check.Promise;
import dev.abreast.replication.feed.ReplicaStore;
import dev.abreast.replication.feed.SimRaft;
import dev.abreast.replication.feed.VoterFeed;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.function.Consumer;

/**
 * A node's real graph, and the thread that writes it. A voter applies log entries and a replica
 * replays blocks. Either loads a checkpoint when it starts, and when it is too far behind.
 */
final class Applier implements SimRaft.Machine, ReplicaStore {
  final Pool thread;
  private final Cluster cluster;
  private final SimulatedNode node;
  private final ByteArrayOutputStream copy = new ByteArrayOutputStream();
  private Graph graph;
  private int entries;
  private long unappliedBytes;
  private int unannounced;

  Applier(Cluster cluster, SimulatedNode node, Disk disk) {
    this.cluster = cluster;
    this.node = node;
    graph = new Graph(cluster.settings.graph());
    thread = new Pool(node.process, 1);
    thread.execute(() -> load(disk, node.feed::onGraph));
  }

  Graph graph() {
    return graph;
  }

  /** Whether what the feed says, such as the lag, is about the present graph. */
  boolean isKnownToFeed() {
    return unannounced == 0;
  }

  Disk save() {
    return Disk.of(graph.checkpoint(node.feed instanceof VoterFeed), entries);
  }

  @Override
  public void applyEntries(List<SimRaft.Entry> missed) {
    if (missed.size() > cluster.settings.logEntries()) {
      Disk leaders = Disk.of(cluster.raft.graph().checkpoint(true), cluster.raft.log().size());
      thread.execute(() -> install(leaders));
    } else {
      missed.forEach(entry -> thread.execute(() -> applyEntry(entry)));
    }
  }

  private void applyEntry(SimRaft.Entry entry) {
    entries++;
    Applied applied = entry.applyTo(graph);
    cluster.verdict.check(
        Promise.COMMITS_KEPT_ONCE,
        applied.outcomes().equals(entry.applied().outcomes()),
        () -> node + " decides " + applied.outcomes() + ", not " + entry.applied().outcomes());
    if (applied.block() != null) {
      node.bridge.onBlock(applied.block());
      node.feedThread.execute(() -> ((VoterFeed) node.feed).onBlock(applied.block()));
    }
  }

  @Override
  public void onConsensusChange() {
    ((VoterFeed) node.feed).onConsensusChange();
  }

  @Override
  public void join(String clusterId) {}

  @Override
  public void apply(List<Block> blocks) {
    for (Block block : blocks) {
      unappliedBytes += block.bytes().length;
      thread.execute(() -> replay(block));
    }
  }

  private void replay(Block block) {
    unappliedBytes -= block.bytes().length;
    if (!cluster.has(Bug.SKIPS_A_BLOCK) || cluster.network.random.nextInt(100) > 0) {
      graph.replay(block);
      node.bridge.onBlock(block);
    }
  }

  @Override
  public long unappliedBytes() {
    return unappliedBytes;
  }

  @Override
  public void appendCopy(byte[] chunk, Runnable written) {
    thread.execute(() -> {
      copy.writeBytes(chunk);
      node.feedThread.execute(written);
    });
  }

  @Override
  public void abandonCopy() {
    thread.execute(copy::reset);
  }

  @Override
  public void installCopy() {
    thread.execute(() -> {
      var arrived = new Disk(copy.toByteArray(), 0);
      copy.reset();
      install(arrived);
    });
  }

  /**
   * Replaces the graph with a checkpoint of itself, which the engine cannot tell from a catch-up.
   */
  void reload(long loadMillis) {
    thread.execute(() -> install(save(), loadMillis, _ -> {}));
  }

  private void install(Disk disk) {
    install(
        disk,
        cluster.network.random.nextInt(1 << cluster.network.random.nextInt(4, 12)),
        node.feed::onGraph);
  }

  /** As on a real node, the old graph goes first, and an empty one stands in during the load. */
  private void install(Disk disk, long loadMillis, Consumer<Head> announce) {
    entries = 0;
    replace(new Graph(cluster.settings.graph()), _ -> {});
    thread.stall(loadMillis);
    thread.executeNext(() -> load(disk, announce));
  }

  private void load(Disk disk, Consumer<Head> announce) {
    entries = disk.entries();
    replace(disk.load(cluster.settings.graph()), announce);
  }

  private void replace(Graph next, Consumer<Head> announce) {
    Graph old = graph;
    Head head = next.head();
    cluster.trace(node + " loads revision " + head.revision());
    unannounced++;
    graph = next;
    node.bridge.onGraph(next);
    node.feedThread.execute(() -> {
      announce.accept(head);
      unannounced--;
    });
    old.close();
  }
}

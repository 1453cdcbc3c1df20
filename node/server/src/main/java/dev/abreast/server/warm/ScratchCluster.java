package dev.abreast.server.warm;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.abreast.graph.Applied;
import dev.abreast.graph.Block;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Outcome;
import dev.abreast.replication.Replication;
import dev.abreast.replication.feed.ClientLoad;
import dev.abreast.replication.feed.FeedStats;
import dev.abreast.replication.feed.NodeStatus;
import dev.abreast.replication.feed.Role;
import dev.abreast.replication.feed.Summary;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.voter.Voter;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A cluster in memory, with no log and no peers. Each batch is applied as a voter would, and then
 * to a second graph as a replica would. It has no voters to ask about or change.
 */
public final class ScratchCluster implements Replication {
  private static final String NAME = "warm-up";
  private static final GraphOptions HISTORY = new GraphOptions(1000, 16L << 20);

  private final Graph voter = new Graph(HISTORY);
  private final Graph replica = new Graph(HISTORY);
  private final Listener listener;
  private final Executor thread;
  private List<byte[]> commits = new ArrayList<>();
  private List<Consumer<Outcome>> answers = new ArrayList<>();

  /** Makes a cluster that applies commits on {@code thread}, which must run its tasks in turn. */
  public ScratchCluster(Listener listener, Executor thread) {
    this.listener = listener;
    this.thread = thread;
    listener.onGraph(replica);
  }

  @Override
  public synchronized void commit(byte[] commit, int lane, Consumer<Outcome> answer) {
    commits.add(commit);
    answers.add(answer);
    if (commits.size() == 1) {
      thread.execute(this::applyBatch);
    }
  }

  private void applyBatch() {
    List<byte[]> batch;
    List<Consumer<Outcome>> waiting;
    synchronized (this) {
      batch = commits;
      waiting = answers;
      commits = new ArrayList<>();
      answers = new ArrayList<>();
    }
    Applied applied = voter.apply(System.currentTimeMillis(), batch);
    Block block = applied.block();
    if (block != null) {
      replica.replay(block);
      listener.onBlock(block);
    }
    for (int i = 0; i < waiting.size(); i++) {
      waiting.get(i).accept(applied.outcomes().get(i));
    }
  }

  @Override
  public CompletableFuture<Long> confirm(long waitMillis) {
    return CompletableFuture.supplyAsync(voter::revision, thread);
  }

  /** The script's own commits keep coming. */
  @Override
  public void requestEmptyCommit() {}

  @Override
  public Graph graph() {
    return replica;
  }

  @Override
  public boolean hasGraph() {
    return true;
  }

  @Override
  public boolean verified() {
    return true;
  }

  @Override
  public long lagMillis() {
    return 0;
  }

  @Override
  public long silenceMillis() {
    return 0;
  }

  @Override
  public boolean ready() {
    return true;
  }

  @Override
  public @Nullable String waitingFor() {
    return null;
  }

  @Override
  public String clusterId() {
    return NAME;
  }

  @Override
  public long epoch() {
    return 1;
  }

  @Override
  public CompletableFuture<List<Address>> mustRestart() {
    return new CompletableFuture<>();
  }

  @Override
  public NodeStatus status() {
    return new NodeStatus(
        NAME, NAME, Role.REPLICA, true, replica.revision(), 0, 0, 0, new ClientLoad(0, 0, false));
  }

  @Override
  public List<String> hints() {
    return List.of(NAME);
  }

  @Override
  public List<Address> voters() {
    return List.of();
  }

  @Override
  public Voter.@Nullable Stats voterStats() {
    return null;
  }

  @Override
  public Summary summary() {
    throw hasNoPeers();
  }

  @Override
  public FeedStats stats() {
    throw hasNoPeers();
  }

  @Override
  public CompletableFuture<Void> addVoter(Address address) {
    throw hasNoPeers();
  }

  @Override
  public CompletableFuture<Void> removeVoter(Address address) {
    throw hasNoPeers();
  }

  private static UnsupportedOperationException hasNoPeers() {
    return new UnsupportedOperationException("a scratch cluster has no peers");
  }

  @Override
  public CompletableFuture<Void> retire() {
    return completedFuture(null);
  }

  /** No commit may come after this. */
  @Override
  public void close() {
    thread.execute(() -> {
      voter.close();
      replica.close();
    });
  }
}

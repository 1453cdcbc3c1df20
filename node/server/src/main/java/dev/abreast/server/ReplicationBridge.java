package dev.abreast.server;

import dev.abreast.graph.Block;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.Graph;
import dev.abreast.live.LiveEngine;
import dev.abreast.live.budget.Room;
import dev.abreast.live.console.Lane;
import dev.abreast.live.terms.ClusterLink;
import dev.abreast.live.terms.Host;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.live.terms.LiveStats;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.replication.Replication;
import dev.abreast.replication.feed.ClientLoad;
import dev.abreast.replication.feed.NameSet;
import dev.abreast.replication.voter.GuardViews;
import dev.abreast.server.port.PortCounters;
import dev.abreast.server.upgrade.UpgradeFile;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Joins replication and the live engine, neither of which knows the other. */
public final class ReplicationBridge implements Replication.Listener {
  private static final int TICKS_A_COUNT = 3;

  private final LiveOptions limits;
  private final PortCounters traffic;
  private final int cores;
  private final GuardRoom guardRoom = new GuardRoom(Runtime.getRuntime().maxMemory() / 16);
  private final UsageMeter usage = new UsageMeter();
  private boolean hasServed;
  private int ticks;
  private volatile NameSet watched = NameSet.NONE;
  private @Nullable Graph graph;
  private @Nullable UpgradeFile upgrade;
  private volatile @Nullable LiveEngine engine;
  private volatile @Nullable Lane guardLane;

  public ReplicationBridge(LiveOptions limits, PortCounters traffic) {
    this(limits, traffic, Runtime.getRuntime().availableProcessors());
  }

  public ReplicationBridge(LiveOptions limits, PortCounters traffic, int cores) {
    this.cores = cores;
    this.limits = limits;
    this.traffic = traffic;
  }

  /** Lays a file over the definitions of each graph. Call it before replication starts. */
  synchronized void upgradeWith(@Nullable UpgradeFile file) {
    upgrade = file;
  }

  /**
   * Makes the engine on the newest graph, which replication has given by the time it has started.
   *
   * @param guardThread one thread, for the views that keep the answers of long guards
   */
  public synchronized LiveEngine startEngine(
      Replication replication, Host host, Executor guardThread) {
    LiveEngine started =
        new LiveEngine(Objects.requireNonNull(graph), limits, host, new Link(replication));
    guardLane = started.lane(guardThread);
    engine = started;
    started.onRevision();
    return started;
  }

  /**
   * Drives the engine's timer, and notes how the node fares. Lag counts only once the node has been
   * ready. One thread calls it, once in {@link LiveEngine#TIMER_MILLIS}.
   */
  public void onTimer(Room.Effort effort, boolean isReady) {
    LiveEngine running = Objects.requireNonNull(engine);
    running.onTimer(effort);
    hasServed |= isReady && !traffic.isWarmingUp();
    usage.tick(
        effort,
        hasServed ? running.lagMillis() : 0,
        running.context.counters.slowedConnections.sum(),
        traffic.consoles());
    if (++ticks % TICKS_A_COUNT == 0) {
      // Only defined names count, which bounds what the nodes tell each other.
      Definitions defined = running.context.graph.definitions();
      watched =
          NameSet.of(
              running.context.watchedNames.all().stream()
                  .filter(name -> defined.find(name) != null));
    }
  }

  @Override
  public synchronized void onGraph(Graph replacement) {
    if (upgrade != null) {
      replacement.overlayDefinitions(upgrade::overlayOn);
    }
    graph = replacement;
    LiveEngine running = engine;
    if (running != null) {
      running.replaceGraph(replacement);
    }
  }

  @Override
  public void onBlock(Block block) {
    LiveEngine running = engine;
    if (running != null) {
      running.onRevision();
    }
  }

  @Override
  public @Nullable GuardViews openViews(byte[] commit) {
    Lane lane = guardLane;
    return lane == null ? null : new GuardConsole(lane, guardRoom, commit);
  }

  @Override
  public ClientLoad load() {
    LiveEngine running = engine;
    if (running == null) {
      return new ClientLoad(0, 0, true);
    }
    LiveStats stats = running.stats();
    boolean full =
        traffic.isFull()
            || traffic.isDraining()
            || traffic.isWarmingUp()
            || running.isFull()
            || stats.memoryBytes() >= limits.memoryBytes();
    return new ClientLoad(
        traffic.consoles(), (int) stats.groups(), full, cores, usage.latest(), watched);
  }

  @Override
  public long groupLagMillis() {
    LiveEngine running = engine;
    return running == null ? 0 : running.groupLagMillis();
  }

  private record Link(Replication replication) implements ClusterLink {
    @Override
    public String clusterId() {
      return Objects.requireNonNullElse(replication.clusterId(), "");
    }

    @Override
    public void confirm(long waitMillis, LongConsumer confirmed, Consumer<Failure> failed) {
      var _ =
          replication
              .confirm(waitMillis)
              .whenComplete((revision, problem) -> {
                if (problem == null) {
                  confirmed.accept(revision);
                } else {
                  failed.accept(
                      AbreastException.find(problem)
                          .orElseGet(() -> new Failure(ErrorCode.UNAVAILABLE, problem.toString())));
                }
              });
    }

    @Override
    public long lagMillis() {
      return replication.lagMillis();
    }

    @Override
    public long silenceMillis() {
      return replication.silenceMillis();
    }

    @Override
    public long clockMillis(long ownMillis) {
      return replication.clockMillis(ownMillis);
    }

    @Override
    public void requestEmptyCommit() {
      replication.requestEmptyCommit();
    }

    @Override
    public List<String> otherNodes() {
      return replication.hints();
    }
  }
}

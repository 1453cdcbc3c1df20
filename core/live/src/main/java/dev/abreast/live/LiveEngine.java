package dev.abreast.live;

import dev.abreast.cypher.ast.Block;
import dev.abreast.graph.Graph;
import dev.abreast.live.budget.Account;
import dev.abreast.live.budget.Room;
import dev.abreast.live.console.Lane;
import dev.abreast.live.console.Services;
import dev.abreast.live.context.Context;
import dev.abreast.live.cut.Arrears;
import dev.abreast.live.read.IndexBuilder;
import dev.abreast.live.read.Reads;
import dev.abreast.live.read.Waits;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.ClusterLink;
import dev.abreast.live.terms.Host;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.live.terms.LiveStats;
import dev.abreast.live.terms.ViewCost;
import dev.abreast.live.upkeep.Coordinator;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.view.plan.Plans;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** A node's live queries and reads. Any thread may call any method, and none blocks. */
public final class LiveEngine {
  /** How often {@link #onTimer} must be called. */
  public static final long TIMER_MILLIS = Host.TIMER_MILLIS;

  private static final long IN_TOUCH_MILLIS = 1000;

  public final Context context;
  private final Coordinator coordinator;
  public final Reads reads;
  private final Services services;
  private final List<Lane> lanes = new CopyOnWriteArrayList<>();

  public LiveEngine(Graph graph, LiveOptions options, Host host, ClusterLink cluster) {
    context = new Context(graph, options, host, cluster);
    var waits = new Waits(context);
    var indexes = new IndexBuilder(context);
    var arrears = new Arrears(context);
    coordinator =
        new Coordinator(context, waits, indexes, arrears, () -> lanes.forEach(Lane::askForArrears));
    reads = new Reads(context, waits, indexes);
    services = new Services(context, coordinator, reads, arrears);
  }

  /** Makes the lane of one socket thread, whose executor must queue tasks and run them in order. */
  public Lane lane(Executor thread) {
    var lane = new Lane(services, thread);
    lanes.add(lane);
    return lane;
  }

  /** Tells that the graph has a new revision. It costs at most the waking of one thread. */
  public void onRevision() {
    if (context.isBetweenGraphs()) {
      context.promoteSuccessor();
      coordinator.askForTurn();
    } else {
      coordinator.onRevision();
    }
  }

  /** Drives waits, heartbeats, notices of lag and time thresholds. */
  public void onTimer() {
    onTimer(Room.Effort.UNKNOWN);
  }

  /** The same, on a host that can tell how hard it works. */
  public void onTimer(Room.Effort effort) {
    services.room.tick(effort);
    context.areCoresCrowded = effort.isCrowded() && context.host.workerThreads() > 1;
    coordinator.onRevision();
    coordinator.tick();
    reads.tick();
    lanes.forEach(Lane::tick);
  }

  /**
   * Moves to another graph of the same history, which the node loaded from a checkpoint. Every
   * group is evaluated afresh and goes on. The old graph may be closed after this call. While the
   * new one is older, groups wait and reads are refused.
   */
  public void replaceGraph(Graph graph) {
    context.replaceGraph(graph);
    coordinator.askForTurn();
  }

  /**
   * Reads a group once.
   *
   * @param answer gets one {@link Response.Result} or {@link Response.Refused}, on any thread
   * @return what stops the read, when nobody waits for the answer any more
   */
  public Runnable read(
      Request.Query query, Caller caller, Account client, Consumer<Response> answer) {
    return reads.query(query, () -> caller, client, Runnable::run, answer)::end;
  }

  /** Lists the views that have done the most work. {@code answer} must return at once. */
  public void mostExpensive(int count, Consumer<ViewCost.Ranking> answer) {
    coordinator.mostExpensive(count, answer);
  }

  /** As {@link Coordinator#clearCaches}. */
  public void clearCaches() {
    coordinator.clearCaches();
  }

  /** Whether time alone can change a query's rows. */
  public static boolean readsClock(Block query) {
    return Plans.readsClock(query);
  }

  public LiveStats stats() {
    return context.counters.read(
        context.memory.bytes() + context.requests.bytes() + context.planner.cacheBytes());
  }

  /**
   * Sets who gets, for a sample of pushes and on any thread, the milliseconds from this node's
   * applying the oldest revision in a push until its writing that push.
   */
  public void observePushDelay(LongConsumer observer) {
    services.delayObserver = observer;
  }

  /** Whether it has so little room for groups that no client should be sent here. */
  public boolean isFull() {
    return context.counters.groups.get() >= context.options.maxGroups()
        || context.memory.isFull()
        || services.room.isFull();
  }

  /** Whether its cores have next to no time left, while it is in touch with the leader. */
  public boolean isOverworked() {
    return services.room.isSaturated() && context.cluster.silenceMillis() < IN_TOUCH_MILLIS;
  }

  /** How far most groups are behind this node's graph. */
  public long groupLagMillis() {
    return services.room.usualLagMillis(coordinator.stalledMillis());
  }

  /** How far the whole node is behind the cluster. */
  public long lagMillis() {
    return services.lagMillis();
  }
}

package dev.abreast.live;

import dev.abreast.cypher.ast.Block;
import dev.abreast.graph.Graph;
import dev.abreast.live.budget.Account;
import dev.abreast.live.console.Arrears;
import dev.abreast.live.read.IndexBuilder;
import dev.abreast.live.read.Reads;
import dev.abreast.live.read.Waits;
import dev.abreast.live.upkeep.Coordinator;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.view.plan.Plans;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A node's live queries and reads. Any thread may call any method, and none blocks. */
public final class LiveEngine {
  /** How often {@link #onTimer} must be called. */
  public static final long TIMER_MILLIS = 100;

  private static final long STALLED_MILLIS = 1000;

  public final Context context;
  public final Coordinator coordinator;
  public final Reads reads;
  public final Arrears arrears;
  private final List<Lane> lanes = new CopyOnWriteArrayList<>();
  private volatile LongConsumer delayObserver = _ -> {};

  public LiveEngine(Graph graph, LiveOptions options, Host host, ClusterLink cluster) {
    context = new Context(graph, options, host, cluster);
    var waits = new Waits(context);
    var indexes = new IndexBuilder(context);
    arrears = new Arrears(context);
    coordinator =
        new Coordinator(context, waits, indexes, arrears, () -> lanes.forEach(Lane::askForArrears));
    reads = new Reads(context, waits, indexes);
  }

  /** Makes the lane of one socket thread, whose executor must queue tasks and run them in order. */
  public Lane lane(Executor thread) {
    var lane = new Lane(this, thread);
    lanes.add(lane);
    return lane;
  }

  /** Tells that the graph has a new revision. It costs at most the waking of one thread. */
  public void onRevision() {
    context.promoteSuccessor();
    coordinator.askForTurn();
  }

  /** Drives waits, heartbeats, notices of lag and time thresholds. */
  public void onTimer() {
    coordinator.tick();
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
    delayObserver = observer;
  }

  void observeDelay(long millis) {
    delayObserver.accept(millis);
  }

  /** How far the whole node is behind the cluster. */
  public long lagMillis() {
    return Math.max(context.cluster.lagMillis(), coordinator.stalledMillis());
  }

  @Nullable Failure reasonToRefuseGroups(Account client) {
    int groups = context.counters.groups.get();
    if (context.isCutOff()) {
      return Refusals.unavailable();
    } else if (groups >= context.options.maxGroups()) {
      return Refusals.overloaded("this node serves its limit of " + groups + " groups");
    } else if (context.memory.isFull()) {
      return Refusals.outOfMemory();
    } else if (coordinator.stalledMillis() > STALLED_MILLIS
        || context.counters.groupsBehind.areTooManyFor(client, groups)) {
      return Refusals.overloaded("this node cannot keep the groups that it has fresh");
    }
    return null;
  }
}

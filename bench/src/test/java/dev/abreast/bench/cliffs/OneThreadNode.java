package dev.abreast.bench.cliffs;

import dev.abreast.graph.Graph;
import dev.abreast.live.LiveEngine;
import dev.abreast.live.console.Console;
import dev.abreast.live.console.Lane;
import dev.abreast.live.console.Outlet;
import dev.abreast.live.terms.Caller;
import dev.abreast.live.terms.ClusterLink;
import dev.abreast.live.terms.Host;
import dev.abreast.live.terms.LiveOptions;
import dev.abreast.live.terms.LiveStats;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Request;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The whole live engine on the caller's thread, with a clock that moves only when told. This is the
 * one class here that knows the engine.
 */
final class OneThreadNode implements ClusterLink, AutoCloseable {
  /** Where the workloads' clocks start. */
  static final long START_MILLIS = 1_799_000_000_000L;

  private final Graph graph;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private final LiveEngine engine;
  private final Lane lane;
  private long nowMillis;
  private long lastTickMillis;
  private boolean wantsEmptyCommit;

  OneThreadNode(Graph graph) {
    this.graph = graph;
    Executor thread = tasks::add;
    var host =
        new Host(thread, thread, 1, thread, 1, () -> nowMillis, () -> START_MILLIS + nowMillis);
    engine =
        new LiveEngine(graph, LiveOptions.forHeap(Runtime.getRuntime().maxMemory()), host, this);
    lane = engine.lane(thread);
  }

  /** Opens a connection, and returns what takes its requests. */
  Consumer<Request> connect(Caller caller, Consumer<byte[]> messages) {
    Console console =
        lane.open(
            new Outlet() {
              @Override
              public boolean isWritable() {
                return true;
              }

              @Override
              public void send(byte[] bytes, int offset, int length) {
                messages.accept(Arrays.copyOfRange(bytes, offset, offset + length));
              }

              @Override
              public void flush() {}
            });
    console.setCaller(caller);
    return request -> lane.execute(() -> console.handle(request));
  }

  /** Applies a commit, and runs nothing of the engine. */
  void apply(Commit commit) {
    if (graph.apply(START_MILLIS + nowMillis, commit) instanceof Committed) {
      engine.onRevision();
    }
  }

  void setClock(long millis) {
    nowMillis = Math.max(nowMillis, millis);
    if (nowMillis - lastTickMillis >= LiveEngine.TIMER_MILLIS) {
      lastTickMillis = nowMillis;
      engine.onTimer();
    }
  }

  /** Runs the engine until it rests, and returns false if it was given up on first. */
  boolean settle(BooleanSupplier givesUp) {
    for (int ran = 1; !tasks.isEmpty(); ran++) {
      tasks.remove().run();
      if (tasks.isEmpty() && wantsEmptyCommit) {
        wantsEmptyCommit = false;
        apply(Commit.of());
      }
      if (ran % 64 == 0 && givesUp.getAsBoolean()) {
        return false;
      }
    }
    return true;
  }

  LiveStats stats() {
    return engine.stats();
  }

  @Override
  public String clusterId() {
    return "replay";
  }

  @Override
  public void confirm(long waitMillis, LongConsumer confirmed, Consumer<Failure> failed) {
    tasks.add(() -> confirmed.accept(graph.revision()));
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
  public void requestEmptyCommit() {
    wantsEmptyCommit = true;
  }

  @Override
  public void close() {
    graph.close();
  }
}

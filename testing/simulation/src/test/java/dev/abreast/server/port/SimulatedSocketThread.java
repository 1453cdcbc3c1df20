package dev.abreast.server.port;

import dev.abreast.live.console.Lane;
import dev.abreast.replication.feed.SimNetwork;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * A socket thread with the simulation's clocks. It is in this package to reach the real session.
 */
public final class SimulatedSocketThread implements SessionThread {
  final Backend backend;
  final IdleTimers timers;

  private final SimNetwork.Program process;
  private final Executor thread;
  private final LongSupplier unixMillis;
  private final Lane lane;
  private final NodeLagNotifier lagNotifier;
  private final Rebalancer rebalancer;

  public SimulatedSocketThread(
      Backend backend, SimNetwork.Program process, Executor thread, LongSupplier unixMillis) {
    this.backend = backend;
    this.process = process;
    this.thread = thread;
    this.unixMillis = unixMillis;
    lane = backend.engine().lane(thread);
    lagNotifier =
        new NodeLagNotifier(
            backend.engine()::lagMillis, backend.engine()::isOverworked, process::nanoTime);
    rebalancer = new Rebalancer(backend::outflow, process::nanoTime, process.random());
    timers = new IdleTimers(this, backend.replication()::epoch);
  }

  @Override
  public void execute(Runnable task) {
    thread.execute(task);
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    process.schedule(delayNanos, () -> execute(task));
  }

  @Override
  public Lane lane() {
    return lane;
  }

  @Override
  public Rebalancer rebalancer() {
    return rebalancer;
  }

  @Override
  public NodeLagNotifier lagNotifier() {
    return lagNotifier;
  }

  @Override
  public long nanoTime() {
    return process.nanoTime();
  }

  @Override
  public long unixMillis() {
    return unixMillis.getAsLong();
  }

  RandomGenerator random() {
    return process.random();
  }
}

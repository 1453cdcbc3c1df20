package dev.abreast.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.abreast.replication.feed.SimNetwork;
import dev.abreast.replication.peer.Address;
import dev.abreast.server.port.SimulatedSocket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;

/** Makes faults, as the seed decides. Each undoes itself within {@link #LONGEST_MILLIS}. */
final class FaultInjector {
  static final int LONGEST_MILLIS = 8_000;

  private enum Fault {
    CRASH,
    RETIRE,
    PAUSE,
    CUT_FROM_PEERS,
    CUT_FROM_CLIENTS,
    CUT_FROM_VOTERS,
    STALL_APPLIER,
    RELOAD_GRAPH,
    STALL_THREAD,
    SLOW_THREAD,
    STALL_SOCKET,
    SLOW_SOCKET,
    RESET_SOCKETS,
    PAUSE_CLIENT
  }

  private final Cluster cluster;
  private final Random random;
  private final Map<Address, Disk> oldDisks = new HashMap<>();

  /** Each run has its own mix, so that no kind of fault always hides another. */
  private final List<Fault> mix;

  FaultInjector(Cluster cluster) {
    this.cluster = cluster;
    random = cluster.network.random;
    mix = Stream.generate(() -> any(List.of(Fault.values()))).limit(random.nextInt(2, 16)).toList();
  }

  void strike() {
    Fault fault = any(mix);
    SimulatedNode node = victim();
    int millis = random.nextInt(random.nextBoolean() ? 1_000 : LONGEST_MILLIS);
    cluster.trace(fault + " " + node + " for " + millis + " ms");
    switch (fault) {
      case CRASH -> crash(node, millis);
      case RETIRE -> {
        node.feedThread.execute(node.feed::retire);
        cluster.after(millis / 4, () -> crash(node, millis / 2));
      }
      case PAUSE -> {
        node.pause();
        cluster.after(millis, node::resume);
      }
      case CUT_FROM_PEERS -> cut(List.of(node.address, any(cluster.nodes).address), millis);
      case CUT_FROM_CLIENTS -> cut(List.of(node.port.address), millis);
      case CUT_FROM_VOTERS -> {
        cluster.raft.exclude(node.address);
        cluster.after(millis, () -> cluster.raft.exclude(null));
      }
      case STALL_APPLIER -> node.applier.thread.stall(millis);

      case RELOAD_GRAPH -> {
        any(node.pools()).stall(random.nextInt(1_000));
        cluster.after(random.nextInt(1_000), () -> node.applier.reload(millis / 4));
      }
      case STALL_THREAD -> any(node.pools()).stall(millis);
      case SLOW_THREAD -> {
        Pool pool = any(node.pools());
        pool.taskNanos = MILLISECONDS.toNanos(1L << random.nextInt(7));
        cluster.after(millis, () -> pool.taskNanos = Pool.USUAL_TASK_NANOS);
      }
      case STALL_SOCKET -> node.sockets.forEach(it -> it.stall(random.nextInt(1 + millis)));
      case SLOW_SOCKET -> {
        for (SimulatedSocket connection : node.sockets) {
          connection.throttle(1L << random.nextInt(8));
          cluster.after(millis, () -> connection.throttle(0));
        }
      }
      case RESET_SOCKETS -> node.sockets.forEach(SimulatedSocket::reset);
      case PAUSE_CLIENT -> {
        SimNetwork.Program client = any(cluster.users).machine.process;
        client.pause();
        cluster.after(millis, client::resume);
      }
    }
  }

  /** Half of the time, a node that has clients. */
  private SimulatedNode victim() {
    List<SimulatedNode> busy =
        cluster.nodes.stream().filter(node -> !node.sockets.isEmpty()).toList();
    return any(busy.isEmpty() || random.nextBoolean() ? cluster.nodes : busy);
  }

  /** The node comes back with its disk as it was, as it was at an earlier crash, or empty. */
  private void crash(SimulatedNode node, int downMillis) {
    Disk current = node.kill();
    Disk disk = any(List.of(current, oldDisks.getOrDefault(node.address, current), Disk.EMPTY));
    oldDisks.put(node.address, current);
    cluster.after(downMillis, () -> cluster.restart(node, disk));
  }

  private void cut(List<Address> island, int millis) {
    cluster.network.partition(Set.copyOf(island), random.nextBoolean());
    cluster.after(millis, cluster.network::heal);
  }

  private <T> T any(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}

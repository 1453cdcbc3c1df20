package dev.abreast.faults.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * TCP proxies between every two nodes, which can hold back or slow what one sends to the other.
 *
 * <p>A proxy has to know who dials it. So all nodes advertise the host {@link #HOST}, and each
 * node's JVM resolves that name to a loopback address of its own, on which the proxies listen at
 * the other nodes' ports. Clients connect directly.
 *
 * <p>Each node has two such addresses. The name means one of them, where each port leads to its own
 * node. At the other, it leads to whichever node has taken over that node's former address.
 *
 * <p>A cut behaves like lost packets: bytes and closes wait, and arrive late once it heals.
 */
final class Network implements AutoCloseable {
  static final String HOST = "peers.test";

  private record Direction(int from, int to) {}

  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Socket> diallers = ConcurrentHashMap.newKeySet();
  private final Set<Direction> cuts = new HashSet<>();
  private final Set<Integer> firewalled = new HashSet<>();
  private final Map<Direction, BadLink> badLinks = new ConcurrentHashMap<>();
  private final ClusterOptions options;

  /** The third byte of the addresses that lead to the right nodes: 1 or 2. */
  private int subnet = 1;

  /** For each node, the one that has its former address. */
  private Map<Integer, Integer> heirs = Map.of();

  Network(ClusterOptions options) throws IOException {
    this.options = options;
    listen();
  }

  /** What {@link #HOST} should mean to one node. */
  synchronized String address(int node) {
    return "127.0." + subnet + "." + (node + 1);
  }

  /**
   * Gives every node a new address. The former one of each then leads to the next in this ring of
   * all the nodes. Connections that are open stay as they are.
   */
  synchronized void passAddressesOn(List<Integer> ring) throws IOException {
    boolean isFirstMove = heirs.isEmpty();
    heirs = new HashMap<>();
    for (int i = 0; i < ring.size(); i++) {
      heirs.put(ring.get(i), ring.get((i + 1) % ring.size()));
    }
    subnet = 3 - subnet;
    if (isFirstMove) {
      listen();
    }
  }

  private synchronized int holder(int dialledSubnet, int wanted) {
    return dialledSubnet == subnet ? wanted : heirs.getOrDefault(wanted, wanted);
  }

  private synchronized void listen() throws IOException {
    for (int to = 0; to < options.size(); to++) {
      for (int from = 0; from < options.size(); from++) {
        route(subnet, new Direction(from, to), 1);
        route(subnet, new Direction(from, to), 2);
      }
    }
  }

  /** Carries what one node dials at the port that lies {@code offset} above another's first. */
  private void route(int dialledSubnet, Direction wanted, int offset) throws IOException {
    var listener =
        new ServerSocket(
            options.port(wanted.to()) + offset, 128, InetAddress.getByName(address(wanted.from())));
    listeners.add(listener);
    start(() -> accept(listener, dialledSubnet, wanted, offset));
  }

  /** Holds back all that {@code from} sends to {@code to}, whichever of them dialled. */
  synchronized void cut(int from, int to) {
    cuts.add(new Direction(from, to));
  }

  /** Holds back both directions of each connection that was dialled to this node, and no others. */
  synchronized void cutDialsTo(int node) {
    firewalled.add(node);
  }

  /** Makes all that {@code from} sends to {@code to} pass this link, which others may share. */
  void degrade(int from, int to, BadLink link) {
    badLinks.put(new Direction(from, to), link);
  }

  synchronized void heal() {
    cuts.clear();
    firewalled.clear();
    badLinks.clear();
    notifyAll();
  }

  /** Breaks every connection between nodes, and loses what was on its way. */
  void reset() throws IOException {
    for (Socket dialler : diallers) {
      dialler.close();
    }
  }

  private void accept(ServerSocket listener, int dialledSubnet, Direction wanted, int offset) {
    try {
      while (true) {
        Socket dialler = listener.accept();
        int to = holder(dialledSubnet, wanted.to());
        start(() -> carry(dialler, new Direction(wanted.from(), to), options.port(to) + offset));
      }
    } catch (IOException closed) {
      // The run is over.
    }
  }

  private void carry(Socket dialler, Direction out, int port) {
    diallers.add(dialler);
    try (dialler;
        var target = new Socket()) {
      awaitOpen(out, out.to());
      target.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      Thread back =
          start(() -> pump(target, dialler, new Direction(out.to(), out.from()), out.to()));
      pump(dialler, target, out, out.to());
      back.join();
    } catch (IOException | InterruptedException down) {
      // The dialler sees its connection close, as it should when the target is down.
    } finally {
      diallers.remove(dialler);
    }
  }

  private void pump(Socket source, Socket sink, Direction direction, int dialled) {
    try (sink) {
      sink.setTcpNoDelay(true);
      var buffer = new byte[1 << 16];
      while (true) {
        int length = read(source, buffer);
        awaitOpen(direction, dialled);
        if (length < 0) {
          return;
        }
        BadLink link = badLinks.get(direction);
        if (link != null) {
          Thread.sleep(link.delay(length));
        }
        sink.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException | InterruptedException gone) {
      // Closing the sink ends the opposite pump too.
    }
  }

  /** A reset reads as an end, so that it also waits for the cut to heal. */
  private static int read(Socket source, byte[] buffer) {
    try {
      return source.getInputStream().read(buffer);
    } catch (IOException reset) {
      return -1;
    }
  }

  private synchronized void awaitOpen(Direction direction, int dialled)
      throws InterruptedException {
    while (cuts.contains(direction) || firewalled.contains(dialled)) {
      wait();
    }
  }

  private static Thread start(Runnable task) {
    return Thread.ofPlatform().name("proxy").daemon().start(task);
  }

  @Override
  public void close() throws IOException {
    heal();
    for (ServerSocket listener : listeners) {
      listener.close();
    }
  }
}

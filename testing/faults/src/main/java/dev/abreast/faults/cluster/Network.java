package dev.abreast.faults.cluster;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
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
 * <p>A cut behaves like lost packets: bytes and closes wait, and arrive late once it heals.
 */
final class Network implements AutoCloseable {
  static final String HOST = "peers.test";

  private record Direction(int from, int to) {}

  private final List<ServerSocket> listeners = new ArrayList<>();
  private final Set<Socket> diallers = ConcurrentHashMap.newKeySet();
  private final Set<Direction> cuts = new HashSet<>();
  private final Map<Direction, BadLink> badLinks = new ConcurrentHashMap<>();

  /** What {@link #HOST} means to one node. */
  static String address(int node) {
    return "127.0.1." + (node + 1);
  }

  /** Carries what {@code from} dials at this port to the node {@code to}, which listens on it. */
  void route(int from, int to, int port) throws IOException {
    var listener = new ServerSocket(port, 128, InetAddress.getByName(address(from)));
    listeners.add(listener);
    start(() -> accept(listener, new Direction(from, to), port));
  }

  /** Holds back all that {@code from} sends to {@code to}, whichever of them dialled. */
  synchronized void cut(int from, int to) {
    cuts.add(new Direction(from, to));
  }

  /** Makes all that {@code from} sends to {@code to} pass this link, which others may share. */
  void degrade(int from, int to, BadLink link) {
    badLinks.put(new Direction(from, to), link);
  }

  synchronized void heal() {
    cuts.clear();
    badLinks.clear();
    notifyAll();
  }

  /** Breaks every connection between nodes, and loses what was on its way. */
  void reset() throws IOException {
    for (Socket dialler : diallers) {
      dialler.close();
    }
  }

  private void accept(ServerSocket listener, Direction out, int port) {
    try {
      while (true) {
        Socket dialler = listener.accept();
        start(() -> carry(dialler, out, port));
      }
    } catch (IOException closed) {
      // The run is over.
    }
  }

  private void carry(Socket dialler, Direction out, int port) {
    diallers.add(dialler);
    try (dialler;
        var target = new Socket()) {
      awaitOpen(out);
      target.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      Thread back = start(() -> pump(target, dialler, new Direction(out.to(), out.from())));
      pump(dialler, target, out);
      back.join();
    } catch (IOException | InterruptedException down) {
      // The dialler sees its connection close, as it should when the target is down.
    } finally {
      diallers.remove(dialler);
    }
  }

  private void pump(Socket source, Socket sink, Direction direction) {
    try (sink) {
      sink.setTcpNoDelay(true);
      var buffer = new byte[1 << 16];
      while (true) {
        int length = read(source, buffer);
        awaitOpen(direction);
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

  private synchronized void awaitOpen(Direction direction) throws InterruptedException {
    while (cuts.contains(direction)) {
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

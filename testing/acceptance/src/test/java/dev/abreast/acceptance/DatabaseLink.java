package dev.abreast.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;

/** A network between a follower and its database, which can stall or forget a connection. */
final class DatabaseLink implements AutoCloseable {
  private record Pair(Socket client, Socket server) {}

  final String url;
  private final ServerSocket listener;
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final List<Pair> streams = new CopyOnWriteArrayList<>();
  private final List<Pair> forgotten = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Boolean> stalled = new CompletableFuture<>();
  private final CompletableFuture<Boolean> resumed = new CompletableFuture<>();
  private final Map<Pair, Integer> requests = new ConcurrentHashMap<>();
  private final String stallAt;

  /**
   * @param stallAt the first connection to carry this text stalls just before it
   */
  DatabaseLink(Database database, int port, String stallAt) throws IOException {
    this.stallAt = stallAt;
    InetAddress loopback = InetAddress.getLoopbackAddress();
    int target = URI.create(database.url).getPort();
    url = database.url.replace(":" + target, ":" + port);
    listener = new ServerSocket(port, 0, loopback);
    Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Pair pair = new Pair(listener.accept(), new Socket(loopback, target));
          sockets.addAll(List.of(pair.client(), pair.server()));
          Thread.startVirtualThread(() -> pass(pair, pair.client(), pair.server()));
          Thread.startVirtualThread(() -> pass(pair, pair.server(), pair.client()));
        }
      } catch (IOException _) {
        // The test has ended.
      }
    });
  }

  void awaitStall() throws Exception {
    Shell.await(stalled::isDone);
  }

  int mostRequestsOnAConnection() {
    return Collections.max(requests.values());
  }

  void resume() {
    resumed.complete(true);
  }

  /** Ends the replication streams at the server, and tells the follower nothing. */
  void forgetStreams() throws IOException {
    for (Pair pair : streams) {
      forgotten.add(pair);
      pair.server().close();
    }
  }

  private void pass(Pair pair, Socket from, Socket to) {
    byte[] bytes = new byte[1 << 16];
    try {
      try {
        for (int count; (count = from.getInputStream().read(bytes)) > 0; ) {
          String text = new String(bytes, 0, count, ISO_8859_1);
          if (from.equals(pair.client())) {
            requests.merge(pair, 1, Integer::sum);
          }
          if (text.contains("START_REPLICATION")) {
            streams.add(pair);
          }
          int first =
              text.contains(stallAt) && stalled.complete(true) ? text.indexOf(stallAt) : count;
          to.getOutputStream().write(bytes, 0, first);
          if (first < count) {
            resumed.join();
            to.getOutputStream().write(bytes, first, count - first);
          }
        }
      } finally {
        if (!forgotten.contains(pair)) {
          to.close();
        }
      }
    } catch (IOException _) {
      // One end has gone.
    }
  }

  @Override
  public void close() throws IOException {
    resume();
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}

package dev.abreast.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.http.HttpClient;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One process for each node of a cluster on loopback, under one folder. Safe for any thread. */
final class LocalCluster implements AutoCloseable {
  static final int PORTS_PER_NODE = 3;
  private static final Duration POLL = Duration.ofMillis(50);
  private static final int POLLS_BEFORE_NOTICE = 400;
  private static final Duration STOPPING = Duration.ofSeconds(20);

  /** How many nodes there are, and the first one's port. */
  record Layout(int voters, int replicas, int port) {
    Layout {
      if (voters < 1 || replicas < 0) {
        throw new IllegalArgumentException("--voters must be 1 or more, and --replicas 0 or more");
      }
      if (port < 1 || port + ((long) voters + replicas) * PORTS_PER_NODE > 65_536) {
        throw new IllegalArgumentException("--port " + port + " leaves no room for 3 ports a node");
      }
    }

    int ports() {
      return (voters + replicas) * PORTS_PER_NODE;
    }

    String role(int node) {
      return node < voters ? "voter" : "replica";
    }

    String address(int node) {
      return "127.0.0.1:" + (port + node * PORTS_PER_NODE);
    }
  }

  private final FileChannel lock;
  private final List<NodeProcess> nodes = new ArrayList<>();
  private final HttpClient http;
  private boolean closed;

  /** Claims the folder and plans the nodes. {@code nodeOptions} go on every node's command line. */
  LocalCluster(Path folder, Layout layout, List<String> nodeOptions) throws IOException {
    Path home = Files.createDirectories(folder).toRealPath();
    lock = FileChannel.open(home.resolve("cluster.lock"), CREATE, WRITE);
    if (lock.tryLock() == null) {
      lock.close();
      throw new IOException(home + " is in use by a cluster that is running");
    }
    // It asks only its own children whether they are ready, and sends them nothing.
    http =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(
                ConnectionOptions.trusting(
                    SslContextBuilder.forClient()
                        .trustManager(InsecureTrustManagerFactory.INSTANCE)))
            .build();
    String voters =
        IntStream.range(0, layout.voters()).mapToObj(layout::address).collect(joining(","));
    String scheme =
        nodeOptions.stream().anyMatch(option -> option.startsWith("--tls-cert"))
            ? "https://"
            : "http://";
    for (int i = 0; i < layout.voters() + layout.replicas(); i++) {
      String name = layout.role(i) + "-" + (i < layout.voters() ? i + 1 : i + 1 - layout.voters());
      String launcher = System.getProperty("abreast.launcher");
      var node = new NodeProcess(launcher, home, name, scheme + layout.address(i), http);
      node.command().addAll(List.of("--voters", voters));
      node.command().addAll(nodeOptions);
      nodes.add(node);
    }
  }

  List<NodeProcess> nodes() {
    return List.copyOf(nodes);
  }

  /** Starts every node, and waits until all are ready. Check the {@link Ports} first. */
  void start() throws IOException, InterruptedException {
    for (NodeProcess node : nodes) {
      launch(node);
    }
    for (NodeProcess node : nodes) {
      for (int polls = 1; node.get("/readyz").isEmpty(); polls++) {
        requireAllRunning();
        if (polls == POLLS_BEFORE_NOTICE) {
          System.err.printf("Still waiting for %s; %s says why.%n", node.name, node.log);
        }
        Thread.sleep(POLL);
      }
    }
    // Another program may have answered on a port that one of our nodes failed to bind.
    requireAllRunning();
  }

  /** Starts a node that isn't running. Its output is appended to its log. */
  synchronized void launch(NodeProcess node) throws IOException {
    if (closed) {
      throw new IOException("the cluster is stopping");
    }
    node.start();
  }

  private void requireAllRunning() throws IOException {
    for (NodeProcess node : nodes) {
      if (node.process() == null) {
        List<String> log = Files.readAllLines(node.log);
        throw new IOException(
            "%s stopped before it was ready: %s (see %s)"
                .formatted(node.name, log.isEmpty() ? "no output" : log.getLast(), node.log));
      }
    }
  }

  /** Stops the nodes that this object started, and waits for them. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    NodeProcess.terminate(nodes, STOPPING);
    http.shutdownNow();
    lock.close();
  }
}

package dev.abreast.cli;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** One process for each node of a cluster on loopback, under one folder. Safe for any thread. */
final class LocalCluster implements AutoCloseable {
  static final int PORTS_PER_NODE = 3;
  private static final Duration POLL = Duration.ofMillis(50);
  private static final int POLLS_BEFORE_NOTICE = 400;
  private static final long STOP_SECONDS = 20;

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

    String address(int node) {
      return "127.0.0.1:" + (port + node * PORTS_PER_NODE);
    }
  }

  /** A node, whether or not it runs. */
  record Node(String name, String role, String url, Path data, List<String> command) {
    Path log() {
      return data.resolveSibling(name + ".log");
    }
  }

  private final FileChannel lock;
  private final List<Node> nodes = new ArrayList<>();
  private final Map<Node, Process> processes = new ConcurrentHashMap<>();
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
                Connection.trusting(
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
      boolean votes = i < layout.voters();
      String role = votes ? "voter" : "replica";
      String name = role + "-" + (votes ? i + 1 : i + 1 - layout.voters());
      Path data = home.resolve(name);
      List<String> command =
          new ArrayList<>(List.of(System.getProperty("abreast.launcher"), "node"));
      command.addAll(List.of("--name", name, "--data", data.toString()));
      command.addAll(List.of("--listen", layout.address(i), "--voters", voters));
      command.addAll(nodeOptions);
      nodes.add(new Node(name, role, scheme + layout.address(i), data, List.copyOf(command)));
    }
  }

  List<Node> nodes() {
    return List.copyOf(nodes);
  }

  /** Starts every node, and waits until all are ready. Check the {@link Ports} first. */
  void start() throws IOException, InterruptedException {
    for (Node node : nodes) {
      launch(node);
    }
    for (Node node : nodes) {
      for (int polls = 1; get(node, "/readyz").isEmpty(); polls++) {
        requireAllRunning();
        if (polls == POLLS_BEFORE_NOTICE) {
          System.err.printf("Still waiting for %s; %s says why.%n", node.name(), node.log());
        }
        Thread.sleep(POLL);
      }
    }
    // Another program may have answered on a port that one of our nodes failed to bind.
    requireAllRunning();
  }

  /** Starts a node that isn't running. Its output is appended to its log. */
  synchronized void launch(Node node) throws IOException {
    if (closed) {
      throw new IOException("the cluster is stopping");
    }
    processes.put(
        node,
        new ProcessBuilder(node.command())
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(node.log().toFile()))
            .start());
  }

  /** The process that was last started for a node. */
  Process process(Node node) {
    Process process = processes.get(node);
    if (process == null) {
      throw new IllegalStateException(node.name() + " was never started");
    }
    return process;
  }

  private void requireAllRunning() throws IOException {
    for (Node node : nodes) {
      if (!process(node).isAlive()) {
        List<String> log = Files.readAllLines(node.log());
        throw new IOException(
            "%s stopped before it was ready: %s (see %s)"
                .formatted(node.name(), log.isEmpty() ? "no output" : log.getLast(), node.log()));
      }
    }
  }

  /** The body of a node's answer, if it listens and answers 200. */
  Optional<byte[]> get(Node node, String path) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(node.url() + path))
            .timeout(Duration.ofSeconds(2))
            .build();
    return http.sendAsync(request, BodyHandlers.ofByteArray())
        .handle((answer, _) ->
            Optional.ofNullable(answer).filter(a -> a.statusCode() == 200).map(HttpResponse::body))
        .join();
  }

  /** Stops the nodes that this object started, and waits for them. */
  @Override
  public synchronized void close() throws IOException {
    closed = true;
    processes.values().forEach(Process::destroy);
    for (Process process : processes.values()) {
      process
          .onExit()
          .completeOnTimeout(process, STOP_SECONDS, TimeUnit.SECONDS)
          .join()
          .destroyForcibly();
    }
    http.shutdownNow();
    lock.close();
  }
}

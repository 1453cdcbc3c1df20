package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.abreast.model.AbreastException;
import dev.abreast.server.Status;
import dev.abreast.server.access.AccessCheck;
import dev.abreast.server.page.PageFiles;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executors;

/** Serves the demo's page, and lets it see the nodes and kill one. */
final class ControlRoom implements AutoCloseable {
  private static final Duration DOWNTIME = Duration.ofSeconds(4);
  private static final String TEXT = "text/plain; charset=utf-8";

  private record NodeCard(String name, String url, String role, boolean ready, long revision) {}

  private final HttpServer server;
  private final LocalCluster cluster;
  private final AccessCheck gate = new AccessCheck(null, Set.of());

  ControlRoom(int port, LocalCluster cluster) throws IOException {
    this.cluster = cluster;
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 0, "/", this::answer);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void answer(HttpExchange exchange) throws IOException {
    try (exchange) {
      try {
        gate.requireLocal(
            exchange.getRequestHeaders().getFirst("Host"),
            exchange.getRequestHeaders().getFirst("Origin"));
      } catch (AbreastException refused) {
        send(exchange, 403, TEXT, "Open the control room at its own address.".getBytes(UTF_8));
        return;
      }
      String path = exchange.getRequestURI().getPath();
      switch (exchange.getRequestMethod() + " " + path) {
        case "GET /" -> sendFile(exchange, "/index.html");
        case "GET /nodes" ->
            send(exchange, 200, "application/json", Json.MAPPER.writeValueAsBytes(cards()));
        case "POST /kill" ->
            send(exchange, 200, TEXT, kill(exchange.getRequestURI().getQuery()).getBytes(UTF_8));
        default -> sendFile(exchange, path);
      }
    }
  }

  private List<NodeCard> cards() {
    return cluster.nodes().stream().map(this::card).toList();
  }

  private NodeCard card(NodeProcess node) {
    return node.get("/v1/status")
        .map(json -> Status.JSON.readValue(json, Status.class))
        .map(status ->
            new NodeCard(node.name, node.url, status.role(), status.ready(), status.revision()))
        .orElseGet(() ->
            new NodeCard(
                node.name, node.url, node.process() != null ? "starting" : "down", false, 0));
  }

  /** One node at a time, or the cluster would have no majority. */
  private synchronized String kill(String nameOrRole) {
    List<NodeCard> cards = cards();
    int victim =
        cards.stream()
            .map(card -> card.name().equals(nameOrRole) || card.role().equals(nameOrRole))
            .toList()
            .indexOf(true);
    if (victim < 0 || !cards.stream().allMatch(NodeCard::ready)) {
      return "Wait until every node is back.";
    }
    NodeProcess node = cluster.nodes().get(victim);
    NodeProcess.kill(List.of(node));
    Thread.startVirtualThread(() -> {
      try {
        Thread.sleep(DOWNTIME);
        cluster.launch(node);
      } catch (IOException | InterruptedException e) {
        System.err.println("abreast: " + node.name + " was not restarted: " + e.getMessage());
      }
    });
    return "Killed %s with SIGKILL. It restarts in %d s."
        .formatted(node.name, DOWNTIME.toSeconds());
  }

  private static void sendFile(HttpExchange exchange, String path) throws IOException {
    Optional<PageFiles.File> file =
        PageFiles.read(path.startsWith(PageFiles.FOLDER) ? path : "/control-room" + path);
    if (file.isEmpty()) {
      send(exchange, 404, TEXT, "No such page.".getBytes(UTF_8));
    } else {
      send(exchange, 200, file.get().contentType(), file.get().bytes());
    }
  }

  private static void send(HttpExchange exchange, int status, String type, byte[] body)
      throws IOException {
    exchange.getResponseHeaders().set("Content-Type", type);
    exchange.getResponseHeaders().set("Cache-Control", "no-store");
    exchange
        .getResponseHeaders()
        .set(
            "Content-Security-Policy",
            "default-src 'self'; connect-src 'self' ws://127.0.0.1:*; frame-ancestors 'none'");
    exchange.sendResponseHeaders(status, body.length);
    exchange.getResponseBody().write(body);
  }
}

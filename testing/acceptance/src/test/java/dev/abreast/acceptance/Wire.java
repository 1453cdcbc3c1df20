package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** The protocol with no client library: JSON text over one WebSocket, or over HTTP. */
final class Wire implements WebSocket.Listener, AutoCloseable {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private final BlockingQueue<JsonNode> received = new LinkedBlockingQueue<>();
  private final StringBuilder partial = new StringBuilder();
  private final WebSocket socket;

  /** Opens a WebSocket. {@code headers} are names and values in turn. */
  Wire(int port, String... headers) {
    WebSocket.Builder builder = HTTP.newWebSocketBuilder();
    for (int i = 0; i < headers.length; i += 2) {
      builder.header(headers[i], headers[i + 1]);
    }
    socket = builder.buildAsync(URI.create("ws://127.0.0.1:" + port + "/v1/ws"), this).join();
  }

  /** A GET if {@code body} is null, else a POST. */
  static HttpResponse<String> http(int port, String path, String body, String... headers)
      throws IOException, InterruptedException {
    return http(Shell.address(port), path, body, headers);
  }

  static HttpResponse<String> http(String address, String path, String body, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + address + path));
    if (body != null) {
      request.POST(BodyPublishers.ofString(body));
    }
    return HTTP.send(
        (headers.length == 0 ? request : request.headers(headers)).build(),
        BodyHandlers.ofString());
  }

  /** The status with which {@code /readyz} answers this method. */
  static int probe(int port, String method) throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + "/readyz"))
            .method(method, BodyPublishers.noBody())
            .build();
    return HTTP.send(request, BodyHandlers.discarding()).statusCode();
  }

  static JsonNode json(String text) {
    return JsonMapper.shared().readTree(text);
  }

  Wire send(String message) {
    socket.sendText(message, true).join();
    return this;
  }

  /**
   * The next message with this op. Only {@code alive}, news of lag and empty deltas may come before
   * it.
   */
  JsonNode expect(String op) throws InterruptedException {
    JsonNode message = next(m -> m.path("op").asString().equals(op) || !isFiller(m));
    assertThat(message.path("op").asString()).as(message.toString()).isEqualTo(op);
    return message;
  }

  /** Skips to the first message that fits. The socket's end is the message {@code closed}. */
  JsonNode next(Predicate<JsonNode> fits) throws InterruptedException {
    long deadline = System.nanoTime() + TimeUnit.SECONDS.toNanos(Shell.TIMEOUT_SECONDS);
    while (true) {
      JsonNode message = received.poll(deadline - System.nanoTime(), TimeUnit.NANOSECONDS);
      assertThat(message).as("a message in time").isNotNull();
      if (fits.test(message)) {
        return message;
      }
    }
  }

  private static boolean isFiller(JsonNode message) {
    String op = message.path("op").asString();
    return op.equals("alive")
        || op.equals("lagging")
        || op.equals("node_lag")
        || (op.equals("delta") && message.path("members").isEmpty());
  }

  @Override
  public CompletionStage<?> onText(WebSocket from, CharSequence text, boolean last) {
    partial.append(text);
    if (last) {
      received.add(json(partial.toString()));
      partial.setLength(0);
    }
    from.request(1);
    return null;
  }

  @Override
  public CompletionStage<?> onClose(WebSocket from, int status, String reason) {
    received.add(json("{\"op\":\"closed\",\"status\":" + status + "}"));
    return null;
  }

  @Override
  public void close() {
    socket.abort();
  }
}

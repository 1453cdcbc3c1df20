package dev.abreast.bench.net;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import javax.net.ssl.SSLException;

/** Asks every node for the cluster's newest revision. */
public final class Probe {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final int ROUNDS = 10;
  private static final byte[] READ =
      RequestJson.encodeBody(
          new Request.Query(
              0,
              Map.of("probe", new Member("RETURN 1 AS one")),
              new Freshness.Latest(),
              Freshness.DEFAULT_WAIT_MILLIS));

  private Probe() {}

  /**
   * The revision of a fresh read on each node that answers.
   *
   * @throws AbreastException if none does
   */
  public static Map<URI, Long> revisions(Target target) throws SSLException, InterruptedException {
    Map<URI, Long> revisions = new LinkedHashMap<>();
    String problem = "";
    try (HttpClient http =
        HttpClient.newBuilder()
            .sslContext(target.jdkTls())
            .version(HttpClient.Version.HTTP_1_1)
            .build()) {
      for (int round = 0; round < ROUNDS; round++) {
        Map<URI, CompletableFuture<HttpResponse<byte[]>>> answers = new LinkedHashMap<>();
        for (URI url : target.urls()) {
          answers.put(
              url, http.sendAsync(read(target, url), HttpResponse.BodyHandlers.ofByteArray()));
        }
        for (var answer : answers.entrySet()) {
          try {
            Response response = ResponseJson.decodeBody(answer.getValue().join().body());
            if (response instanceof Response.Result result) {
              revisions.put(answer.getKey(), result.revision());
            } else if (response instanceof Response.Refused refused) {
              if (!refused.failure().code().isTransient()) {
                throw new AbreastException(refused.failure());
              }
              problem = answer.getKey() + ": " + refused.failure().message();
            }
          } catch (CompletionException | ProtocolViolation e) {
            problem = answer.getKey() + ": " + e.getMessage();
          }
        }
        if (!revisions.isEmpty()) {
          return revisions;
        }
        Thread.sleep(PAUSE);
      }
    }
    throw new AbreastException(ErrorCode.UNAVAILABLE, "no node answers a read; " + problem);
  }

  private static HttpRequest read(Target target, URI url) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(url.resolve("/v1/query"))
            .timeout(TIMEOUT)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(READ));
    if (target.token() != null) {
      request.header("Authorization", "Bearer " + target.token());
    }
    return request.build();
  }
}

package dev.abreast.server.port;

import dev.abreast.model.JobStep;
import dev.abreast.model.MemoryCharge;
import dev.abreast.model.RetryKey;
import dev.abreast.server.access.Grant;
import dev.abreast.server.access.Role;
import io.netty.handler.codec.http.HttpMethod;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One HTTP endpoint.
 *
 * @param role what a token must allow, or null if none is needed
 */
public record Route(HttpMethod method, String path, @Nullable Role role, Endpoint endpoint) {
  /** Ends a path that stands for all that begin like it. */
  public static final String ANY_REST = "*";

  boolean serves(String asked) {
    return path.endsWith(ANY_REST)
        ? asked.regionMatches(0, path, 0, path.length() - ANY_REST.length())
        : asked.equals(path);
  }

  /** Answers a request. It runs on a socket thread, so it must not block. */
  public interface Endpoint {
    /**
     * An {@link dev.abreast.model.AbreastException}, thrown or in the future, is sent as an error.
     * The future is cancelled if the client goes away.
     */
    CompletableFuture<Reply> answer(Body body);
  }

  /**
   * What a request carries, and who sent it. An endpoint that uses the charge must do nothing else
   * before it has decoded the bytes, since the charge may stop it and have it called again.
   *
   * @param retryKey what the request's header gives, if it has one
   * @param unchangedSince the revision that another header gives, or {@link Long#MAX_VALUE}
   * @param jobSteps what a third one gives
   * @param parameters those of the URL
   */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  public record Body(
      String path,
      byte[] bytes,
      MemoryCharge charge,
      Grant grant,
      @Nullable RetryKey retryKey,
      long unchangedSince,
      List<JobStep> jobSteps,
      Map<String, List<String>> parameters) {}
}

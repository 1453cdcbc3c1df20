package dev.abreast.server.access;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Decides what an HTTP request or a WebSocket handshake is allowed. Safe for any thread. */
public final class AccessCheck {
  private static final String BEARER = "Bearer ";
  private static final Pattern LOOPBACK_HOST =
      Pattern.compile("(localhost|127(\\.\\d{1,3}){3}|\\[::1])(:\\d+)?", Pattern.CASE_INSENSITIVE);

  private final @Nullable Tokens tokens;
  private final Set<String> allowedOrigins;

  /**
   * Makes a gate.
   *
   * @param tokens null on a node that has no secret
   * @param allowedOrigins the pages that may connect where there are no tokens
   */
  public AccessCheck(@Nullable Tokens tokens, Set<String> allowedOrigins) {
    this.tokens = tokens;
    this.allowedOrigins = allowedOrigins;
  }

  /** The request's grant, or nothing if it needs a token and has none. Throws if it is refused. */
  public Optional<Grant> admit(HttpHeaders headers) {
    if (tokens == null) {
      requireLocal(headers.get(HttpHeaderNames.HOST), headers.get(HttpHeaderNames.ORIGIN));
      return Optional.of(Grant.UNRESTRICTED);
    }
    return Optional.ofNullable(headers.get(HttpHeaderNames.AUTHORIZATION))
        .filter(value -> value.regionMatches(true, 0, BEARER, 0, BEARER.length()))
        .map(value -> tokens.verify(value.substring(BEARER.length()).strip()));
  }

  static boolean isLoopback(String hostAndPort) {
    return LOOPBACK_HOST.matcher(hostAndPort).matches();
  }

  /** The grant of a token sent in an {@code auth} message. */
  public Grant admit(String token) {
    return tokens == null ? Grant.UNRESTRICTED : tokens.verify(token);
  }

  /**
   * Whether a page from this origin may read answers. A token is never sent unasked, as a cookie
   * is.
   */
  public boolean sharesWith(String origin) {
    return tokens != null || allowedOrigins.contains(origin);
  }

  /**
   * Throws {@code forbidden} for a page from an origin that is not allowed. The host is checked
   * too, or a page could point a name of its own at loopback.
   */
  public void requireLocal(@Nullable String host, @Nullable String origin) {
    if (host != null && !isLoopback(host)) {
      throw new AbreastException(
          ErrorCode.FORBIDDEN,
          "a node without --secret-file answers only to localhost or a loopback address");
    }
    if (origin != null
        && !allowedOrigins.contains(origin)
        && !origin.equals("http://" + host)
        && !origin.equals("https://" + host)) {
      throw new AbreastException(
          ErrorCode.FORBIDDEN,
          "pages from other origins are refused; start the node with --allow-origin, or with"
              + " --secret-file and tokens");
    }
  }
}

package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.protocol.ValueJson;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps a valid token at hand, and fetches the next when half of its remaining life is gone. */
final class Tokens {
  private static final System.Logger LOG = System.getLogger(Client.class.getName());
  private static final long LEAST_WAIT_MILLIS = 1000;
  private static final long FETCH_TIMEOUT_MILLIS = 10_000;

  /** A token that names none of these roles is a console's. */
  private static final List<String> ROLES = List.of("read", "write", "admin");

  private final Environment environment;
  private final Supplier<? extends CompletionStage<String>> source;
  private final Runnable onNewToken;
  private Environment.Timer refresh = Environment.Timer.NONE;
  private @Nullable String token;
  private boolean cameUnexpired;
  private boolean wasRefused;
  private boolean mayHaveBeenGood;
  private boolean closed;
  private long requests;

  /**
   * The latest request that gave a token. A slow answer to an earlier one may be another user's.
   */
  private long answered;

  /** How far the nodes' clock, which decides when a token expires, is ahead of this machine's. */
  private long skewMillis;

  Tokens(
      Environment environment,
      Supplier<? extends CompletionStage<String>> source,
      Runnable onNewToken) {
    this.environment = environment;
    this.source = source;
    this.onNewToken = onNewToken;
  }

  /** The token to present, or null while one is being fetched. */
  @Nullable String current() {
    return token;
  }

  /**
   * Whether an unexpired token was replaced before a node had refused any, and so was never judged.
   */
  boolean mayHaveBeenGood() {
    return mayHaveBeenGood;
  }

  /** Forgets the token, which a node may have refused, and fetches another. */
  void renew() {
    wasRefused |= token != null;
    token = null;
    fetch();
  }

  /** Learns a node's time of day. */
  void setClock(long timeMillis) {
    skewMillis = timeMillis - environment.unixMillis();
    if (token != null) {
      fetchBeforeExpiry(token);
    }
  }

  void close() {
    closed = true;
    refresh.cancel();
  }

  private void fetch() {
    fetchIn(FETCH_TIMEOUT_MILLIS);
    long request = ++requests;
    Futures.whenDone(
        CompletableFuture.completedFuture(source).<String>thenCompose(Supplier::get),
        (fetched, error) -> environment.execute(() -> accept(request, fetched, error)));
  }

  private void accept(long request, @Nullable String fetched, @Nullable Throwable error) {
    if (closed || request < answered) {
      return;
    }
    if (fetched == null || fetched.isEmpty()) {
      LOG.log(System.Logger.Level.WARNING, "the token source failed; asking it again", error);
      fetchIn(LEAST_WAIT_MILLIS);
      return;
    }
    answered = request;
    fetchBeforeExpiry(fetched);
    if (!fetched.equals(token)) {
      mayHaveBeenGood |= cameUnexpired && !wasRefused;
      cameUnexpired = expiryMillis(fetched).orElse(Long.MAX_VALUE) > environment.unixMillis();
      token = fetched;
      onNewToken.run();
    }
  }

  private void fetchBeforeExpiry(String held) {
    refresh.cancel();
    long nowMillis = environment.unixMillis() + skewMillis;
    expiryMillis(held).ifPresent(at -> fetchIn(Math.max(LEAST_WAIT_MILLIS, (at - nowMillis) / 2)));
  }

  private void fetchIn(long delayMillis) {
    refresh.cancel();
    refresh = environment.schedule(delayMillis, this::fetch);
  }

  /** A JWT's {@code exp}. Nodes judge the token; this only times its replacement. */
  private static OptionalLong expiryMillis(String token) {
    return claimsOf(token).get("exp") instanceof Number seconds
        ? OptionalLong.of(seconds.longValue() * 1000)
        : OptionalLong.empty();
  }

  /**
   * Text that differs for two tokens if their subject or role may. A node can be set to read the
   * role from any claim.
   */
  static String holderOf(String token) {
    Map<?, ?> claims = claimsOf(token);
    var roles = new TreeSet<String>();
    claims.forEach((name, value) -> {
      for (String role : ROLES) {
        if (value instanceof List<?> list ? list.contains(role) : role.equals(value)) {
          roles.add(role + " " + name);
        }
      }
    });
    return claims.isEmpty()
        ? token
        : Arrays.asList(claims.get("iss"), claims.get("sub"), roles).toString();
  }

  /** The holder of the token at hand. Text that is no JWT stands for nobody. */
  @Nullable String user() {
    return token == null || claimsOf(token).isEmpty() ? null : holderOf(token);
  }

  /** Like {@link #user}, but the same for all roles above console, which share writer names. */
  @Nullable String subject() {
    Map<?, ?> claims = token == null ? Map.of() : claimsOf(token);
    boolean isConsole =
        claims.values().stream()
            .<Object>flatMap(it -> it instanceof List<?> list ? list.stream() : Stream.of(it))
            .noneMatch(it -> it instanceof String role && ROLES.contains(role));
    return claims.isEmpty()
        ? null
        : claims.get("iss") + "\n" + claims.get("sub") + "\n" + isConsole;
  }

  /** None unless it is a JWT. */
  private static Map<?, ?> claimsOf(String token) {
    String[] parts = token.split("\\.", -1);
    try {
      return parts.length == 3
              && ValueJson.decode(Base64.getUrlDecoder().decode(parts[1])) instanceof Map<?, ?> map
          ? map
          : Map.of();
    } catch (IllegalArgumentException | AbreastException notJwt) {
      return Map.of();
    }
  }
}

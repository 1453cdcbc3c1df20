package dev.abreast.server.access;

import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyConverter;
import com.nimbusds.jose.util.JSONObjectUtils;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Key;
import java.text.ParseException;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The public keys of an identity provider. One thread calls {@link #refresh}, so that checking a
 * token, which any thread may do, never waits for the provider.
 */
public final class Provider {
  /** How often {@link #refresh} should be called. */
  public static final long TIMER_MILLIS = 250;

  static final Set<JWSAlgorithm> ALGORITHMS = Set.of(JWSAlgorithm.RS256, JWSAlgorithm.ES256);

  private static final Logger LOG = LoggerFactory.getLogger(Provider.class);
  private static final Pattern URL = Pattern.compile("(?i)https?://.*");
  private static final int TIMEOUT_MILLIS = 10_000;
  private static final int MOST_BYTES = 1 << 20;
  private static final long FETCH_EVERY_MILLIS = 60_000;

  /** Anyone can name an unknown key, so that must not turn into a flood of fetches. */
  private static final long FETCH_GAP_MILLIS = 2000;

  /**
   * Which tokens to accept.
   *
   * @param keys the file or URL of a JSON Web Key Set
   * @param roleClaim the claim that holds a role, or null if every token is a console's
   */
  public record Options(String keys, String issuer, @Nullable String roleClaim) {}

  final Options options;
  private final InstantSource clock;
  private final @Nullable URI url;
  private volatile JWKSet keys = new JWKSet();
  private volatile boolean hasKeys;
  private @Nullable HttpClient http;
  private List<String> lastSkipped = List.of();
  private volatile boolean isWanted = true;
  private long fetchedMillis = Long.MIN_VALUE / 2;
  private @Nullable String lastProblem;

  /**
   * Reads a file at once. A URL is left to {@link #refresh}, so a node starts while its provider is
   * down.
   */
  public Provider(Options options, InstantSource clock) throws IOException {
    this.options = options;
    this.clock = clock;
    url = URL.matcher(options.keys).matches() ? URI.create(options.keys) : null;
    if (url == null) {
      load();
    } else if (!url.getScheme().equalsIgnoreCase("https")
        && !AccessCheck.isLoopback(String.valueOf(url.getAuthority()))) {
      throw new IllegalArgumentException(
          "--jwks needs an https:// URL, or whoever is on the way could add keys");
    }
  }

  /** Loads the keys again if that is due. If it fails, the last ones stay. */
  public void refresh() {
    long ageMillis = Math.abs(clock.millis() - fetchedMillis);
    if (url != null && ageMillis < (isWanted ? FETCH_GAP_MILLIS : FETCH_EVERY_MILLIS)) {
      return;
    }
    fetchedMillis = clock.millis();
    try {
      load();
      isWanted = false;
      lastProblem = null;
    } catch (IOException e) {
      if (!String.valueOf(e.getMessage()).equals(lastProblem)) {
        lastProblem = String.valueOf(e.getMessage());
        LOG.warn("The identity provider's keys stay as they were: {}", lastProblem);
      }
    }
  }

  /** Throws {@code unavailable} until the keys have come once, since no token can be judged. */
  void requireKeys() {
    if (!hasKeys) {
      throw new AbreastException(
          new Failure(ErrorCode.UNAVAILABLE, "this node has no keys from the identity provider yet")
              .retryAfter(FETCH_GAP_MILLIS));
    }
  }

  /** The keys that may have signed a token. If there is none, they are fetched again soon. */
  List<Key> keysFor(JWSHeader header) {
    List<JWK> found = new JWKSelector(JWKMatcher.forJWSHeader(header)).select(keys);
    if (found.isEmpty()) {
      isWanted = true;
    }
    return KeyConverter.toJavaKeys(found);
  }

  private void load() throws IOException {
    try {
      keys = parse(url == null ? Files.readString(Path.of(options.keys)) : fetch(url));
      hasKeys = true;
    } catch (IOException | ParseException | RuntimeException e) {
      throw new IOException("cannot read a JSON Web Key Set from " + options.keys + ": " + e, e);
    }
  }

  /** The time limit is on the whole answer, or one that trickles would stop all later fetches. */
  private String fetch(URI from) throws IOException {
    if (http == null) {
      http =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .followRedirects(HttpClient.Redirect.NORMAL)
              .build();
    }
    var answer =
        http.sendAsync(
            HttpRequest.newBuilder(from).build(),
            BodyHandlers.limiting(BodyHandlers.ofString(), MOST_BYTES));
    try {
      HttpResponse<String> response = answer.get(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      if (response.statusCode() != HttpURLConnection.HTTP_OK) {
        throw new IOException("it answered with status " + response.statusCode());
      }
      return response.body();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException(e);
    } catch (ExecutionException | TimeoutException e) {
      throw new IOException(e);
    } finally {
      answer.cancel(true);
    }
  }

  /** A key that can't be read may be another application's, so it is left out, as RFC 7517 asks. */
  private JWKSet parse(String json) throws ParseException {
    var listed = JSONObjectUtils.getJSONObjectArray(JSONObjectUtils.parse(json), "keys");
    if (listed == null) {
      throw new ParseException("it has no \"keys\"", 0);
    }
    List<JWK> readable = new ArrayList<>();
    List<String> skipped = new ArrayList<>();
    for (var key : listed) {
      try {
        readable.add(JWK.parse(key));
      } catch (ParseException | RuntimeException e) {
        // The library reports some malformed keys by unchecked exceptions.
        skipped.add(e.toString());
      }
    }
    if (!skipped.isEmpty() && !skipped.equals(lastSkipped)) {
      LOG.warn("Some of the identity provider's keys can't be read, and are left out: {}", skipped);
    }
    lastSkipped = skipped;
    return new JWKSet(readable).toPublicJWKSet();
  }
}

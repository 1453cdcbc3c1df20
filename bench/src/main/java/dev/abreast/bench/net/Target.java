package dev.abreast.bench.net;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSslContextOption;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The nodes under test, as http or https URLs.
 *
 * @param trusted PEM certificates to trust, in place of the JDK's
 */
public record Target(List<URI> urls, @Nullable String token, @Nullable Path trusted) {
  public Target {
    if (urls.isEmpty()) {
      throw new IllegalArgumentException("give the URL of at least one node");
    }
    for (URI url : urls) {
      if (url.getHost() == null || !(isSecure(url) || "http".equals(url.getScheme()))) {
        throw new IllegalArgumentException(url + " is not a URL such as http://127.0.0.1:7400");
      }
    }
  }

  /** One node that needs no token. */
  public static Target open(URI url) {
    return new Target(List.of(url), null, null);
  }

  /** For the JDK's HTTP client. */
  SSLContext jdkTls() throws SSLException {
    return ((JdkSslContext) trusting().sslProvider(SslProvider.JDK).build()).context();
  }

  /** BoringSSL, where it is on the class path. Each console then makes a whole handshake. */
  SslContext socketTls() throws SSLException {
    SslContext tls = trusting().option(OpenSslContextOption.USE_TASKS, false).build();
    if (tls.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setSessionCacheEnabled(false);
    }
    return tls;
  }

  private SslContextBuilder trusting() {
    return SslContextBuilder.forClient().trustManager(trusted == null ? null : trusted.toFile());
  }

  static boolean isSecure(URI url) {
    return "https".equals(url.getScheme());
  }

  /** Leaves the token out, so that it cannot reach a log. */
  @Override
  public String toString() {
    return urls.toString();
  }
}

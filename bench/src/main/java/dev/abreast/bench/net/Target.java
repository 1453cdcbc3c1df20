package dev.abreast.bench.net;

import java.net.URI;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The nodes under test, as http or https URLs. */
public record Target(List<URI> urls, @Nullable String token) {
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

  static boolean isSecure(URI url) {
    return "https".equals(url.getScheme());
  }

  /** Leaves the token out, so that it cannot reach a log. */
  @Override
  public String toString() {
    return urls.toString();
  }
}

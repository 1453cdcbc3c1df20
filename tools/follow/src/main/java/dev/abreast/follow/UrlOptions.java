package dev.abreast.follow;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import org.postgresql.PGProperty;

/**
 * Checks the options of a database's URL. The driver ignores one that it doesn't know, even a
 * demand for safety, and lets any other override the settings on which the follower relies.
 */
final class UrlOptions {
  /** These say only how to reach the server and sign in. */
  private static final Pattern OF_CONNECTING =
      Pattern.compile(
          "(ssl|gss|sspi|jaas|kerberos|scram|pem|socketFactory).*|user|password|service|options"
              + "|channelBinding|requireAuth|useSpnego|authenticationPluginClassName"
              + "|(connect|login|socket)Timeout|targetServerType|hostRecheckSeconds"
              + "|loadBalanceHosts|localSocketAddress");

  private static final List<String> ALLOWED =
      Arrays.stream(PGProperty.values())
          .map(PGProperty::getName)
          .filter(OF_CONNECTING.asMatchPredicate())
          .toList();

  private UrlOptions() {}

  /** Takes what follows the URL's {@code ?}. An error quotes no value, which may be a secret. */
  static void check(String options) {
    for (String option : options.split("&", -1)) {
      String name = option.split("=", 2)[0];
      if (!option.isEmpty() && !ALLOWED.contains(name)) {
        throw new IllegalArgumentException(
            "the follower can't honour the option %s in the database's URL: %s"
                .formatted(name, advice(name)));
      }
    }
  }

  private static String advice(String name) {
    return ALLOWED.stream()
        .filter(name.replace("_", "")::equalsIgnoreCase)
        .findFirst()
        .map("write it as "::concat)
        .orElse("leave it out");
  }
}

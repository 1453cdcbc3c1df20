package dev.abreast.cli;

import dev.abreast.server.NodeConfig;
import dev.abreast.server.access.Provider;
import dev.abreast.server.access.Secret;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** The options that say who may connect to a node, and how. */
final class SecurityOptions {
  @Option(
      names = "--secret-file",
      paramLabel = "FILE",
      description = "The cluster's secret. Needed off loopback. With it, clients need tokens.")
  private @Nullable Path secretFile;

  @Option(
      names = "--also-accept-secret-file",
      paramLabel = "FILE",
      description =
          "A second secret, whose nodes and tokens are accepted too while you change the secret.")
  private @Nullable Path otherSecretFile;

  @ArgGroup(exclusive = false)
  private @Nullable TlsFiles tls;

  /**
   * Saves certificates and the work of TLS, which was not measured. It is off since tokens and data
   * would cross the network in the clear. Turn it on where something else encrypts, such as a
   * service mesh. See journal/switches.md.
   */
  @Option(
      names = "--allow-plaintext",
      description =
          "Listen off loopback without TLS. Data and tokens then cross the network in the clear.")
  private boolean allowsPlaintext;

  @Option(
      names = "--audience",
      paramLabel = "AUD",
      description = "What tokens call this cluster. One whose aud names only others is refused.")
  private @Nullable String audience;

  @ArgGroup(exclusive = false)
  private @Nullable IdentityProvider provider;

  @Option(
      names = "--allow-origin",
      paramLabel = "ORIGIN",
      description = "A web page, such as http://localhost:8000, that may connect without a token.")
  private Set<String> allowedOrigins = new HashSet<>();

  @Option(
      names = "--subject-connections",
      defaultValue = "1000",
      paramLabel = "N",
      description =
          "How many connections the console tokens of one subject may have here (default: ${DEFAULT-VALUE}).")
  private int subjectConnections;

  static final class TlsFiles {
    @Option(
        names = "--tls-cert",
        required = true,
        paramLabel = "FILE",
        description =
            "A PEM certificate chain, for clients and peers. It is loaded again when it changes.")
    private Path certificateChain;

    @Option(
        names = "--tls-key",
        required = true,
        paramLabel = "FILE",
        description = "Its PEM private key, in PKCS #8.")
    private Path privateKey;
  }

  static final class IdentityProvider {
    @Option(
        names = "--jwks",
        required = true,
        paramLabel = "FILE|URL",
        description =
            "The keys of an identity provider, whose RS256 and ES256 tokens are then accepted.")
    private String keys;

    @Option(
        names = "--issuer",
        required = true,
        paramLabel = "ISS",
        description = "The iss that those tokens must have.")
    private String issuer;

    @Option(
        names = "--role-claim",
        paramLabel = "NAME",
        description =
            "The claim that holds their role, such as roles or realm_access.roles (default: all are consoles).")
    private @Nullable String roleClaim;
  }

  boolean hasSecret() {
    return secretFile != null;
  }

  NodeConfig.Security read() throws IOException {
    if (provider != null && audience == null) {
      throw new IllegalArgumentException("--jwks needs --audience, which its tokens must name");
    }
    if (audience != null && secretFile == null) {
      throw new IllegalArgumentException(
          "--audience and --jwks need --secret-file, without which no token is asked for");
    }
    if (otherSecretFile != null && secretFile == null) {
      throw new IllegalArgumentException("--also-accept-secret-file needs --secret-file");
    }
    if (subjectConnections < 1) {
      throw new IllegalArgumentException("--subject-connections must be 1 or more");
    }
    return new NodeConfig.Security(
        secretFile == null ? null : Secret.read(secretFile),
        otherSecretFile == null ? null : Secret.read(otherSecretFile),
        tls == null ? null : new NodeConfig.Tls(tls.certificateChain, tls.privateKey),
        allowsPlaintext,
        audience,
        provider == null
            ? null
            : new Provider.Options(provider.keys, provider.issuer, provider.roleClaim),
        allowedOrigins,
        subjectConnections);
  }
}

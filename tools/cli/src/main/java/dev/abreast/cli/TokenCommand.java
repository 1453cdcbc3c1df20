package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.server.access.Decimals;
import dev.abreast.server.access.Role;
import dev.abreast.server.access.Secret;
import dev.abreast.server.access.Tokens;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "token",
    description = "Prints a client token (a JWT), or the key with which a backend signs its own.",
    footer = {
      "  export ABREAST_TOKEN=$(abreast token --secret-file secret --role write)",
      "  abreast token --secret-file secret --role console --signing-key > console.key",
      "  abreast token --secret-file secret --role console --subject ann --claim carrier=bolt"
    })
final class TokenCommand implements Callable<Integer> {
  private static final long MAX_SECONDS = 1_000_000_000_000L;

  @Option(
      names = "--secret-file",
      required = true,
      paramLabel = "FILE",
      description = "The cluster's secret.")
  private Path secretFile;

  @Option(
      names = "--role",
      required = true,
      paramLabel = "ROLE",
      description = "console, metrics, read, write or admin.")
  private Role role;

  @Option(
      names = "--subject",
      defaultValue = "abreast",
      paramLabel = "NAME",
      description = "Whom the token is for.")
  private String subject;

  @Option(
      names = "--claim",
      paramLabel = "NAME=VALUE",
      description = "For queries to read as $$auth.NAME: JSON such as 17, or else plain text.")
  private List<Assignment> claims = new ArrayList<>();

  @Option(
      names = "--seconds",
      defaultValue = "86400",
      paramLabel = "N",
      description = "How long it lasts (default: ${DEFAULT-VALUE}).")
  private long seconds;

  @Option(
      names = "--signing-key",
      description = "Print the HS256 key that signs tokens of this role and no other.")
  private boolean signingKey;

  @Override
  public Integer call() throws IOException {
    if (seconds <= 0 || seconds > MAX_SECONDS) {
      throw new IllegalArgumentException(
          "--seconds must be from 1 to " + MAX_SECONDS + ", not " + seconds);
    }
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    claims.forEach(each -> values.put(each.name(), claim(each.text())));
    if (!Collections.disjoint(values.keySet(), Set.of("role", "sub", "exp"))) {
      throw new IllegalArgumentException(
          "give role, sub and exp as --role, --subject and --seconds");
    }
    Tokens tokens = new Tokens(Secret.read(secretFile), InstantSource.system());
    System.out.println(
        signingKey
            ? tokens.signingKey(role)
            : tokens.mint(role, subject, Duration.ofSeconds(seconds), values));
    return Exit.OK;
  }

  private static @Nullable Object claim(String text) {
    Object value = Members.value(text);
    if (!(value instanceof String) && !Decimals.areExactIn(text.getBytes(UTF_8))) {
      throw new IllegalArgumentException(Decimals.TOO_LONG);
    }
    return value;
  }
}

package dev.abreast.bench.consoles;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a workload's groups into what confined consoles would send: names, and a token each. */
public final class Naming {
  /** Makes a console's token. */
  public interface Mint {
    String token(String subject, Map<String, @Nullable Object> claims);
  }

  /** What one console sends. With no token, it stays with that of the whole run. */
  record Login(@Nullable String token, Map<String, Member> members) {}

  /** Keeps a parameter such as {@code sub} from the claims that every token has. */
  private static final String CLAIM_PREFIX = "p_";

  private final Mint mint;
  private final Map<String, Definition> definitions = new HashMap<>();

  public Naming(Mint mint) {
    this.mint = mint;
  }

  /** What the cluster needs for the consoles so far. A name depends on its text alone. */
  public Map<String, Definition> definitions() {
    return definitions;
  }

  /** Integers and strings become claims, unless two members disagree on one. */
  Login login(int console, Map<String, Member> members) {
    Map<String, @Nullable Object> claims = new HashMap<>();
    Map<String, Member> named = new LinkedHashMap<>();
    members.forEach((name, member) -> named.put(name, name(member, claims)));
    return new Login(mint.token("console-" + console, claims), named);
  }

  private Member name(Member member, Map<String, @Nullable Object> claims) {
    String text = member.query();
    Map<String, @Nullable Object> rest = new HashMap<>();
    for (var parameter : member.params().entrySet()) {
      String claim = CLAIM_PREFIX + parameter.getKey();
      Object value = parameter.getValue();
      if ((value instanceof Long || value instanceof String)
          && value.equals(claims.computeIfAbsent(claim, _ -> value))) {
        text =
            text.replaceAll(
                Pattern.quote("$" + parameter.getKey()) + "\\b",
                Matcher.quoteReplacement("$auth." + claim));
      } else {
        rest.put(parameter.getKey(), value);
      }
    }
    String name = "bench-" + UUID.nameUUIDFromBytes(text.getBytes(UTF_8));
    definitions.put(name, new Definition.Query(new Member(text), true));
    return Member.named(name, rest);
  }
}

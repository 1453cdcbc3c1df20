package dev.abreast.bench.consoles;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Definition;
import dev.abreast.model.Limits;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Turns a workload's groups into what confined consoles would send: names, and a token each. */
public final class Naming implements Logins {
  /** Makes a console's token. */
  public interface Mint {
    /** A token that is not {@code confined} may also send query text. */
    String token(String subject, boolean confined, Map<String, @Nullable Object> claims);
  }

  /** Keeps a parameter such as {@code sub} from the claims that every token has. */
  private static final String CLAIM_PREFIX = "p_";

  /** A text is defined with claims and without, and named writes need room too. */
  private static final int MOST_TEXT_BYTES = Limits.DEFINITION_BYTES / 4;

  private static final int BYTES_BESIDE_A_TEXT = 100;

  private final Mint mint;

  private final Set<String> namedTexts = new HashSet<>();
  private final Map<String, String> namesByText = new ConcurrentHashMap<>();

  /** Names the texts that have the most {@code uses}, as far as a cluster has room for them. */
  public Naming(Mint mint, Map<String, Integer> uses) {

    this.mint = mint;
    List<String> texts = new ArrayList<>(uses.keySet());
    texts.sort(
        Comparator.<String>comparingInt(text -> -uses.getOrDefault(text, 0))
            .thenComparing(Comparator.naturalOrder()));
    long bytes = 0;
    for (String text : texts) {
      bytes += text.getBytes(UTF_8).length + BYTES_BESIDE_A_TEXT;
      if (bytes <= MOST_TEXT_BYTES) {
        namedTexts.add(text);
      }
    }
  }

  /**
   * What the cluster needs for the members so far. A name depends on its text alone. A workload
   * brings no policies, so each is marked as seeing all.
   */
  public Map<String, Definition> definitions() {
    Map<String, Definition> definitions = new HashMap<>();
    namesByText.forEach((text, name) ->
        definitions.put(name, new Definition.Query(new Member(text), true).marked()));
    return definitions;
  }

  /** Integers and strings become claims, unless two members disagree on one. */
  @Override
  public Login login(int console, Map<String, Member> members) {
    Map<String, @Nullable Object> claims = new HashMap<>();
    Map<String, Member> sent = new LinkedHashMap<>();
    members.forEach((name, member) -> sent.put(name, withClaims(member, claims)));
    boolean confined = sent.values().stream().allMatch(member -> member.name() != null);
    return new Login(mint.token("console-" + console, confined, claims), sent);
  }

  @Override
  public Member chosen(Member member) {
    return namedTexts.contains(member.query()) ? named(member.query(), member.params()) : member;
  }

  private Member withClaims(Member member, Map<String, @Nullable Object> claims) {
    String text = member.query();
    if (!namedTexts.contains(text)) {
      return member;
    }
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
    return named(text, rest);
  }

  private Member named(String text, Map<String, @Nullable Object> params) {
    return Member.named(
        namesByText.computeIfAbsent(
            text, _ -> "bench-" + UUID.nameUUIDFromBytes(text.getBytes(UTF_8))),
        params);
  }
}

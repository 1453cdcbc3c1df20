package dev.abreast.bench.consoles;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.bench.workload.Workload.Group;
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

  /** The claim that lets a console send query text. */
  private static final String OWN_QUERIES = "abreast_queries";

  private final Mint mint;
  private final @Nullable Enforcement enforcement;

  private final Set<String> namedTexts = new HashSet<>();
  private final Map<String, String> namesByText = new ConcurrentHashMap<>();

  /** Names the texts that have the most {@code uses}, as far as a cluster has room for them. */
  public Naming(Mint mint, Map<String, Integer> uses, @Nullable Enforcement enforcement) {
    this.mint = mint;
    this.enforcement = enforcement;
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
   * What the cluster needs for the members so far. A name depends on its text alone. Unless
   * policies apply, each is marked as seeing all.
   */
  public Map<String, Definition> definitions() {
    Map<String, Definition> definitions = new HashMap<>();
    if (enforcement != null && enforcement.isOn()) {
      definitions.putAll(enforcement.policies());
    }
    namesByText.forEach((text, name) -> {
      var query = new Definition.Query(new Member(text), true);
      definitions.put(name, appliesPolicies() ? query : query.marked());
    });
    return definitions;
  }

  private boolean appliesPolicies() {
    return enforcement != null && enforcement.isOn();
  }

  /**
   * The parameters that the policies read become claims. With no policies, all integers and strings
   * do, unless two members disagree on one.
   */
  @Override
  public Login login(int console, Group group) {
    Map<String, @Nullable Object> claims = new HashMap<>(group.claims());
    Map<String, Member> sent = new LinkedHashMap<>();
    group.members().forEach((name, member) -> sent.put(name, withClaims(member, claims)));
    boolean hasOwnText = sent.values().stream().anyMatch(member -> member.name() == null);
    if (hasOwnText && appliesPolicies()) {
      claims.put(OWN_QUERIES, true);
    }
    String subject = String.valueOf(claims.getOrDefault("sub", "console-" + console));
    String token = mint.token(subject, !hasOwnText || appliesPolicies(), claims);
    return new Login(token, sent, appliesPolicies() ? claims : null);
  }

  @Override
  public Member borrowed(Member other, Member own) {
    Map<String, @Nullable Object> params = new HashMap<>(other.params());
    params.replaceAll((name, value) -> isIdentity(name) ? own.params().get(name) : value);
    return other.withParams(params);
  }

  @Override
  public Member chosen(Member member) {
    if (enforcement != null) {
      return withClaims(member, new HashMap<>());
    }
    return namedTexts.contains(member.query()) ? named(member.query(), member.params()) : member;
  }

  private boolean isIdentity(String parameter) {
    return enforcement != null && enforcement.claims().contains("auth." + CLAIM_PREFIX + parameter);
  }

  private Member withClaims(Member member, Map<String, @Nullable Object> claims) {
    String text = member.query();
    boolean hasName = namedTexts.contains(text);
    if (member.name() != null || (!hasName && enforcement == null)) {
      return member;
    }
    Map<String, @Nullable Object> rest = new HashMap<>();
    for (var parameter : member.params().entrySet()) {
      String claim = CLAIM_PREFIX + parameter.getKey();
      Object value = parameter.getValue();
      boolean isClaim =
          enforcement == null
              ? value instanceof Long || value instanceof String
              : isIdentity(parameter.getKey());
      if (isClaim && value != null && value.equals(claims.computeIfAbsent(claim, _ -> value))) {
        text =
            text.replaceAll(
                Pattern.quote("$" + parameter.getKey()) + "\\b",
                Matcher.quoteReplacement("$auth." + claim));
      } else {
        rest.put(parameter.getKey(), value);
      }
    }
    return hasName ? named(text, rest) : new Member(text, rest);
  }

  private Member named(String text, Map<String, @Nullable Object> params) {
    return Member.named(
        namesByText.computeIfAbsent(
            text, _ -> "bench-" + UUID.nameUUIDFromBytes(text.getBytes(UTF_8))),
        params);
  }
}

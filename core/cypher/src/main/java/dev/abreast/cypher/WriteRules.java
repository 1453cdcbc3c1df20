package dev.abreast.cypher;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The conditions that the vertices and edges of a console's commit must pass, before and after it.
 * They reach the leader as the commit's last statement. Any thread may use an instance.
 */
public final class WriteRules {
  /** The leader doesn't run it, but whatever only reads a commit can parse it. */
  private static final String TEXT = "RETURN 1";

  private final Policies conditions;

  /** Most sets of definitions are never written under, so it is found when first needed. */
  private volatile @Nullable Checked checked;

  /** The conditions as they are sent, and the claims that they read. */
  private record Checked(Policies conditions, Set<String> claims) {}

  private WriteRules(Policies conditions) {
    this.conditions = conditions;
  }

  /** Null if these conditions allow every write. */
  static @Nullable WriteRules of(Policies conditions) {
    return Stream.concat(
                conditions.labels().values().stream(), conditions.types().values().stream())
            .allMatch(Definition.Policy.PUBLIC::equals)
        ? null
        : new WriteRules(conditions);
  }

  /**
   * The statement for one caller. {@code claim} gives the value of a parameter such as auth.sub.
   */
  public Member check(Function<String, @Nullable Object> claim) {
    Map<String, @Nullable Object> params = new LinkedHashMap<>();
    Checked sent = checked();
    sent.claims.forEach(name -> params.put(name, claim.apply(name)));
    return sent.conditions.applyTo(new Member(TEXT, params), Policies.Use.WRITE_CHECK);
  }

  private Checked checked() {
    Checked known = checked;
    if (known == null) {
      Set<String> claims = new LinkedHashSet<>();
      var sound =
          new Policies(
              soundOf(conditions.labels(), false, claims),
              soundOf(conditions.types(), true, claims));
      known = new Checked(sound, claims);
      checked = known;
    }
    return known;
  }

  /** An earlier release may have stored a condition that this one refuses. It allows nothing. */
  private static Map<String, String> soundOf(
      Map<String, String> texts, boolean isOfEdges, Set<String> claims) {
    Map<String, String> sound = new LinkedHashMap<>(texts);
    sound.replaceAll((_, text) -> {
      try {
        claims.addAll(Policies.parse(text, isOfEdges).parameterNames());
        return text;
      } catch (AbreastException _) {
        return "false";
      }
    });
    return sound;
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof WriteRules that && conditions.equals(that.conditions);
  }

  @Override
  public int hashCode() {
    return conditions.hashCode();
  }
}

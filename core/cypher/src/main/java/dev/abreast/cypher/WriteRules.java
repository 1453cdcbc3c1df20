package dev.abreast.cypher;

import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private volatile @Nullable List<String> claims;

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
    claims().forEach(name -> params.put(name, claim.apply(name)));
    return conditions.applyTo(new Member(TEXT, params), Policies.Use.WRITE_CHECK);
  }

  private List<String> claims() {
    List<String> known = claims;
    if (known == null) {
      known =
          Stream.concat(claimsIn(conditions.labels(), false), claimsIn(conditions.types(), true))
              .distinct()
              .toList();
      claims = known;
    }
    return known;
  }

  private static Stream<String> claimsIn(Map<String, String> texts, boolean isOfEdges) {
    return texts.values().stream()
        .flatMap(text -> Policies.parse(text, isOfEdges).parameterNames().stream());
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

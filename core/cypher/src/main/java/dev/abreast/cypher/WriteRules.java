package dev.abreast.cypher;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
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

  /** The statement's parameter for {@link Sent#visible}. Releases before 0.12.0 ignore it. */
  private static final String VISIBLE = "visible";

  private final Policies conditions;
  private final Policies visible;

  /** Most sets of definitions are never written under, so it is found when first needed. */
  private volatile @Nullable Checked checked;

  /** The conditions as they are sent, and the claims that they read. */
  private record Checked(Policies conditions, Policies visible, Set<String> claims) {}

  /** The conditions in a {@link #check}, as they are encoded there. */
  public record Sent(String ofWritable, @Nullable String ofVisible) {
    public static Sent in(Member statement) {
      return new Sent(
          requireNonNull(Policies.parameterOf(statement)),
          (String) statement.params().get(VISIBLE));
    }

    public Policies writable() {
      return Policies.decode(ofWritable).policies();
    }

    /** Those that follow edges, of the labels whose writes have another condition than true. */
    public Policies visible() {
      return ofVisible == null ? Policies.NONE : Policies.decode(ofVisible).policies();
    }

    public int length() {
      return ofWritable.length() + (ofVisible == null ? 0 : ofVisible.length());
    }
  }

  private WriteRules(Policies conditions, Policies visible) {
    this.visible = visible;
    this.conditions = conditions;
  }

  /** Null if these conditions allow every write. */
  static @Nullable WriteRules of(Policies conditions, Policies visible) {
    return Stream.concat(
                conditions.labels().values().stream(), conditions.types().values().stream())
            .allMatch(Definition.Policy.PUBLIC::equals)
        ? null
        : new WriteRules(conditions, visible);
  }

  /**
   * The statement for one caller. {@code claim} gives the value of a parameter such as auth.sub.
   */
  public Member check(Function<String, @Nullable Object> claim) {
    Map<String, @Nullable Object> params = new LinkedHashMap<>();
    Checked sent = checked();
    sent.claims.forEach(name -> params.put(name, claim.apply(name)));
    if (!sent.visible.isEmpty()) {
      params.put(VISIBLE, sent.visible.parameter(Policies.Use.WRITE_CHECK));
    }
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
      known = new Checked(sound, new Policies(soundOf(owning(), false, claims), Map.of()), claims);
      checked = known;
    }
    return known;
  }

  /** A vertex that a console can't write may still be its own, by the edges that let it see. */
  private Map<String, String> owning() {
    Map<String, String> owning = new LinkedHashMap<>(visible.labels());
    owning
        .entrySet()
        .removeIf(each -> {
          String writable = conditions.labels().get(each.getKey());
          return Definition.Policy.PUBLIC.equals(writable)
              || each.getValue().equals(writable)
              || !hasPatterns(each.getValue());
        });
    return owning;
  }

  private static boolean hasPatterns(String condition) {
    try {
      return Parts.of(Policies.parse(condition, false).shape())
          .anyMatch(Expr.Subquery.class::isInstance);
    } catch (AbreastException _) {
      return false;
    }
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
    return other instanceof WriteRules that
        && conditions.equals(that.conditions)
        && visible.equals(that.visible);
  }

  @Override
  public int hashCode() {
    return conditions.hashCode();
  }
}

package dev.abreast.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What holds of every vertex with a label, or every edge of a type, at the end of every commit.
 *
 * @param subject the label, be it a vertex's first or another, or the type
 */
public record Constraint(boolean isOfEdges, String subject, Demand demand) {
  private static final String BEFORE_NAME = "the constraint \"";
  private static final String AFTER_NAME = "\" does not hold";

  /** What a constraint asks of each element. */
  public sealed interface Demand {
    /** The properties that it reads. A vertex's {@code id} is one. */
    List<String> properties();
  }

  /**
   * No two elements have all these properties with equal values.
   *
   * @param isKey whether each must have them all, too
   */
  public record Unique(List<String> properties, boolean isKey) implements Demand {}

  /** Each element has the property. */
  public record Required(String property) implements Demand {
    @Override
    public List<String> properties() {
      return List.of(property);
    }
  }

  /** The property is absent, or has this type. */
  public record Typed(String property, DeclaredType type) implements Demand {
    @Override
    public List<String> properties() {
      return List.of(property);
    }
  }

  /** No vertex has more edges of a type in one direction. */
  public record FewEdges(String type, boolean isOutgoing, int most) implements Demand {
    @Override
    public List<String> properties() {
      return List.of();
    }
  }

  /** A condition is true of each element. It needs feature level 12. */
  public record Check(Condition condition) implements Demand {
    @Override
    public List<String> properties() {
      return condition.propertiesOf(Condition.Side.OWN);
    }
  }

  /** The message of a refusal by the constraint with this name. */
  public static String refusal(String name, String offence) {
    return BEFORE_NAME + name + AFTER_NAME + ": " + offence;
  }

  /** The part of such a refusal that quotes no data, or null for any other failure. */
  public static @Nullable String withoutOffence(Failure failure) {
    String message = failure.message();
    int end = message.indexOf(AFTER_NAME);
    return failure.code() == ErrorCode.BAD_VALUE && message.startsWith(BEFORE_NAME) && end >= 0
        ? message.substring(0, end + AFTER_NAME.length())
        : null;
  }
}

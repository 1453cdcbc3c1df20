package dev.abreast.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Constraint.Check} asks, or a value within that. The log holds it, so it is no
 * Cypher, whose meaning may change between releases.
 */
public sealed interface Condition {
  /** The constraint's own vertex or edge, or an end of that edge. Their order is stored. */
  enum Side {
    OWN,
    START,
    END
  }

  /** Their names are stored. Each takes two operands, unless its comment says otherwise. */
  enum Operator {
    /** Any number. */
    AND,
    /** Any number. */
    OR,
    XOR,
    /** One. */
    NOT,
    /** One. */
    IS_NULL,
    EQUAL,
    NOT_EQUAL,
    LESS,
    LESS_OR_EQUAL,
    GREATER,
    GREATER_OR_EQUAL,
    IN,
    STARTS_WITH,
    ENDS_WITH,
    CONTAINS,
    ADD,
    SUBTRACT,
    MULTIPLY,
    DIVIDE,
    MODULO,
    /** One. */
    NEGATE,
    /** One. */
    ABS,
    /** One. */
    SIZE,
    /** Any number. */
    COALESCE,
    /** Pairs of a test and a result, and then the result if no test is true. */
    CASE
  }

  /** Null, a boolean, a number, a string, a date or a time, or a list of those with no null. */
  record Constant(@Nullable Object value) implements Condition {}

  /** A vertex's {@code id} is one. */
  record Property(Side side, String name) implements Condition {}

  /** Whether a vertex has a label, first or not. */
  record HasLabel(Side side, String label) implements Condition {}

  /** Whether a value is null, or has a type. */
  record HasType(Condition value, DeclaredType type) implements Condition {}

  record Operation(Operator operator, List<Condition> operands) implements Condition {
    public Operation(Operator operator, Condition... operands) {
      this(operator, List.of(operands));
    }
  }

  default List<Condition> operands() {
    return this instanceof HasType test ? List.of(test.value) : List.of();
  }

  /** It, and all that is within it. */
  default Stream<Condition> parts() {
    return Stream.concat(Stream.of(this), operands().stream().flatMap(Condition::parts));
  }

  /** The properties that it reads of one side. */
  default List<String> propertiesOf(Side side) {
    return parts()
        .flatMap(part ->
            part instanceof Property read && read.side == side
                ? Stream.of(read.name)
                : Stream.empty())
        .distinct()
        .toList();
  }

  /** The labels that it tests one side for. */
  default List<String> labelsOf(Side side) {
    return parts()
        .flatMap(part ->
            part instanceof HasLabel test && test.side == side
                ? Stream.of(test.label)
                : Stream.empty())
        .distinct()
        .toList();
  }
}

package dev.abreast.cypher.value;

import dev.abreast.cypher.time.Components;
import dev.abreast.cypher.time.Durations;
import dev.abreast.cypher.time.Temporals;
import dev.abreast.model.CompoundType;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import dev.abreast.model.Point;
import java.time.DateTimeException;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The operators and functions of points and temporal values, with their faults as query errors. */
final class Compounds {
  private Compounds() {}

  /** {@code date(source)} and its kin. A map that holds a null gives null. */
  static @Nullable Object make(CompoundType type, Arguments in) {
    Object source = in.get(0);
    if (source instanceof Map<?, ?> map && map.values().stream().anyMatch(Objects::isNull)) {
      return null;
    }
    return attempt(
        type.function() + "()",
        () ->
            switch (type) {
              case POINT -> source instanceof Map<?, ?> map ? Point.of(map) : source;
              case DURATION -> Durations.make(source);
              default ->
                  CompoundType.of(source) == type
                      ? source
                      : Temporals.make(type, current(source, in.edition()));
            });
  }

  static @Nullable Object truncate(CompoundType type, Arguments in) {
    Map<?, ?> changes = in.has(2) ? in.entries(2) : Map.of();
    return changes.values().stream().anyMatch(Objects::isNull)
        ? null
        : attempt(
            type.function() + ".truncate()",
            () ->
                Temporals.truncate(
                    type,
                    in.text(0),
                    current(in.get(1), in.edition()),
                    changes,
                    in.edition().atLeast(Edition.SECOND)));
  }

  static Object between(Durations.Units units, Arguments in) {
    return attempt(
        "a duration",
        () ->
            Durations.between(
                current(in.get(0), in.edition()), current(in.get(1), in.edition()), units));
  }

  static Object component(Object subject, String name, Edition edition) {
    Object value =
        subject instanceof Point point
            ? Points.component(point, name)
            : Compounds.<@Nullable Object>attempt(
                "a component", () -> Components.of(current(subject, edition), name));
    if (value == null) {
      throw new QueryError(ValueType.of(subject) + " has no component " + name);
    }
    return value;
  }

  /** Arithmetic in which a duration takes part, or null if the operands allow none. */
  static @Nullable Object apply(BinaryOperator operator, Object a, Object b, Edition edition) {
    boolean commutes = operator == BinaryOperator.ADD || operator == BinaryOperator.MULTIPLY;
    return Compounds.<@Nullable Object>attempt(
        operator.symbol(),
        () -> {
          Object result = inThisOrder(operator, current(a, edition), b);
          return result == null && commutes
              ? inThisOrder(operator, current(b, edition), a)
              : result;
        });
  }

  static <T extends @Nullable Object> T attempt(String who, Supplier<T> work) {
    try {
      return work.get();
    } catch (DateTimeException | org.threeten.bp.DateTimeException | IllegalArgumentException e) {
      throw new QueryError(who + ": " + e.getMessage());
    } catch (ArithmeticException _) {
      throw new QueryError(who + ": the result is out of range");
    }
  }

  /**
   * A datetime, or those among a map's fields, as its zone's clocks show that instant. Whoever
   * stored it may have had other rules for the zone, and so have given it another offset.
   */
  private static Object current(Object value, Edition edition) {
    if (!edition.atLeast(Edition.SECOND)) {
      return value;
    }
    if (value instanceof Map<?, ?> fields) {
      Map<Object, @Nullable Object> copy = new LinkedHashMap<>(fields);
      copy.replaceAll(
          (_, field) -> field instanceof DateTime time ? Temporals.byRules(time) : field);
      return copy;
    }
    return value instanceof DateTime time ? Temporals.byRules(time) : value;
  }

  private static @Nullable Object inThisOrder(BinaryOperator operator, Object a, Object b) {
    if (b instanceof IsoDuration length && Types.TEMPORAL.contains(ValueType.of(a))) {
      return switch (operator) {
        case ADD -> Durations.plus(a, length);
        case SUBTRACT -> Durations.plus(a, Durations.negated(length));
        default -> null;
      };
    }
    if (a instanceof IsoDuration length && b instanceof Number number) {
      if (operator == BinaryOperator.DIVIDE && number.doubleValue() == 0) {
        throw new QueryError("division by zero");
      }
      return switch (operator) {
        case MULTIPLY -> Durations.scaled(length, number, 1L);
        case DIVIDE -> Durations.scaled(length, 1L, number);
        default -> null;
      };
    }
    return null;
  }
}

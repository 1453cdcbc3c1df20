package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.time.Components;
import dev.abreast.cypher.time.Durations;
import dev.abreast.cypher.time.Steadiness;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.model.IsoDuration;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.eval.Timeline;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.function.ToLongBiFunction;
import java.util.stream.IntStream;

/**
 * Tells how a temporal expression depends on the clock. One <em>ticks</em> if it advances at the
 * clock's pace, as {@code datetime() - $patience} does. One is a <em>step</em> if it is read from
 * such a value and changes seldom, as {@code date()} does. Any other is computed at each revision.
 */
final class Ticks {
  private static final Set<ScalarFunction> CONVERSIONS =
      EnumSet.of(
          ScalarFunction.DATE_TIME,
          ScalarFunction.LOCAL_DATE_TIME,
          ScalarFunction.TIME,
          ScalarFunction.LOCAL_TIME);
  private static final Set<ScalarFunction> TRUNCATIONS =
      EnumSet.range(ScalarFunction.TRUNCATED_DATE, ScalarFunction.TRUNCATED_LOCAL_TIME);
  private static final Set<String> EPOCHS = Set.of("epochseconds", "epochmillis");
  private static final Set<String> COARSE_TOTALS = Set.of("hours", "minutes");
  private static final Set<String> FINE_TOTALS = Set.of("seconds", "milliseconds");

  private final Flow flow;

  Ticks(Flow flow) {
    this.flow = flow;
  }

  /** Whether it ticks, or is a count of time that rises or falls with something that does. */
  boolean moves(Expr expr) {
    if (expr instanceof Expr.Property(var subject, var name)) {
      String key = name.toLowerCase(Locale.ROOT);
      return EPOCHS.contains(key)
          ? ticks(subject)
          : (COARSE_TOTALS.contains(key) || FINE_TOTALS.contains(key)) && isSecondsBetween(subject);
    }
    return ticks(expr);
  }

  boolean isStep(Expr expr) {
    return switch (expr) {
      case Expr.Property(var subject, var name) ->
          Components.changesHourlyAtMost(name)
              ? ticks(subject)
              : COARSE_TOTALS.contains(name.toLowerCase(Locale.ROOT)) && isSecondsBetween(subject);
      case Expr.Call(var function, _) when TRUNCATIONS.contains(function) ->
          tickingOperand(expr) == 1;
      case Expr.Call(var function, _) ->
          (function == ScalarFunction.DATE
                  || function == ScalarFunction.IN_DAYS
                  || function == ScalarFunction.IN_MONTHS)
              && tickingOperand(expr) >= 0;
      default -> false;
    };
  }

  /** For how long an expression that moves, or a step, is sure not to go back. */
  Timeline timeline(Expr expr, Function<Expr, Scalar> compile) {
    List<Scalar> spans = new ArrayList<>();
    addSpans(expr, compile, spans);
    return new Timeline(spans);
  }

  private void addSpans(Expr given, Function<Expr, Scalar> compile, List<Scalar> spans) {
    Expr expr = resolved(given);
    List<Expr> operands = expr.children();
    operands.stream()
        .filter(each -> !Clock.isFixed(each, flow))
        .forEach(each -> addSpans(each, compile, spans));
    if (ticks(expr)) {
      spans.add(span(compile.apply(expr), _ -> 0L, (value, _) -> Steadiness.of(value)));
    }
    if (expr instanceof Expr.Binary(var operator, _, _) && operator == BinaryOperator.MULTIPLY) {
      // A time that a growing duration is added to may wrap around midnight, or go back a day.
      Scalar product = compile.apply(expr);
      spans.add(frame -> product.eval(frame) instanceof IsoDuration ? 1L : Long.MAX_VALUE);
    }
    int index = tickingOperand(expr);
    if (index < 0) {
      return;
    }
    Scalar ticking = compile.apply(operands.get(index));
    if (expr instanceof Expr.Binary(var operator, _, _)) {
      boolean subtracts = operator == BinaryOperator.SUBTRACT;
      spans.add(
          span(
              ticking,
              compile.apply(operands.get(1 - index)),
              (value, other) ->
                  other instanceof IsoDuration length
                      ? Steadiness.ofSum(value, subtracts ? Durations.negated(length) : length)
                      : 1));
    } else if (expr instanceof Expr.Call(var function, _)
        && function.result().equals(Types.DURATION)) {
      spans.add(span(ticking, compile.apply(operands.get(1 - index)), Steadiness::ofDistance));
      if (function == ScalarFunction.IN_MONTHS) {
        // From the 29th of January, whole months to the 1st of March fall and rise again each day.
        spans.add(untilMidnight(ticking));
      }
    } else if (expr instanceof Expr.Call(var function, _) && TRUNCATIONS.contains(function)) {
      spans.add(span(ticking, compile.apply(operands.getFirst()), Steadiness::ofTruncation));
    } else if (isStep(expr)) {
      spans.add(untilMidnight(ticking));
    }
  }

  private static Scalar untilMidnight(Scalar ticking) {
    return span(ticking, _ -> 0L, (value, _) -> Steadiness.ofCalendar(value));
  }

  /**
   * What should tick may be something else, such as a string that a time was added to. What is made
   * of a null stays null.
   */
  private static Scalar span(
      Scalar ticking, Scalar fixed, ToLongBiFunction<Object, Object> millis) {
    return frame -> {
      Object value = ticking.eval(frame);
      Object other = fixed.eval(frame);
      if (value == null || other == null) {
        return Steadiness.FOR_EVER;
      }
      boolean isTime = Types.INSTANT.contains(ValueType.of(value)) && !(value instanceof LocalDate);
      return isTime ? millis.applyAsLong(value, other) : 1L;
    };
  }

  private boolean isSecondsBetween(Expr expr) {
    return expr instanceof Expr.Call(var function, _)
        && function == ScalarFunction.IN_SECONDS
        && tickingOperand(expr) >= 0;
  }

  private boolean ticks(Expr given) {
    flow.draft.charge(1);
    return switch (resolved(given)) {
      case Expr.Call(var function, var arguments) ->
          function == ScalarFunction.NOW
              ? Clock.isFixed(arguments.getLast(), flow)
              : CONVERSIONS.contains(function) && ticks(arguments.getFirst());
      case Expr.Binary sum when sum.operator() == BinaryOperator.ADD -> tickingOperand(sum) >= 0;
      case Expr.Binary sum when sum.operator() == BinaryOperator.SUBTRACT ->
          tickingOperand(sum) == 0;
      default -> false;
    };
  }

  /** The index of the operand that ticks while the others ignore the clock, or else -1. */
  private int tickingOperand(Expr expr) {
    List<Expr> operands = expr.children();
    int[] moving =
        IntStream.range(0, operands.size())
            .filter(i -> !Clock.isFixed(operands.get(i), flow))
            .toArray();
    return moving.length == 1 && ticks(operands.get(moving[0])) ? moving[0] : -1;
  }

  private Expr resolved(Expr expr) {
    Expr value = expr instanceof Variable variable ? flow.moving(variable) : null;
    return value == null ? expr : resolved(value);
  }
}

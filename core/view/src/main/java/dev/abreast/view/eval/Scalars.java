package dev.abreast.view.eval;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.Regex;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.SearchableList;
import dev.abreast.graph.Name;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the expressions that work on objects: lists, maps, properties and functions. */
public final class Scalars {
  /** The functions that cost the same however long their list is. */
  private static final Set<ScalarFunction> PEEKING =
      EnumSet.of(
          ScalarFunction.SIZE,
          ScalarFunction.IS_EMPTY,
          ScalarFunction.INDEX,
          ScalarFunction.HEAD,
          ScalarFunction.LAST);

  private Scalars() {}

  public static Scalar property(Scalar subject, String text, boolean isOutline) {
    if (text.equals(Entities.ID)) {
      return frame -> Entities.property(subject.eval(frame), text, frame);
    }
    Name name = Name.of(text);
    return frame -> {
      Object value = subject.eval(frame);
      return value instanceof Entity entity
          ? (isOutline
              ? frame.outline(entity, name)
              : frame.chargeFor(frame.property(entity, name)))
          : Entities.property(value, text, frame);
    };
  }

  static Scalar matches(Scalar left, Scalar right) {
    return frame -> {
      Object text = left.eval(frame);
      Object pattern = right.eval(frame);
      if (text instanceof String a && pattern instanceof String b) {
        Regex regex = Regex.of(b, frame::charge);
        frame.charge(regex.workToMatch(a));
        return regex.matches(a);
      }
      return BinaryOperator.MATCHES.apply(text, pattern);
    };
  }

  static Scalar in(Scalar left, Scalar right) {
    return frame -> {
      Object wanted = paidFor(left, frame);
      Object list = right.eval(frame);
      return BinaryOperator.IN.apply(
          wanted, list instanceof SearchableList ? list : frame.chargeFor(list));
    };
  }

  public static Scalar call(ScalarFunction function, Scalar[] arguments) {
    if (!PEEKING.contains(function)) {
      return frame -> frame.chargeFor(function.apply(all(arguments, frame), frame));
    }
    return frame -> {
      @Nullable Object[] values = new Object[arguments.length];
      for (int i = 0; i < values.length; i++) {
        values[i] = arguments[i].eval(frame);
      }
      frame.chargeFor(values[0] instanceof String text ? text : null);
      return function.apply(values, frame);
    };
  }

  /**
   * Spares each row the computing of an expression that reads nothing of the row, and tells the
   * frame of no read.
   */
  public static Scalar remembered(Scalar scalar, boolean readsClock) {
    return frame -> frame.memo().valueOf(scalar, readsClock ? frame.clockMillis() : 0, frame);
  }

  /**
   * A test that rejects a row for which it fails. Only some plans collect a subquery's rows into a
   * list, so a list that is too large refuses the query instead.
   */
  public static Scalar permission(Scalar test) {
    return frame -> {
      try {
        return Logic.truth(test.eval(frame));
      } catch (QueryError error) {
        if (Bounds.isOfRows(error)) {
          throw new AbreastException(ErrorCode.TOO_EXPENSIVE, error.failure().message());
        }
        return false;
      }
    };
  }

  public static Scalar tentative(Scalar test, Scalar fallback) {
    return frame -> Logic.tentative(() -> test.eval(frame), () -> fallback.eval(frame));
  }

  public static Scalar list(Scalar[] elements) {
    return frame -> Bounds.checked(Arrays.asList(all(elements, frame)));
  }

  public static Scalar map(List<String> keys, Scalar[] values) {
    return frame -> {
      Map<String, @Nullable Object> map = LinkedHashMap.newLinkedHashMap(values.length);
      for (int i = 0; i < values.length; i++) {
        map.put(keys.get(i), paidFor(values[i], frame));
      }
      return Bounds.checked(map);
    };
  }

  public static Scalar comprehension(int element, Scalar list, Scalar filter, Scalar result) {
    return frame -> {
      List<?> values = elementsOf(list, frame);
      if (values == null) {
        return null;
      }
      List<@Nullable Object> results = new ArrayList<>();
      long bytes = 0;
      long checkedBytes = Bounds.CHARS;
      for (Object value : values) {
        frame.set(element, value);
        if (Scalar.accepts(filter, frame)) {
          results.add(paidFor(result, frame));
          bytes += Sizes.of(results.getLast());
        }
        // Fails long before a list of large values could fill the heap.
        if (bytes > checkedBytes) {
          Bounds.checked(results);
          checkedBytes *= 2;
        }
      }
      return Bounds.checked(results);
    };
  }

  public static Scalar quantified(Quantifier quantifier, int element, Scalar list, Scalar test) {
    return frame -> {
      List<?> values = elementsOf(list, frame);
      if (values == null) {
        return null;
      }
      return quantifier.over(
          values,
          value -> {
            frame.set(element, value);
            return test.eval(frame);
          });
    };
  }

  public static Scalar reduce(
      int accumulator, Scalar initial, int element, Scalar list, Scalar step) {
    return frame -> {
      Object result = initial.eval(frame);
      List<?> values = elementsOf(list, frame);
      if (values == null) {
        return null;
      }
      for (Object value : values) {
        frame.set(accumulator, result);
        frame.set(element, value);
        result = step.eval(frame);
      }
      return result;
    };
  }

  private static @Nullable List<?> elementsOf(Scalar list, Frame frame) {
    List<?> values = Lists.orNull(list.eval(frame));
    frame.charge(values == null ? 0 : values.size());
    return values;
  }

  private static @Nullable Object[] all(Scalar[] scalars, Frame frame) {
    @Nullable Object[] values = new Object[scalars.length];
    for (int i = 0; i < values.length; i++) {
      values[i] = paidFor(scalars[i], frame);
    }
    return values;
  }

  private static @Nullable Object paidFor(Scalar scalar, Frame frame) {
    return frame.chargeFor(Scalar.valueOf(scalar, frame));
  }
}

package dev.abreast.view.eval;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.Regex;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.SearchableList;
import dev.abreast.graph.Name;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds the scalar for each kind of expression, as {@code dev.abreast.cypher.ast.Expr} says. */
public final class Scalars {
  /** Integers nearer to 0 than this can be added or subtracted without overflow. */
  private static final long SAFE = 1L << 62;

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

  public static Scalar binary(BinaryOperator operator, Scalar left, Scalar right) {
    if (operator == BinaryOperator.MATCHES) {
      return frame -> {
        Object text = left.eval(frame);
        Object pattern = right.eval(frame);
        if (text instanceof String a && pattern instanceof String b) {
          Regex regex = Regex.of(b, frame::charge);
          frame.charge(regex.workToMatch(a));
          return regex.matches(a);
        }
        return operator.apply(text, pattern);
      };
    }
    if (operator == BinaryOperator.IN) {
      return frame -> {
        Object wanted = paidFor(left, frame);
        Object list = right.eval(frame);
        return operator.apply(
            wanted, list instanceof SearchableList ? list : frame.chargeFor(list));
      };
    }
    return frame -> {
      Object a = Scalar.valueOf(left, frame);
      Object b = Scalar.valueOf(right, frame);
      Object quick = a instanceof Long x && b instanceof Long y ? ofIntegers(operator, x, y) : null;
      return quick != null ? quick : operator.apply(frame.chargeFor(a), frame.chargeFor(b));
    };
  }

  /** {@code =} (if {@code wanted}) or {@code <>} on the vertices or edges with these handles. */
  public static Scalar sameHandle(int firstSlot, int secondSlot, boolean wanted) {
    return frame -> {
      Object first = frame.get(firstSlot);
      Object second = frame.get(secondSlot);
      return (first == null || second == null) ? null : (first.equals(second) == wanted);
    };
  }

  /** True if any of these slots is, and else the value of the first. */
  public static Scalar anyIsTrue(int[] slots) {
    return frame -> {
      for (int slot : slots) {
        if (frame.get(slot) instanceof Boolean truth && truth) {
          return true;
        }
      }
      return frame.get(slots[0]);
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

  /** AND if {@code decisive} is false, OR if it is true. */
  public static Scalar junction(boolean decisive, Scalar[] operands) {
    return frame -> {
      QueryError first = null;
      Boolean result = !decisive;
      for (Scalar operand : operands) {
        try {
          Boolean truth = Logic.truth(operand.eval(frame));
          if (truth == null) {
            result = null;
          } else if (truth == decisive) {
            return truth;
          }
        } catch (QueryError error) {
          first = first == null ? error : first;
        }
      }
      if (first != null) {
        throw first;
      }
      return result;
    };
  }

  public static Scalar tentative(Scalar test, Scalar fallback) {
    return frame -> Logic.tentative(() -> test.eval(frame), () -> fallback.eval(frame));
  }

  public static Scalar coalesce(Scalar[] operands) {
    return frame -> {
      for (Scalar operand : operands) {
        Object value = operand.eval(frame);
        if (value != null) {
          return value;
        }
      }
      return null;
    };
  }

  /**
   * CASE.
   *
   * @param parts the subject if there is one, each test followed by its result, then the default
   */
  public static Scalar choice(boolean hasSubject, Scalar[] parts) {
    return frame -> {
      Object subject = hasSubject ? parts[0].eval(frame) : null;
      for (int i = hasSubject ? 1 : 0; i + 1 < parts.length; i += 2) {
        Object test = paidFor(parts[i], frame);
        if (Logic.accepts(hasSubject ? Equality.equal(subject, test) : test)) {
          return parts[i + 1].eval(frame);
        }
      }
      return parts[parts.length - 1].eval(frame);
    };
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
        if (Logic.accepts(filter.eval(frame))) {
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
      int trues = 0;
      int falses = 0;
      int tested = 0;
      for (; tested < values.size() && !quantifier.isDecided(trues, falses); tested++) {
        frame.set(element, values.get(tested));
        Boolean truth = Logic.truth(test.eval(frame));
        trues += truth != null && truth ? 1 : 0;
        falses += truth != null && !truth ? 1 : 0;
      }
      return quantifier.result(trues, falses, tested - trues - falses);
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

  /** The value of a subquery, which an earlier step left in a slot, or its error. */
  public static Scalar outcome(int slot) {
    return frame -> {
      if (frame.get(slot) instanceof QueryError error) {
        throw error;
      }
      return frame.get(slot);
    };
  }

  /** A short cut for what most conditions and rankings compute, or null where there is none. */
  private static @Nullable Object ofIntegers(BinaryOperator operator, long a, long b) {
    boolean fits = Math.max(a, b) < SAFE && Math.min(a, b) > -SAFE;
    return switch (operator) {
      case EQUAL -> a == b;
      case NOT_EQUAL -> a != b;
      case LESS -> a < b;
      case LESS_OR_EQUAL -> a <= b;
      case GREATER -> a > b;
      case GREATER_OR_EQUAL -> a >= b;
      case ADD -> fits ? Long.valueOf(a + b) : null;
      case SUBTRACT -> fits ? Long.valueOf(a - b) : null;
      default -> null;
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

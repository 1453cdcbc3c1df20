package dev.abreast.view.eval;

import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.UnaryOperator;

/** Builds the expressions that compare, compute and choose, all of which work on registers. */
public final class Routines {
  private Routines() {}

  public static Scalar binary(BinaryOperator operator, Scalar left, Scalar right) {
    return switch (operator) {
      case MATCHES -> Scalars.matches(left, right);
      case IN -> Scalars.in(left, right);
      default -> new Binary(operator, left, right);
    };
  }

  public static Routine unary(UnaryOperator operator, Scalar operand) {
    return frame -> {
      int slot = Scalar.slotOf(operand, frame);
      if (operator == UnaryOperator.IS_NULL || operator == UnaryOperator.IS_NOT_NULL) {
        return result(frame, frame.isNull(slot) == (operator == UnaryOperator.IS_NULL));
      }
      frame.set(frame.result(), operator.apply(frame.get(slot)));
      return frame.result();
    };
  }

  /** {@code =} (if {@code wanted}) or {@code <>} on the vertices or edges with these handles. */
  public static Routine sameHandle(int first, int second, boolean wanted) {
    return frame ->
        frame.isNull(first)
            ? first
            : frame.isNull(second)
                ? second
                : result(frame, frame.same(first, frame, second) == wanted);
  }

  /** True if any of these slots is, and else the value of the first. */
  public static Routine anyIsTrue(int[] slots) {
    return frame -> {
      for (int slot : slots) {
        if (frame.tag(slot) == Tag.BOOLEAN && frame.bits(slot) != 0) {
          return slot;
        }
      }
      return slots[0];
    };
  }

  /** AND if {@code decisive} is false, OR if it is true. */
  public static Routine junction(boolean decisive, Scalar[] operands) {
    return frame -> {
      QueryError first = null;
      boolean isOpen = false;
      for (Scalar operand : operands) {
        try {
          int slot = Scalar.slotOf(operand, frame);
          if (frame.tag(slot) != Tag.BOOLEAN) {
            isOpen |= Logic.truth(frame.get(slot)) == null;
          } else if ((frame.bits(slot) != 0) == decisive) {
            return slot;
          }
        } catch (QueryError error) {
          first = first == null ? error : first;
        }
      }
      if (first != null) {
        throw first;
      }
      return isOpen ? unknown(frame) : result(frame, !decisive);
    };
  }

  public static Routine coalesce(Scalar[] operands) {
    return frame -> {
      for (Scalar operand : operands) {
        int slot = Scalar.slotOf(operand, frame);
        if (!frame.isNull(slot)) {
          return slot;
        }
      }
      return unknown(frame);
    };
  }

  /**
   * CASE.
   *
   * @param parts the subject if there is one, each test followed by its result, then the default
   */
  public static Routine choice(boolean hasSubject, Scalar[] parts) {
    return frame -> {
      Object subject = hasSubject ? parts[0].eval(frame) : null;
      for (int i = hasSubject ? 1 : 0; i + 1 < parts.length; i += 2) {
        if (hasSubject
            ? Logic.accepts(Equality.equal(subject, frame.chargeFor(parts[i].eval(frame))))
            : Scalar.accepts(parts[i], frame)) {
          return Scalar.slotOf(parts[i + 1], frame);
        }
      }
      return Scalar.slotOf(parts[parts.length - 1], frame);
    };
  }

  /** One of two expressions, by whether a slot holds null. */
  public static Routine ifNull(int slot, Scalar then, Scalar otherwise) {
    return frame -> Scalar.slotOf(frame.isNull(slot) ? then : otherwise, frame);
  }

  /** The value of a subquery, which an earlier step left in a slot, or its error. */
  public static Routine outcome(int slot) {
    return frame -> {
      if (frame.tag(slot) == Tag.OBJECT && frame.object(slot) instanceof QueryError error) {
        throw error;
      }
      return slot;
    };
  }

  /** The vertex with the handle in a slot, or null. One that is gone still tells its id. */
  public static Routine vertex(int handle) {
    return frame -> {
      if (frame.isNull(handle)) {
        return handle;
      }
      frame.setObject(frame.result(), VertexRef.of(frame.graph(), frame.handle(handle)));
      return frame.result();
    };
  }

  /** Leaves a truth in the frame's result, and returns that slot. */
  public static int result(Frame frame, boolean truth) {
    frame.setBoolean(frame.result(), truth);
    return frame.result();
  }

  private static int unknown(Frame frame) {
    frame.setNull(frame.result());
    return frame.result();
  }
}

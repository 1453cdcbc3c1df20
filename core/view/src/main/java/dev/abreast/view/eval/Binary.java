package dev.abreast.view.eval;

import dev.abreast.cypher.value.BinaryOperator;

/**
 * A comparison or arithmetic. It does in registers what one instruction of the processor can, and
 * leaves all other types, and every error, to {@link BinaryOperator#apply}.
 */
record Binary(BinaryOperator operator, Scalar left, Scalar right) implements Routine {
  /** Every integer that is no further from 0 is also a float. */
  private static final long EXACT = 1L << 53;

  /** Integers nearer to 0 than this can be added, subtracted or divided without overflow. */
  private static final long SAFE = 1L << 62;

  @Override
  public int locate(Frame frame) {
    int first = Scalar.slotOf(left, frame);
    byte tag = frame.tag(first);
    long bits = frame.bits(first);
    Object object = tag == Tag.OBJECT ? frame.object(first) : null;
    int second = Scalar.slotOf(right, frame);
    if (!onBits(frame, tag, bits, frame.tag(second), frame.bits(second))) {
      Object a = frame.chargeFor(object != null ? object : Registers.box(tag, bits));
      frame.set(frame.result(), operator.apply(a, frame.chargeFor(frame.get(second))));
    }
    return frame.result();
  }

  /** Returns whether it has set the frame's result. */
  private boolean onBits(Frame frame, byte tagA, long a, byte tagB, long b) {
    if (tagA == Tag.INTEGER && tagB == Tag.INTEGER) {
      return compares(frame, Long.compare(a, b)) || onIntegers(frame, a, b);
    }
    if (isExactFloat(tagA, a) && isExactFloat(tagB, b)) {
      return onFloats(frame, floatOf(tagA, a), floatOf(tagB, b));
    }
    return tagA == tagB
        && (tagA == Tag.TEXT || tagA == Tag.BOOLEAN)
        && compares(frame, Long.compare(a, b));
  }

  private boolean compares(Frame frame, int order) {
    boolean holds;
    switch (operator) {
      case EQUAL -> holds = order == 0;
      case NOT_EQUAL -> holds = order != 0;
      case LESS -> holds = order < 0;
      case LESS_OR_EQUAL -> holds = order <= 0;
      case GREATER -> holds = order > 0;
      case GREATER_OR_EQUAL -> holds = order >= 0;
      default -> {
        return false;
      }
    }
    frame.setBoolean(frame.result(), holds);
    return true;
  }

  private boolean onIntegers(Frame frame, long a, long b) {
    if (Math.max(a, b) >= SAFE || Math.min(a, b) <= -SAFE) {
      return false;
    }
    long value;
    if (operator == BinaryOperator.ADD) {
      value = a + b;
    } else if (operator == BinaryOperator.SUBTRACT) {
      value = a - b;
    } else if (operator == BinaryOperator.MULTIPLY && Math.multiplyHigh(a, b) == (a * b) >> 63) {
      value = a * b;
    } else if (operator == BinaryOperator.DIVIDE && b != 0) {
      value = a / b;
    } else if (operator == BinaryOperator.MODULO && b != 0) {
      value = a % b;
    } else {
      return false;
    }
    frame.setInteger(frame.result(), value);
    return true;
  }

  private boolean onFloats(Frame frame, double a, double b) {
    double value;
    switch (operator) {
      case ADD -> value = a + b;
      case SUBTRACT -> value = a - b;
      case MULTIPLY -> value = a * b;
      case DIVIDE -> value = a / b;
      default -> {
        return !Double.isNaN(a) && !Double.isNaN(b) && compares(frame, a < b ? -1 : a > b ? 1 : 0);
      }
    }
    frame.setFloat(frame.result(), value);
    return true;
  }

  private static boolean isExactFloat(byte tag, long bits) {
    return tag == Tag.FLOAT || (tag == Tag.INTEGER && bits >= -EXACT && bits <= EXACT);
  }

  private static double floatOf(byte tag, long bits) {
    return tag == Tag.FLOAT ? Double.longBitsToDouble(bits) : (double) bits;
  }
}

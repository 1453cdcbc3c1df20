package dev.abreast.cypher.value;

import org.jspecify.annotations.Nullable;

/** The operators with one operand. */
public enum UnaryOperator {
  NOT,
  NEGATE,
  PLUS,
  IS_NULL,
  IS_NOT_NULL;

  public @Nullable Object apply(@Nullable Object operand) {
    return switch (this) {
      case NOT -> Logic.not(operand);
      case NEGATE -> operand == null ? null : Arithmetic.negate(operand);
      case PLUS -> operand == null ? null : Arithmetic.number("+", operand);
      case IS_NULL -> operand == null;
      case IS_NOT_NULL -> operand != null;
    };
  }
}

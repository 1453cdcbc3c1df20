package dev.abreast.cypher.value;

import org.jspecify.annotations.Nullable;

/** The operators that evaluate both of their operands. */
public enum BinaryOperator {
  EQUAL("="),
  NOT_EQUAL("<>"),
  LESS("<"),
  LESS_OR_EQUAL("<="),
  GREATER(">"),
  GREATER_OR_EQUAL(">="),
  STARTS_WITH("STARTS WITH"),
  ENDS_WITH("ENDS WITH"),
  CONTAINS("CONTAINS"),
  MATCHES("=~"),
  IN("IN"),
  XOR("XOR"),
  ADD("+"),
  SUBTRACT("-"),
  MULTIPLY("*"),
  DIVIDE("/"),
  MODULO("%"),
  POWER("^"),
  CONCATENATE("||");

  private final String symbol;

  BinaryOperator(String symbol) {
    this.symbol = symbol;
  }

  public String symbol() {
    return symbol;
  }

  /** Says that it takes no operands of these types. */
  public String misfit(Types left, Types right) {
    String advice = "";
    if (left.isAmong(Types.INSTANT) && right.isAmong(Types.INSTANT.or(Types.NUMBER))) {
      advice =
          right.isAmong(Types.NUMBER)
              ? "; use a duration, such as duration({days: 1})"
              : "; use duration.between()";
    }
    return "cannot apply " + symbol + " to " + left + " and " + right + advice;
  }

  /** Whether some operands make it fail. Comparisons and the plain string tests never do. */
  public boolean canFail() {
    return compareTo(MATCHES) >= 0;
  }

  public @Nullable Object apply(@Nullable Object a, @Nullable Object b) {
    return apply(a, b, Edition.NEWEST);
  }

  public @Nullable Object apply(@Nullable Object a, @Nullable Object b, Edition edition) {
    return switch (this) {
      case EQUAL -> Equality.equal(a, b);
      case NOT_EQUAL -> Logic.not(Equality.equal(a, b));
      case LESS -> Equality.inOrder(a, b, order -> order < 0, edition);
      case LESS_OR_EQUAL -> Equality.inOrder(a, b, order -> order <= 0, edition);
      case GREATER -> Equality.inOrder(a, b, order -> order > 0, edition);
      case GREATER_OR_EQUAL -> Equality.inOrder(a, b, order -> order >= 0, edition);
      case STARTS_WITH -> Strings.test(a, b, String::startsWith);
      case ENDS_WITH -> Strings.test(a, b, String::endsWith);
      case CONTAINS -> Strings.test(a, b, (text, part) -> Strings.indexOf(text, part, 0) >= 0);
      case MATCHES -> Strings.test(a, b, Regex::matches);
      case IN -> Lists.contains(b, a);
      case XOR -> Logic.xor(a, b);
      case ADD, SUBTRACT, MULTIPLY, DIVIDE, MODULO, POWER, CONCATENATE ->
          a == null || b == null ? null : Arithmetic.apply(this, a, b, edition);
    };
  }
}

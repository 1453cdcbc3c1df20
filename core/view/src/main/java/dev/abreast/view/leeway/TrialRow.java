package dev.abreast.view.leeway;

import dev.abreast.cypher.ast.Expr.Variable;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Some rows of a query, whose number is steady. A variable that they differ in is unknown. */
final class TrialRow {
  /** In place of a weight: there may be any number of them, or none. */
  static final long ANY = 0;

  long weight;
  private final Map<Variable, @Nullable Object> values = new HashMap<>();
  private final @Nullable TrialRow earlier;

  /** It has the values of an earlier row too. */
  TrialRow(@Nullable TrialRow earlier, long weight) {
    this.earlier = earlier;
    this.weight = weight;
  }

  @Nullable Object get(Variable variable) {
    Object value = values.get(variable);
    if (value != null || values.containsKey(variable)) {
      return value;
    }
    return earlier == null ? Unknown.VALUE : earlier.get(variable);
  }

  void set(Variable variable, @Nullable Object value) {
    values.put(variable, value);
  }
}

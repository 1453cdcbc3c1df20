package dev.abreast.cypher.ast;

import dev.abreast.cypher.ast.Expr.Variable;
import org.jspecify.annotations.Nullable;

/**
 * A vertex of a pattern.
 *
 * @param bound whether the incoming row holds the variable already. If its value there is null, or
 *     anything but a vertex, nothing matches
 * @param label the label that it must have, or null for any
 * @param isFirstLabel whether that must be the label which identifies the vertex
 */
public record PatternVertex(
    Variable variable, boolean bound, @Nullable String label, boolean isFirstLabel) {
  public PatternVertex(Variable variable, boolean bound, @Nullable String label) {
    this(variable, bound, label, false);
  }
}

package dev.abreast.view.eval;

import org.jspecify.annotations.Nullable;

/** A compiled expression. It may throw a {@link dev.abreast.cypher.value.QueryError}. */
@FunctionalInterface
public interface Scalar {
  @Nullable Object eval(Frame frame);
}

package dev.abreast.transaction;

import org.jspecify.annotations.Nullable;

/** A compiled expression. It charges the run for each part that it evaluates. */
interface Term {
  @Nullable Object eval(Run run, Row row);
}

package dev.abreast.transaction;

import org.jspecify.annotations.Nullable;

/** A compiled expression. It charges the run for each part that it evaluates. */
interface Term {
  @Nullable Object eval(Run run, Row row);

  /** The same for a write, outside any pipeline. It may still have a permission inside. */
  default Term veiled() {
    return (run, row) -> run.needsVeil() ? run.veiled(() -> eval(run, row)) : eval(run, row);
  }
}

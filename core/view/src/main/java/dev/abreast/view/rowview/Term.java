package dev.abreast.view.rowview;

import org.jspecify.annotations.Nullable;

/** A compiled expression. Any thread may evaluate it. */
interface Term {
  @Nullable Object eval(RowFrame frame);
}

package dev.abreast.view.watch;

import org.jspecify.annotations.Nullable;

/** A vertex, or an edge with its far end, at one revision. */
public interface Element {
  @Nullable Object read(Load load);
}

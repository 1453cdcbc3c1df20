package dev.abreast.view.operator;

import dev.abreast.graph.Cursor;

/** A position among the things that one source leads to, which may lie in several segments. */
final class Walk {
  final Cursor cursor = new Cursor();

  /** How many segments have been opened. */
  int segments;

  int vertex;
  long edge;

  void reset() {
    segments = 0;
    edge = Lookup.NO_EDGE;
  }
}

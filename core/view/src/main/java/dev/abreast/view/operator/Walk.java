package dev.abreast.view.operator;

import dev.abreast.graph.Cursor;
import java.util.ArrayDeque;

/**
 * A position among the things that one source leads to, which may lie in several segments. A cursor
 * has buffers, which would cost a small advance more than its work, so each thread reuses a few.
 */
final class Walk {
  private static final int MAX_SPARES = 8;
  private static final ThreadLocal<ArrayDeque<Walk>> SPARES =
      ThreadLocal.withInitial(ArrayDeque::new);

  final Cursor cursor = new Cursor();

  /** How many segments have been opened. */
  int segments;

  /** Whether the records of the vertices will be read, and so are best fetched many at a time. */
  boolean prefetches;

  /** How many edges it has passed over since they were last charged for. */
  int passed;

  int vertex;
  long edge;

  private Walk() {}

  /** A walk that has not begun. */
  static Walk take() {
    Walk spare = SPARES.get().pollLast();
    return (spare == null ? new Walk() : spare).reset();
  }

  Walk reset() {
    segments = 0;
    passed = 0;
    prefetches = false;
    edge = Lookup.NO_EDGE;
    return this;
  }

  /** Gives the walk up, on any thread. */
  void giveBack() {
    ArrayDeque<Walk> spares = SPARES.get();
    if (spares.size() < MAX_SPARES) {
      spares.add(this);
    }
  }
}

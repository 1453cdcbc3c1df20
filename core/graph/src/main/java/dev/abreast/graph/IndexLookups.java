package dev.abreast.graph;

import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The property indexes of a {@link Snapshot}. */
public interface IndexLookups {
  /** Ends a walk of edges. */
  long NO_EDGE = -1;

  /**
   * Whether an index can be walked here. Asking counts as a use, which keeps it for some seconds at
   * least, unless the node runs short of memory. A walk of one that has been dropped since throws
   * {@code compacted}.
   */
  boolean has(IndexDefinition index);

  /** Says that a query has had to do without an index. It is built if that recurs, or will. */
  void miss(IndexDefinition index, boolean willRecur);

  /**
   * Points {@code cursor} at the vertices of a label whose property equals {@code value} as in
   * Cypher, so 5 finds 5.0, or has it among its {@link Terms}. It needs an {@linkplain
   * IndexDefinition#ofValues index of values}. One {@linkplain IndexDefinition#isOfTuples of
   * tuples} takes a list, and may give a few others too.
   */
  Cursor verticesWith(IndexDefinition index, Object value, Cursor cursor);

  /**
   * The same for a term that {@linkplain Terms#areStarts is a start}. It reads no vertex, and one
   * comes once for each of its keys that has the start.
   */
  Cursor verticesStarting(IndexDefinition index, String start, Cursor cursor);

  /**
   * Points {@code cursor} at the vertices in an interval of an {@linkplain IndexDefinition#ofOrder
   * ordered index}, by rising or falling rank. A few just beyond its ends may come too.
   */
  default Cursor verticesWithin(
      IndexDefinition index, Interval interval, boolean descends, Cursor cursor) {
    return verticesWithin(index, List.of(), interval, descends, cursor);
  }

  /** The same within one {@linkplain Axis#GROUP group}. Those of another may come too. */
  Cursor verticesWithin(
      IndexDefinition index,
      List<? extends @Nullable Object> group,
      Interval interval,
      boolean descends,
      Cursor cursor);

  /**
   * Points {@code cursor} at the vertices in some boxes of an index of two fields, with some around
   * them, and with those that are {@link Axis#ODD}. Each comes once.
   */
  Cursor verticesIn(IndexDefinition index, List<Interval.Box> boxes, Cursor cursor);

  /**
   * Gives the edges that have a value in an {@linkplain IndexDefinition#ofEdges index of edges},
   * with a few others, and then {@link #NO_EDGE}.
   */
  LongSupplier edgesWith(IndexDefinition index, Object value);
}

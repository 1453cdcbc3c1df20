package dev.abreast.view.watch;

import dev.abreast.cypher.value.Order;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.eval.Registers;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The id of the vertex that an edge leads to, read as if it were a property of the edge's near end,
 * as a ticket's queue is in a table. So sieves and the copies of hubs can select by it.
 *
 * @param direction of the edges, as their near ends see them
 * @param label the first label of the vertices that count
 */
public record ForeignKey(Name type, Direction direction, Name label) {
  /** The aspect that such an edge touches when it comes or goes. A property may have it too. */
  public static final long MASK = 1L << 63;

  /** What stands for {@link Several} in a {@link Measure}. No id equals it. */
  public static final Object SEVERAL = true;

  private static final ThreadLocal<Cursor> CURSOR = ThreadLocal.withInitial(Cursor::new);

  /** The value of a vertex with more than one such edge. They may be too many to list. */
  record Several(Snapshot graph, int vertex) {}

  /** The near end of one of its edges. */
  public int nearEnd(Snapshot graph, long edge) {
    return direction == Direction.OUT ? graph.from(edge) : graph.to(edge);
  }

  /** Gives an id, {@link Several} or null. */
  void read(Snapshot graph, int vertex, Registers row, int slot) {
    Cursor edges = graph.edges(vertex, type, direction, CURSOR.get());
    int far = edges.next() ? edges.vertex() : Snapshot.NONE;
    if (far != Snapshot.NONE && edges.next()) {
      row.setObject(slot, new Several(graph, vertex));
    } else if (far != Snapshot.NONE && label.equals(graph.label(far))) {
      graph.readId(far, row, slot);
    } else {
      row.setNull(slot);
    }
  }

  /**
   * Whether a value that it has read names one of some ids, which are in their total order. For
   * several edges it goes through those or through the ids, whichever are fewer.
   */
  public boolean isAmong(@Nullable Object value, List<?> ids, Frame frame) {
    if (!(value instanceof Several(Snapshot graph, int near))) {
      return value != null && Collections.binarySearch(ids, value, Order.TOTAL) >= 0;
    }
    // Edges come in an order that differs between nodes, and the work must not.
    boolean isFound = false;
    Cursor edges = graph.edges(near, type, direction, CURSOR.get());
    for (int left = ids.size(); edges.next(); left--) {
      frame.charge(1);
      if (left == 0) {
        return leadsToAny(graph, near, ids);
      }
      int far = edges.vertex();
      isFound |= label.equals(graph.label(far)) && isAmong(graph.id(far), ids, frame);
    }
    return isFound;
  }

  private boolean leadsToAny(Snapshot graph, int near, List<?> ids) {
    for (Object id : ids) {
      int far = graph.findVertex(label, Objects.requireNonNull(id));
      boolean leaves = direction == Direction.OUT;
      if (far != Snapshot.NONE
          && graph
              .edgesBetween(leaves ? near : far, type, leaves ? far : near, CURSOR.get())
              .next()) {
        return true;
      }
    }
    return false;
  }
}

package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.EdgeRef;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.eval.VertexRef;
import org.jspecify.annotations.Nullable;

/**
 * A value that a lookup reads from the vertex or edge that it finds.
 *
 * @param name the property, or the label or type to test for; else null
 * @param isOutline whether a property is read as by {@link Snapshot#vertexOutline}
 * @param foreignKey null unless the property is derived from edges, whose type is then its name
 */
public record Load(
    Kind kind, @Nullable Name name, boolean isOutline, @Nullable ForeignKey foreignKey) {
  public Load(Kind kind, @Nullable Name name, boolean isOutline) {
    this(kind, name, isOutline, null);
  }

  public Load(Kind kind, @Nullable Name name) {
    this(kind, name, false);
  }

  /** Only the head of a chain may read one, and only if it is a hop with relays. */
  public static Load of(ForeignKey key) {
    return new Load(Kind.VERTEX_PROPERTY, key.type(), false, key);
  }

  /** Whether it is of a property that the vertex itself holds. */
  public boolean isStoredInVertex() {
    return kind == Kind.VERTEX_PROPERTY && foreignKey == null;
  }

  /** What is read. Those of an edge come last. */
  public enum Kind {
    /** True, for a query that only asks whether anything was found. */
    PRESENCE,
    /** The graph's own number, as an {@code Integer}. */
    VERTEX_HANDLE,
    VERTEX,
    VERTEX_ID,
    VERTEX_HAS_LABEL,
    VERTEX_PROPERTY,
    /** The graph's own number, as a {@code Long}. */
    EDGE_HANDLE,
    EDGE,
    EDGE_HAS_TYPE,
    EDGE_PROPERTY
  }

  /** Whether the record of the vertex has to be fetched. */
  public boolean readsRecord() {
    return !isOfEdge() && kind != Kind.PRESENCE && kind != Kind.VERTEX_HANDLE;
  }

  public boolean isOfEdge() {
    return kind.compareTo(Kind.EDGE_HANDLE) >= 0;
  }

  /** Whether a write can change it while its vertex or edge stays. */
  public boolean canChange() {
    return kind == Kind.VERTEX_PROPERTY || kind == Kind.EDGE_PROPERTY;
  }

  /** The aspects that such a write touches. */
  public long mask(Snapshot graph) {
    if (foreignKey != null) {
      return ForeignKey.MASK;
    }
    return canChange() ? graph.mask(requireNonNull(name)) : 0;
  }

  /**
   * Reads it into a slot.
   *
   * @param cursor one that stands on the edge, if there is any, so that the edge needn't be found
   */
  public void read(
      Snapshot graph, int vertex, long edge, @Nullable Cursor cursor, Registers row, int slot) {
    if (foreignKey != null) {
      foreignKey.read(graph, vertex, row, slot);
      return;
    }
    if (isOutline) {
      row.set(
          slot,
          isOfEdge()
              ? graph.edgeOutline(edge, requireNonNull(name))
              : graph.vertexOutline(vertex, requireNonNull(name)));
      return;
    }
    switch (kind) {
      case PRESENCE -> row.setBoolean(slot, true);
      case VERTEX_HANDLE -> row.setHandle(slot, vertex);
      case VERTEX -> row.setObject(slot, VertexRef.of(graph, vertex));
      case VERTEX_ID -> graph.readId(vertex, row, slot);
      case VERTEX_HAS_LABEL -> row.setBoolean(slot, graph.label(vertex).equals(name));
      case VERTEX_PROPERTY -> graph.readVertexProperty(vertex, requireNonNull(name), row, slot);
      case EDGE_HANDLE -> row.setInteger(slot, edge);
      case EDGE -> row.setObject(slot, EdgeRef.of(graph, edge));
      case EDGE_HAS_TYPE -> row.setBoolean(slot, graph.type(edge).equals(name));
      case EDGE_PROPERTY -> {
        if (cursor != null) {
          cursor.readEdgeProperty(requireNonNull(name), row, slot);
        } else {
          graph.readEdgeProperty(edge, requireNonNull(name), row, slot);
        }
      }
    }
  }
}

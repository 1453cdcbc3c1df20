package dev.abreast.view.operator;

import dev.abreast.view.row.RowBag;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A lookup's input rows, by source. A lone source, as the first steps of most views have, needs no
 * table, and vertices need no boxes.
 */
final class Sources {
  private @Nullable Object lone;
  private @Nullable RowBag loneRows;
  private @Nullable Int2ObjectOpenHashMap<RowBag> byVertex;
  private @Nullable Object2ObjectOpenHashMap<Object, RowBag> byValue;
  private int size;

  int size() {
    return size;
  }

  @Nullable RowBag get(Object source) {
    if (lone != null) {
      return lone.equals(source) ? loneRows : null;
    }
    if (source instanceof Integer vertex) {
      return byVertex == null ? null : byVertex.get(vertex.intValue());
    }
    return byValue == null ? null : byValue.get(source);
  }

  boolean hasVertex(int vertex) {
    return lone instanceof Integer only
        ? only == vertex
        : byVertex != null && byVertex.containsKey(vertex);
  }

  /** Adds a source that isn't here, with no rows yet. */
  RowBag add(Object source) {
    RowBag rows = new RowBag();
    if (size++ == 0) {
      lone = source;
      loneRows = rows;
      return rows;
    }
    if (lone != null && loneRows != null) {
      put(lone, loneRows);
      lone = null;
      loneRows = null;
    }
    put(source, rows);
    return rows;
  }

  /** Removes a source that is here. */
  void remove(Object source) {
    if (--size == 0) {
      lone = null;
      loneRows = null;
      byVertex = null;
      byValue = null;
    } else if (source instanceof Integer vertex && byVertex != null) {
      byVertex.remove(vertex.intValue());
    } else if (byValue != null) {
      byValue.remove(source);
    }
  }

  void forEach(Consumer<Object> visitor) {
    if (lone != null) {
      visitor.accept(lone);
    }
    if (byVertex != null) {
      byVertex.keySet().forEach(visitor::accept);
    }
    if (byValue != null) {
      byValue.keySet().forEach(visitor);
    }
  }

  private void put(Object source, RowBag rows) {
    if (source instanceof Integer vertex) {
      byVertex = byVertex == null ? new Int2ObjectOpenHashMap<>(4) : byVertex;
      byVertex.put(vertex.intValue(), rows);
    } else {
      byValue = byValue == null ? new Object2ObjectOpenHashMap<>(4) : byValue;
      byValue.put(source, rows);
    }
  }
}

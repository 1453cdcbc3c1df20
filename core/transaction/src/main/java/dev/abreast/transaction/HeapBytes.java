package dev.abreast.transaction;

import dev.abreast.cypher.value.PathValue;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * About how much heap the objects of a query take, for the {@link Budget}. These figures decide
 * outcomes, so they follow from the values alone, and never from what a JVM makes of them.
 */
public final class HeapBytes {
  static final int REFERENCE = 8;
  static final int NUMBER = 16;

  /** An empty row, list or string. */
  static final int OBJECT = 56;

  /** A vertex that a commit keeps track of, in a map of its own. */
  static final int TRACKED = 320;

  private static final int MAP = 192;
  private static final int MAP_ENTRY = 56;
  private static final int TIME_OR_POINT = 96;

  private HeapBytes() {}

  /** A list that was just made, of elements that have been counted or are numbers. */
  static long ofList(long size) {
    return OBJECT + size * (REFERENCE + NUMBER);
  }

  /** The same for a map. */
  static long ofMap(long size) {
    return MAP + size * (MAP_ENTRY + NUMBER);
  }

  /** Whether a value has no length, and takes no memory besides its place. Most are such. */
  static boolean isFree(@Nullable Object value) {
    return value == null
        || value instanceof Long
        || value instanceof Boolean
        || value instanceof Double
        || value instanceof Vertex
        || value instanceof Edge;
  }

  private static long ofText(String text) {
    return OBJECT + 2L * text.length();
  }

  private static long ofVertex(Vertex vertex) {
    return OBJECT + NUMBER + (vertex.id().id() instanceof String text ? ofText(text) : 0);
  }

  private static long ofEdge(Edge edge) {
    return OBJECT + ofText(edge.key()) + ofVertex(edge.from()) + ofVertex(edge.to());
  }

  /** A value that was just made, without its elements. */
  static long shallow(@Nullable Object value) {
    return value == null || isFree(value) ? 0 : ofContainer(value);
  }

  private static long ofContainer(Object value) {
    return switch (value) {
      case String text -> ofText(text);
      case List<?> list -> ofList(list.size());
      case Map<?, ?> map -> ofMap(map.size());
      case PathValue path -> 2 * ofList(path.vertices().size());
      default -> TIME_OR_POINT;
    };
  }

  /** A value that is new throughout, with the ids of its vertices and edges. */
  public static long deep(@Nullable Object value) {
    if (value instanceof Edge edge) {
      return ofEdge(edge);
    }
    if (value instanceof String text) {
      return ofText(text);
    }
    return value instanceof Vertex vertex ? ofVertex(vertex) : withElements(value);
  }

  private static long withElements(@Nullable Object value) {
    return switch (value) {
      case List<?> list -> shallow(list) + deepEach(list);
      case Map<?, ?> map -> shallow(map) + deepEach(map.values());
      case PathValue path -> deep(path.vertices()) + deep(path.edges());
      case null, default -> shallow(value);
    };
  }

  static long deepEach(Iterable<?> values) {
    long bytes = 0;
    for (Object value : values) {
      bytes += deep(value);
    }
    return bytes;
  }

  /** What this JSON takes once it is decoded. */
  public static long ofJson(byte[] json, int from, int to) {
    long bytes = 2L * (to - from);
    for (int i = from; i < to; i++) {
      bytes +=
          switch (json[i]) {
            case '{' -> MAP;
            case '[' -> 2 * OBJECT;
            case ':' -> MAP_ENTRY - OBJECT / 2;
            case ',' -> 2 * REFERENCE + NUMBER;
            case '"' -> 2 * (OBJECT / 3);
            default -> 0;
          };
      if (json[i] == '"') {
        i = closingQuote(json, i, to);
      }
    }
    return bytes;
  }

  private static int closingQuote(byte[] json, int opening, int to) {
    int at = opening + 1;
    while (at < to && json[at] != '"') {
      at += json[at] == '\\' ? 2 : 1;
    }
    return at;
  }
}

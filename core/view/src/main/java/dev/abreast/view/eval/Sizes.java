package dev.abreast.view.eval;

import dev.abreast.cypher.value.PathValue;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.model.CompoundType;
import dev.abreast.model.Edge;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Path;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Estimates the heap that values take. Equal values get equal estimates. */
public final class Sizes {
  private static final int HEADER = 16;
  private static final int REFERENCE = 4;
  private static final int ID = 56;

  /** An id or key of up to this length, such as a UUID, is within that. */
  private static final int SHORT_ID_CHARS = 40;

  private static final char LAST_OF_LATIN_1 = 0xFF;
  private static final int MAP_ENTRY = 48;
  private static final int COMPOUND = 72;

  static final long OF_EMPTY_LIST = 3 * HEADER;

  private Sizes() {}

  /**
   * What a value adds to a list. One that takes nothing itself must pay for the list's spare room,
   * and for references that may be wider.
   */
  static long ofElement(@Nullable Object value) {
    return REFERENCE + Math.max(REFERENCE, of(value));
  }

  /** What the collector may add to the array of a list, which has up to half as much to spare. */
  static long roundingOfList(int size) {
    long bytes = LargeArrays.REFERENCE_BYTES * size * 3 / 2;
    return ofBytes(bytes) - bytes;
  }

  /** A list of so many strings, with so many characters in all. */
  static long ofStrings(long count, long chars) {
    return OF_EMPTY_LIST + count * ofElement("") + chars;
  }

  public static long ofRow(@Nullable Object[] values) {
    long bytes = HEADER;
    for (Object value : values) {
      bytes += REFERENCE + of(value);
    }
    return bytes;
  }

  public static long of(@Nullable Object value) {
    return switch (value) {
      case null -> 0;
      case Number _ -> HEADER;
      case String text -> 3 * HEADER + ofChars(text);
      case VertexRef vertex -> ofId(vertex.id());
      case EdgeRef edge -> ofId(edge.id());
      case QueryError error -> COMPOUND + of(error.getMessage());
      case PlainList list -> list.bytes();
      case List<?> list -> ofList(list);
      case Map<?, ?> map -> ofMap(map);
      case PathValue path -> of(path.vertices()) + of(path.edges());
      case Vertex vertex ->
          ofId(vertex.id())
              + of(vertex.properties())
              + (vertex.otherLabels().isEmpty() ? 0 : of(vertex.otherLabels()));
      case Edge edge -> ofId(edge.id()) + of(edge.properties());
      case Path path -> of(path.vertices()) + of(path.edges());
      default -> CompoundType.of(value) == null ? 0 : COMPOUND;
    };
  }

  /** The contents of a byte array of this length. */
  public static long ofBytes(long length) {
    return LargeArrays.rounded(length);
  }

  /** An array of so many references, without what they refer to. */
  public static long ofReferences(long length) {
    return HEADER + ofBytes(LargeArrays.REFERENCE_BYTES * length);
  }

  /** A string's characters. One that is outside Latin-1 makes each of them take two bytes. */
  public static long ofChars(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (text.charAt(i) > LAST_OF_LATIN_1) {
        return ofBytes(2L * text.length());
      }
    }
    return ofBytes(text.length());
  }

  /** The size by which going through a value is work. An element is known by its handle. */
  static long toHandle(Object value) {
    return value instanceof VertexRef ? ID : value instanceof EdgeRef ? 3 * ID : of(value);
  }

  private static long ofId(VertexId id) {
    return ofIdPart(id.id());
  }

  private static long ofId(EdgeId id) {
    return ofId(id.from()) + ofId(id.to()) + ofIdPart(id.key());
  }

  private static long ofIdPart(Object part) {
    return ID + (part instanceof String text ? Math.max(0L, ofChars(text) - SHORT_ID_CHARS) : 0);
  }

  private static long ofMap(Map<?, ?> map) {
    long bytes = OF_EMPTY_LIST;
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      bytes += MAP_ENTRY + ofChars((String) entry.getKey()) + of(entry.getValue());
    }
    return bytes;
  }

  private static long ofList(List<?> list) {
    long bytes = OF_EMPTY_LIST + roundingOfList(list.size());
    for (Object value : list) {
      bytes += ofElement(value);
    }
    return bytes;
  }
}

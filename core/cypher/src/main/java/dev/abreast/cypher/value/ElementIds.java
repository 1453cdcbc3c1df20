package dev.abreast.cypher.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.List;

/**
 * elementId() and id(). Both follow from what names a vertex or an edge in a commit, so they are
 * the same on every node, and after a restore or an export and import.
 */
final class ElementIds {
  private ElementIds() {}

  /** Such as {@code Truck:17}, {@code Depot:'north'} or {@code Load:5-ON->Truck:17#'key'}. */
  static String text(Entity entity) {
    return switch (entity) {
      case VertexHandle vertex -> text(vertex.id());
      case EdgeHandle handle -> {
        EdgeId edge = handle.id();
        String key = edge.key().isEmpty() ? "" : "#" + quoted(edge.key(), "'");
        yield text(edge.from()) + "-" + name(edge.type()) + "->" + text(edge.to()) + key;
      }
    };
  }

  /** The first 63 bits of the text's SHA-256. */
  static long number(Entity entity) {
    try {
      byte[] hash = MessageDigest.getInstance("SHA-256").digest(text(entity).getBytes(UTF_8));
      return ByteBuffer.wrap(hash).getLong() >>> 1;
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK has SHA-256", e);
    }
  }

  /** The ids of the vertices that a text, or a list of them, may name. */
  static List<Object> vertexIds(Object texts) {
    List<Object> ids = new ArrayList<>();
    for (Object each : Lists.unwind(texts)) {
      if (each instanceof String text) {
        // Backticks are doubled inside a quoted label, so an odd one is followed by its end.
        boolean inLabel = false;
        int at = 0;
        for (; at < text.length() && (inLabel || text.charAt(at) != ':'); at++) {
          inLabel ^= text.charAt(at) == '`';
        }
        String id = text.substring(Math.min(at + 1, text.length()));
        Object value =
            id.length() > 1 && id.startsWith("'")
                ? id.substring(1, id.length() - 1).replace("''", "'")
                : Conversions.toInteger(id);
        if (value != null) {
          ids.add(value);
        }
      }
    }
    return ids;
  }

  private static String text(VertexId vertex) {
    return name(vertex.label())
        + ":"
        + (vertex.id() instanceof String id ? quoted(id, "'") : vertex.id());
  }

  /** Only ASCII goes unquoted, since what counts as a letter beyond it depends on the JDK. */
  private static String name(String name) {
    boolean isPlain =
        name.chars().allMatch(c -> c < 0x80 && (c == '_' || Character.isLetterOrDigit(c)));
    return isPlain ? name : quoted(name, "`");
  }

  private static String quoted(String text, String quote) {
    return quote + text.replace(quote, quote + quote) + quote;
  }
}

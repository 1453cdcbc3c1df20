package dev.abreast.follow;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;

/** Makes a vertex's id from the values of a key, and takes it apart again. */
final class Ids {
  private static final int MOST_BYTES_IN_CHAR = 3;

  private Ids() {}

  /** The parts of a composite key are joined by colons. */
  static Object of(List<Object> parts) {
    if (parts.size() == 1) {
      return parts.getFirst() instanceof String text ? fitted(text) : parts.getFirst();
    }
    StringJoiner joined = new StringJoiner(":");
    parts.forEach(part -> joined.add(part.toString().replace("\\", "\\\\").replace(":", "\\:")));
    return fitted(joined.toString());
  }

  /** The texts of a key with {@code count} parts, or none if the id doesn't hold them. */
  static List<String> parts(Object id, int count) {
    String text = id.toString();
    List<String> parts = count == 1 ? List.of(text) : split(text);
    return parts.size() == count && !LongTexts.isShortened(id) ? parts : List.of();
  }

  private static List<String> split(String text) {
    List<String> parts = new ArrayList<>();
    StringBuilder part = new StringBuilder();
    boolean isEscaped = false;
    for (int i = 0; i < text.length(); i++) {
      char next = text.charAt(i);
      if (isEscaped || (next != ':' && next != '\\')) {
        part.append(next);
      } else if (next == ':') {
        parts.add(part.toString());
        part.setLength(0);
      }
      isEscaped = !isEscaped && next == '\\';
    }
    parts.add(part.toString());
    return parts;
  }

  private static String fitted(String text) {
    if (text.length() * (long) MOST_BYTES_IN_CHAR <= Limits.ID_BYTES) {
      return text;
    }
    return text.getBytes(UTF_8).length <= Limits.ID_BYTES ? text : LongTexts.shortened(text);
  }
}

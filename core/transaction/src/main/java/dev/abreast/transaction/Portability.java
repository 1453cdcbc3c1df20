package dev.abreast.transaction;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import dev.abreast.protocol.ValueJson;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps statements from storing what no plain change could say. An export, a restore through a URL
 * and a mirror of the feed all rely on plain changes. What is stored already can still be removed.
 */
final class Portability {
  /** Leaves a request room for the rest of the change. */
  private static final int MOST_JSON_BYTES = Limits.REQUEST_BYTES - (64 << 10);

  /** No value takes 16 times as much as JSON as it does in the log. */
  private static final int SURELY_SMALL_BYTES = MOST_JSON_BYTES / 16;

  private static final int ESCAPE_BYTES = 6;

  private Portability() {}

  static void requireName(String name, String what) {
    if (name.isEmpty()) {
      throw new AbreastException(ErrorCode.BAD_VALUE, what + " cannot be empty");
    }
  }

  /** Checks the update of a change that takes this many bytes in the log. */
  static void check(Update update, int bytes) {
    if (update.set().get("") != null) {
      requireName("", "a property name");
    }
    if (update.labels().getOrDefault("", false)) {
      requireName("", "a label");
    }
    if (bytes > SURELY_SMALL_BYTES
        && update.set().entrySet().stream()
                .mapToLong(each -> jsonBytes(each.getKey()) + jsonBytes(each.getValue()))
                .sum()
            > MOST_JSON_BYTES) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE,
          "what a statement writes to one vertex or edge must fit a request, of %d MiB of JSON"
              .formatted(Limits.REQUEST_BYTES >> 20));
    }
  }

  /** At least what the value and its comma take. Long values are not written out to find that. */
  private static long jsonBytes(@Nullable Object value) {
    return switch (value) {
      case String text -> 3 + text.chars().mapToLong(Portability::jsonBytesOfChar).sum();
      case List<?> list -> 3 + list.stream().mapToLong(Portability::jsonBytes).sum();
      case null, default -> 1 + ValueJson.encode(value).length;
    };
  }

  private static int jsonBytesOfChar(int code) {
    if (code < ' ' || Character.isSurrogate((char) code)) {
      return ESCAPE_BYTES;
    }
    return code >= 0x800 ? 3 : code >= 0x80 || code == '"' || code == '\\' ? 2 : 1;
  }
}

package dev.abreast.protocol;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Failure;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Finds the id and op of a refused message, since an error with no id concerns the whole
 * connection. They may stand after the fault, which no parser gets past. So this looks only at
 * quotes and brackets to tell the outermost fields apart, and parses each short one alone.
 */
final class RefusedIds {
  private static final int MOST_FIELD_BYTES = 256;

  /** More short fields than any request has. */
  private static final int MOST_FIELDS = 64;

  private long id = Protocol.NO_ID;
  private @Nullable String op;
  private int fields;

  private RefusedIds() {}

  static Request.Invalid refuse(byte[] json, int offset, int length, Failure failure) {
    var found = new RefusedIds();
    found.scan(json, offset, offset + length);
    return new Request.Invalid(found.id, found.op, failure);
  }

  private void scan(byte[] json, int from, int to) {
    int depth = 0;
    int fieldStart = from;
    boolean inString = false;
    for (int at = from; at < to; at++) {
      byte next = json[at];
      if (inString) {
        inString = next != '"';
        at += next == '\\' ? 1 : 0;
      } else if (next == '"') {
        inString = true;
      } else if (next == '{' || next == '[') {
        fieldStart = ++depth == 1 ? at + 1 : fieldStart;
      } else if (depth == 1 && (next == ',' || next == '}')) {
        readField(json, fieldStart, at);
        fieldStart = at + 1;
        if (next == '}') {
          return;
        }
      } else if (next == '}' || next == ']') {
        depth--;
      }
    }
    readField(json, fieldStart, to);
  }

  private void readField(byte[] json, int from, int to) {
    if (to - from > MOST_FIELD_BYTES || ++fields > MOST_FIELDS) {
      return;
    }
    byte[] alone = new byte[to - from + 2];
    alone[0] = '{';
    System.arraycopy(json, from, alone, 1, to - from);
    alone[alone.length - 1] = '}';
    try {
      if (ValueJson.decode(alone) instanceof Map<?, ?> field) {
        id = id == Protocol.NO_ID && field.get("id") instanceof Long number ? number : id;
        op = op == null && field.get("op") instanceof String name ? name : op;
      }
    } catch (AbreastException broken) {
      // The client is told of the first fault, which the caller has found.
    }
  }
}

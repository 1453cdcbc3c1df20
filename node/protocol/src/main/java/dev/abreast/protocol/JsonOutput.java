package dev.abreast.protocol;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/** Turns calls on a JSON generator into UTF-8, and throws {@code too_large} past a push's limit. */
final class JsonOutput {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .disable(JsonWriteFeature.ESCAPE_FORWARD_SLASHES)
          .build();

  private JsonOutput() {}

  static byte[] write(Consumer<JsonGenerator> writer) {
    var bytes = new BoundedBytes();
    try (var out = FACTORY.createGenerator(ObjectWriteContext.empty(), bytes)) {
      writer.accept(out);
    }
    return bytes.toByteArray();
  }

  /** One object, whose fields {@code fields} writes. */
  static byte[] object(Consumer<JsonGenerator> fields) {
    return write(out -> {
      out.writeStartObject();
      fields.accept(out);
      out.writeEndObject();
    });
  }

  static void id(JsonGenerator out, long id) {
    if (id != Protocol.NO_ID) {
      field(out, "id", id);
    }
  }

  /** Writes a number unless it is {@link Protocol#NONE}. */
  static void optional(JsonGenerator out, String name, long value) {
    if (value != Protocol.NONE) {
      field(out, name, value);
    }
  }

  static void field(JsonGenerator out, String name, long value) {
    out.writeName(name);
    ValueJson.writeInteger(out, value);
  }

  static void field(JsonGenerator out, String name, Object value) {
    out.writeName(name);
    ValueJson.write(out, value);
  }

  /** Stops early, since rows that repeat one large value can have more text than the heap holds. */
  private static final class BoundedBytes extends ByteArrayOutputStream {
    BoundedBytes() {
      super(128);
    }

    @Override
    public synchronized void write(byte[] bytes, int offset, int length) {
      if (count + length > Limits.PUSH_BYTES) {
        throw new AbreastException(
            ErrorCode.TOO_LARGE,
            "the message is past the limit of " + Limits.PUSH_BYTES + " bytes");
      }
      super.write(bytes, offset, length);
    }
  }
}

package dev.abreast.protocol;

import java.io.ByteArrayOutputStream;
import java.util.function.Consumer;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.json.JsonFactory;
import tools.jackson.core.json.JsonWriteFeature;
import tools.jackson.core.util.JsonRecyclerPools;

/** Turns calls on a JSON generator into UTF-8. */
final class JsonOutput {
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .disable(JsonWriteFeature.ESCAPE_FORWARD_SLASHES)
          .build();

  private JsonOutput() {}

  static byte[] write(Consumer<JsonGenerator> writer) {
    var bytes = new ByteArrayOutputStream(128);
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
}

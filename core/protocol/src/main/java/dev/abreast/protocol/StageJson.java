package dev.abreast.protocol;

import dev.abreast.model.Stage;
import tools.jackson.core.JsonGenerator;

/** The field that makes a commit a part: {@code "stage":{"name":"s-1","part":0,"last":true}}. */
final class StageJson {
  private StageJson() {}

  static Stage read(JsonInput in) {
    in.beginObject();
    String name = null;
    Long part = null;
    Boolean isLast = null;
    for (String field; (field = in.nextField()) != null; ) {
      switch (field) {
        case "name" -> {
          in.once(name == null);
          name = in.name();
        }
        case "part" -> {
          in.once(part == null);
          part = in.natural();
        }
        case "last" -> {
          in.once(isLast == null);
          isLast = in.bool();
        }
        default -> throw in.unknownField("name, part and last");
      }
    }
    if (name == null || part == null || part > Integer.MAX_VALUE) {
      throw in.bad("needs a \"name\", and a \"part\" that counts from 0");
    }
    return new Stage(name, part.intValue(), isLast != null && isLast);
  }

  static void write(JsonGenerator out, Stage stage) {
    out.writeObjectPropertyStart("stage");
    out.writeStringProperty("name", stage.name());
    out.writeNumberProperty("part", stage.part());
    if (stage.isLast()) {
      out.writeBooleanProperty("last", true);
    }
    out.writeEndObject();
  }
}

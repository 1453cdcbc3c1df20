package dev.abreast.protocol;

import dev.abreast.model.Limits;
import tools.jackson.core.JsonGenerator;

/** The field that asks for a part of a result: {@code "page":{"from":0,"rows":10000}}. */
final class PageJson {
  private PageJson() {}

  static Request.Page read(JsonInput in) {
    in.beginObject();
    Long from = null;
    Long rows = null;
    for (String field; (field = in.nextField()) != null; ) {
      switch (field) {
        case "from" -> {
          in.once(from == null);
          from = in.natural();
        }
        case "rows" -> {
          in.once(rows == null);
          rows = in.natural();
        }
        default -> throw in.unknownField("from and rows");
      }
    }
    if (from == null || rows == null || rows < 1 || rows > Limits.ROWS_IN_MEMBER) {
      throw in.bad(
          "needs a \"from\" that counts from 0, and \"rows\" from 1 to " + Limits.ROWS_IN_MEMBER);
    }
    return new Request.Page(from, rows.intValue());
  }

  static void write(JsonGenerator out, Request.Page page) {
    out.writeObjectPropertyStart("page");
    JsonOutput.field(out, "from", page.from());
    out.writeNumberProperty("rows", page.rows());
    out.writeEndObject();
  }
}

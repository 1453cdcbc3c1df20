package dev.abreast.protocol;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.MemberResult;
import dev.abreast.model.MemoryCharge;
import dev.abreast.model.Rows;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.io.SerializedString;

/** The JSON of one member in a result or a push. A {@link PushWriter} splices these together. */
public final class MemberJson {
  private static final SerializedString REMOVE = new SerializedString("remove");
  private static final SerializedString ADD = new SerializedString("add");
  private static final SerializedString COUNT = new SerializedString("count");

  private MemberJson() {}

  /** {@code {"columns":...,"rows":...}} or {@code {"error":...}}. */
  public static byte[] encode(MemberResult result) {
    return encode(result, MemoryCharge.NONE);
  }

  /** The same, and tells {@code charge} of the text as it grows. */
  public static byte[] encode(MemberResult result, MemoryCharge charge) {
    return JsonOutput.write(charge, out -> write(out, result));
  }

  /** A whole member, or {@code {"remove":...,"add":...,"count":...}}. */
  public static byte[] encode(MemberUpdate update) {
    return encode(update, MemoryCharge.NONE);
  }

  /** The same, and tells {@code charge} of the text as it grows. */
  public static byte[] encode(MemberUpdate update, MemoryCharge charge) {
    if (update instanceof MemberUpdate.Whole whole) {
      return encode(whole.result(), charge);
    }
    var edit = (MemberUpdate.Edit) update;
    return JsonOutput.object(charge, out -> fields(out, edit));
  }

  static void write(JsonGenerator out, MemberResult result) {
    out.writeStartObject();
    if (result instanceof Rows rows) {
      JsonOutput.field(out, "columns", rows.columns());
      ValueJson.writeResult(out.writeName("rows"), rows.rows());
    } else if (result instanceof Failure failure) {
      out.writeObjectPropertyStart("error");
      out.writeStringProperty("code", failure.code().wireName());
      out.writeStringProperty("message", failure.message()).writeEndObject();
    }
    out.writeEndObject();
  }

  private static void fields(JsonGenerator out, MemberUpdate.Edit edit) {
    if (!edit.remove().isEmpty()) {
      out.writeName(REMOVE).writeStartArray();
      for (int i = 0; i < edit.remove().size(); i++) {
        out.writeNumber(edit.remove().get(i).intValue());
      }
      out.writeEndArray();
    }
    if (!edit.add().isEmpty()) {
      out.writeName(ADD).writeStartArray();
      for (MemberUpdate.Insert insert : edit.add()) {
        out.writeStartArray().writeNumber(insert.position());
        ValueJson.writeResult(out, insert.row());
        out.writeEndArray();
      }
      out.writeEndArray();
    }
    out.writeName(COUNT).writeNumber(edit.count());
  }

  static Map<String, @Nullable Object> parameters(JsonInput in) {
    return in.<@Nullable Object>map(ValueJson::readParameter);
  }

  /** What the Cypher changes of a commit returned. */
  static void writeResults(JsonGenerator out, List<Rows> results) {
    out.writeStartArray();
    results.forEach(rows -> write(out, rows));
    out.writeEndArray();
  }

  static List<Rows> readResults(JsonInput in) {
    return in.list(element -> {
      if (read(element) instanceof MemberUpdate.Whole whole
          && whole.result() instanceof Rows rows) {
        return rows;
      }
      throw element.bad("needs columns and rows");
    });
  }

  static MemberUpdate read(JsonInput in) {
    in.beginObject();
    List<String> columns = null;
    List<List<@Nullable Object>> rows = null;
    List<Integer> remove = List.of();
    List<MemberUpdate.Insert> add = List.of();
    Integer count = null;
    Failure error = null;
    for (String name; (name = in.nextField()) != null; ) {
      switch (name) {
        case "columns" -> columns = in.list(JsonInput::string);
        case "rows" -> rows = in.list(MemberJson::row);
        case "remove" -> remove = in.list(MemberJson::position);
        case "add" -> add = in.list(MemberJson::insert);
        case "count" -> count = position(in);
        case "error" -> error = error(in);
        default -> in.skip();
      }
    }
    if (error != null) {
      return new MemberUpdate.Whole(error);
    }
    if (columns != null && rows != null) {
      return new MemberUpdate.Whole(new Rows(columns, rows));
    }
    if (count == null) {
      throw in.bad("has none of rows, count and error");
    }
    return new MemberUpdate.Edit(remove, add, count);
  }

  private static List<@Nullable Object> row(JsonInput in) {
    return in.<@Nullable Object>list(ValueJson::readResult);
  }

  static int position(JsonInput in) {
    return (int) Math.min(in.natural(), Integer.MAX_VALUE);
  }

  private static MemberUpdate.Insert insert(JsonInput in) {
    in.beginList();
    if (in.nextElement()) {
      int position = position(in);
      if (in.nextElement()) {
        var insert = new MemberUpdate.Insert(position, row(in));
        if (!in.nextElement()) {
          return insert;
        }
      }
    }
    throw in.bad("must be a position and a row");
  }

  private static Failure error(JsonInput in) {
    Map<String, @Nullable Object> fields = in.<@Nullable Object>map(ValueJson::readResult);
    return new Failure(
        code(String.valueOf(fields.get("code")), ErrorCode.QUERY_FAILED),
        String.valueOf(fields.get("message")));
  }

  /** The code with this name, or {@code otherwise} for a code of a later protocol. */
  static ErrorCode code(String wireName, ErrorCode otherwise) {
    for (ErrorCode code : ErrorCode.values()) {
      if (code.wireName().equals(wireName)) {
        return code;
      }
    }
    return otherwise;
  }
}

package dev.abreast.protocol;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.DeclaredType;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonToken;

/**
 * A file of definitions, which is also how the log and checkpoints hold them. Null removes a name.
 */
public final class DefinitionJson {
  private DefinitionJson() {}

  /**
   * Reads definitions, in the order written. It doesn't look into their Cypher.
   *
   * @throws dev.abreast.model.AbreastException that names the faulty field
   */
  public static Map<String, @Nullable Definition> decode(byte[] json, int from, int to) {
    return JsonInput.read(
        JsonInput.REQUESTS,
        json,
        from,
        to - from,
        in -> in.<@Nullable Definition>map(DefinitionJson::read));
  }

  public static byte[] encode(Map<String, ? extends @Nullable Definition> definitions) {
    return JsonOutput.write(out -> {
      out.writeStartObject();
      definitions.forEach((name, definition) -> {
        if (definition == null) {
          out.writeNullProperty(name);
          return;
        }
        out.writeObjectPropertyStart(name);
        if (definition instanceof Definition.Policy policy) {
          write(out, policy);
          return;
        }
        if (definition instanceof Definition.Query query) {
          QueryFields.write(out, "query", query.member());
        } else if (definition instanceof Definition.Write write) {
          CommitWriter.fields(out, write.commit(), write.seeingAll(), write.messages());
        }
        if (!definition.types().isEmpty()) {
          out.writeObjectPropertyStart("types");
          definition
              .types()
              .forEach((param, type) -> out.writeStringProperty(param, type.toString()));
          out.writeEndObject();
        }
        if (definition.seesAll()) {
          out.writeStringProperty("sees", "all");
        }
        if (definition.writesAll()) {
          out.writeStringProperty("writes", "all");
        }
        out.writeBooleanProperty("console", definition.allowsConsoles()).writeEndObject();
      });
      out.writeEndObject();
    });
  }

  private static void write(JsonGenerator out, Definition.Policy policy) {
    out.writeStringProperty(policy.isOfEdges() ? "type" : "label", policy.subject());
    writeCondition(out, "visible", policy.visible());
    if (policy.writable() != null) {
      writeCondition(out, "writable", policy.writable());
    }
    out.writeEndObject();
  }

  private static void writeCondition(JsonGenerator out, String field, String condition) {
    if (condition.equals(Definition.Policy.PUBLIC)) {
      out.writeBooleanProperty(field, true);
    } else {
      out.writeStringProperty(field, condition);
    }
  }

  private static String condition(JsonInput in) {
    return in.token().isBoolean() ? String.valueOf(in.bool()) : in.string();
  }

  private static @Nullable Definition read(JsonInput in) {
    if (in.token() == JsonToken.VALUE_NULL) {
      return null;
    }
    in.beginObject();
    Set<String> given = new HashSet<>();
    String query = null;
    Map<String, @Nullable Object> params = Map.of();
    List<Guard> guards = List.of();
    List<Change> changes = new ArrayList<>();
    Boolean console = null;
    var notes = new CommitReader.GuardNotes(new HashSet<>(), new HashMap<>());
    Map<String, DeclaredType> types = Map.of();
    String subject = null;
    String visible = null;
    String writable = null;
    for (String name; (name = in.nextField()) != null; ) {
      in.once(given.add(name));
      switch (name) {
        case "query" -> query = in.string();
        case "params" -> params = MemberJson.parameters(in);
        case "if" -> guards = CommitReader.guards(in, notes);
        case "types" -> types = in.map(DefinitionJson::type);
        case "do" -> CommitReader.changes(in, changes::add);
        case "console" -> console = in.bool();
        case "label", "type" -> subject = in.name();
        case "visible" -> visible = condition(in);
        case "writable" -> writable = condition(in);
        case "sees", "writes" -> CommitReader.readMark(in);
        default ->
            throw in.unknownField(
                "query, params, types, if, do, console, sees, writes, label, type, visible and writable");
      }
    }
    in.checkName(in.fieldName());
    if (subject != null || visible != null || writable != null) {
      if (subject == null || visible == null || given.size() > (writable == null ? 2 : 3)) {
        throw in.bad(
            "is a policy, so it needs \"visible\", either \"label\" or \"type\", and nothing else but \"writable\"");
      }
      return new Definition.Policy(given.contains("type"), subject, visible, writable);
    }
    boolean seesAll = given.contains("sees");
    if (query != null && given.contains("writes")) {
      throw in.bad("is a query, so it takes no \"writes\"");
    }
    if (query != null && !given.contains("if") && !given.contains("do")) {
      return new Definition.Query(
          new Member(query, params), console == null || console, types, seesAll);
    }
    if (query != null || given.contains("params") || !given.contains("do")) {
      throw in.bad("needs either \"query\", with any \"params\", or \"do\", with any \"if\"");
    }
    return new Definition.Write(
        new Commit(guards, changes),
        console != null && console,
        Set.copyOf(notes.seeingAll()),
        Map.copyOf(notes.messages()),
        types,
        seesAll,
        given.contains("writes"));
  }

  private static DeclaredType type(JsonInput in) {
    try {
      return DeclaredType.parse(in.string());
    } catch (IllegalArgumentException e) {
      throw in.bad("is not a type; " + e.getMessage());
    }
  }
}

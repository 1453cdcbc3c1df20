package dev.abreast.protocol;

import dev.abreast.model.Change;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonToken;

/**
 * The fields by which a guard or a change holds a query. Every such query is read and written here.
 */
final class QueryFields {
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");

  private @Nullable String kind;
  private String text = "";
  private @Nullable String defined;
  private @Nullable Map<String, @Nullable Object> params;
  private @Nullable String member;
  private @Nullable String digest;

  /** Reads a field of a guard, unless it has nothing to do with a query. */
  boolean readForGuard(JsonInput in, String name) {
    switch (name) {
      case "none", "some", "unchanged" -> readText(in, name);
      case "params" -> readParams(in);
      case "member" -> {
        in.once(member == null);
        member = in.name();
      }
      case "digest" -> {
        in.once(digest == null);
        digest = in.string();
        if (!DIGEST.matcher(digest).matches()) {
          throw in.mustBe("64 hexadecimal digits, in lower case");
        }
      }
      default -> {
        return false;
      }
    }
    return true;
  }

  void readText(JsonInput in, String name) {
    if (kind != null) {
      throw in.bad("is a second query; give each its own entry in the list");
    }
    kind = name;
    if (in.token() != JsonToken.START_OBJECT || name.equals("cypher")) {
      text = in.string();
      return;
    }
    for (String field; (field = in.nextField()) != null; ) {
      if (!field.equals("name")) {
        throw in.unknownField("name");
      }
      in.once(defined == null);
      defined = in.name();
    }
    if (defined == null) {
      throw in.bad("needs \"name\"");
    }
  }

  void readParams(JsonInput in) {
    in.once(params == null);
    params = MemberJson.parameters(in);
  }

  Guard guard(JsonInput in, boolean hasOtherFields) {
    if (kind == null || hasOtherFields) {
      throw in.bad(
          "must have one condition; params, member and digest go only with none, some and unchanged");
    }
    if (kind.equals("unchanged")) {
      if (member == null || digest == null) {
        throw in.bad("needs \"member\" and \"digest\"");
      }
      return new Guard.Unchanged(member, query(), digest);
    }
    if (member != null || digest != null) {
      throw in.bad("has \"member\" or \"digest\", which go only with \"unchanged\"");
    }
    return kind.equals("none") ? new Guard.None(query()) : new Guard.Some(query());
  }

  Change change(JsonInput in, boolean hasOtherFields) {
    if (kind == null || hasOtherFields) {
      throw in.bad(
          "must have one action; \"params\" goes with \"cypher\", and no other field does");
    }
    return new Change.Cypher(query());
  }

  private Member query() {
    return new Member(text, params == null ? Map.of() : params, defined);
  }

  static void write(JsonGenerator out, Guard.ByQuery guard) {
    if (guard instanceof Guard.Unchanged unchanged) {
      write(out, "unchanged", guard.query());
      out.writeStringProperty("member", unchanged.name());
      out.writeStringProperty("digest", unchanged.digest());
    } else {
      write(out, guard instanceof Guard.None ? "none" : "some", guard.query());
    }
  }

  static void write(JsonGenerator out, String kind, Member query) {
    if (query.name() == null) {
      out.writeStringProperty(kind, query.query());
    } else {
      out.writeObjectPropertyStart(kind).writeStringProperty("name", query.name()).writeEndObject();
    }
    writeParams(out, query);
  }

  /** The fields of a member, or of a call of a named write. */
  static void writeMember(JsonGenerator out, Member member) {
    boolean isNamed = member.name() != null;
    out.writeStringProperty(isNamed ? "name" : "query", isNamed ? member.name() : member.query());
    writeParams(out, member);
  }

  private static void writeParams(JsonGenerator out, Member query) {
    if (!query.params().isEmpty()) {
      JsonOutput.field(out, "params", query.params());
    }
  }
}

package dev.abreast.protocol;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Target;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;

/** Writes the fields of a commit. */
final class CommitWriter {
  private CommitWriter() {}

  static void fields(JsonGenerator out, Commit commit) {
    fields(out, commit, Set.of(), Map.of());
  }

  /** The same for a definition, with the indexes of the guards that see all, and their messages. */
  static void fields(
      JsonGenerator out, Commit commit, Set<Integer> seeingAll, Map<Integer, String> messages) {
    RetryKey key = commit.retryKey();
    if (key != null) {
      out.writeStringProperty("writer", key.writer());
      JsonOutput.field(out, "seq", key.seq());
      if (key.follows() != RetryKey.UNORDERED) {
        JsonOutput.field(out, "follows", key.follows());
      }
    }
    if (commit.deadlineMillis() != Commit.NO_DEADLINE) {
      JsonOutput.field(out, "deadline", commit.deadlineMillis());
    }
    if (!commit.user().isEmpty()) {
      out.writeStringProperty("for", commit.user());
    }
    if (commit.stage() != null) {
      StageJson.write(out, commit.stage());
    }
    if (!commit.jobSteps().isEmpty()) {
      JobJson.write(out.writeName("jobs"), commit.jobSteps());
    }
    if (!commit.guards().isEmpty()) {
      out.writeArrayPropertyStart("if");
      for (int i = 0; i < commit.guards().size(); i++) {
        guard(out, commit.guards().get(i), seeingAll.contains(i), messages.get(i));
      }
      out.writeEndArray();
    }
    Member call = commit.namedWrite();
    if (call == null) {
      changes(out, commit.changes());
    } else {
      QueryFields.writeMember(out, call);
    }
  }

  private static void changes(JsonGenerator out, List<Change> changes) {
    out.writeArrayPropertyStart("do");
    changes.forEach(change -> change(out, change));
    out.writeEndArray();
  }

  private static void guard(
      JsonGenerator out, Guard guard, boolean seesAll, @Nullable String message) {
    out.writeStartObject();
    if (guard instanceof Guard.Absent absent) {
      target(out, "absent", absent.target());
    } else if (guard instanceof Guard.Exists exists) {
      target(out, "exists", exists.target());
      properties(out, "with", exists.with());
    } else if (guard instanceof Guard.ByQuery byQuery) {
      QueryFields.write(out, byQuery);
    }
    if (seesAll) {
      out.writeStringProperty("sees", "all");
    }
    if (message != null) {
      out.writeStringProperty("message", message);
    }
    out.writeEndObject();
  }

  static void change(JsonGenerator out, Change change) {
    out.writeStartObject();
    if (change instanceof Change.Delete delete) {
      target(out, "delete", delete.vertex());
    } else if (change instanceof Change.Unlink unlink) {
      target(out, "unlink", unlink.edges());
    } else if (change instanceof Change.Put put) {
      target(out, "put", put.vertex());
      update(out, put.update());
    } else if (change instanceof Change.Link link) {
      EdgeId edge = link.edge();
      String key = edge.key().isEmpty() ? null : edge.key();
      target(out, "link", new EdgePattern(edge.from(), edge.type(), edge.to(), key));
      update(out, link.update());
    } else if (change instanceof Change.Cypher cypher) {
      if (cypher.statement().name() != null) {
        throw new AbreastException(
            ErrorCode.BAD_REQUEST, "a named write must be its commit's only change");
      }
      QueryFields.write(out, "cypher", cypher.statement());
    }
    out.writeEndObject();
  }

  private static void target(JsonGenerator out, String name, Target target) {
    if (target instanceof VertexId vertex) {
      JsonOutput.field(out, name, vertex);
    } else if (target instanceof EdgePattern edges) {
      out.writeArrayPropertyStart(name);
      ValueJson.write(out, edges.from());
      out.writeString(edges.type());
      ValueJson.write(out, edges.to());
      if (edges.key() != null) {
        out.writeString(edges.key());
      }
      out.writeEndArray();
    }
  }

  private static void update(JsonGenerator out, Update update) {
    if (update.replace()) {
      out.writeBooleanProperty("replace", true);
    }
    if (update.ifExists()) {
      out.writeBooleanProperty("if_exists", true);
    }
    properties(out, "set", update.set());
    properties(out, "add", update.add());
    labels(out, "add_labels", update, true);
    labels(out, "remove_labels", update, false);
  }

  private static void labels(JsonGenerator out, String name, Update update, boolean areAdded) {
    if (update.labels().containsValue(areAdded)) {
      JsonOutput.field(
          out,
          name,
          update.labels().entrySet().stream()
              .filter(each -> each.getValue() == areAdded)
              .map(Map.Entry::getKey)
              .toList());
    }
  }

  private static void properties(
      JsonGenerator out, String name, Map<String, ? extends @Nullable Object> properties) {
    if (!properties.isEmpty()) {
      JsonOutput.field(out, name, properties);
    }
  }
}

package dev.abreast.protocol;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Guard;
import dev.abreast.model.Limits;
import dev.abreast.model.Target;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonToken;

/** Reads the guards and changes of a commit, strictly. */
final class CommitReader {
  private static final int MESSAGE_BYTES = 1000;
  private static final String VERTEX = "a vertex such as [\"Truck\",17]";
  private static final String EDGE = "an edge such as [[\"Load\",5],\"ON\",[\"Truck\",17]]";

  /** What only a definition says of its guards, by their indexes. */
  record GuardNotes(Set<Integer> seeingAll, Map<Integer, String> messages) {}

  private CommitReader() {}

  static List<Guard> guards(JsonInput in) {
    return guards(in, null);
  }

  /** The same for a definition. It adds to the notes. */
  static List<Guard> guards(JsonInput in, @Nullable GuardNotes notes) {
    var guards = new ArrayList<Guard>();
    steps(in, () -> guards.add(guard(in, guards.size(), notes)));
    return guards;
  }

  /**
   * Hands on each change as it is read. An eighth of its memory stays charged, for its encoding.
   */
  static void changes(JsonInput in, Consumer<Change> changes) {
    steps(
        in,
        () -> {
          long before = in.chargedBytes();
          changes.accept(change(in));
          in.refund((in.chargedBytes() - before) / 8 * 7);
        });
  }

  private static void steps(JsonInput in, Runnable step) {
    in.beginList();
    for (int count = 0; in.nextElement(); count++) {
      if (count == Limits.CHANGES_IN_COMMIT && in.isLimited()) {
        throw in.refuse(
            ErrorCode.TOO_LARGE, "is past the limit of " + Limits.CHANGES_IN_COMMIT + " a commit");
      }
      step.run();
    }
  }

  private static Guard guard(JsonInput in, int index, @Nullable GuardNotes notes) {
    in.beginObject();
    Target target = null;
    boolean exists = false;
    QueryFields query = null;
    Map<String, @Nullable Object> with = null;
    for (String name; (name = in.nextField()) != null; ) {
      switch (name) {
        case "exists", "absent" -> {
          if (target != null) {
            throw in.bad("is a second condition; a guard has one of exists and absent");
          }
          exists = name.equals("exists");
          target = target(in);
        }
        case "sees", "message" -> {
          if (notes == null) {
            throw in.bad("goes only with the guards of a named write");
          }
          note(in, name, index, notes);
        }
        case "with" -> {
          in.once(with == null);
          with = in.<@Nullable Object>map(CommitReader::property);
        }
        default -> {
          query = query == null ? new QueryFields() : query;
          if (!query.readForGuard(in, name)) {
            throw in.unknownField(
                "exists, with, absent, none, some, unchanged, params, member and digest");
          }
        }
      }
    }
    if (query != null) {
      return query.guard(in, target != null || with != null);
    }
    if (target == null) {
      throw in.bad("needs \"exists\", \"absent\", \"none\", \"some\" or \"unchanged\"");
    }
    if (exists) {
      return new Guard.Exists(target, with == null ? Map.of() : with);
    }
    if (with != null) {
      throw in.bad("has \"with\", which goes only with \"exists\"");
    }
    return new Guard.Absent(target);
  }

  private static void note(JsonInput in, String name, int index, GuardNotes notes) {
    if (name.equals("message")) {
      in.once(notes.messages.put(index, in.within(in.string(), MESSAGE_BYTES)) == null);
      return;
    }
    in.once(notes.seeingAll.add(index));
    readMark(in);
  }

  /** Reads the value of a field {@code sees}. */
  static void readMark(JsonInput in) {
    if (!in.string().equals("all")) {
      throw in.mustBe("\"all\"");
    }
  }

  private static Change change(JsonInput in) {
    in.beginObject();
    Change change = null;
    Map<String, @Nullable Object> set = null;
    Map<String, Number> add = null;
    Boolean replace = null;
    Boolean ifExists = null;
    QueryFields query = null;
    List<String> addLabels = null;
    List<String> removeLabels = null;
    for (String name; (name = in.nextField()) != null; ) {
      switch (name) {
        case "set" -> {
          in.once(set == null);
          set = in.<@Nullable Object>map(CommitReader::property);
        }
        case "add" -> {
          in.once(add == null);
          add = in.map(CommitReader::amount);
        }
        case "cypher", "params" -> {
          query = query == null ? new QueryFields() : query;
          if (name.equals("cypher")) {
            query.readText(in, name);
          } else {
            query.readParams(in);
          }
        }
        case "add_labels" -> {
          in.once(addLabels == null);
          addLabels = in.list(JsonInput::name);
        }
        case "remove_labels" -> {
          in.once(removeLabels == null);
          removeLabels = in.list(JsonInput::name);
        }
        case "replace" -> {
          in.once(replace == null);
          replace = in.bool();
        }
        case "if_exists" -> {
          in.once(ifExists == null);
          ifExists = in.bool();
        }
        default -> {
          Change action = action(in, name);
          if (change != null) {
            throw in.bad("is a second action; a change has one of put, delete, link and unlink");
          }
          change = action;
        }
      }
    }
    boolean hasUpdate =
        set != null
            || add != null
            || replace != null
            || ifExists != null
            || addLabels != null
            || removeLabels != null;
    if (query != null) {
      return query.change(in, change != null || hasUpdate);
    }
    if (change == null) {
      throw in.bad("needs one of \"put\", \"delete\", \"link\", \"unlink\" and \"cypher\"");
    }
    Map<String, Boolean> labels = Map.of();
    if (addLabels != null || removeLabels != null) {
      if (!(change instanceof Change.Put)) {
        throw in.bad("has add_labels or remove_labels, which go only with put");
      }
      labels =
          labels(
              in,
              Objects.requireNonNullElse(addLabels, List.of()),
              Objects.requireNonNullElse(removeLabels, List.of()));
    }
    if (!hasUpdate) {
      return change;
    }
    var update =
        new Update(
            set == null ? Map.of() : set,
            add == null ? Map.of() : add,
            replace != null && replace,
            ifExists != null && ifExists,
            labels);
    if (change instanceof Change.Put put) {
      if (update.set().containsKey("id") || update.add().containsKey("id")) {
        throw in.bad("changes the property \"id\", which is the vertex's id and cannot be set");
      }
      return new Change.Put(put.vertex(), update);
    }
    if (change instanceof Change.Link link) {
      return new Change.Link(link.edge(), update);
    }
    throw in.bad("has set, add, replace or if_exists, which go only with put and link");
  }

  private static Map<String, Boolean> labels(
      JsonInput in, List<String> added, List<String> removed) {
    Map<String, Boolean> labels = new LinkedHashMap<>();
    added.forEach(label -> labels.put(label, true));
    for (String label : removed) {
      if (Objects.equals(labels.put(label, false), true)) {
        throw in.bad("both adds and removes one label");
      }
    }
    return labels;
  }

  private static Change action(JsonInput in, String name) {
    return switch (name) {
      case "put" -> new Change.Put(vertex(in), Update.NONE);
      case "delete" -> new Change.Delete(vertex(in));
      case "unlink" -> new Change.Unlink(pattern(in));
      case "link" -> {
        EdgePattern edge = pattern(in);
        if (edge.from() == null || edge.to() == null) {
          throw in.bad("needs both ends; null stands for any only in unlink and in guards");
        }
        String key = edge.key() == null ? "" : edge.key();
        yield new Change.Link(new EdgeId(edge.from(), edge.type(), edge.to(), key), Update.NONE);
      }
      default ->
          throw in.unknownField(
              "put, delete, link, unlink, cypher, params, set, add, replace, if_exists, add_labels and remove_labels");
    };
  }

  private static Target target(JsonInput in) {
    open(in, VERTEX + " or " + EDGE);
    return in.token() == JsonToken.VALUE_STRING ? restOfVertex(in) : restOfPattern(in);
  }

  private static VertexId vertex(JsonInput in) {
    open(in, VERTEX);
    return restOfVertex(in);
  }

  private static EdgePattern pattern(JsonInput in) {
    open(in, EDGE);
    return restOfPattern(in);
  }

  private static VertexId restOfVertex(JsonInput in) {
    String label = in.name();
    advance(in, VERTEX);
    Object id =
        switch (in.token()) {
          case VALUE_STRING -> in.within(in.string(), Limits.ID_BYTES);
          case VALUE_NUMBER_INT, START_OBJECT -> in.integer();
          default -> throw in.mustBe("a string or an integer");
        };
    close(in, VERTEX);
    return new VertexId(label, id);
  }

  private static EdgePattern restOfPattern(JsonInput in) {
    VertexId from = end(in);
    advance(in, EDGE);
    String type = in.name();
    advance(in, EDGE);
    VertexId to = end(in);
    String key = null;
    if (in.nextElement()) {
      key = in.within(in.string(), Limits.ID_BYTES);
      close(in, EDGE);
    }
    if (from == null && to == null) {
      throw in.bad("needs a vertex at one end at least");
    }
    return new EdgePattern(from, type, to, key);
  }

  private static @Nullable VertexId end(JsonInput in) {
    return in.token() == JsonToken.VALUE_NULL ? null : vertex(in);
  }

  private static void open(JsonInput in, String expected) {
    in.expect(JsonToken.START_ARRAY, expected);
    advance(in, expected);
  }

  private static void advance(JsonInput in, String expected) {
    if (!in.nextElement()) {
      throw in.bad("is too short for " + expected);
    }
  }

  private static void close(JsonInput in, String expected) {
    if (in.nextElement()) {
      throw in.bad("is one element too many for " + expected);
    }
  }

  private static @Nullable Object property(JsonInput in) {
    Object value =
        switch (in.token()) {
          case VALUE_NULL -> null;
          case START_ARRAY ->
              in.list(list -> list.scalar("a boolean, a number, a string, a time or a point"));
          default -> in.scalar("a boolean, a number, a string, a time, a point or a list of those");
        };
    in.checkName(in.fieldName());
    return value;
  }

  private static Number amount(JsonInput in) {
    Number amount = in.number("a number");
    in.checkName(in.fieldName());
    return amount;
  }
}

package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.RequestJson;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Names, and takes out of an export, what a graph may hold but no request can: an empty name, or a
 * value that is too long as JSON. Only Cypher can have stored those. Any thread may call it.
 */
final class Omissions {
  private final Consumer<String> report;
  private final AtomicLong count = new AtomicLong();
  private final AtomicLong vertices = new AtomicLong();

  Omissions(Consumer<String> report) {
    this.report = report;
  }

  long count() {
    return count.get();
  }

  /** How many of them are whole vertices. */
  long vertices() {
    return vertices.get();
  }

  /** The change without its empty names, or null if it has one that it can't do without. */
  @Nullable Change withoutEmptyNames(Change change) {
    return switch (change) {
      case Change.Put put when put.vertex().label().isEmpty() -> {
        vertices.incrementAndGet();
        add(describe(put), "its label is empty");
        yield null;
      }
      case Change.Link link when link.edge().type().isEmpty() -> {
        add(describe(link), "its type is empty");
        yield null;
      }
      case Change.Link(var edge, var _)
          when edge.from().label().isEmpty() || edge.to().label().isEmpty() -> {
        add(describe(change), "the label of one of its ends is empty");
        yield null;
      }
      case Change.Put(var vertex, var update) ->
          new Change.Put(vertex, withoutEmptyNames(change, update));
      case Change.Link(var edge, var update) ->
          new Change.Link(edge, withoutEmptyNames(change, update));
      case Change.Delete _, Change.Unlink _, Change.Cypher _ -> change;
    };
  }

  /** Whether a change that sets only this property fits a request. If not, it is named. */
  boolean fits(Change change, String property) {
    int bytes = RequestJson.encodeCommit(Commit.of(change)).length;
    if (bytes > Limits.REQUEST_BYTES) {
      add(
          "property %s of %s".formatted(quoted(property), describe(change)),
          "it takes %,d bytes as JSON, and a request may have %,d"
              .formatted(bytes, Limits.REQUEST_BYTES));
    }
    return bytes <= Limits.REQUEST_BYTES;
  }

  void add(String what, String why) {
    count.incrementAndGet();
    report.accept(TextFile.plain("Left out %s: %s".formatted(what, why)));
  }

  private Update withoutEmptyNames(Change change, Update update) {
    if (!update.set().containsKey("") && !update.labels().containsKey("")) {
      return update;
    }
    var set = new LinkedHashMap<String, @Nullable Object>(update.set());
    var labels = new LinkedHashMap<>(update.labels());
    if (set.remove("") != null) {
      add("property \"\" of " + describe(change), "its name is empty");
    }
    if (labels.remove("") != null) {
      add("label \"\" of " + describe(change), "its name is empty");
    }
    return new Update(set, update.add(), update.replace(), update.ifExists(), labels);
  }

  private static String describe(Change change) {
    if (change instanceof Change.Link(EdgeId edge, var _)) {
      return "edge [%s,%s,%s,%s]"
          .formatted(
              describe(edge.from()), quoted(edge.type()), describe(edge.to()), quoted(edge.key()));
    }
    return "vertex " + describe(((Change.Put) change).vertex());
  }

  private static String describe(VertexId vertex) {
    return "[%s,%s]"
        .formatted(
            quoted(vertex.label()), vertex.id() instanceof String id ? quoted(id) : vertex.id());
  }

  private static String quoted(String text) {
    return '"' + text + '"';
  }
}

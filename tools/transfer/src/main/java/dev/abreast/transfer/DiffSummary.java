package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.ValueJson;
import dev.abreast.transfer.Elements.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Counts what revisions did, by label or type, and keeps a few examples of each kind. */
public final class DiffSummary {
  private static final int EXAMPLES = 3;
  private static final int EXAMPLE_CHARS = 200;

  /** Names can come from the data, so there may be any number of kinds. */
  private static final int MOST_KINDS = 1000;

  private static final class Kind {
    long count;
    final List<String> examples = new ArrayList<>();
  }

  private final Map<String, Kind> kinds = new TreeMap<>();

  void add(Diff diff) {
    diff.forEach(this::add);
  }

  void add(Object id, Edit edit) {
    String elements =
        id instanceof EdgeId edge ? edge.type() + " edges" : ((VertexId) id).label() + " vertices";
    List<String> names = new ArrayList<>(edit.properties());
    edit.labels().forEach(label -> names.add(":" + label));
    String what =
        edit.creates()
            ? "created"
            : edit.deletes() ? "deleted" : "changed in " + String.join(", ", names);
    String key = elements + " " + what;
    boolean hasRoom = kinds.size() < MOST_KINDS || kinds.containsKey(key);
    Kind kind = kinds.computeIfAbsent(hasRoom ? key : "other edits", _ -> new Kind());
    if (kind.count++ < EXAMPLES) {
      kind.examples.add(nameOf(id) + "  " + text(edit.before()) + " -> " + text(edit.after()));
    }
  }

  /** An element counts once for each commit that edits it. The lines may hold any characters. */
  public List<String> lines() {
    List<String> lines = new ArrayList<>();
    kinds.forEach((key, kind) -> {
      lines.add("%,11d  %s".formatted(kind.count, key));
      kind.examples.forEach(example -> lines.add(" ".repeat(15) + example));
    });
    return lines;
  }

  /** A vertex or an edge, as messages show it. */
  static String nameOf(Object id) {
    return id instanceof EdgeId(var from, var type, var to, var key)
        ? "[%s,\"%s\",%s%s]".formatted(from, type, to, key.isEmpty() ? "" : ",\"" + key + "\"")
        : id.toString();
  }

  private static String text(@Nullable State state) {
    if (state == null) {
      return "none";
    }
    String text =
        state.labels().stream().map(label -> ":" + label).collect(Collectors.joining())
            + new String(ValueJson.encode(state.properties()), UTF_8);
    return text.length() > EXAMPLE_CHARS ? text.substring(0, EXAMPLE_CHARS) + "..." : text;
  }
}

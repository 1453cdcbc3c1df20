package dev.abreast.view.tck;

import dev.abreast.cypher.grammar.CypherParser.DetailContext;
import dev.abreast.cypher.grammar.CypherParser.FillerContext;
import dev.abreast.cypher.grammar.CypherParser.MapContext;
import dev.abreast.cypher.grammar.CypherParser.PathContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Syntax;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Edge;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.model.Update;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.antlr.v4.runtime.misc.Interval;

/**
 * Turns the Cypher that sets a scenario up into commits.
 *
 * <p>This is all the adapting that is done. A node with no label gets {@link #NO_LABEL}. A node's
 * {@code id} property becomes its id, and one that has none gets a made-up id. Each relationship
 * gets a key of its own. {@link Notation#of} takes all three off again.
 */
final class Setup {
  static final String NO_LABEL = "(none)";
  private static final int MOST_COMMITS = 40;
  private static final String MADE_UP = "(node) ";
  private static final Pattern CLAUSE =
      Pattern.compile("\\b(?=(CREATE|UNWIND|MATCH|DELETE|WITH)\\b)");

  /** The scenario's graph cannot be stored. */
  static final class Misfit extends RuntimeException {
    private static final long serialVersionUID = 1;

    Misfit(String reason) {
      super(reason);
    }
  }

  private final NaiveStore store = new NaiveStore();
  private final List<Change> changes = new ArrayList<>();
  private final Set<VertexId> vertices = new HashSet<>();
  private int applied;

  Setup(List<String> statements) {
    for (String statement : statements) {
      List<Map<String, Object>> rows = List.of(new HashMap<>());
      for (String clause : CLAUSE.split(statement.strip().replaceFirst(";$", ""), -1)) {
        rows = rows.stream().flatMap(row -> run(clause.strip(), row).stream()).toList();
      }
      store.apply(0, new Commit(List.of(), List.copyOf(changes.subList(applied, changes.size()))));
      applied = changes.size();
    }
  }

  static boolean isMadeUp(Object id) {
    return id instanceof String text && (text.startsWith(MADE_UP) || text.matches("#\\d+\\.\\d+"));
  }

  /** The changes in a few commits, so that a view sees the graph grow. */
  List<Commit> commits() {
    return changes.stream()
        .gather(Gatherers.windowFixed(1 + changes.size() / MOST_COMMITS))
        .map(some -> new Commit(List.of(), some))
        .toList();
  }

  private List<Map<String, Object>> run(String clause, Map<String, Object> row) {
    String[] parts = clause.split("\\s+|(?=\\()", 2);
    switch (parts[0]) {
      case "CREATE" ->
          Syntax.parse("MATCH " + parts[1] + "\nRETURN 1")
              .statement()
              .branch(0)
              .action(0)
              .clause()
              .match()
              .pattern()
              .path()
              .forEach(path -> create(path, row));
      case "DELETE" -> {
        EdgeId edge = ((Edge) row.get(parts[1])).id();
        changes.add(
            new Change.Unlink(new EdgePattern(edge.from(), edge.type(), edge.to(), edge.key())));
      }
      case "UNWIND", "MATCH" -> {
        return read(clause + " RETURN *", row);
      }
      default -> {
        if (!clause.matches("WITH [\\w, ]+")) {
          throw new Misfit("its setup aggregates");
        }
      }
    }
    return List.of(row);
  }

  /** Extends a row by each row of a query, in which a vertex of the row is its properties. */
  private List<Map<String, Object>> read(String query, Map<String, Object> row) {
    Map<String, Object> parameters = new HashMap<>();
    StringBuilder text = new StringBuilder("WITH 0 AS unused");
    row.forEach((name, value) -> {
      if (query.contains(name)) {
        parameters.put(name, value instanceof Vertex vertex ? vertex.properties() : value);
        text.append(", $").append(name).append(" AS ").append(name);
      }
    });
    Rows found =
        (Rows) NaiveEvaluator.evaluate(new Member(text + " " + query, parameters), store.newest());
    List<Map<String, Object>> rows = new ArrayList<>();
    for (List<Object> values : found.rows()) {
      rows.add(new HashMap<>(row));
      for (int i = 0; i < values.size(); i++) {
        rows.getLast().putIfAbsent(found.columns().get(i), values.get(i));
      }
    }
    return rows;
  }

  private void create(PathContext path, Map<String, Object> row) {
    VertexId left = vertex(path.node(0).filler(), row);
    for (int i = 0; i < path.relationship().size(); i++) {
      VertexId right = vertex(path.node(i + 1).filler(), row);
      boolean forwards = path.relationship(i).GT() != null;
      DetailContext detail = path.relationship(i).detail();
      String type = detail.labels().anyLabel(0).getText();
      EdgeId edge =
          new EdgeId(forwards ? left : right, type, forwards ? right : left, "#" + changes.size());
      changes.add(new Change.Link(edge, Update.setting(properties(detail.map(), row))));
      left = right;
    }
  }

  private VertexId vertex(FillerContext node, Map<String, Object> row) {
    String name = node.variable() == null ? null : node.variable().getText();
    if (row.get(name) instanceof Vertex known) {
      return known.id();
    }

    Map<String, Object> visible = properties(node.map(), row);
    Map<String, Object> stored = new HashMap<>(visible);
    Object given = stored.remove("id");
    List<String> labels =
        node.labels() == null
            ? List.of(NO_LABEL)
            : node.labels().anyLabel().stream().map(each -> Literals.name(each.getText())).toList();
    VertexId id = new VertexId(labels.getFirst(), given == null ? MADE_UP + changes.size() : given);
    if (!vertices.add(id)) {
      throw new Misfit("two vertices with the same label and id");
    }
    changes.add(
        new Change.Put(id, Update.setting(stored).addingLabels(labels.subList(1, labels.size()))));
    if (name != null) {
      row.put(name, new Vertex(id, visible));
    }
    return id;
  }

  private Map<String, Object> properties(MapContext map, Map<String, Object> row) {
    Map<String, Object> properties = new HashMap<>();
    if (map != null) {
      String text =
          map.getStart()
              .getInputStream()
              .getText(Interval.of(map.getStart().getStartIndex(), map.getStop().getStopIndex()));
      ((Map<?, ?>) read("RETURN " + text + " AS properties", row).getFirst().get("properties"))
          .forEach((key, value) -> properties.compute((String) key, (_, _) -> value));
    }
    return properties;
  }
}

package dev.abreast.transfer;

import static dev.abreast.cypher.syntax.Literals.backquote;
import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Target;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.Elements.Adjacency;
import dev.abreast.transfer.Elements.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Guards that hold if what some changes overwrite is the same in a cluster as in a copy of it. */
final class Preconditions {
  /** Each of these goes on from a vertex or an edge {@code x}, and a value {@code given}. */
  private static final String VERTEX_HAS_MORE =
      """
      WHERE labels(x)[1..] <> given[0]
        OR size([k IN keys(x) WHERE k <> 'id']) + COUNT { (x)-->() } + COUNT { (x)<--() } <> given[1]\
      """;

  private static final String EDGE_HAS_MORE =
      "WITH row, given, sum(size(keys(x))) AS properties WHERE properties <> given";

  private static final String HAS_OTHER_NANS =
      """
      WITH row, given, count(CASE WHEN x[given[0]] <> x[given[0]] THEN 1 END) AS nans
      WHERE nans <> given[1]\
      """;

  private final Elements copy;
  private final Set<Guard> guards = new LinkedHashSet<>();
  private final Set<EdgePattern> countedPairs = new HashSet<>();
  private final Map<String, Set<List<Object>>> rowsByQuery = new LinkedHashMap<>();

  private Preconditions(Elements copy) {
    this.copy = copy;
  }

  static List<Guard> of(List<Change> changes, Elements copy) {
    Preconditions all = new Preconditions(copy);
    changes.forEach(all::add);
    List<Guard> guards = new ArrayList<>(all.guards);
    all.rowsByQuery.forEach((query, rows) ->
        guards.add(new Guard.None(new Member(query, Map.of("rows", List.copyOf(rows))))));
    return guards;
  }

  private void add(Change change) {
    switch (change) {
      case Change.Put(VertexId id, var update) -> require(id, copy.of(id), update.set().keySet());
      case Change.Link(EdgeId id, var update) -> {
        // An end that is absent has a guard of its own, which stands for its edges too.
        if (copy.has(id.from()) && copy.has(id.to())) {
          var edge = new EdgePattern(id.from(), id.type(), id.to(), id.key());
          require(edge, copy.of(id), update.set().keySet());
        }
        requireNoneIfNone(id, Direction.OUT, new EdgePattern(id.from(), id.type(), null));
        requireNoneIfNone(id, Direction.IN, new EdgePattern(null, id.type(), id.to()));
      }
      case Change.Delete(VertexId id) -> requireWhole(id);
      case Change.Unlink(EdgePattern edge) -> requireWhole(edge);
      case Change.Cypher _ -> throw new IllegalArgumentException("a statement names no element");
    }
  }

  private void requireNoneIfNone(EdgeId id, Direction direction, EdgePattern any) {
    Adjacency end = Adjacency.of(id, direction);
    if (copy.has(end.vertex()) && copy.edges(end, 1).isEmpty()) {
      guards.add(new Guard.Absent(any));
    }
  }

  private void requireWhole(VertexId id) {
    State state = copy.of(id);
    require(id, state, state == null ? Set.of() : state.properties().keySet());
    if (state != null) {
      long parts = state.properties().size();
      for (Direction direction : Elements.DIRECTIONS) {
        parts += copy.edges(new Adjacency(id, null, direction), Integer.MAX_VALUE).size();
      }
      requireNot(id, VERTEX_HAS_MORE, List.of(List.copyOf(state.labels()), parts));
    }
  }

  private void requireWhole(EdgePattern edge) {
    EdgeId id = idOf(edge);
    State state = copy.of(id);
    require(edge, state, state == null ? Set.of() : state.properties().keySet());
    if (countedPairs.add(new EdgePattern(id.from(), id.type(), id.to()))) {
      long properties =
          copy.parallelTo(id).values().stream().mapToLong(each -> each.properties().size()).sum();
      requireNot(edge, EDGE_HAS_MORE, properties);
    }
  }

  /** An edge stands for all that have its ends and its type. */
  private void requireNot(Target target, String test, Object given) {
    switch (target) {
      case VertexId(String label, Object id) ->
          addRow(
              "MATCH (x:%s {id: row[1]}) WHERE labels(x)[0] = row[2]".formatted(backquote(label)),
              test,
              List.of(given, id, label));
      case EdgePattern edge -> {
        VertexId from = requireNonNull(edge.from());
        VertexId to = requireNonNull(edge.to());
        addRow(
            "MATCH (a:%s {id: row[1]})-[x:%s]->(b:%s {id: row[3]}) WHERE labels(a)[0] = row[2] AND labels(b)[0] = row[4]"
                .formatted(backquote(from.label()), backquote(edge.type()), backquote(to.label())),
            test,
            List.of(given, from.id(), from.label(), to.id(), to.label()));
      }
    }
  }

  private void addRow(String match, String test, List<Object> row) {
    String query =
        "UNWIND $rows AS row " + match + " WITH x, row, row[0] AS given " + test + " RETURN true";
    rowsByQuery.computeIfAbsent(query, _ -> new LinkedHashSet<>()).add(row);
  }

  /** Such a value equals nothing, so no guard can ask for it by equality. */
  private static boolean hasNan(@Nullable Object value) {
    return value instanceof List<?> list
        ? list.stream().anyMatch(Preconditions::hasNan)
        : (value instanceof Double number && number.isNaN());
  }

  private long countNans(Target target, String name) {
    return target instanceof EdgePattern edge
        ? copy.parallelTo(idOf(edge)).values().stream()
            .filter(state -> hasNan(state.properties().get(name)))
            .count()
        : 1;
  }

  private static EdgeId idOf(EdgePattern edge) {
    return new EdgeId(
        requireNonNull(edge.from()),
        edge.type(),
        requireNonNull(edge.to()),
        requireNonNull(edge.key()));
  }

  private void require(Target target, @Nullable State state, Collection<String> properties) {
    if (state == null) {
      guards.add(new Guard.Absent(target));
      return;
    }
    Map<String, @Nullable Object> values = new HashMap<>();
    for (String name : properties) {
      Object value = state.properties().get(name);
      if (hasNan(value)) {
        requireNot(target, HAS_OTHER_NANS, List.of(name, countNans(target, name)));
      } else {
        values.put(name, value);
      }
    }
    guards.add(new Guard.Exists(target, values));
  }
}

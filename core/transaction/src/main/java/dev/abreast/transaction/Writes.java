package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.PathValue;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Turns the writes of one statement into plain changes, and applies each at once. */
final class Writes {
  private final Run run;
  private final Reader reader;
  private final Transaction transaction;

  /** The edges that went with a vertex, and that a later DELETE has yet to name. In order. */
  private final Map<Edge, Vertex> owed = new LinkedHashMap<>();

  /**
   * How many of the statement's DELETE clauses have not begun, or loops with one have not ended.
   */
  private long deletesLeft;

  Writes(Run run, Transaction transaction) {
    deletesLeft = run.program.writes.stream().filter(step -> deletes(step.write())).count();
    this.run = run;
    this.reader = run.reader;
    this.transaction = transaction;
  }

  private static boolean deletes(Write write) {
    return write instanceof Write.Delete
        || (write instanceof Write.ForEach loop && loop.body().stream().anyMatch(Writes::deletes));
  }

  List<Row> apply(Write write, List<Row> rows) {
    deletesLeft -= write instanceof Write.Delete ? 1 : 0;
    List<Row> output = make(write, rows);
    deletesLeft -= write instanceof Write.ForEach && deletes(write) ? 1 : 0;
    if (deletesLeft == 0 && !owed.isEmpty()) {
      throw stillHasEdges(owed.values().iterator().next());
    }
    return output;
  }

  private List<Row> make(Write write, List<Row> rows) {
    run.budget.tick(rows.size());
    switch (write) {
      case Write.Create create -> rows.forEach(row -> create(create, row, false));
      case Write.Assign assign -> rows.forEach(row -> assign(assign, row));
      case Write.Delete delete -> delete(delete, rows);
      case Write.ForEach loop -> rows.forEach(row -> repeat(loop, row));
      case Write.Merge merge -> {
        List<Row> output = new ArrayList<>();
        rows.forEach(row -> merge(merge, row, output));
        return output;
      }
    }
    return rows;
  }

  private void repeat(Write.ForEach each, Row row) {
    for (Row element : run.apply(List.<Clause>of(each.loop()), List.of(row), row)) {
      List<Row> rows = List.of(element);
      for (Write write : each.body()) {
        rows = make(write, rows);
      }
    }
  }

  private void merge(Write.Merge merge, Row row, List<Row> output) {
    List<Row> matches = run.apply(List.<Clause>of(merge.match()), List.of(row), row);
    if (matches.isEmpty()) {
      create(merge.create(), row, true);
      assign(merge.onCreate(), row);
      output.add(row);
    }
    matches.forEach(match -> assign(merge.onMatch(), match));
    output.addAll(matches);
  }

  private void create(Write.Create create, Row row, boolean isMerge) {
    for (Write.Element element : create.elements()) {
      Map<String, @Nullable Object> properties =
          asProperties(run.expressions.eval(element.properties(), row));
      if (properties.values().removeIf(Objects::isNull) && isMerge) {
        throw new QueryError("MERGE cannot look for a property that is null");
      }
      row.set(
          element.variable(),
          switch (element) {
            case Write.NewVertex vertex ->
                createVertex(vertex.label(), vertex.otherLabels(), properties);
            case Write.NewEdge edge ->
                createEdge(
                    end(row.get(edge.from())), edge.type(), end(row.get(edge.to())), properties);
          });
    }
  }

  private Vertex createVertex(
      String label, List<String> otherLabels, Map<String, @Nullable Object> properties) {
    transaction.requireName(label, "a label");
    Object given = properties.remove(Entities.ID);
    VertexId id = new VertexId(label, given == null ? transaction.newName() : asId(given));
    while (given == null && isTaken(id)) {
      id = new VertexId(label, transaction.newName());
    }
    if (isTaken(id)) {
      throw new QueryError(
          reader.deleted.contains(id)
              ? id + " was deleted by this statement; create it again in a later change"
              : id + " exists; MERGE on its id alone, and SET the rest");
    }
    transaction.write(new Change.Put(id, Update.setting(properties).addingLabels(otherLabels)));
    return requireNonNull(transaction.data.find(id));
  }

  private boolean isTaken(VertexId id) {
    return reader.find(id.label(), id.id()) != null || reader.deleted.contains(id);
  }

  /** JavaScript has only doubles, so a whole one serves as an integer. */
  private static Object asId(Object value) {
    Object id = Reader.asId(value);
    if (id == null) {
      throw new QueryError("a vertex's id is a string or an integer, not " + ValueType.of(value));
    }
    return id;
  }

  /** The first edge of a type between two vertices has no key, like one that a link makes. */
  private Edge createEdge(
      Vertex from, String type, Vertex to, Map<String, @Nullable Object> properties) {
    transaction.requireName(type, "an edge type");
    EdgeId id = new EdgeId(from.id(), type, to.id());
    while (transaction.data.find(from, type, to, id.key()) != null
        || (!isAtLeast(Edition.SECOND) && reader.deleted.contains(id))) {
      run.budget.charge(2);
      id = new EdgeId(from.id(), type, to.id(), transaction.newName());
    }
    transaction.write(new Change.Link(id, Update.setting(properties)));
    return reader.created(requireNonNull(transaction.data.find(from, type, to, id.key())));
  }

  private boolean isAtLeast(Edition edition) {
    return run.program.edition.atLeast(edition);
  }

  private Vertex end(@Nullable Object value) {
    if (!(value instanceof Vertex vertex)) {
      throw new QueryError("a new edge needs a vertex at each end, but got " + ValueType.of(value));
    }
    reader.requireAlive(vertex);
    return vertex;
  }

  private void assign(Write.Assign assign, Row row) {
    for (Write.Assignment assignment : assign.assignments()) {
      Object subject = run.expressions.eval(assignment.subject(), row);
      if (subject != null && !assignment.labels().isEmpty()) {
        relabel(subject, assignment.labels());
      } else if (subject instanceof Entity entity) {
        reader.requireAlive(entity);
        if (!(entity instanceof Vertex vertex && addToCounter(vertex, assignment, row))) {
          update(entity, asProperties(assigned(assignment, row)), assignment.replaces());
        }
      } else if (subject != null) {
        throw new QueryError(
            "only a vertex or an edge has properties to write, not " + ValueType.of(subject));
      }
    }
  }

  /** Writes {@code SET v.n = v.n + x} as an addition, if it can. Those don't conflict. */
  private boolean addToCounter(Vertex vertex, Write.Assignment assignment, Row row) {
    if (assignment.name() instanceof Expr.Literal(String name)
        && assignment.value() instanceof Expr.Binary(var operator, Expr.Property left, var right)
        && (operator == BinaryOperator.ADD || operator == BinaryOperator.SUBTRACT)
        && left.name().equals(name)
        && left.subject() instanceof Expr.Variable variable
        && vertex.equals(row.get(variable))
        && transaction.data.isCounter(vertex, name)
        && run.expressions.eval(right, row) instanceof Number amount
        && Data.isSmallAddend(amount)
        // An integer has no negative zero.
        && amount.doubleValue() != 0) {
      Number addend = operator == BinaryOperator.ADD ? amount : negated(amount);
      transaction.write(
          new Change.Put(vertex.id(), new Update(Map.of(), Map.of(name, addend), false, false)));
      return true;
    }
    return false;
  }

  private static Number negated(Number number) {
    if (number instanceof Double real) {
      return -real;
    }
    return -number.longValue();
  }

  private void relabel(Object subject, Map<String, Boolean> labels) {
    if (!(subject instanceof Vertex vertex)) {
      throw new QueryError("only a vertex has labels, not " + ValueType.of(subject));
    }
    reader.requireAlive(vertex);
    if (!labels.getOrDefault(vertex.id().label(), true)) {
      throw new QueryError(
          "the first label of " + vertex.id() + " names it, and cannot be removed");
    }
    transaction.write(
        new Change.Put(vertex.id(), new Update(Map.of(), Map.of(), false, false, labels)));
  }

  private @Nullable Object assigned(Write.Assignment assignment, Row row) {
    Object value = run.expressions.eval(assignment.value(), row);
    if (assignment.name() == null) {
      return value;
    }
    if (run.expressions.eval(assignment.name(), row) instanceof String name) {
      return Collections.singletonMap(name, value);
    }
    throw new QueryError("the name of a property must be a string");
  }

  private void update(Entity entity, Map<String, @Nullable Object> properties, boolean replaces) {
    if (entity instanceof Vertex vertex
        && properties.containsKey(Entities.ID)
        && !Logic.accepts(Equality.equal(properties.remove(Entities.ID), vertex.id().id()))) {
      throw new QueryError(
          "the id of " + vertex.id() + " cannot change; give it where the vertex is created");
    }
    Update update = new Update(properties, Map.of(), replaces, false);
    transaction.write(
        entity instanceof Vertex vertex
            ? new Change.Put(vertex.id(), update)
            : new Change.Link(((Edge) entity).id(), update));
  }

  /** A copy of a map, or of the properties of a vertex or an edge, as properties() has them. */
  private Map<String, @Nullable Object> asProperties(@Nullable Object value) {
    Object source = value instanceof Entity entity ? reader.properties(entity) : value;
    if (!(source instanceof Map<?, ?> map)) {
      throw new QueryError("properties must be given as a map, not as " + ValueType.of(value));
    }
    Map<String, @Nullable Object> properties = new TreeMap<>();
    run.budget.weigh(map).forEach((name, element) -> properties.put((String) name, element));
    if (value instanceof Vertex vertex && isAtLeast(Edition.SECOND)) {
      properties.put(Entities.ID, vertex.id().id());
    }
    return properties;
  }

  private void delete(Write.Delete delete, List<Row> rows) {
    List<Vertex> vertices = new ArrayList<>();
    List<Edge> edges = new ArrayList<>();
    for (Row row : rows) {
      for (Expr target : delete.targets()) {
        switch (run.expressions.weighed(target, row)) {
          case null -> {}
          case Vertex vertex -> vertices.add(vertex);
          case Edge edge -> edges.add(edge);
          case PathValue path -> {
            path.vertices().forEach(vertex -> vertices.add((Vertex) vertex));
            path.edges().forEach(edge -> edges.add((Edge) edge));
          }
          case Object other ->
              throw new QueryError(
                  "DELETE needs a vertex, an edge or a path, but got " + ValueType.of(other));
        }
      }
    }
    Write.Sight sight = delete.sight();
    if (sight != null) {
      vertices.stream().distinct().forEach(vertex -> requireNoHiddenEdge(vertex, sight));
    }
    for (Edge edge : edges) {
      EdgeId id = edge.id();
      owed.remove(edge);
      if (!reader.isDeleted(edge)) {
        reader.deleted.add(id);
        transaction.write(
            new Change.Unlink(new EdgePattern(id.from(), id.type(), id.to(), id.key())));
      }
    }
    if (delete.detach() && !owed.isEmpty()) {
      run.budget.tick(owed.size());
      Set<Vertex> detached = new HashSet<>(vertices);
      owed.keySet()
          .removeIf(edge -> detached.contains(edge.from()) || detached.contains(edge.to()));
    }
    vertices.forEach(vertex -> deleteVertex(vertex, delete.detach()));
  }

  private void requireNoHiddenEdge(Vertex vertex, Write.Sight sight) {
    if (reader.isDeleted(vertex)) {
      return;
    }
    Row row = new Row(run.program.query.slots());
    for (boolean outgoing : new boolean[] {true, false}) {
      for (Edge edge : reader.edges(vertex, null, outgoing)) {
        row.set(sight.edge(), edge).set(sight.end(), outgoing ? edge.to() : edge.from());
        if (!Logic.accepts(
            Logic.tentative(() -> run.expressions.eval(sight.test(), row), () -> false))) {
          throw new QueryError(vertex.id() + " has an edge that a policy hides");
        }
      }
    }
  }

  private static QueryError stillHasEdges(Vertex vertex) {
    return new QueryError(
        vertex.id() + " still has edges; delete them first, or use DETACH DELETE");
  }

  private void deleteVertex(Vertex vertex, boolean detach) {
    if (!reader.deleted.add(vertex.id())) {
      return;
    }
    boolean mayOwe = deletesLeft > 0 && isAtLeast(Edition.FOURTH);
    for (boolean outgoing : new boolean[] {true, false}) {
      if (!detach && !mayOwe && transaction.data.edges(vertex, null, outgoing, 0) == null) {
        throw stillHasEdges(vertex);
      }
      for (Edge edge : reader.edges(vertex, null, outgoing)) {
        run.budget.charge(4);
        reader.deleted.add(edge.id());
        if (!detach) {
          run.budget.take(HeapBytes.TRACKED);
          owed.put(edge, vertex);
        }
      }
    }
    transaction.write(new Change.Delete(vertex.id()));
  }
}

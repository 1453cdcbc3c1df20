package dev.abreast.transaction;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.ast.Write;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Turns the writes of one statement into plain changes, and applies each at once. */
final class Writes {
  /**
   * For each edge that goes with its vertex. It is only counted here, but every node removes it.
   */
  private static final int STEPS_TO_DETACH = 3;

  private final Run run;
  private final Reader reader;
  private final Transaction transaction;

  /** The edges that went with a vertex, and that a later DELETE has yet to name. In order. */
  private final Map<Edge, Vertex> owed = new LinkedHashMap<>();

  /**
   * How many of the statement's DELETE clauses have not begun, or loops with one have not ended.
   */
  private int deletesLeft;

  /** The statement's policies as it carries them, and those for edge types once they are read. */
  private final @Nullable String policies;

  private @Nullable Map<String, String> edgePolicies;

  Writes(Run run, @Nullable String policies) {
    this.policies = policies;
    this.run = run;
    reader = run.reader;
    transaction = run.transaction;
    deletesLeft = run.program.deletes;
  }

  static boolean deletes(Write write) {
    return switch (write) {
      case Write.Delete _ -> true;
      case Write.ForEach loop -> loop.body().stream().anyMatch(Writes::deletes);
      case Write.Call call ->
          call.branches().stream()
              .flatMap(branch -> branch.writes().stream())
              .anyMatch(step -> deletes(step.write()));
      case Write.Create _, Write.Merge _, Write.Assign _ -> false;
    };
  }

  /**
   * Makes one of the statement's outermost writes, of which {@code effect} is the compiled form.
   */
  List<Row> make(Write write, Effect effect, List<Row> rows) {
    deletesLeft -= write instanceof Write.Delete ? 1 : 0;
    List<Row> output = effect.apply(run, this, rows);
    deletesLeft -= !(write instanceof Write.Delete) && deletes(write) ? 1 : 0;
    if (deletesLeft == 0 && !owed.isEmpty()) {
      throw stillHasEdges(owed.values().iterator().next());
    }
    return output;
  }

  /** The properties of a new vertex or edge. */
  PropertyMap<@Nullable Object> ofNew(@Nullable Object given, boolean isMerge) {
    PropertyMap<@Nullable Object> all = asProperties(given);
    PropertyMap<@Nullable Object> present = all.without((_, value) -> value == null);
    if (isMerge && present.size() < all.size()) {
      throw new QueryError("MERGE cannot look for a property that is null");
    }
    return present;
  }

  Vertex createVertex(
      String label, Map<String, Boolean> otherLabels, PropertyMap<@Nullable Object> properties) {
    transaction.requireName(label, "a label");
    Object given = properties.get(Entities.ID);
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
    var update = new Update(withoutId(properties), PropertyMap.empty(), false, false, otherLabels);
    transaction.write(new Change.Put(id, update), true);
    Vertex vertex = transaction.data.created(id);
    if (run.creations != null) {
      run.creations.add(vertex);
    }
    return vertex;
  }

  private void put(Vertex vertex, Update update) {
    transaction.write(new Change.Put(vertex.id(), update), false);
    if (run.creations != null) {
      run.creations.changed(vertex);
    }
  }

  private static PropertyMap<@Nullable Object> withoutId(PropertyMap<@Nullable Object> properties) {
    return properties.without((name, _) -> name.equals(Entities.ID));
  }

  private static Update setting(PropertyMap<@Nullable Object> properties, boolean replaces) {
    return new Update(properties, PropertyMap.empty(), replaces, false, PropertyMap.empty());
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

  /**
   * The first edge of a type between two vertices has no key, like one that a link makes. But where
   * a policy may hide that edge, every new one gets a key, or it would tell.
   */
  Edge createEdge(
      @Nullable Object start,
      String type,
      @Nullable Object goal,
      PropertyMap<@Nullable Object> properties) {
    Vertex from = end(start);
    Vertex to = end(goal);
    transaction.requireName(type, "an edge type");
    EdgeId id =
        new EdgeId(from.id(), type, to.id(), mayBeHidden(type) ? transaction.newName() : "");
    while (transaction.data.find(from, type, to, id.key()) != null
        || (!isAtLeast(Edition.SECOND) && reader.deleted.contains(id))) {
      run.budget.charge(2);
      id = new EdgeId(from.id(), type, to.id(), transaction.newName());
    }
    transaction.write(new Change.Link(id, setting(properties, false)), true);
    Edge edge = reader.created(transaction.data.created(id, from, to));
    if (run.creations != null) {
      run.creations.add(edge);
    }
    return edge;
  }

  private boolean mayBeHidden(String type) {
    if (edgePolicies == null) {
      edgePolicies = policies == null ? Map.of() : Policies.decode(policies).policies().types();
    }
    return isAtLeast(Edition.SIXTH)
        && !edgePolicies.getOrDefault(type, "true").strip().equalsIgnoreCase("true");
  }

  private boolean isAtLeast(Edition edition) {
    return run.edition.atLeast(edition);
  }

  private Vertex end(@Nullable Object value) {
    if (!(value instanceof Vertex vertex)) {
      throw new QueryError("a new edge needs a vertex at each end, but got " + ValueType.of(value));
    }
    reader.requireAlive(vertex);
    return vertex;
  }

  void add(Vertex vertex, String name, Number addend) {
    var update =
        new Update(
            PropertyMap.<@Nullable Object>empty(),
            PropertyMap.one(name, addend),
            false,
            false,
            PropertyMap.empty());
    put(vertex, update);
  }

  void relabel(Object subject, Map<String, Boolean> labels) {
    if (!(subject instanceof Vertex vertex)) {
      throw new QueryError("only a vertex has labels, not " + ValueType.of(subject));
    }
    reader.requireAlive(vertex);
    if (!labels.getOrDefault(vertex.id().label(), true)) {
      throw new QueryError(
          "the first label of " + vertex.id() + " names it, and cannot be removed");
    }
    put(vertex, new Update(Map.of(), Map.of(), false, false, labels));
  }

  void update(Entity entity, @Nullable Object given, boolean replaces) {
    PropertyMap<@Nullable Object> properties = asProperties(given);
    if (!(entity instanceof Vertex vertex)) {
      transaction.write(
          new Change.Link(((Edge) entity).id(), setting(properties, replaces)), false);
      return;
    }
    PropertyMap<@Nullable Object> others = withoutId(properties);
    if (others.size() < properties.size()
        && !Logic.accepts(Equality.equal(properties.get(Entities.ID), vertex.id().id()))) {
      throw new QueryError(
          "the id of " + vertex.id() + " cannot change; give it where the vertex is created");
    }
    put(vertex, setting(others, replaces));
  }

  /** A map, or the properties of a vertex or an edge, as properties() has them. */
  private PropertyMap<@Nullable Object> asProperties(@Nullable Object value) {
    Object source = value instanceof Entity entity ? reader.properties(entity) : value;
    if (!(source instanceof Map<?, ?> map)) {
      throw new QueryError("properties must be given as a map, not as " + ValueType.of(value));
    }
    PropertyMap<@Nullable Object> properties =
        run.budget.weigh(PropertyMap.<@Nullable Object>sorted(map));
    if (value instanceof Vertex vertex && isAtLeast(Edition.SECOND)) {
      Map<String, @Nullable Object> withId = new HashMap<>(properties);
      withId.put(Entities.ID, vertex.id().id());
      return PropertyMap.<@Nullable Object>sorted(withId);
    }
    return properties;
  }

  /** The terms are those of its targets, and of its sight's test. */
  void delete(Write.Delete delete, Term[] targets, @Nullable Term sees, List<Row> rows) {
    List<Vertex> vertices = new ArrayList<>();
    List<Edge> edges = new ArrayList<>();
    for (Row row : rows) {
      for (Term target : targets) {
        switch (run.weighed(target, row)) {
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
    if (sight != null && sees != null) {
      vertices.stream().distinct().forEach(vertex -> requireNoHiddenEdge(vertex, sight, sees));
    }
    for (Edge edge : edges) {
      EdgeId id = edge.id();
      owed.remove(edge);
      if (!reader.isDeleted(edge)) {
        reader.deleted.add(id);
        transaction.write(
            new Change.Unlink(new EdgePattern(id.from(), id.type(), id.to(), id.key())), false);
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

  private void requireNoHiddenEdge(Vertex vertex, Write.Sight sight, Term sees) {
    if (reader.isDeleted(vertex)) {
      return;
    }
    Row row = new Row(run.program.query.slots());
    for (boolean outgoing : new boolean[] {true, false}) {
      for (Edge edge : reader.edges(vertex, null, outgoing)) {
        row.set(sight.edge(), edge).set(sight.end(), outgoing ? edge.to() : edge.from());
        if (!Logic.accepts(Logic.tentative(() -> sees.eval(run, row), () -> false))) {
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
    if (detach && isAtLeast(Edition.SIXTH)) {
      run.budget.charge(STEPS_TO_DETACH * transaction.data.degree(vertex, run.budget.left()));
    } else {
      deleteEdgesOf(vertex, detach);
    }
    transaction.write(new Change.Delete(vertex.id()), false);
  }

  private void deleteEdgesOf(Vertex vertex, boolean detach) {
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
  }
}

package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.check.PolicyPatterns;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.value.Entity;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tests what a console's commit has written against the {@link dev.abreast.cypher.WriteRules}. Each
 * vertex and edge that a change names, or that goes with a deleted vertex, must pass in the graph
 * that the commit leaves and in the one that it began on, wherever it exists. The tests read as any
 * query does, so the commit depends on what they read, and pays for it.
 *
 * <p>Where a condition follows edges, a new edge can give a vertex to another owner. So each end of
 * an edge that the commit links must still pass such a condition, if it did before. An edge can
 * also grant the very right that its own condition asks for. So one between two vertices that were
 * there before must pass in the earlier graph too, with the properties that the commit gives it. So
 * must a stored vertex whose condition is circular. What is new must pass such a condition in its
 * {@linkplain WriteConditions#grounded grounded form} too.
 *
 * <p>Sharing a vertex and then leaving it hands it over as well. That takes an edge type whose own
 * condition allows it.
 */
final class WriteCheck {
  private static final String HANDOVER =
      ", since only an edge whose type has a writable condition can leave a vertex to others";

  private final WriteConditions rules;
  private final Map<String, @Nullable Object> claims;
  private final Budget budget;

  private final Set<VertexId> vertices = new LinkedHashSet<>();
  private final Set<EdgeId> edges = new LinkedHashSet<>();
  private final Set<VertexId> deleted = new HashSet<>();

  /** The vertices that the commit leaves with no label that has a policy. */
  private final Set<VertexId> undeclared = new HashSet<>();

  /** The ends of the deleted edges of {@linkplain WriteConditions#openTypes open types}. */
  private final Set<VertexId> unlinkedEnds = new LinkedHashSet<>();

  /** The ends of those and of the linked edges, and the labels whose conditions each now fails. */
  private final Map<VertexId, List<String>> failedByEnd = new LinkedHashMap<>();

  /** The written elements that could vouch for themselves, as the commit leaves them. */
  private final List<Written> vouching = new ArrayList<>();

  /** Those of them that are new vertices, or edges at one. */
  private final List<Written> created = new ArrayList<>();

  /** An element, and one of its labels or its type. */
  private record Written(Entity element, String name, Map<String, Object> properties) {}

  WriteCheck(Member statement, Budget budget) {
    this.budget = budget;
    claims = statement.params();
    rules = WriteConditions.of(requireNonNull(Policies.parameterOf(statement)));
  }

  /** The conditions that would use an index. */
  List<Program> indexedPrograms() {
    return rules.indexed;
  }

  /** Takes each of the commit's changes, before it applies. */
  void note(Change change, Reader reader) {
    switch (change) {
      case Change.Put(VertexId id, _) -> note(id, vertices);
      case Change.Delete(VertexId id) -> {
        note(id, vertices);
        note(id, deleted);
      }
      case Change.Link(EdgeId id, _)
          when rules.types.containsKey(id.type()) || !rules.withPatterns.isEmpty() ->
          note(id, edges);
      case Change.Unlink(EdgePattern pattern) when rules.types.containsKey(pattern.type()) ->
          matches(pattern, reader).forEach(id -> note(id, edges));
      case Change.Unlink(EdgePattern pattern) when rules.openTypes.contains(pattern.type()) ->
          matches(pattern, reader).forEach(this::noteUnlinked);
      default -> {}
    }
  }

  private void noteUnlinked(EdgeId id) {
    note(id.from(), unlinkedEnds);
    note(id.to(), unlinkedEnds);
  }

  private <T> void note(T id, Set<T> touched) {
    if (touched.add(id)) {
      budget.take(HeapBytes.TRACKED);
    }
  }

  private static List<EdgeId> matches(EdgePattern pattern, Reader reader) {
    VertexId from = pattern.from();
    VertexId to = pattern.to();
    String key = pattern.key();
    if (from != null && to != null && key != null) {
      return List.of(new EdgeId(from, pattern.type(), to, key));
    }
    Vertex near = find(from != null ? from : requireNonNull(to), reader);
    Vertex far = from == null || to == null ? null : find(to, reader);
    if (near == null || (far == null && from != null && to != null)) {
      return List.of();
    }
    List<Edge> listed =
        far == null
            ? reader.edges(near, pattern.type(), from != null)
            : reader.edgesBetween(near, pattern.type(), far);
    return listed.stream().map(Edge::id).filter(id -> key == null || key.equals(id.key())).toList();
  }

  private static @Nullable Vertex find(VertexId id, Reader reader) {
    return reader.find(id.label(), id.id());
  }

  /**
   * Runs the tests, once the commit has made all its changes.
   *
   * @throws AbreastException {@code forbidden}, which names only a label or a type
   */
  void run(Transaction after) {
    if (vertices.isEmpty() && edges.isEmpty() && unlinkedEnds.isEmpty()) {
      return;
    }
    if (!deleted.isEmpty() && !rules.openTypes.isEmpty()) {
      after.readEarlier(before -> {
        deleted.forEach(id -> noteOpenEdgesOf(id, before.reader));
        return true;
      });
    }
    var later = new Pass(after, false);
    later.testAll();
    after.readEarlier(before -> {
      rules.indexed.forEach(condition -> before.followIndexes(condition, _ -> {}));
      new Pass(before, true).testAll();
      return true;
    });
    created.forEach(later::requireGrounded);
  }

  private void noteOpenEdgesOf(VertexId id, Reader reader) {
    Vertex vertex = find(id, reader);
    if (vertex != null) {
      for (String type : rules.openTypes) {
        edgesOf(vertex, type, reader).forEach(edge -> noteUnlinked(edge.id()));
      }
    }
  }

  private static Stream<Edge> edgesOf(Vertex vertex, @Nullable String type, Reader reader) {
    return Stream.of(true, false)
        .flatMap(outgoing -> reader.edges(vertex, type, outgoing).stream());
  }

  /** The tests on one of the two graphs. */
  private final class Pass {
    private final Transaction transaction;
    private final Reader reader;
    private final boolean isBefore;
    private final Map<Program, Run> runs = new HashMap<>();

    Pass(Transaction transaction, boolean isBefore) {
      this.transaction = transaction;
      this.isBefore = isBefore;
      reader = transaction.reader;
    }

    void testAll() {
      for (VertexId id : vertices) {
        Vertex vertex = find(id, reader);
        if (vertex != null) {
          test(vertex);
        }
      }
      for (EdgeId id : edges) {
        Edge edge = reader.find(id);
        if (edge != null) {
          test(edge);
          noteLinked(edge);
          noteEnd(edge.from(), _ -> true);
          noteEnd(edge.to(), _ -> true);
        }
      }
      if (isBefore) {
        failedByEnd.forEach(this::requireFailedBefore);
        vouching.forEach(this::requireAllowedBefore);
      } else {
        for (VertexId id : unlinkedEnds) {
          Vertex end = find(id, reader);
          if (end != null) {
            noteEnd(end, label -> isStillLinked(end, label));
          }
        }
      }
    }

    /** Whether it has an edge by which a condition could give it to someone else. */
    private boolean isStillLinked(Vertex end, String label) {
      PolicyPatterns patterns = requireNonNull(rules.withPatterns.get(label));
      return edgesOf(end, null, reader).anyMatch(edge -> patterns.follows(edge.type()));
    }

    private void noteLinked(Edge edge) {
      if (rules.typesWithPatterns.containsKey(edge.type())) {
        noteVouching(edge, edge.type());
      }
    }

    private void noteVouching(Entity element, String name) {
      if (!isBefore) {
        budget.take(HeapBytes.TRACKED);
        vouching.add(new Written(element, name, reader.properties(element)));
      }
    }

    private void requireAllowedBefore(Written later) {
      Entity proposed = asItWas(later.element);
      if (proposed == null) {
        created.add(later);
        return;
      }
      reader.propose(proposed, later.properties);
      require(
          (proposed instanceof Edge ? rules.types : rules.labels).get(later.name), proposed, later);
    }

    /** A new object for the element among the earlier vertices, or null if one of those is new. */
    private @Nullable Entity asItWas(Entity element) {
      if (element instanceof Edge edge) {
        Vertex from = find(edge.from().id(), reader);
        Vertex to = find(edge.to().id(), reader);
        return from == null || to == null
            ? null
            : new Edge(edge.handle(), from, edge.type(), to, edge.id().key());
      }
      Vertex stored = find(((Vertex) element).id(), reader);
      return stored == null ? null : new Vertex(stored.handle(), stored.id());
    }

    void requireGrounded(Written later) {
      require(rules.grounded(later.name, later.element instanceof Edge), later.element, later);
    }

    private void require(@Nullable Program condition, Entity element, Written written) {
      if (condition != null && !holds(condition, element)) {
        String kind = element instanceof Edge ? "edge type" : "label";
        throw refusal(kind, written.name, ", since a commit can't grant itself the right to it");
      }
    }

    private void noteEnd(Vertex end, Predicate<String> counts) {
      if (isBefore
          || rules.withPatterns.isEmpty()
          || vertices.contains(end.id())
          || failedByEnd.containsKey(end.id())) {
        return;
      }
      budget.take(HeapBytes.TRACKED);
      failedByEnd.put(
          end.id(),
          labelsOf(end).stream()
              .filter(label -> rules.withPatterns.containsKey(label) && !passes(end, label))
              .filter(counts)
              .toList());
    }

    /** No change names the end itself, so it was there before, with the same labels. */
    private void requireFailedBefore(VertexId end, List<String> labels) {
      for (String label : labels) {
        if (passes(requireNonNull(find(end, reader)), label)) {
          throw refusal("label", label, unlinkedEnds.contains(end) ? HANDOVER : "");
        }
      }
    }

    private List<String> labelsOf(Vertex vertex) {
      List<String> labels = new ArrayList<>(List.of(vertex.id().label()));
      labels.addAll(reader.otherLabels(vertex));
      return labels;
    }

    private boolean passes(Vertex vertex, String label) {
      return holds(requireNonNull(rules.labels.get(label)), vertex);
    }

    private void test(Vertex vertex) {
      List<String> labels = labelsOf(vertex);
      if (!isBefore && labels.stream().noneMatch(rules.declared::contains)) {
        note(vertex.id(), undeclared);
      }
      for (String label : labels) {
        if (rules.labels.containsKey(label)
            && (undeclared.contains(vertex.id()) || !passes(vertex, label))) {
          throw refusal("label", label, "");
        }
        if (rules.grounded(label, false) != null) {
          noteVouching(vertex, label);
        }
      }
      if (isBefore && !rules.types.isEmpty() && deleted.contains(vertex.id())) {
        edgesOf(vertex, null, reader).forEach(this::test);
      }
    }

    private void test(Edge edge) {
      Program condition = rules.types.get(edge.type());
      if (condition != null && !holds(condition, edge)) {
        throw refusal("edge type", edge.type(), "");
      }
    }

    private boolean holds(Program condition, Entity element) {
      Run run = runs.computeIfAbsent(condition, _ -> new Run(condition, claims, transaction));
      return condition.accepts(run, element);
    }
  }

  private static AbreastException refusal(String kind, String name, String reason) {
    return new AbreastException(
        ErrorCode.FORBIDDEN,
        "the policy for the %s %s does not allow this write%s; nothing was applied"
            .formatted(kind, Literals.quote(name), reason));
  }
}

package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.value.Entity;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Cache;
import dev.abreast.model.Change;
import dev.abreast.model.Definition;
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
import java.util.TreeMap;
import java.util.stream.Collectors;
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
 * there before must pass in the earlier graph too, with the properties that the commit gives it.
 */
final class WriteCheck {
  private static final int CACHED_CHARS = 1 << 19;

  private static final Cache<String, Rules> recent = new Cache<>(CACHED_CHARS);

  /**
   * The compiled conditions, without those that are {@code true}.
   *
   * @param withPatterns the labels whose conditions follow edges
   * @param typesWithPatterns the same for edge types
   * @param declared each label that has a policy
   */
  private record Rules(
      Map<String, Program> labels,
      Map<String, Program> types,
      Set<String> withPatterns,
      Set<String> typesWithPatterns,
      Set<String> declared,
      List<Program> indexed) {}

  private final Rules rules;
  private final Map<String, @Nullable Object> claims;
  private final Budget budget;

  private final Set<VertexId> vertices = new LinkedHashSet<>();
  private final Set<EdgeId> edges = new LinkedHashSet<>();
  private final Set<VertexId> deleted = new HashSet<>();

  /** The vertices that the commit leaves with no label that has a policy. */
  private final Set<VertexId> undeclared = new HashSet<>();

  /** The ends of the linked edges, and the labels whose conditions each fails afterwards. */
  private final Map<VertexId, List<String>> failedByEnd = new LinkedHashMap<>();

  /** The linked edges whose conditions follow edges, as the commit leaves them. */
  private final List<Linked> linked = new ArrayList<>();

  private record Linked(Edge edge, Map<String, Object> properties) {}

  WriteCheck(Member statement, Budget budget) {
    this.budget = budget;
    claims = statement.params();
    rules = rulesOf(requireNonNull(Policies.parameterOf(statement)));
  }

  private static Rules rulesOf(String parameter) {
    Rules rules = recent.get(parameter);
    if (rules == null) {
      Policies conditions = Policies.decode(parameter).policies();
      Map<String, Program> labels = compile(conditions.labels(), false);
      Map<String, Program> types = compile(conditions.types(), true);
      List<Program> indexed =
          Stream.concat(labels.values().stream(), types.values().stream())
              .filter(each -> !each.indexes.isEmpty() || !each.rivalIndexes.isEmpty())
              .toList();
      Set<String> declared = conditions.labels().keySet();
      rules =
          new Rules(labels, types, withPatterns(labels), withPatterns(types), declared, indexed);
      recent.put(parameter, rules, parameter.length());
    }
    return rules;
  }

  private static Set<String> withPatterns(Map<String, Program> conditions) {
    return conditions.entrySet().stream()
        .filter(each -> hasPattern(each.getValue()))
        .map(Map.Entry::getKey)
        .collect(Collectors.toUnmodifiableSet());
  }

  private static boolean hasPattern(Program condition) {
    return Parts.of(condition.query.shape()).anyMatch(Expr.Subquery.class::isInstance);
  }

  private static Map<String, Program> compile(Map<String, String> conditions, boolean isOfEdges) {
    Map<String, Program> programs = new TreeMap<>();
    conditions.forEach((name, text) -> {
      if (!text.equals(Definition.Policy.PUBLIC)) {
        programs.put(name, Program.ofCondition(text, isOfEdges));
      }
    });
    return programs;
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
      default -> {}
    }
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
    if (!vertices.isEmpty() || !edges.isEmpty()) {
      new Pass(after, false).testAll();
      after.readEarlier(before -> {
        rules.indexed.forEach(condition -> before.followIndexes(condition, _ -> {}));
        new Pass(before, true).testAll();
        return true;
      });
    }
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
          noteEnd(edge.from());
          noteEnd(edge.to());
        }
      }
      if (isBefore) {
        failedByEnd.forEach(this::requireFailedBefore);
        linked.forEach(this::requireAllowedBefore);
      }
    }

    private void noteLinked(Edge edge) {
      if (!isBefore && rules.typesWithPatterns.contains(edge.type())) {
        budget.take(HeapBytes.TRACKED);
        linked.add(new Linked(edge, reader.properties(edge)));
      }
    }

    /** An edge at a new vertex may vouch for itself, as that to the vertex's first owner must. */
    private void requireAllowedBefore(Linked later) {
      EdgeId id = later.edge.id();
      Vertex from = find(id.from(), reader);
      Vertex to = find(id.to(), reader);
      if (from != null && to != null) {
        var proposed = new Edge(later.edge.handle(), from, id.type(), to, id.key());
        reader.propose(proposed, later.properties);
        test(proposed);
      }
    }

    private void noteEnd(Vertex end) {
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
              .filter(label -> rules.withPatterns.contains(label) && !passes(end, label))
              .toList());
    }

    /** No change names the end itself, so it was there before, with the same labels. */
    private void requireFailedBefore(VertexId end, List<String> labels) {
      for (String label : labels) {
        if (passes(requireNonNull(find(end, reader)), label)) {
          throw refusal("label", label);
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
          throw refusal("label", label);
        }
      }
      if (isBefore && !rules.types.isEmpty() && deleted.contains(vertex.id())) {
        reader.edges(vertex, null, true).forEach(this::test);
        reader.edges(vertex, null, false).forEach(this::test);
      }
    }

    private void test(Edge edge) {
      Program condition = rules.types.get(edge.type());
      if (condition != null && !holds(condition, edge)) {
        throw refusal("edge type", edge.type());
      }
    }

    private boolean holds(Program condition, Entity element) {
      Run run = runs.computeIfAbsent(condition, _ -> new Run(condition, claims, transaction));
      return condition.accepts(run, element);
    }
  }

  private static AbreastException refusal(String kind, String name) {
    return new AbreastException(
        ErrorCode.FORBIDDEN,
        "the policy for the %s %s does not allow this write; nothing was applied"
            .formatted(kind, Literals.quote(name)));
  }
}

package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Entity;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tests what a console's commit has written against the {@link dev.abreast.cypher.WriteRules}. Each
 * vertex and edge that a change names, or that goes with a deleted vertex, must pass in the graph
 * that the commit leaves and in the one that it began on, wherever it exists. The tests read as any
 * query does, so the commit depends on what they read, and pays for it.
 *
 * <p>Where a condition follows edges, a new edge can give a vertex to another owner. So each end of
 * an edge that the commit links must still pass such a condition, if it did before. {@link
 * Handovers} deals with deleted edges, and {@link WriteOrder} with what could vouch for itself.
 */
final class WriteCheck {
  private final WriteConditions rules;
  private final Map<String, @Nullable Object> claims;
  private final Budget budget;

  private final Set<VertexId> vertices = new LinkedHashSet<>();
  private final Set<EdgeId> edges = new LinkedHashSet<>();
  private final Set<VertexId> deleted = new LinkedHashSet<>();

  /** The vertices that the commit leaves with no label that has a policy. */
  private final Set<VertexId> undeclared = new HashSet<>();

  /** The ends of the linked edges, and the rules that each now fails. */
  private final Map<VertexId, List<Rule>> failedByEnd = new LinkedHashMap<>();

  /** What the commit leaves, with each rule by which it reads another element. */
  private final Map<Entity, List<Rule>> reading = new LinkedHashMap<>();

  private final Cycles cycles = new Cycles();
  private final Handovers handovers;

  WriteCheck(Member statement, Budget budget) {
    this.budget = budget;
    claims = statement.params();
    rules = WriteConditions.of(statement);
    handovers = new Handovers(rules, budget);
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
          when rules.types.containsKey(id.type()) || !rules.owning.isEmpty() ->
          note(id, edges);
      case Change.Unlink(EdgePattern pattern) -> noteUnlinked(pattern, reader);
      default -> {}
    }
  }

  private void noteUnlinked(EdgePattern pattern, Reader reader) {
    boolean hasRule = rules.types.containsKey(pattern.type());
    boolean isOpen = rules.openTypes.contains(pattern.type());
    for (EdgeId id : hasRule || isOpen ? matches(pattern, reader) : List.<EdgeId>of()) {
      if (hasRule) {
        note(id, edges);
      }
      if (isOpen) {
        handovers.noteUnlinked(id);
      }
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
  void run(Transaction transaction) {
    if (vertices.isEmpty() && edges.isEmpty() && handovers.isEmpty()) {
      return;
    }
    if (!rules.openTypes.isEmpty()) {
      readEarlier(transaction, this::noteOpenEdges);
    }
    testAfter(new Judge(transaction, claims));
    readEarlier(transaction, this::testBefore);
    Set<Rule> circular = cycles.circular(budget);
    reading.replaceAll((_, own) -> own.stream().filter(circular::contains).toList());
    reading.values().removeIf(List::isEmpty);
    if (!reading.isEmpty()) {
      new WriteOrder(transaction, rules, claims, reading).require();
    }
  }

  private void readEarlier(Transaction transaction, Consumer<Judge> reads) {
    transaction.readEarlier(before -> {
      reads.accept(new Judge(before, claims));
      return true;
    });
  }

  /** An edge is also lost with a vertex, and to a pattern that tests its properties. */
  private void noteOpenEdges(Judge before) {
    for (Vertex vertex : deleted.stream().map(before::find).filter(Objects::nonNull).toList()) {
      for (String type : rules.openTypes) {
        before.edgesOf(vertex, type).forEach(edge -> handovers.noteUnlinked(edge.id()));
      }
    }
    edges.stream()
        .filter(id -> rules.openTypes.contains(id.type()) && before.reader.find(id) != null)
        .forEach(handovers::noteUnlinked);
  }

  private void testAfter(Judge after) {
    List<Vertex> left = vertices.stream().map(after::find).filter(Objects::nonNull).toList();
    Map<Vertex, List<String>> labels = new LinkedHashMap<>();
    for (Vertex vertex : left) {
      List<String> own = after.labelsOf(vertex);
      if (own.stream().noneMatch(rules.declared::contains)) {
        note(vertex.id(), undeclared);
      }
      test(vertex, own, after);
      if (rules.hasLabelWithPatterns) {
        labels.put(vertex, own);
      }
    }
    for (EdgeId id : edges) {
      Edge edge = after.reader.find(id);
      if (edge != null) {
        test(edge, after);
        noteReading(edge, Stream.ofNullable(rules.types.get(edge.type())), List.of());
        handovers.noteLinked(id);
        noteEnd(edge.from(), after);
        noteEnd(edge.to(), after);
      }
    }
    labels.forEach((vertex, own) -> noteReading(vertex, rulesOf(own), own));
    handovers.findLosses(after);
  }

  private void testBefore(Judge before) {
    for (VertexId id : vertices) {
      Vertex vertex = before.find(id);
      if (vertex != null) {
        List<String> labels = before.labelsOf(vertex);
        test(vertex, labels, before);
        reading.getOrDefault(vertex, List.of()).forEach(rule -> cycles.note(rule, labels));
        if (!rules.types.isEmpty() && deleted.contains(id)) {
          before.edgesOf(vertex, null).forEach(edge -> test(edge, before));
        }
      }
    }
    for (EdgeId id : edges) {
      Edge edge = before.reader.find(id);
      if (edge != null) {
        test(edge, before);
      }
    }
    handovers.requireNone(before);
    // No change names such an end itself, so it was there before, with the same labels.
    failedByEnd.forEach((end, failed) -> {
      for (Rule rule : failed) {
        if (before.holds(rule.condition, requireNonNull(before.find(end)))) {
          throw rule.refusal("");
        }
      }
    });
  }

  private void noteReading(Entity element, Stream<Rule> own, List<String> labels) {
    List<Rule> outward = own.filter(rule -> rule.patterns.readsOthers()).toList();
    if (!outward.isEmpty()) {
      budget.take(HeapBytes.TRACKED);
      reading.put(element, outward);
      outward.forEach(rule -> cycles.note(rule, labels));
    }
  }

  private void noteEnd(Vertex end, Judge after) {
    if (rules.hasLabelWithPatterns
        && !vertices.contains(end.id())
        && !failedByEnd.containsKey(end.id())) {
      budget.take(HeapBytes.TRACKED);
      failedByEnd.put(
          end.id(),
          rulesOf(after.labelsOf(end))
              .filter(rule -> rule.patterns.hasAny() && !after.holds(rule.condition, end))
              .toList());
    }
  }

  private Stream<Rule> rulesOf(List<String> labels) {
    return labels.stream().flatMap(label -> Stream.ofNullable(rules.labels.get(label)));
  }

  private void test(Vertex vertex, List<String> labels, Judge judge) {
    for (String label : labels) {
      Rule rule = rules.labels.get(label);
      if (rule != null
          && (undeclared.contains(vertex.id()) || !judge.holds(rule.condition, vertex))) {
        throw rule.refusal("");
      }
    }
  }

  private void test(Edge edge, Judge judge) {
    Rule rule = rules.types.get(edge.type());
    if (rule != null && !judge.holds(rule.condition, edge)) {
      throw rule.refusal("");
    }
  }
}

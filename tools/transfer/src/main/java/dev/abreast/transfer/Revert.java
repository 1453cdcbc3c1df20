package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.syntax.Subjects;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Keys;
import dev.abreast.model.Constraint;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.BadWrites.Degree;
import dev.abreast.transfer.ElementHistory.NetChange;
import dev.abreast.transfer.Elements.Adjacency;
import dev.abreast.transfer.Elements.State;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Divides what takes bad commits back into parts, each of which applies whole or not at all. These
 * belong together:
 *
 * <ul>
 *   <li>a vertex that comes back or goes, and its edges, apart from those to vertices that have
 *       been deleted since, and a hub's edges that others have replaced and that no policy follows;
 *   <li>a vertex's only edge of a type and direction, what took its place, and what the same commit
 *       did to the vertex;
 *   <li>elements that pass a unique value between them.
 * </ul>
 *
 * <p>No other edges are joined through a vertex that stays, or one conflict would hold up a hub.
 */
final class Revert {
  /**
   * @param elements also those with nothing to take back that bear on the others
   * @param range from the first bad commit that wrote one of them to the last
   */
  record Part(List<Object> elements, List<Reversal> reversals, RevisionRange range) {
    List<String> conflicts() {
      return reversals.stream().flatMap(reversal -> reversal.conflicts().stream()).toList();
    }
  }

  /** The hash may join too much, which only makes a part larger. */
  private record UniqueValue(Constraint constraint, long hash) {}

  /** A vertex with more edges of one type and direction is a hub. */
  private static final int FEW_EDGES = 10;

  private final BadWrites writes;
  private final RevisionRange range;
  private final Elements now;
  private final Definitions definitions;
  private final Map<Object, List<Long>> revisionsOf = new LinkedHashMap<>();
  private final Map<Object, Reversal> reversals = new HashMap<>();

  /** The vertices that the bad commits created or deleted. */
  private final Set<Object> comeOrGo = new HashSet<>();

  /** The edges that the bad commits wrote, and left in place. */
  private final Set<EdgeId> edgesLeft = new HashSet<>();

  /** The only edges of their ends that can't come back, since those ends have others by now. */
  private final Set<Object> superseded = new HashSet<>();

  private final Map<Adjacency, List<EdgeId>> edgesAt = new LinkedHashMap<>();

  /** A union-find forest of elements, adjacencies and unique values. */
  private final Map<Object, Object> parents = new HashMap<>();

  private Revert(BadWrites writes, RevisionRange range, Graph copy) {
    this.writes = writes;
    this.range = range;
    now = new Elements(copy.pinNewest());
    definitions = copy.definitions();
  }

  /** The parts that take back the writes of a range to some elements, in the newest revision. */
  static List<Part> of(
      BadWrites writes, Collection<Object> elements, RevisionRange range, Graph copy) {
    Revert revert = new Revert(writes, range, copy);
    elements.forEach(element -> revert.add(element, writes.netChangeOf(element, range)));
    revert.joinEdges();
    Collection<Constraint> constraints = copy.definitions().constraints().values();
    for (Reversal reversal : revert.reversals.values()) {
      revert.requireNoLaterEdge(reversal);
      constraints.forEach(constraint -> revert.joinByUniqueValue(reversal, constraint));
    }
    return revert.parts();
  }

  private void add(Object element, NetChange net) {
    if (net.revisions().isEmpty()) {
      return;
    }
    revisionsOf.put(element, net.revisions());
    State state = element instanceof EdgeId edge ? now.of(edge) : now.of((VertexId) element);
    Reversal reversal = Reversal.of(element, net, state);
    if (reversal != null) {
      reversals.put(element, reversal);
    }
    if (!(element instanceof EdgeId edge)) {
      if (net.before().containsKey(Cell.EXISTENCE)) {
        comeOrGo.add(element);
      }
      return;
    }
    long first = net.revisions().getFirst();
    if (reversal != null
        && reversal.restores()
        && (writes.wasDeletedAfter(edge.from(), first)
            || writes.wasDeletedAfter(edge.to(), first))) {
      // The deletion would have taken the edge along, so it needn't hold up its other end.
      reversal.addConflict("has an end that was deleted since");
      return;
    }
    if (net.before().containsKey(Cell.EXISTENCE) ? !net.deletes() : state != null) {
      edgesLeft.add(edge);
    }
    for (Direction direction : Elements.DIRECTIONS) {
      edgesAt.computeIfAbsent(Adjacency.of(edge, direction), _ -> new ArrayList<>(1)).add(edge);
    }
  }

  private void joinEdges() {
    edgesAt.forEach((end, edges) -> {
      if (stays(end.vertex())) {
        joinOnlyEdge(end, edges);
      }
    });
    edgesAt.forEach((end, edges) -> {
      if (!stays(end.vertex())) {
        joinWithEnd(end, edges);
      }
    });
  }

  private boolean stays(VertexId vertex) {
    return !reversals.containsKey(vertex) || !comeOrGo.contains(vertex);
  }

  private void joinWithEnd(Adjacency end, List<EdgeId> edges) {
    Reversal vertex = requireNonNull(reversals.get(end.vertex()));
    boolean mayLeaveEdges = vertex.restores() && edges.size() > FEW_EDGES && !bearsOnRights(end);
    edges.stream()
        .filter(edge -> !(mayLeaveEdges && superseded.contains(edge)))
        .forEach(edge -> join(edge, end.vertex()));
    if (vertex.removes() && !select(edges, Reversal::restores).isEmpty()) {
      vertex.addConflict("has had an edge of another commit");
    }
  }

  /** Whether a policy may follow such edges, so that the lack of one could show a hidden row. */
  private boolean bearsOnRights(Adjacency end) {
    return definitions.all().values().stream()
        .filter(Definition.Policy.class::isInstance)
        .map(Definition.Policy.class::cast)
        .flatMap(policy -> Stream.of(policy.visible(), policy.writeCondition()))
        .map(condition -> Subjects.of("WITH 1 AS one WHERE " + condition + "\nRETURN one", false))
        .anyMatch(read -> read.hasAnyType() || read.types().contains(end.type()));
  }

  private void joinOnlyEdge(Adjacency end, List<EdgeId> edges) {
    // This goes by the bad commits alone, so that a second run finds the same parts.
    List<Degree> degrees =
        revisions(edges).sorted().distinct().mapToObj(at -> writes.degreeOf(end, at)).toList();
    long deleted = edges.stream().filter(edge -> writes.countChangeOf(edge, range) < 0).count();
    boolean isReplaced = degrees.getFirst().before() == 1 && deleted == 1;
    boolean isSingle =
        degrees.stream().allMatch(degree -> degree.before() <= 1)
            && (degrees.getLast().after() <= 1 || deleted > 0);
    if (!isReplaced && !isSingle) {
      return;
    }
    edges.forEach(edge -> join(edge, end));
    List<Long> ofVertex = revisionsOf.getOrDefault(end.vertex(), List.of());
    if (revisions(edges).anyMatch(at -> Collections.binarySearch(ofVertex, at) >= 0)) {
      join(end, end.vertex());
    }
    List<Reversal> restored = select(edges, Reversal::restores);
    Set<EdgeId> left = edges.stream().filter(edgesLeft::contains).collect(Collectors.toSet());
    boolean isCrowded = restored.size() + left.size() > 1 + select(edges, Reversal::removes).size();
    if (!restored.isEmpty() && (isCrowded || !now.edges(end, left.size() + 1).equals(left))) {
      restored.forEach(edge -> superseded.add(edge.element()));
      restored
          .getFirst()
          .conflicts()
          .add("%s has had its %s edge changed since".formatted(end.vertex(), end.type()));
    }
  }

  private void requireNoLaterEdge(Reversal reversal) {
    if (!reversal.removes() || !(reversal.element() instanceof VertexId vertex)) {
      return;
    }
    for (Direction direction : Elements.DIRECTIONS) {
      for (EdgeId edge : now.edges(new Adjacency(vertex, null, direction), reversals.size() + 1)) {
        Reversal ofEdge = reversals.get(edge);
        if (ofEdge == null || !ofEdge.removes()) {
          reversal.addConflict("has got an edge since");
          return;
        }
      }
    }
  }

  private void joinByUniqueValue(Reversal reversal, Constraint constraint) {
    UniqueValue held = uniqueValueOf(reversal.element(), reversal.now(), constraint);
    UniqueValue wanted = uniqueValueOf(reversal.element(), reversal.target(), constraint);
    if (held != null && !held.equals(wanted)) {
      join(reversal.element(), held);
    }
    if (wanted != null && !wanted.equals(held)) {
      join(reversal.element(), wanted);
    }
  }

  private static @Nullable UniqueValue uniqueValueOf(
      Object element, @Nullable State state, Constraint constraint) {
    if (state == null
        || !(constraint.demand() instanceof Constraint.Unique unique)
        || constraint.isOfEdges() != element instanceof EdgeId) {
      return null;
    }
    String name = element instanceof EdgeId edge ? edge.type() : ((VertexId) element).label();
    if (!name.equals(constraint.subject()) && !state.labels().contains(constraint.subject())) {
      return null;
    }
    List<@Nullable Object> values = new ArrayList<>();
    for (String property : unique.properties()) {
      values.add(
          element instanceof VertexId vertex && property.equals("id")
              ? vertex.id()
              : state.properties().get(property));
    }
    return values.contains(null) ? null : new UniqueValue(constraint, Keys.hashOfGroup(values));
  }

  private List<Part> parts() {
    Map<Object, List<Object>> byRoot = new LinkedHashMap<>();
    for (Object element : revisionsOf.keySet()) {
      byRoot.computeIfAbsent(root(element), _ -> new ArrayList<>(1)).add(element);
    }
    List<Part> parts = new ArrayList<>();
    for (List<Object> elements : byRoot.values()) {
      List<Reversal> own = select(elements, _ -> true);
      if (!own.isEmpty()) {
        LongSummaryStatistics written = revisions(elements).summaryStatistics();
        parts.add(new Part(elements, own, new RevisionRange(written.getMin(), written.getMax())));
      }
    }
    return parts;
  }

  private List<Reversal> select(List<?> elements, Predicate<Reversal> test) {
    return elements.stream().map(reversals::get).filter(Objects::nonNull).filter(test).toList();
  }

  private LongStream revisions(List<?> elements) {
    return elements.stream()
        .flatMap(element -> requireNonNull(revisionsOf.get(element)).stream())
        .mapToLong(Long::longValue);
  }

  private void join(Object one, Object other) {
    parents.put(root(one), root(other));
  }

  private Object root(Object element) {
    Object at = element;
    for (Object up; (up = parents.get(at)) != null && !up.equals(at); at = up) {
      parents.put(at, parents.getOrDefault(up, up));
    }
    return at;
  }
}

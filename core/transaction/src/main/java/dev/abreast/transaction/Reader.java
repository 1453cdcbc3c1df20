package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.GraphReader;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.Order;
import dev.abreast.cypher.value.QueryError;
import dev.abreast.cypher.value.Types;
import dev.abreast.cypher.value.ValueType;
import dev.abreast.cypher.value.VertexHandle;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Reads the {@link Data} in an order and at a price that are the same on every voter. */
final class Reader implements GraphReader {
  private static final int STEPS_PER_LISTED = 2;

  private static final int MANY_MATCHES = 500;
  private static final int MOST_SORTED = 2_000;

  /** A value of this weight takes as long to compare as a vertex takes to list. */
  private static final int TICKS_TO_COMPARE = 64;

  /**
   * The vertices and edges that the current statement has deleted, by id. It may lack the edges of
   * those vertices.
   */
  final Set<Object> deleted = new HashSet<>();

  /** The {@link Edge#life} of each edge that the current statement has created again. */
  private final Map<EdgeId, Integer> lives = new HashMap<>();

  /** Hears of an index that would serve. */
  Consumer<Index> onWanted = _ -> {};

  private final Data data;
  private final Budget budget;
  private final Edition edition;

  /** An index learns of a commit only once that is whole, so its writes so far are filed here. */
  private final Map<Index, Map<Object, Candidates>> written = new HashMap<>();

  /** The vertices that may have one value. */
  private static final class Candidates {
    final Set<Vertex> vertices = new HashSet<>();

    /**
     * The index is asked only once. It still lists the vertices that the commit has changed, and no
     * budget counts those.
     */
    boolean includeIndex;
  }

  /** An element that a condition is asked about, with values that the data don't give it. */
  private @Nullable Written proposal;

  Reader(Data data, Budget budget, Edition edition) {
    this.data = data;
    this.budget = budget;
    this.edition = edition;
  }

  void endStatement() {
    deleted.clear();
    lives.clear();
  }

  /** Has this very object read as if it had these properties and labels. */
  void propose(Written written) {
    proposal = written;
  }

  /** The same value, as a pattern would find it in the data. */
  @Nullable Object unproposed(@Nullable Object value) {
    return value instanceof Vertex vertex && proposedFor(vertex) != null
        ? new Vertex(vertex.handle(), vertex.id())
        : value;
  }

  /** No listing has such an edge. */
  boolean isProposed(Edge edge) {
    return proposedFor(edge) != null;
  }

  @SuppressWarnings("ReferenceEquality") // A pattern that finds the same element reads the data.
  private @Nullable Map<String, Object> proposedFor(Entity entity) {
    return proposal != null && proposal.element() == entity ? proposal.properties() : null;
  }

  /** Notes that the statement has created an edge, which is not the one that had its id before. */
  Edge created(Edge edge) {
    if (!deleted.isEmpty() && deleted.remove(edge.id())) {
      lives.merge(edge.id(), 1, Integer::sum);
    }
    return current(edge);
  }

  private Edge current(Edge edge) {
    Integer life = lives.isEmpty() ? null : lives.get(edge.id());
    return life == null ? edge : edge.inLife(life);
  }

  private List<Edge> current(List<Edge> edges) {
    if (!lives.isEmpty()) {
      edges.replaceAll(this::current);
    }
    return edges;
  }

  @Nullable Vertex find(String label, @Nullable Object id) {
    budget.charge(STEPS_PER_LISTED);
    Object key = asId(id);
    return key == null ? null : data.find(new VertexId(label, key));
  }

  @Nullable Edge find(EdgeId id) {
    Vertex from = find(id.from().label(), id.from().id());
    Vertex to = find(id.to().label(), id.to().id());
    return from == null || to == null ? null : data.find(from, id.type(), to, id.key());
  }

  /** The id that equals a value, or null if none can. */
  static @Nullable Object asId(@Nullable Object value) {
    if (value instanceof Double real && Logic.accepts(Equality.equal(real, real.longValue()))) {
      return real.longValue();
    }
    return value instanceof Long || value instanceof String ? value : null;
  }

  List<Vertex> vertices(@Nullable String label) {
    List<Vertex> vertices = sorted(data.vertices(label, most()), Reader::compare);
    if (label != null) {
      vertices.addAll(carrying(label));
    }
    return vertices;
  }

  /** The vertices that have a label besides their first. */
  List<Vertex> carrying(String label) {
    List<Vertex> found = new ArrayList<>();
    for (String first : carriersOf(label)) {
      for (Vertex vertex : sorted(data.vertices(first, most()), Reader::compare)) {
        if (hasLabel(vertex, label)) {
          found.add(vertex);
        }
      }
    }
    return found;
  }

  /**
   * Whether seeking so many ids in every label would take much of the budget, and more look-ups
   * than there are vertices.
   */
  boolean prefersScanToIds(int ids) {
    long lookUps = (long) ids * data.firstLabels().size();
    return lookUps > most() / 4 && data.vertices(null, Math.min(lookUps, most())) != null;
  }

  /**
   * Adds the vertices that have this id, and this label in any place. Null stands for any label.
   */
  void lookUp(@Nullable String label, @Nullable Object id, List<Vertex> found) {
    if (label == null) {
      for (String first : data.firstLabels()) {
        Vertex vertex = find(first, id);
        if (vertex != null) {
          found.add(vertex);
        }
      }
      return;
    }
    List<String> carriers = carriersOf(label);
    for (int i = -1; i < carriers.size(); i++) {
      Vertex vertex = find(i < 0 ? label : carriers.get(i), id);
      if (vertex != null && hasLabel(vertex, label)) {
        found.add(vertex);
      }
    }
  }

  boolean hasLabel(Vertex vertex, String label) {
    return label.equals(vertex.id().label()) || otherLabels(vertex).contains(label);
  }

  /** A deleted vertex has none. */
  @Override
  public List<String> otherLabels(VertexHandle vertex) {
    if (isDeleted(vertex)) {
      return List.of();
    }
    if (proposedFor((Vertex) vertex) != null) {
      return requireNonNull(proposal).otherLabels();
    }
    budget.charge(data.stepsForOtherLabels((Vertex) vertex));
    List<String> labels = data.otherLabels((Vertex) vertex);
    budget.charge(labels.size());
    return labels;
  }

  private List<String> carriersOf(String label) {
    List<String> carriers = data.carriersOf(label);
    budget.charge(carriers.size());
    return carriers;
  }

  /** Starts to follow the commit's writes for an index. No write may have come before. */
  void follow(Index index) {
    if (!index.isOrdered() && data.has(index)) {
      written.putIfAbsent(index, new TreeMap<>(Order.ASCENDING));
    }
  }

  boolean has(Index index) {
    return index.isOrdered() ? data.has(index) : written.containsKey(index);
  }

  /** The same for one that the plan didn't ask for at its start. */
  boolean obtain(Index index) {
    if (!has(index)) {
      onWanted.accept(index);
    }
    return has(index);
  }

  /** As {@link Data#uniqueKeysOf}. */
  List<List<String>> uniqueKeysOf(String label) {
    return data.uniqueKeysOf(label);
  }

  /** Notes that the commit has put a vertex. */
  void wrote(Change.Put put) {
    if (written.isEmpty()) {
      return;
    }
    written.forEach((index, byValue) -> {
      String property = index.property();
      if (index.label().equals(put.vertex().label())
          && (put.update().set().containsKey(property)
              || put.update().add().containsKey(property))) {
        Vertex vertex = data.find(put.vertex());
        Object value = vertex == null ? null : data.property(vertex, property);
        if (value != null) {
          budget.take(HeapBytes.TRACKED + HeapBytes.deep(value) + HeapBytes.deep(vertex));
          byValue.computeIfAbsent(value, _ -> new Candidates()).vertices.add(vertex);
        }
      }
    });
  }

  /**
   * Adds the vertices whose property has this value. If they are many, it asks for {@code finer}.
   */
  void lookUp(Index index, Object value, @Nullable Index finer, List<Vertex> found) {
    budget.charge(STEPS_PER_LISTED);
    if (edition.atLeast(Edition.SECOND) && !mayBeStored(value)) {
      return;
    }
    Candidates known =
        requireNonNull(written.get(index)).computeIfAbsent(value, _ -> new Candidates());
    budget.charge(known.vertices.size());
    known.vertices.removeIf(
        vertex -> !Logic.accepts(Equality.equal(weighed(vertex, index.property()), value)));
    if (!known.includeIndex) {
      // Each match is read and compared, which takes long if the value is long.
      long most = most() / (1 + Budget.ticksFor(value) / TICKS_TO_COMPARE);
      List<Vertex> matches = data.verticesWith(index, value, most);
      if (finer != null && (matches == null || matches.size() > MANY_MATCHES)) {
        onWanted.accept(finer);
      }
      known.vertices.addAll(listed(matches));
      budget.take(HeapBytes.TRACKED + HeapBytes.deepEach(known.vertices));
      known.includeIndex = true;
    }
    budget.charge(price(known.vertices.size()));
    found.addAll(known.vertices);
  }

  /** Gives the vertices of one mark after another, and then none. */
  Supplier<List<Vertex>> walk(Span span) {
    budget.charge(STEPS_PER_LISTED);
    return marksOf(data.walk(span));
  }

  /** Adds all the vertices of a span. */
  void addAll(Span span, Collection<Vertex> found) {
    Supplier<List<Vertex>> marks = walk(span);
    for (List<Vertex> tied = marks.get(); !tied.isEmpty(); tied = marks.get()) {
      found.addAll(tied);
    }
  }

  /**
   * The same as {@link #walk(Span)} for those in a span of ids that lie in a range too, and whose
   * values pass a test.
   */
  Supplier<List<Vertex>> walk(Span ids, Span range, Predicate<@Nullable Object> test) {
    budget.charge(2 * STEPS_PER_LISTED);
    return marksOf(data.walk(ids, range, test));
  }

  /** False only if a span is empty. It sorts no large label to tell. */
  boolean mayHaveAny(Span span) {
    budget.charge(STEPS_PER_LISTED);
    if (!data.has(span.index()) && data.vertices(span.index().label(), MOST_SORTED) == null) {
      budget.tick(MOST_SORTED);
      return true;
    }
    List<Vertex> first = data.walk(span).next(1);
    return first == null || !first.isEmpty();
  }

  /** Whether some vertex may have a label besides its first. */
  boolean mayBeCarried(String label) {
    return !carriersOf(label).isEmpty();
  }

  /** Those of some labels that a vertex with a first one may have too. */
  List<String> carriedBy(String first, List<String> others) {
    budget.tick(others.size());
    return others.stream().filter(other -> carriersOf(other).contains(first)).toList();
  }

  private Supplier<List<Vertex>> marksOf(Data.Walk walk) {
    return () -> sorted(walk.next(most()), Reader::compare);
  }

  /** Whether a property can equal it. */
  static boolean mayBeStored(@Nullable Object value) {
    return value instanceof List<?> list
        ? list.stream().allMatch(Reader::mayBeStored)
        : Types.SCALAR.or(Types.COMPOUND).contains(ValueType.of(value));
  }

  List<Edge> edges(Vertex vertex, @Nullable String type, boolean outgoing) {
    return inOrder(data.edges(vertex, type, outgoing, most()), outgoing);
  }

  /** As {@link Data#someEdges}. Which ones they are differs between nodes. */
  List<Edge> someEdges(Vertex vertex, @Nullable String type, boolean outgoing, int count) {
    return inOrder(data.someEdges(vertex, type, outgoing, count), outgoing);
  }

  /** The rest, so that none is paid for twice. */
  List<Edge> edgesBesides(List<Edge> some, Vertex vertex, @Nullable String type, boolean outgoing) {
    List<Edge> edges = listed(data.edges(vertex, type, outgoing, most() + some.size()));
    edges.removeAll(some);
    return inOrder(edges, outgoing);
  }

  /** As {@link Data#scanEdges}. */
  void scanEdges(Vertex vertex, @Nullable String type, boolean outgoing, Consumer<Edge> visitor) {
    budget.charge(1);
    data.scanEdges(
        vertex,
        type,
        outgoing,
        edge -> {
          budget.charge(STEPS_PER_LISTED);
          budget.take(HeapBytes.deep(edge));
          visitor.accept(edge);
        });
  }

  /** Puts some edges of a scan in their usual order. They have been paid for. */
  List<Edge> ordered(List<Edge> scanned, boolean outgoing) {
    scanned.sort(outgoing ? Reader::compareOut : Reader::compareIn);
    return current(scanned);
  }

  /** As {@link Data#startOf}, for a vertex or an edge of a scan. The caller pays. */
  @Nullable Object startOf(Entity entity, String name) {
    return entity instanceof Vertex vertex && name.equals(Entities.ID)
        ? vertex.id().id()
        : data.startOf(entity, name);
  }

  private List<Edge> inOrder(@Nullable List<Edge> edges, boolean outgoing) {
    return current(sorted(edges, outgoing ? Reader::compareOut : Reader::compareIn));
  }

  /** All of them, or null if there are more than a few. */
  @Nullable List<Edge> fewEdges(Vertex vertex, @Nullable String type, boolean outgoing, int few) {
    List<Edge> edges = data.edges(vertex, type, outgoing, few);
    if (edges == null) {
      budget.tick(8L + few);
      return null;
    }
    return inOrder(edges, outgoing);
  }

  /** It is free, since it looks at only a few, and a listing that is paid for follows it. */
  boolean hasMoreEdges(Vertex vertex, @Nullable String type, boolean outgoing, int few) {
    return data.hasMoreEdges(vertex, type, outgoing, few);
  }

  long countMany(Vertex near, @Nullable String type, boolean outgoing, @Nullable String label) {
    return data.countMany(near, type, outgoing, label);
  }

  List<Edge> edgesBetween(Vertex from, @Nullable String type, Vertex to) {
    return inOrder(data.edgesBetween(from, type, to, most()), true);
  }

  @Override
  public @Nullable Object property(Entity entity, String name) {
    budget.charge(1);
    requireAlive(entity);
    return weighed(entity, name);
  }

  /** As {@link Data#outline}, at one price whatever the value is. */
  @Nullable Object outline(Entity entity, String name) {
    budget.charge(1);
    requireAlive(entity);
    Map<String, Object> proposed = proposedFor(entity);
    return proposed != null ? proposed.get(name) : data.outline(entity, name);
  }

  private @Nullable Object weighed(Entity entity, String name) {
    Map<String, Object> proposed = proposedFor(entity);
    if (proposed != null) {
      return budget.weigh(proposed.get(name));
    }
    // No element takes less than a byte.
    long mostElements = Math.min(budget.ticksLeft(), budget.bytesLeft() / HeapBytes.OBJECT);
    Object value = data.shortProperty(entity, name, mostElements);
    if (Data.MAY_BE_LONG.equals(value)) {
      requireAffordable(entity, name);
      value = data.property(entity, name);
    }
    return value instanceof Long || value instanceof Double ? value : budget.weighNew(value);
  }

  /** Spares decoding a list or a text that could not be paid for, which no budget would count. */
  private void requireAffordable(Entity entity, @Nullable String name) {
    int textBytes =
        edition.atLeast(Edition.SECOND) ? Budget.TEXT_BYTES_PER_TICK : Integer.MAX_VALUE;
    if (data.hasMoreElements(entity, name, budget.ticksLeft(), textBytes)
        || data.hasMoreElements(
            entity, name, budget.bytesLeft() / HeapBytes.OBJECT, HeapBytes.OBJECT)) {
      budget.charge(budget.left() + 1);
    }
  }

  @Override
  public Map<String, Object> properties(Entity entity) {
    Map<String, Object> proposed = proposedFor(entity);
    if (proposed != null) {
      return budget.weigh(proposed);
    }
    requireAlive(entity);
    requireAffordable(entity, null);
    Map<String, Object> properties = data.properties(entity);
    budget.charge(1L + properties.size());
    return budget.weighNew(properties);
  }

  boolean isDeleted(Entity entity) {
    if (!lives.isEmpty() && entity instanceof Edge edge && !edge.equals(current(edge))) {
      return true;
    }
    if (deleted.isEmpty()) {
      return false;
    }
    return entity instanceof Edge edge
        ? deleted.contains(edge.id()) || isDeleted(edge.from()) || isDeleted(edge.to())
        : deleted.contains(((Vertex) entity).id());
  }

  void requireAlive(Entity entity) {
    if (isDeleted(entity)) {
      throw new QueryError(
          "the statement uses a vertex or an edge that it has deleted; copy what you need with WITH first");
    }
  }

  /** Of a deleted vertex's labels, only the first is known. In old logs, it has no others. */
  void requireTestable(Vertex vertex, String label) {
    if (edition.atLeast(Edition.SIXTH) && !label.equals(vertex.id().label())) {
      requireAlive(vertex);
    }
  }

  /** The longest list that the budget might still pay for. */
  private long most() {
    return budget.left() / STEPS_PER_LISTED;
  }

  private <T> List<T> listed(@Nullable List<T> list) {
    if (list == null) {
      budget.charge(budget.left() + 1);
    }
    return requireNonNull(list);
  }

  private <T> List<T> sorted(@Nullable List<T> listing, Comparator<T> order) {
    List<T> list = listed(listing);
    budget.charge(1 + price(list.size()));
    budget.take(HeapBytes.deepEach(list));
    if (list.size() > 1) {
      list.sort(order);
    }
    return list;
  }

  /** Of listing and sorting. */
  private static long price(int count) {
    return (long) count
        * (STEPS_PER_LISTED + (Integer.SIZE - Integer.numberOfLeadingZeros(count)) / 10);
  }

  static int compare(Vertex a, Vertex b) {
    return compare(a.id(), b.id());
  }

  private static int compare(VertexId a, VertexId b) {
    return a.label().equals(b.label())
        ? Order.TOTAL.compare(a.id(), b.id())
        : a.label().compareTo(b.label());
  }

  private static int compareOut(Edge a, Edge b) {
    int order = compare(a.to(), b.to());
    return order != 0 ? order : compareParallel(a, b);
  }

  private static int compareIn(Edge a, Edge b) {
    int order = compare(a.from(), b.from());
    return order != 0 ? order : compareParallel(a, b);
  }

  private static int compareParallel(Edge a, Edge b) {
    int order = a.type().compareTo(b.type());
    return order != 0 ? order : a.key().compareTo(b.key());
  }
}

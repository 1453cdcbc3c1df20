package dev.abreast.graph.decide;

import dev.abreast.cypher.value.Entity;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Interval;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.apply.QueryIndexes;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.TextRanks;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Data;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.HeapBytes;
import dev.abreast.transaction.Mark;
import dev.abreast.transaction.Span;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A snapshot, as queries read it. What has a negative handle is not in it. */
final class SnapshotSource implements Source {
  /** In a graph with more types of edge, a vertex's record may be long enough to charge for. */
  private static final int FEW_TYPES = 500;

  private static final int RECORD_BYTES_PER_STEP = 256;
  private static final int VALUE_BYTES_PER_STEP = 256;

  /** Comparing a value costs this many times less than a query pays for going through it. */
  private static final int CHEAPER_TO_COMPARE = 16;

  /** More than the characters of a mark can take. */
  private static final int MARK_BYTES = 4 * TextRanks.MOST_CHARS;

  private static final int LABELS_PER_STEP = 4;
  private static final long STEPS_TO_SORT = 3;
  private static final int KNOWN_NAMES = 32;

  /** A count conflicts with any deletion that could lower it, so this many edges are listed. */
  private static final int FEW_EDGES = Scale.of(48, 1);

  private static final int EDGES_COUNTED_PER_STEP = 128;

  private final StoreSnapshot data;
  private final QueryIndexes indexes;
  private final boolean hasManyTypes;
  private final Cursor cursor = new Cursor();
  private final @Nullable String[] knownNames = new String[KNOWN_NAMES];
  private final int[] knownNumbers = new int[KNOWN_NAMES];
  private Budget budget = new Budget(0);
  private @Nullable List<Name> labelsInUse;

  /** The outgoing edge that a visitor has been given, whose properties need no search. */
  private @Nullable Edge atCursor;

  SnapshotSource(StoreSnapshot data, QueryIndexes indexes) {
    this.data = data;
    this.indexes = indexes;
    hasManyTypes = data.store.types.acceptedSize() > FEW_TYPES;
  }

  @Override
  public void chargeTo(Budget next) {
    budget = next;
  }

  @Override
  public void charge(long steps) {
    budget.charge(steps);
  }

  @Override
  public @Nullable Vertex find(VertexId id) {
    int vertex = data.findVertex(Name.ofAny(id.label()), id.id());
    return vertex == Snapshot.NONE ? null : new Vertex(visit(vertex), id);
  }

  @Override
  public @Nullable Edge find(Vertex from, String type, Vertex to, String key) {
    if (from.handle() < 0 || to.handle() < 0) {
      return null;
    }
    long edge = data.findEdge(visit(from.handle()), Name.ofAny(type), to.handle(), key);
    return edge < 0 ? null : new Edge(edge, from, type, to, key);
  }

  @Override
  public boolean vertices(@Nullable String label, Predicate<Vertex> visitor) {
    for (Name each : label == null ? labelsInUse() : List.of(Name.ofAny(label))) {
      data.vertices(each, cursor).prefetchVertices();
      if (!visitVertices(visitor)) {
        return false;
      }
    }
    return true;
  }

  private List<Name> labelsInUse() {
    if (labelsInUse == null) {
      charge(data.store.labels.acceptedSize() / LABELS_PER_STEP);
      labelsInUse =
          data.labels().stream().filter(each -> data.vertices(each, cursor).next()).toList();
    }
    return labelsInUse;
  }

  @Override
  public List<List<String>> uniqueKeysOf(String label) {
    return indexes.uniqueKeysOf(label);
  }

  @Override
  public boolean has(Index index) {
    return indexes.isReady(index) && data.indexes().has(IndexDefinition.of(index));
  }

  @Override
  public boolean verticesWith(Index index, Object value, Predicate<Vertex> visitor) {
    data.indexes().verticesWith(IndexDefinition.of(index), value, cursor);
    return visitVertices(visitor);
  }

  @Override
  public Supplier<@Nullable Filed> walk(Span span) {
    if (!has(span.index())) {
      return sorted(span)::poll;
    }
    Mark low = span.descends() ? span.last() : span.first();
    Mark high = span.descends() ? span.first() : span.last();
    // The zero keeps out the longer strings that start with the last.
    String last = high.text() == null ? null : high.text() + '\0';
    var interval = new Interval(low.rank(), high.rank(), low.text(), last);
    Cursor own =
        data.indexes()
            .verticesWithin(
                IndexDefinition.of(span.index()),
                Groups.of(span),
                interval,
                span.descends(),
                new Cursor());
    return () -> {
      Filed next = null;
      while (next == null && own.next()) {
        next = filed(vertex(own.vertex()), span);
      }
      return next;
    };
  }

  private Queue<Filed> sorted(Span span) {
    Queue<Filed> inside = new PriorityQueue<>(Comparator.comparing(Filed::mark, span::compare));
    vertices(
        span.index().label(),
        vertex -> {
          charge(STEPS_TO_SORT + span.group().size());
          Filed one = filed(vertex, span);
          return one == null || inside.add(one);
        });
    return inside;
  }

  private @Nullable Filed filed(Vertex vertex, Span span) {
    for (int i = 0; i < span.group().size(); i++) {
      if (!isInGroup(vertex, span, i)) {
        return null;
      }
    }
    Mark mark = span.index().markOf(vertex, name -> startOf(vertex, name));
    return span.contains(mark) ? new Filed(vertex, mark) : null;
  }

  /** It decodes no value that is much longer than the one that it must equal. */
  private boolean isInGroup(Vertex vertex, Span span, int position) {
    String name = span.index().groups().get(position);
    if (!Groups.isPlain(name)) {
      return Groups.keysOf(vertex, name, this).contains(Groups.of(span).get(position));
    }
    Object wanted = span.group().get(position);
    if (!(wanted instanceof String || wanted instanceof List)) {
      return span.hasInGroup(position, outline(vertex, name));
    }
    charge(Budget.stepsFor(wanted) / CHEAPER_TO_COMPARE);
    // On the heap, a value takes more than a byte for each element, and for every two of UTF-8.
    return !hasMoreElements(vertex, name, HeapBytes.deep(wanted), 2)
        && span.hasInGroup(position, property(vertex, name));
  }

  private boolean visitVertices(Predicate<Vertex> visitor) {
    while (cursor.next()) {
      if (!visitor.test(vertex(cursor.vertex()))) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean edges(
      Vertex near,
      @Nullable String type,
      boolean outgoing,
      @Nullable Vertex far,
      Predicate<Edge> visitor) {
    if (near.handle() < 0 || (far != null && far.handle() < 0)) {
      return true;
    }
    Name name = type == null ? null : Name.ofAny(type);
    if (far == null) {
      Direction direction = outgoing ? Direction.OUT : Direction.IN;
      data.edges(visit(near.handle()), name, direction, cursor).prefetchVertices();
    } else {
      data.edgesBetween(visit(near.handle()), name, far.handle(), cursor);
    }
    try {
      return visitEdges(near, type, outgoing, far, visitor);
    } finally {
      atCursor = null;
    }
  }

  private boolean visitEdges(
      Vertex near,
      @Nullable String type,
      boolean outgoing,
      @Nullable Vertex far,
      Predicate<Edge> visitor) {
    while (cursor.next()) {
      long edge = cursor.edge();
      Vertex other = far != null ? far : vertex(cursor.vertex());
      Vertex from = outgoing ? near : other;
      Vertex to = outgoing ? other : near;
      String typeName = type == null ? data.type(edge).text() : type;
      String key = Edges.cell(edge) == 0 ? "" : data.key(edge);
      var listed = new Edge(edge, from, typeName, to, key);
      atCursor = outgoing ? listed : null;
      if (!visitor.test(listed)) {
        return false;
      }
    }
    return true;
  }

  @Override
  public long degree(Vertex vertex, long most) {
    return vertex.handle() < 0
        ? 0
        : degree(vertex, null, Direction.OUT, most) + degree(vertex, null, Direction.IN, most);
  }

  @Override
  public long countMany(
      Vertex near, @Nullable String type, boolean outgoing, @Nullable String label) {
    Name name = type == null ? null : Name.ofAny(type);
    Direction direction = outgoing ? Direction.OUT : Direction.IN;
    if (near.handle() < 0
        || (label != null
            && (name == null || !data.leadsOnlyTo(name, direction, Name.ofAny(label))))) {
      return Data.UNCOUNTED;
    }
    long count = degree(near, name, direction, Long.MAX_VALUE);
    charge(count / EDGES_COUNTED_PER_STEP);
    return count > FEW_EDGES ? count : Data.UNCOUNTED;
  }

  private long degree(Vertex vertex, @Nullable Name type, Direction direction, long most) {
    long count = 0;
    data.edges(visit(vertex.handle()), type, direction, cursor);
    while (count <= most && cursor.next()) {
      count += 1 + cursor.skipSome();
    }
    return count;
  }

  @Override
  public Collection<String> firstLabels() {
    return labelsInUse().stream().map(Name::text).toList();
  }

  @Override
  public List<String> carriersOf(String label) {
    return data.otherLabelsInUse().carriersOf(label);
  }

  @Override
  public List<String> otherLabels(Vertex vertex) {
    return vertex.handle() < 0 ? List.of() : data.otherLabels(visit(vertex.handle()));
  }

  @Override
  public int stepsForOtherLabels(Vertex vertex) {
    return vertex.handle() < 0 || data.otherLabelsInUse().isEmpty()
        ? 0
        : data.stepsForOtherLabels(vertex.handle());
  }

  @Override
  public @Nullable Object property(Entity entity, String name, long mostBytes) {
    int number = numberOf(name);
    if (number < 0 || !visit(entity)) {
      return null;
    }
    Properties stored = stored(entity);
    return stored.length() > mostBytes ? Data.MAY_BE_LONG : stored.get(number);
  }

  @Override
  public @Nullable Object outline(Entity entity, String name) {
    int number = numberOf(name);
    return number < 0 || !visit(entity) ? null : stored(entity).outline(number);
  }

  @Override
  public @Nullable Object startOf(Entity entity, String name) {
    int number = numberOf(name);
    return number < 0 || !visit(entity) ? null : stored(entity).outline(number, MARK_BYTES);
  }

  @Override
  public @Nullable Object paidProperty(Entity entity, String name) {
    int number = numberOf(name);
    if (number >= 0 && visit(entity)) {
      charge(stored(entity).lengthApart(number) / VALUE_BYTES_PER_STEP);
    }
    return property(entity, name);
  }

  /** A plan asks with the same string each time, so the last few are known by identity. */
  @SuppressWarnings({"ReferenceEquality", "StringEquality"})
  private int numberOf(String property) {
    int slot = property.hashCode() & (KNOWN_NAMES - 1);
    if (knownNames[slot] != property) {
      knownNumbers[slot] = data.numberOf(Name.ofAny(property));
      knownNames[slot] = property;
    }
    return knownNumbers[slot];
  }

  @Override
  public Map<String, Object> properties(Entity entity) {
    if (!visit(entity)) {
      return Map.of();
    }
    return entity instanceof Vertex vertex
        ? data.vertexProperties(vertex.handle())
        : data.edgeProperties(((Edge) entity).handle());
  }

  @Override
  public boolean hasMoreElements(Entity entity, @Nullable String name, long most, int textBytes) {
    return visit(entity) && data.hasMoreElements(stored(entity), name, most, textBytes);
  }

  @SuppressWarnings("ReferenceEquality") // Any other copy takes the longer way.
  private Properties stored(Entity entity) {
    if (entity == atCursor) {
      return cursor.outgoingEdgeProperties();
    }
    return entity instanceof Vertex vertex
        ? data.propertiesOfVertex(vertex.handle())
        : data.propertiesOfEdge(((Edge) entity).handle());
  }

  private Vertex vertex(int handle) {
    return new Vertex(handle, data.vertexId(visit(handle)));
  }

  /** Returns whether the snapshot has it. */
  private boolean visit(Entity entity) {
    if (entity instanceof Edge edge) {
      return edge.handle() >= 0 && visit(edge.from());
    }
    return visit(((Vertex) entity).handle()) >= 0;
  }

  private int visit(int vertex) {
    if (hasManyTypes && vertex >= 0) {
      charge(data.recordBytes(vertex) / RECORD_BYTES_PER_STEP);
    }
    return vertex;
  }
}

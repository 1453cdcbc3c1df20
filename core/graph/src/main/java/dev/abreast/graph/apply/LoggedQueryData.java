package dev.abreast.graph.apply;

import dev.abreast.cypher.value.Entity;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Edge;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data;
import dev.abreast.transaction.HeapBytes;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** The writer's newest data, as {@link LoggedQueries} read and change them. */
final class LoggedQueryData implements Data {

  private final Store store;
  private final Finder finder;
  private final StoreSnapshot data;
  private final QueryIndexes indexes;
  private final ToIntFunction<Change> changes;
  private final LongSupplier bytesLeft;
  private final Cursor cursor = new Cursor();

  LoggedQueryData(
      Store store,
      Finder finder,
      QueryIndexes indexes,
      ToIntFunction<Change> changes,
      LongSupplier bytesLeft) {
    this.bytesLeft = bytesLeft;
    this.store = store;
    this.finder = finder;
    this.data = finder.snapshot;
    this.indexes = indexes;
    this.changes = changes;
  }

  @Override
  public @Nullable Vertex find(VertexId id) {
    int vertex = data.findVertex(Name.ofAny(id.label()), id.id());
    return vertex == Snapshot.NONE ? null : new Vertex(vertex, id);
  }

  @Override
  public @Nullable List<Vertex> vertices(@Nullable String label, long most) {
    List<Names.Entry> labels = label == null ? store.labels.inUse() : ifInUse(label);
    long count = 0;
    for (Names.Entry each : labels) {
      count += each.countWithStep();
    }
    if (count > most) {
      return null;
    }
    IntList handles = new IntArrayList();
    for (Names.Entry each : labels) {
      for (data.vertices(each.name, cursor).prefetchVertices(); cursor.next(); ) {
        handles.add(cursor.vertex());
      }
    }
    return listVertices(handles);
  }

  private List<Names.Entry> ifInUse(String label) {
    Names.Entry known = store.labels.find(Name.ofAny(label));
    return known != null && known.countWithStep() > 0 ? List.of(known) : List.of();
  }

  @Override
  public List<String> carriersOf(String label) {
    return store.otherLabels.carriersOf(label);
  }

  @Override
  public List<String> otherLabels(Vertex vertex) {
    return store.otherLabels.isEmpty() ? List.of() : data.otherLabels(visit(vertex));
  }

  @Override
  public int stepsForOtherLabels(Vertex vertex) {
    return data.stepsForOtherLabels(visit(vertex));
  }

  @Override
  public boolean has(Index index) {
    return indexes.isReady(index);
  }

  @Override
  public @Nullable List<Vertex> verticesWith(Index index, Object value, long most) {
    IntList handles = new IntArrayList();
    var definition =
        IndexDefinition.ofValues(Name.ofAny(index.label()), Name.ofAny(index.property()));
    for (data.indexes().verticesWith(definition, value, cursor); cursor.next(); ) {
      if (handles.size() == most) {
        return null;
      }
      handles.add(cursor.vertex());
    }
    return listVertices(handles);
  }

  private @Nullable List<Vertex> listVertices(IntList handles) {
    handles.forEach(finder.meter::visit);
    return list(handles.size(), i -> vertex(handles.getInt(i)));
  }

  /**
   * Null if they don't fit the budget's memory. Visits are metered beforehand, or the refusal would
   * depend on this node's order.
   */
  private <T> @Nullable List<T> list(int count, IntFunction<T> element) {
    List<T> list = new ArrayList<>(count);
    long room = bytesLeft.getAsLong();
    for (int i = 0; i < count && room >= 0; i++) {
      list.add(element.apply(i));
      room -= HeapBytes.deep(list.getLast());
    }
    return room < 0 ? null : list;
  }

  @Override
  public @Nullable List<Edge> edges(
      Vertex vertex, @Nullable String type, boolean outgoing, long most) {
    openEdges(vertex, type, outgoing);
    return listEdges(vertex, type, outgoing, most);
  }

  @Override
  public boolean hasMoreEdges(Vertex vertex, @Nullable String type, boolean outgoing, int most) {
    openEdges(vertex, type, outgoing);
    int count = 0;
    while (count <= most && cursor.next()) {
      count++;
    }
    return count > most;
  }

  private void openEdges(Vertex vertex, @Nullable String type, boolean outgoing) {
    Direction direction = outgoing ? Direction.OUT : Direction.IN;
    data.edges(visit(vertex), type == null ? null : Name.ofAny(type), direction, cursor);
  }

  @Override
  public @Nullable List<Edge> edgesBetween(
      Vertex from, @Nullable String type, Vertex to, long most) {
    data.edgesBetween(visit(from), type == null ? null : Name.ofAny(type), to.handle(), cursor);
    return listEdges(from, type, true, most);
  }

  /** The handles come first, so that a list that is too long is found out cheaply. */
  private @Nullable List<Edge> listEdges(
      Vertex near, @Nullable String type, boolean outgoing, long most) {
    LongList handles = new LongArrayList();
    while (cursor.next()) {
      if (handles.size() == most) {
        return null;
      }
      handles.add(cursor.edge());
    }
    handles.forEach(edge -> finder.meter.visit(outgoing ? data.to(edge) : data.from(edge)));
    return list(
        handles.size(),
        i -> {
          long edge = handles.getLong(i);
          Vertex from = outgoing ? near : vertex(data.from(edge));
          Vertex to = outgoing ? vertex(data.to(edge)) : near;
          String typeName = type == null ? data.type(edge).text() : type;
          return new Edge(edge, from, typeName, to, data.key(edge));
        });
  }

  @Override
  public @Nullable Edge find(Vertex from, String type, Vertex to, String key) {
    Names.Entry known = store.types.find(Name.ofAny(type));
    long edge =
        known == null ? Finder.NO_EDGE : finder.handle(visit(from), known.number, to.handle(), key);
    return edge == Finder.NO_EDGE || !data.hasEdge(edge)
        ? null
        : new Edge(edge, from, type, to, key);
  }

  @Override
  public @Nullable Object property(Entity entity, String name) {
    return entity instanceof Vertex vertex
        ? data.vertexProperty(visit(vertex), Name.ofAny(name))
        : data.edgeProperty(visit((Edge) entity), Name.ofAny(name));
  }

  @Override
  public @Nullable Object outline(Entity entity, String name) {
    return entity instanceof Vertex vertex
        ? data.vertexOutline(visit(vertex), Name.ofAny(name))
        : data.edgeOutline(visit((Edge) entity), Name.ofAny(name));
  }

  @Override
  public Map<String, Object> properties(Entity entity) {
    return entity instanceof Vertex vertex
        ? data.vertexProperties(visit(vertex))
        : data.edgeProperties(visit((Edge) entity));
  }

  @Override
  public boolean hasMoreElements(Entity entity, @Nullable String name, long most, int textBytes) {
    Properties stored =
        entity instanceof Vertex vertex
            ? data.propertiesOfVertex(vertex.handle())
            : data.propertiesOfEdge(((Edge) entity).handle());
    return data.hasMoreElements(stored, name, most, textBytes);
  }

  @Override
  public void apply(Change change) {
    var _ = changes.applyAsInt(change);
  }

  @Override
  public int write(Change change, boolean creates) {
    return changes.applyAsInt(change);
  }

  private Vertex vertex(int handle) {
    return new Vertex(handle, data.vertexId(handle));
  }

  private int visit(Vertex vertex) {
    finder.meter.visit(vertex.handle());
    return vertex.handle();
  }

  private long visit(Edge edge) {
    visit(edge.from());
    return edge.handle();
  }
}

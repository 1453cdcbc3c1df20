package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.KeyField;
import dev.abreast.cypher.value.Entity;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.apply.Sums;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.KeyedHash;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Data;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Data.Vertex;
import dev.abreast.transaction.PropertyMap;
import dev.abreast.transaction.Span;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A source with some plain changes applied, which leaves that source as it is. It means by each
 * change what the graph's writer does, but knows none of its limits.
 *
 * <p>A vertex or an edge is the same object whichever way it is reached. One that the source lacks
 * gets a negative handle. Passing over what the layer hides costs a step each time.
 */
final class Layer implements Source {
  private static final class VertexEdit extends PropertyEdit {
    final VertexId id;
    boolean exists;

    /** Whether it has been deleted here, so that its labels and edges below are gone. */
    boolean wasDeleted;

    @Nullable Map<String, Boolean> labels;

    /** As queries know it, once one has asked. */
    @Nullable Vertex vertex;

    VertexEdit(VertexId id) {
      this.id = id;
    }
  }

  private static final int EDITS_PER_STEP = 8;

  private final Source base;
  private final Map<VertexId, VertexEdit> vertices = new HashMap<>();
  private final EdgeEdits edges = new EdgeEdits();
  private final Map<String, Set<String>> carriers = new HashMap<>();

  /** For each index that has been asked: the vertices that were given a value, by its hash. */
  private final Map<Index, Map<Long, Set<VertexEdit>>> byValue = new HashMap<>();

  /** The ordered indexes that have been walked. */
  private final Map<Index, LayerOrder> orders = new HashMap<>();

  /** Most layers are never asked for a label, so it is filled when one first is. */
  private @Nullable Map<String, List<VertexEdit>> byLabel;

  private boolean hasDeleted;
  private int lastHandle = Snapshot.NONE;

  Layer(Source base) {
    this.base = base;
  }

  /**
   * Applies a change, or refuses it as the writer would. Part of a refused one may stay.
   *
   * @throws Refusal if an end is missing, or an addition can't be made
   */
  void apply(Change change) {
    if (change instanceof Change.Link(EdgeId id, Update update) && !update.ifExists()) {
      require(id.from());
      require(id.to());
    }
    applyUnchecked(change);
  }

  /** The same for a change whose ends are known to exist. */
  void applyUnchecked(Change change) {
    switch (change) {
      case Change.Put(VertexId id, Update update) -> put(id, update);
      case Change.Delete(VertexId id) -> delete(id);
      case Change.Link(EdgeId id, Update update) -> link(id, update);
      case Change.Unlink(EdgePattern pattern) -> unlink(pattern);
      case Change.Cypher _ -> throw new IllegalArgumentException("a statement is not plain");
    }
  }

  private Vertex require(VertexId id) {
    Vertex vertex = find(id);
    if (vertex == null) {
      throw Refusal.ofMissing(id);
    }
    return vertex;
  }

  private VertexEdit editOf(VertexId id) {
    VertexEdit edit = vertices.get(id);
    if (edit == null) {
      edit = new VertexEdit(id);
      vertices.put(id, edit);
      if (byLabel != null) {
        fileByLabel(edit, byLabel);
      }
    }
    if (!orders.isEmpty()) {
      orders.forEach((_, order) -> order.changed(id));
    }
    return edit;
  }

  private List<VertexEdit> editsOf(String label) {
    return editsByLabel().getOrDefault(label, List.of());
  }

  private Map<String, List<VertexEdit>> editsByLabel() {
    if (byLabel == null) {
      byLabel = new HashMap<>();
      for (VertexEdit edit : vertices.values()) {
        fileByLabel(edit, byLabel);
      }
    }
    return byLabel;
  }

  private static void fileByLabel(VertexEdit edit, Map<String, List<VertexEdit>> lists) {
    lists.computeIfAbsent(edit.id.label(), _ -> new ArrayList<>()).add(edit);
  }

  private void put(VertexId id, Update update) {
    if (update.ifExists() && find(id) == null) {
      return;
    }
    VertexEdit edit = editOf(id);
    edit.exists = true;
    update(edit, update);
    if (!update.labels().isEmpty()) {
      update.labels().forEach((label, isAdded) -> relabel(edit, label, isAdded));
    }
    if (!byValue.isEmpty()) {
      byValue.forEach((index, filed) -> {
        if (RecentPuts.namesAny(update, List.of(index.property()))) {
          file(edit, index, filed);
        }
      });
    }
  }

  private void relabel(VertexEdit edit, String label, boolean isAdded) {
    if (!label.equals(edit.id.label())) {
      edit.labels = edit.labels == null ? new HashMap<>() : edit.labels;
      edit.labels.put(label, isAdded);
      carriers.computeIfAbsent(label, _ -> new HashSet<>()).add(edit.id.label());
    }
  }

  private void update(PropertyEdit edit, Update update) {
    if (update.replace()) {
      edit.clearProperties();
    }
    edit.setAll(PropertyMap.<@Nullable Object>sorted(update.set()));
    PropertyMap<Number> addends = PropertyMap.sorted(update.add());
    for (int i = 0; i < addends.size(); i++) {
      Entity entity =
          edit instanceof VertexEdit own ? vertexOf(own) : edgeOf((EdgeEdits.Edit) edit);
      String name = addends.nameAt(i);
      edit.set(name, Sums.of(outline(entity, name), addends.valueAt(i), name));
    }
  }

  private void delete(VertexId id) {
    VertexEdit edit = editOf(id);
    edit.exists = false;
    edit.wasDeleted = true;
    edit.labels = null;
    edit.clearProperties();
    edges.unlinkAll(id);
    hasDeleted = true;
  }

  private void link(EdgeId id, Update update) {
    if (update.ifExists() && find(id) == null) {
      return;
    }
    boolean replacesLost = hasLostAnEnd(id) && edges.get(id) == null;
    EdgeEdits.Edit edit = edges.link(id);
    if (replacesLost) {
      edit.clearProperties();
    }
    update(edit, update);
  }

  private void unlink(EdgePattern pattern) {
    if (pattern.from() != null && pattern.to() != null && pattern.key() != null) {
      edges.unlink(new EdgeId(pattern.from(), pattern.type(), pattern.to(), pattern.key()));
      return;
    }
    List<EdgeId> matches = new ArrayList<>();
    matches(pattern, edge -> matches.add(edge.id()));
    matches.forEach(edges::unlink);
  }

  /** Lists the edges that match a pattern, at a step for each that it looks at. */
  boolean matches(EdgePattern pattern, Predicate<Edge> visitor) {
    Vertex from = pattern.from() == null ? null : find(pattern.from());
    Vertex to = pattern.to() == null ? null : find(pattern.to());
    if ((from == null && pattern.from() != null) || (to == null && pattern.to() != null)) {
      return true;
    }
    String key = pattern.key();
    if (from != null && to != null && key != null) {
      Edge edge = find(from, pattern.type(), to, key);
      return edge == null || visitor.test(edge);
    }
    return edges(
        from != null ? from : requireNonNull(to),
        pattern.type(),
        from != null,
        from != null ? to : null,
        edge -> pass() && ((key != null && !key.equals(edge.id().key())) || visitor.test(edge)));
  }

  @Override
  public void chargeTo(Budget budget) {
    base.chargeTo(budget);
  }

  @Override
  public void charge(long steps) {
    base.charge(steps);
  }

  /** Pays for something that a listing leaves out, and has it go on. */
  private boolean pass() {
    charge(1);
    return true;
  }

  private @Nullable VertexEdit known(VertexId id) {
    return vertices.isEmpty() ? null : vertices.get(id);
  }

  @Override
  public @Nullable Vertex find(VertexId id) {
    VertexEdit edit = known(id);
    if (edit == null) {
      return base.find(id);
    }
    return edit.exists ? vertexOf(edit) : null;
  }

  private Vertex vertexOf(VertexEdit edit) {
    if (edit.vertex == null) {
      Vertex below = base.find(edit.id);
      edit.vertex = below != null ? below : new Vertex(newHandle(), edit.id);
    }
    return edit.vertex;
  }

  /**
   * As {@link Data#created(VertexId)}. Unless it was deleted here, the source has said it lacks it.
   * It keeps any handle that it has been given since, because handles decide what is equal.
   */
  Vertex created(VertexId id) {
    VertexEdit edit = requireNonNull(vertices.get(id));
    if (!edit.wasDeleted && edit.vertex == null) {
      edit.vertex = new Vertex(newHandle(), id);
    }
    return vertexOf(edit);
  }

  /** The same for an edge. */
  Edge created(EdgeId id, Vertex from, Vertex to) {
    EdgeEdits.Edit edit = requireNonNull(edges.get(id));
    if (!edit.hidesProperties() && edit.edge == null) {
      edit.edge = newEdge(id, from, to);
    }
    return edgeOf(edit, from, to);
  }

  /** The lowest layer gives them out, so that no two layers of one stack use the same. */
  private int newHandle() {
    return base instanceof Layer below ? below.newHandle() : --lastHandle;
  }

  @Nullable Edge find(EdgeId id) {
    Vertex from = find(id.from());
    Vertex to = find(id.to());
    return from == null || to == null ? null : find(from, id.type(), to, id.key());
  }

  @Override
  public @Nullable Edge find(Vertex from, String type, Vertex to, String key) {
    EdgeId id = new EdgeId(from.id(), type, to.id(), key);
    EdgeEdits.Edit edit = edges.get(id);
    if (edit == null) {
      return hasLostAnEnd(id) ? null : base.find(from, type, to, key);
    }
    return edit.exists ? edgeOf(edit, from, to) : null;
  }

  private Edge edgeOf(EdgeEdits.Edit edit) {
    return edit.edge != null
        ? edit.edge
        : edgeOf(edit, require(edit.id.from()), require(edit.id.to()));
  }

  private Edge edgeOf(EdgeEdits.Edit edit, Vertex from, Vertex to) {
    if (edit.edge == null) {
      Edge below = base.find(from, edit.id.type(), to, edit.id.key());
      edit.edge = below != null ? below : newEdge(edit.id, from, to);
    }
    return edit.edge;
  }

  private Edge newEdge(EdgeId id, Vertex from, Vertex to) {
    return new Edge(newHandle(), from, id.type(), to, id.key());
  }

  private boolean wasDeleted(VertexId id) {
    VertexEdit edit = hasDeleted ? vertices.get(id) : null;
    return edit != null && edit.wasDeleted;
  }

  private boolean hasLostAnEnd(EdgeId id) {
    return wasDeleted(id.from()) || wasDeleted(id.to());
  }

  @Override
  public boolean vertices(@Nullable String label, Predicate<Vertex> visitor) {
    if (!base.vertices(label, vertex -> known(vertex.id()) != null || visitor.test(vertex))) {
      return false;
    }
    for (VertexEdit edit : label == null ? vertices.values() : editsOf(label)) {
      if (!(edit.exists ? visitor.test(vertexOf(edit)) : pass())) {
        return false;
      }
    }
    return true;
  }

  @Override
  public List<List<String>> uniqueKeysOf(String label) {
    return base.uniqueKeysOf(label);
  }

  @Override
  public boolean has(Index index) {
    return base.has(index);
  }

  @Override
  public boolean verticesWith(Index index, Object value, Predicate<Vertex> visitor) {
    String name = index.property();
    if (!base.verticesWith(
        index, value, vertex -> isUntouched(own(vertex, name)) ? visitor.test(vertex) : pass())) {
      return false;
    }
    Map<Long, Set<VertexEdit>> filed = byValue.get(index);
    if (filed == null) {
      filed = new HashMap<>();
      for (VertexEdit edit : editsOf(index.label())) {
        file(edit, index, filed);
      }
      byValue.put(index, filed);
    }
    for (VertexEdit edit : filed.getOrDefault(hashOf(value), Set.of())) {
      Object own = edit.get(name);
      boolean isEqual = own != null && Values.equal(own, value);
      if (!(isEqual ? visitor.test(vertexOf(edit)) : pass())) {
        return false;
      }
    }
    return true;
  }

  private static void file(VertexEdit edit, Index index, Map<Long, Set<VertexEdit>> filed) {
    Object value = edit.id.label().equals(index.label()) ? edit.get(index.property()) : null;
    if (value != null && !isUntouched(value)) {
      filed.computeIfAbsent(hashOf(value), _ -> new LinkedHashSet<>(2)).add(edit);
    }
  }

  @Override
  public Supplier<@Nullable Filed> walk(Span span) {
    List<VertexEdit> edits = editsOf(span.index().label());
    if (edits.isEmpty()) {
      return base.walk(span);
    }
    LayerOrder order = orders.get(span.index());
    if (order == null) {
      order = new LayerOrder(span.index(), this, base);
      orders.put(span.index(), order);
      for (VertexEdit edit : edits) {
        order.changed(edit.id);
      }
    }
    return span.isEmpty() ? () -> null : order.walk(span);
  }

  /** Whether an ordered index below may lack a vertex that was edited, or have it elsewhere. */
  boolean mayHaveMoved(VertexId id, Index index) {
    VertexEdit edit = requireNonNull(vertices.get(id));
    return !isUntouched(edit.get(index.property()))
        || index.groups().stream()
            .anyMatch(field ->
                KeyField.labelIn(field) == null
                    ? !isUntouched(edit.get(KeyField.propertyIn(field)))
                    : edit.labels != null || edit.wasDeleted)
        || vertexOf(edit).handle() < 0;
  }

  private static long hashOf(Object value) {
    return Keys.hashOfValue(value, KeyedHash.KEY);
  }

  @Override
  public boolean edges(
      Vertex near,
      @Nullable String type,
      boolean outgoing,
      @Nullable Vertex far,
      Predicate<Edge> visitor) {
    boolean mayHide = hasDeleted || !edges.isEmpty();
    Predicate<Edge> below = mayHide ? edge -> visitBelow(edge, outgoing, visitor) : visitor;
    if (!wasDeleted(near.id()) && !base.edges(near, type, outgoing, far, below)) {
      return false;
    }
    Collection<Set<EdgeEdits.Edit>> own = edges.at(near.id(), type, outgoing);
    if (far != null && !own.isEmpty()) {
      Collection<Set<EdgeEdits.Edit>> fromFar = edges.at(far.id(), type, false);
      own = count(fromFar) < count(own) ? fromFar : own;
    }
    for (Set<EdgeEdits.Edit> edits : own) {
      for (EdgeEdits.Edit edit : edits) {
        boolean fits =
            far == null || (edit.id.from().equals(near.id()) && edit.id.to().equals(far.id()));
        if (!(fits ? visitor.test(edgeOf(edit)) : pass())) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean visitBelow(Edge edge, boolean outgoing, Predicate<Edge> visitor) {
    boolean isHidden =
        (!edges.isEmpty() && edges.get(edge.id()) != null)
            || wasDeleted((outgoing ? edge.to() : edge.from()).id());
    return isHidden ? pass() : visitor.test(edge);
  }

  private static long count(Collection<Set<EdgeEdits.Edit>> groups) {
    return groups.stream().mapToLong(Set::size).sum();
  }

  @Override
  public long countMany(
      Vertex near, @Nullable String type, boolean outgoing, @Nullable String label) {
    long count =
        wasDeleted(near.id()) ? Data.UNCOUNTED : base.countMany(near, type, outgoing, label);
    Collection<VertexEdit> mayBeDeleted = hasDeleted ? vertices.values() : List.of();
    int edits = edges.all().size() + mayBeDeleted.size();
    if (count == Data.UNCOUNTED || edits > count) {
      return Data.UNCOUNTED;
    }
    charge(edits / EDITS_PER_STEP);
    for (VertexEdit edit : mayBeDeleted) {
      Vertex far = edit.wasDeleted ? base.find(edit.id) : null;
      if (far != null) {
        count -= outgoing ? countBelow(near, type, far) : countBelow(far, type, near);
      }
    }
    for (EdgeEdits.Edit edit : edges.all()) {
      EdgeId id = edit.id;
      if (near.id().equals(outgoing ? id.from() : id.to())
          && (type == null || type.equals(id.type()))) {
        if (label != null && !label.equals((outgoing ? id.to() : id.from()).label())) {
          return Data.UNCOUNTED;
        }
        count += (edit.exists ? 1 : 0) - (!hasLostAnEnd(id) && isBelow(id) ? 1 : 0);
      }
    }
    return count;
  }

  private long countBelow(Vertex from, @Nullable String type, Vertex to) {
    long[] count = {0};
    charge(1);
    base.edges(from, type, true, to, _ -> ++count[0] > 0 && pass());
    return count[0];
  }

  private boolean isBelow(EdgeId id) {
    charge(1);
    Vertex from = base.find(id.from());
    Vertex to = base.find(id.to());
    return from != null && to != null && base.find(from, id.type(), to, id.key()) != null;
  }

  @Override
  public long degree(Vertex vertex, long most) {
    return wasDeleted(vertex.id()) ? 0 : base.degree(vertex, most);
  }

  @Override
  public Collection<String> firstLabels() {
    Set<String> labels = new HashSet<>(base.firstLabels());
    labels.addAll(editsByLabel().keySet());
    return labels;
  }

  @Override
  public List<String> carriersOf(String label) {
    Set<String> own = carriers.get(label);
    return own == null
        ? base.carriersOf(label)
        : Stream.concat(own.stream(), base.carriersOf(label).stream()).distinct().sorted().toList();
  }

  @Override
  public List<String> otherLabels(Vertex vertex) {
    VertexEdit edit = known(vertex.id());
    List<String> below = edit != null && edit.wasDeleted ? List.of() : base.otherLabels(vertex);
    if (edit == null || edit.labels == null) {
      return below;
    }
    charge(edit.labels.size());
    Set<String> labels = new TreeSet<>(below);
    edit.labels.forEach((label, isAdded) -> {
      var _ = isAdded ? labels.add(label) : labels.remove(label);
    });
    return List.copyOf(labels);
  }

  @Override
  public int stepsForOtherLabels(Vertex vertex) {
    return base.stepsForOtherLabels(vertex);
  }

  private @Nullable PropertyEdit editOf(Entity entity) {
    return entity instanceof Edge edge ? edges.get(edge.id()) : known(((Vertex) entity).id());
  }

  /** As {@link PropertyEdit#get}. */
  private @Nullable Object own(Entity entity, String name) {
    PropertyEdit edit = editOf(entity);
    return edit == null ? PropertyEdit.UNTOUCHED : edit.get(name);
  }

  private static boolean isUntouched(@Nullable Object own) {
    return PropertyEdit.UNTOUCHED.equals(own);
  }

  @Override
  public @Nullable Object property(Entity entity, String name, long mostBytes) {
    Object own = own(entity, name);
    return isUntouched(own) ? base.property(entity, name, mostBytes) : own;
  }

  @Override
  public @Nullable Object startOf(Entity entity, String name) {
    Object own = own(entity, name);
    return isUntouched(own) ? base.startOf(entity, name) : own;
  }

  @Override
  public @Nullable Object paidProperty(Entity entity, String name) {
    Object own = own(entity, name);
    return isUntouched(own) ? base.paidProperty(entity, name) : own;
  }

  @Override
  public @Nullable Object outline(Entity entity, String name) {
    Object own = own(entity, name);
    if (isUntouched(own)) {
      return base.outline(entity, name);
    }
    return own instanceof String ? "" : own instanceof List ? List.of() : own;
  }

  @Override
  public Map<String, Object> properties(Entity entity) {
    PropertyEdit edit = editOf(entity);
    if (edit == null) {
      return base.properties(entity);
    }
    Map<String, Object> all =
        edit.hidesProperties() ? new TreeMap<>() : new TreeMap<>(base.properties(entity));
    edit.forEach((name, value) -> {
      if (value != null) {
        all.put(name, value);
      } else {
        all.remove(name);
        charge(1);
      }
    });
    return Collections.unmodifiableMap(all);
  }

  /** The layer's own values need no decoding, so they don't count. */
  @Override
  public boolean hasMoreElements(Entity entity, @Nullable String name, long most, int textBytes) {
    PropertyEdit edit = editOf(entity);
    boolean readsBelow =
        edit == null || (name == null ? !edit.hidesProperties() : isUntouched(edit.get(name)));
    return readsBelow && base.hasMoreElements(entity, name, most, textBytes);
  }
}

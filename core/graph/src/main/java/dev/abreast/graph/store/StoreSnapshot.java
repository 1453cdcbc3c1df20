package dev.abreast.graph.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.cypher.value.Types;
import dev.abreast.graph.ChangeVisitor;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Estimates;
import dev.abreast.graph.Head;
import dev.abreast.graph.IndexLookups;
import dev.abreast.graph.Keys;
import dev.abreast.graph.KnownNumber;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.ValueSink;
import dev.abreast.graph.layout.EdgeEnds;
import dev.abreast.graph.layout.EdgeLists;
import dev.abreast.graph.layout.Edges;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.layout.ReusedProperties;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.CacheWarmer;
import dev.abreast.graph.memory.Hashes;
import dev.abreast.graph.tree.TreeNode;
import dev.abreast.graph.tree.TreeWalk;
import dev.abreast.graph.version.Cells;
import dev.abreast.model.Edge;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Vertex;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Store} as of one position in its undo log. */
public final class StoreSnapshot implements Snapshot {
  private static final int PROPERTIES_PER_STEP = 16;
  private static final int MARK_BITS = 48;

  public final Store store;
  public final long position;
  private final long revision;
  private final long timeMillis;
  private final long digest;

  /** Worked out on first use. */
  private volatile long mark = NONE;

  public StoreSnapshot(Store store, Head head, long position) {
    this.store = store;
    revision = head.revision();
    timeMillis = head.timeMillis();
    digest = head.digest();
    this.position = position;
  }

  /** The writer's view, with the changes of the commit in progress. */
  public static StoreSnapshot ofWriter(Store store) {
    return new StoreSnapshot(store, new Head(Long.MAX_VALUE, 0, 0), Cells.NEWEST);
  }

  @Override
  public long revision() {
    return revision;
  }

  @Override
  public long timeMillis() {
    return timeMillis;
  }

  @Override
  public long mark() {
    if (mark == NONE) {
      mark = Hashes.oneWay(digest) >>> (Long.SIZE - MARK_BITS);
    }
    return mark;
  }

  @Override
  public Snapshot at(long other) {
    return other == revision ? this : store.history.pin(other);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // A store is equal only to itself.
  public boolean isSameGraph(Snapshot other) {
    return other instanceof StoreSnapshot that && store == that.store;
  }

  @Override
  public void changes(long after, ChangeVisitor visitor) {
    store.touches.visitChanges(after, revision, visitor);
  }

  @Override
  public void prefetch(int count, IntUnaryOperator vertices) {
    prefetch(store.entities.cells, count, vertices);
  }

  private void prefetch(Cells table, int count, IntUnaryOperator cells) {
    CacheWarmer warmer = Scratch.ofThread().warmer;
    for (int i = 0; i < count; i++) {
      table.warmSlot(cells.applyAsInt(i), warmer);
    }
    warmer.load(store.memory);
    for (int i = 0; i < count; i++) {
      table.warmValue(cells.applyAsInt(i), warmer);
    }
    warmer.load(store.memory);
  }

  @Override
  public void prefetchEdges(int count, IntToLongFunction edges, IntUnaryOperator from) {
    prefetch(
        2 * count, i -> i < count ? from.applyAsInt(i) : Edges.cell(edges.applyAsLong(i - count)));
    Scratch scratch = Scratch.ofThread();
    scratch.roots.clear();
    int code = count == 0 ? 0 : EdgeLists.code(ends(edges.applyAsLong(0)).type, Direction.OUT);
    for (int i = 0; i < count; i++) {
      EdgeLists lists = load(from.applyAsInt(i), scratch).lists();
      if (lists.seek(code) && lists.root != 0) {
        scratch.roots.add(lists.root);
      }
    }
    prefetch(store.parts, scratch.roots.size(), scratch.roots::getInt);
  }

  @Override
  public void propertyNames(int vertex, Consumer<Name> visitor) {
    visitNames(propertiesOfVertex(vertex), visitor);
  }

  @Override
  public void edgePropertyNames(long edge, Consumer<Name> visitor) {
    visitNames(propertiesOfEdge(edge), visitor);
  }

  private void visitNames(Properties properties, Consumer<Name> visitor) {
    properties.forEachNumber(number -> visitor.accept(name(store.propertyNames, number)));
  }

  @Override
  public boolean isReadable() {
    return revision >= store.horizon.revision() && position >= store.horizon.position();
  }

  @Override
  public long mask(Name property) {
    int accepted = store.propertyNames.acceptedSize();
    Names.Entry known = store.propertyNames.findLast(property);
    return known != null && known.number < accepted ? known.bit : Keys.ALL_PROPERTIES;
  }

  @Override
  public List<Name> labels() {
    return all(store.labels).toList();
  }

  @Override
  public Stream<Name> types() {
    return all(store.types);
  }

  @Override
  public Stream<Name> propertyNames() {
    return all(store.propertyNames);
  }

  private Stream<Name> all(Names names) {
    return IntStream.range(0, names.acceptedSize()).mapToObj(number -> name(names, number));
  }

  @Override
  public int findVertex(Name label, Object id) {
    int known = numberOfLabel(label);
    if (known < 0) {
      return NONE;
    }
    Scratch scratch = Scratch.ofThread();
    Bytes identity = scratch.identity.clear().writeVarint(known + 1L);
    if (id instanceof Long number) {
      Values.writeInteger(number, identity.writeByte(Values.INTEGER));
    } else if (id instanceof String text && Values.isWellFormed(text)) {
      identity.writeByte(Values.STRING).writeSized(text.getBytes(UTF_8));
    } else {
      return NONE;
    }
    Entity record = scratch.spare.vacate();
    int cell = store.entities.find(identity, position, record);
    store.horizon.checkPosition(position);
    store.horizon.checkRevision(revision);
    if (cell == 0 || !record.isAlive()) {
      return NONE;
    }
    if (position != Cells.NEWEST) {
      scratch.adoptSpare(cell, position).standFor(cell, this);
    }
    return cell;
  }

  @Override
  public boolean hasVertex(int vertex) {
    return load(vertex, Scratch.ofThread()).record.isVertex();
  }

  @Override
  public Name label(int vertex) {
    return name(store.labels, vertexIdentity(vertex).readVarint() - 1);
  }

  @Override
  public Object id(int vertex) {
    Bytes identity = vertexIdentity(vertex);
    identity.readVarint();
    return Values.read(identity.readByte(), identity);
  }

  @Override
  public @Nullable Object vertexProperty(int vertex, Name property) {
    int number = numberOf(property);
    return number < 0 ? null : propertiesOfVertex(vertex).get(number);
  }

  @Override
  public void readId(int vertex, ValueSink sink, int slot) {
    Bytes identity = vertexIdentity(vertex);
    identity.readVarint();
    Values.read(identity.readByte(), identity, sink, slot);
  }

  @Override
  public void readVertexProperty(int vertex, Name property, ValueSink sink, int slot) {
    int number = numberOf(property);
    if (number < 0) {
      sink.set(slot, null);
    } else {
      propertiesOfVertex(vertex).read(number, sink, slot);
    }
  }

  @Override
  public @Nullable Object vertexOutline(int vertex, Name property) {
    int number = numberOf(property);
    return number < 0 ? null : propertiesOfVertex(vertex).outline(number);
  }

  @Override
  public Map<String, Object> vertexProperties(int vertex) {
    return vertexProperties(vertex, Keys.ALL_PROPERTIES);
  }

  /** Those of a vertex's properties whose {@linkplain #mask bits} are in {@code mask}. */
  Map<String, Object> vertexProperties(int vertex, long mask) {
    return toMap(propertiesOfVertex(vertex), mask);
  }

  @Override
  public List<String> otherLabels(int vertex) {
    List<String> labels =
        store.otherLabelsInHistory.isEmpty()
            ? List.of()
            : propertiesOfVertex(vertex).otherLabels(store.propertyNames, revision);
    store.horizon.checkRevision(revision);
    return labels;
  }

  @Override
  public int stepsForOtherLabels(int vertex) {
    return propertiesOfVertex(vertex).count() / PROPERTIES_PER_STEP;
  }

  @Override
  public OtherLabels otherLabelsInUse() {
    return store.otherLabelsInHistory;
  }

  @Override
  public VertexId vertexId(int vertex) {
    Bytes identity = vertexIdentity(vertex);
    int label = identity.readVarint() - 1;
    Object id = Values.read(identity.readByte(), identity);
    return new VertexId(name(store.labels, label).text(), id);
  }

  @Override
  public Vertex vertex(int vertex) {
    return new Vertex(vertexId(vertex), vertexProperties(vertex), otherLabels(vertex));
  }

  @Override
  public boolean hasEdge(long edge) {
    Scratch scratch = Scratch.ofThread();
    EdgeEnds ends = scratch.ends.read(edge, this);
    EdgeLists lists = load(ends.from, scratch).lists();
    if (!lists.seek(EdgeLists.code(ends.type, Direction.OUT))) {
      return false;
    }
    if (lists.root == 0) {
      return seekEntry(lists, ends.to, ends.cell, scratch);
    }
    // Few edges have long lists at both ends.
    lists = load(ends.to, scratch).lists();
    return lists.seek(EdgeLists.code(ends.type, Direction.IN))
        && seekEntry(lists, ends.from, ends.cell, scratch);
  }

  /** The edge with these ends, this type and this key, or -1. Its parallel edges cost nothing. */
  public long findEdge(int from, Name type, int to, String key) {
    Names.Entry known = find(store.types, type);
    if (known == null || !Values.isWellFormed(key)) {
      return -1;
    }
    long edge;
    if (key.isEmpty() && Edges.canPack(from, known.number, to)) {
      edge = Edges.pack(from, known.number, to);
    } else {
      Scratch scratch = Scratch.ofThread();
      Bytes identity = Edges.startIdentity(from, known.number, to, scratch.identity);
      Entity record = scratch.spare.vacate();
      int cell = store.entities.find(identity.writeSized(key.getBytes(UTF_8)), position, record);
      store.horizon.checkPosition(position);
      store.horizon.checkRevision(revision);
      if (cell == 0 || !record.isAlive()) {
        return -1;
      }
      edge = Edges.ofCell(cell);
    }
    return hasEdge(edge) ? edge : -1;
  }

  /** A property's number among {@link Properties}, or -1 if nothing here has it. */
  public int numberOf(Name property) {
    return numberOf(store.propertyNames, property, property.asProperty);
  }

  /** One of these properties, which the writer gets {@linkplain Properties#brief in brief}. */
  public @Nullable Object brief(Properties stored, int number) {
    return position == Cells.NEWEST ? stored.brief(number, store.longValues) : stored.get(number);
  }

  /** How many bytes are copied to read a vertex. It has a few for each type of its edges. */
  public int recordBytes(int vertex) {
    return load(vertex, Scratch.ofThread()).record.bytes.length;
  }

  @Override
  public int from(long edge) {
    return Edges.cell(edge) == 0 ? Edges.packedFrom(edge) : ends(edge).from;
  }

  @Override
  public int to(long edge) {
    return Edges.cell(edge) == 0 ? Edges.packedTo(edge) : ends(edge).to;
  }

  @Override
  public Name type(long edge) {
    return name(store.types, typeOf(edge));
  }

  @Override
  public boolean hasType(long edge, Name type) {
    boolean has = numberOfType(type) == typeOf(edge);
    store.horizon.checkRevision(revision);
    return has;
  }

  private int typeOf(long edge) {
    return Edges.cell(edge) == 0 ? Edges.packedType(edge) : ends(edge).type;
  }

  @Override
  public String key(long edge) {
    return ends(edge).key();
  }

  @Override
  public @Nullable Object edgeProperty(long edge, Name property) {
    int number = numberOf(property);
    return number < 0 ? null : propertiesOfEdge(edge).get(number);
  }

  @Override
  public void readEdgeProperty(long edge, Name property, ValueSink sink, int slot) {
    int number = numberOf(property);
    if (number < 0) {
      sink.set(slot, null);
    } else {
      propertiesOfEdge(edge).read(number, sink, slot);
    }
  }

  @Override
  public @Nullable Object edgeOutline(long edge, Name property) {
    int number = numberOf(property);
    return number < 0 ? null : propertiesOfEdge(edge).outline(number);
  }

  @Override
  public Map<String, Object> edgeProperties(long edge) {
    return edgeProperties(edge, Keys.ALL_PROPERTIES);
  }

  Map<String, Object> edgeProperties(long edge, long mask) {
    return toMap(propertiesOfEdge(edge), mask);
  }

  @Override
  public EdgeId edgeId(long edge) {
    return new EdgeId(vertexId(from(edge)), type(edge).text(), vertexId(to(edge)), key(edge));
  }

  @Override
  public Edge edge(long edge) {
    return new Edge(edgeId(edge), edgeProperties(edge));
  }

  @Override
  public Cursor edges(int vertex, @Nullable Name type, Direction direction, Cursor cursor) {
    return openEdges(vertex, type, direction, 0, TreeWalk.END, cursor);
  }

  @Override
  public Cursor edgesBetween(int from, @Nullable Name type, int to, Cursor cursor) {
    return openEdges(
        from,
        type,
        Direction.OUT,
        TreeNode.key(to, 0),
        TreeNode.key(to, Integer.MAX_VALUE),
        cursor);
  }

  private Cursor openEdges(
      int vertex, @Nullable Name type, Direction direction, long first, long last, Cursor cursor) {
    if (type == null) {
      return cursor.openAllLists(this, vertex, direction, first, last);
    }
    int number = numberOfType(type);
    return number < 0
        ? cursor.openNothing()
        : cursor.openList(this, vertex, EdgeLists.code(number, direction), first, last);
  }

  /** Those of a vertex, before the first. They are valid until this thread next reads any graph. */
  public EdgeLists edgeLists(int vertex) {
    return load(vertex, Scratch.ofThread()).lists();
  }

  @Override
  public Cursor vertices(@Nullable Name label, Cursor cursor) {
    store.horizon.checkRevision(revision);
    Names.Entry known = label == null ? null : find(store.labels, label);
    return label != null && known == null ? cursor.openNothing() : cursor.openVertices(this, known);
  }

  @Override
  public IndexLookups indexes() {
    return new StoreLookups(this);
  }

  @Override
  public Estimates estimates() {
    return new StoreEstimates(this);
  }

  @Override
  public long schemaVersion() {
    // The owners go by numbers, which a refusal may take back, and a new name may take over.
    return otherLabelsInUse().version()
        + store.owners.mixedKinds()
        + store.types.epoch()
        + store.labels.epoch()
        + store.propertyTypes.spoiled();
  }

  @Override
  public boolean holdsOnly(Name property, Types types) {
    int accepted = store.propertyNames.acceptedSize();
    int number = numberOf(property);
    return number < accepted && store.propertyTypes.of(number).isAmong(types);
  }

  @Override
  public boolean leadsOnlyTo(Name type, Direction direction, Name label) {
    int knownType = numberOfType(type);
    int knownLabel = numberOfLabel(label);
    return knownType >= 0
        && knownLabel >= 0
        && store.owners.areAll(EdgeLists.code(knownType, direction.reverse()), knownLabel);
  }

  /** Pulls the vertices of {@code walk}'s leaf, from the current one on, into the cache. */
  public void prefetchVertices(TreeWalk walk, int shiftInKey) {
    prefetch(walk.keysAhead() + 1, i -> (int) (walk.keyAhead(i - 1) >>> shiftInKey));
  }

  /** A property of the edge that {@code walk} is at, in an outgoing list. */
  public @Nullable Object edgeProperty(TreeWalk walk, Name property, ReusedProperties scratch) {
    int number = numberOf(property);
    return number < 0 ? null : propertiesAt(walk, scratch).get(number);
  }

  /** The same, into a slot. */
  public void readEdgeProperty(
      TreeWalk walk, Name property, ReusedProperties scratch, ValueSink sink, int slot) {
    int number = numberOf(property);
    if (number < 0) {
      sink.set(slot, null);
    } else {
      propertiesAt(walk, scratch).read(number, sink, slot);
    }
  }

  public Entity read(int cell, Entity out) {
    store.horizon.checkRevision(revision);
    return store.entities.read(cell, position, out);
  }

  /**
   * The identity of a vertex or an edge, given its record here. If that is not alive, it may not
   * have been made yet, so {@code record} is overwritten with the newest revision's. The writer is
   * ahead of that revision, and keeps what it has.
   */
  public Bytes identity(int cell, Entity record, boolean isEdge) {
    if (!record.isAlive() && position != Cells.NEWEST) {
      store.history.pinNewest().read(cell, record);
    }
    if (record.bytes.length > 0) {
      Bytes identity = record.identity();
      if (isEdge == (identity.data[identity.at] == Edges.IDENTITY_MARK)) {
        return identity;
      }
    }
    throw store.horizon.compacted("the revision that a handle came from");
  }

  int numberOfLabel(Name label) {
    return numberOf(store.labels, label, label.asLabel);
  }

  int numberOfType(Name type) {
    return numberOf(store.types, type, type.asType);
  }

  private int numberOf(Names names, Name name, KnownNumber known) {
    int number = known.in(store.serial);
    return number >= 0 ? number : lookUp(names, name, known);
  }

  private int lookUp(Names names, Name name, KnownNumber known) {
    int accepted = names.acceptedSize();
    Names.Entry entry = find(names, name);
    if (entry != null && entry.number < accepted && !entry.canBeFreed()) {
      known.set(store.serial, (char) entry.number);
    }
    return entry == null ? -1 : entry.number;
  }

  // A name is forgotten only after its last use has left history, so these three check the horizon.

  Names.@Nullable Entry find(Names names, Name name) {
    Names.Entry known = names.find(name, revision);
    if (known == null) {
      store.horizon.checkRevision(revision);
    }
    return known;
  }

  private Name name(Names names, int number) {
    Name name = names.get(number, revision).name;
    store.horizon.checkRevision(revision);
    return name;
  }

  private Map<String, Object> toMap(Properties properties, long mask) {
    Map<String, Object> map = properties.toMap(store.propertyNames, revision, mask);
    store.horizon.checkRevision(revision);
    return map;
  }

  private Bytes vertexIdentity(int vertex) {
    VertexCopy copy = load(vertex, Scratch.ofThread());
    return identity(vertex, copy.record.isAlive() ? copy.record : copy.vacate(), false);
  }

  VertexCopy load(int vertex, Scratch scratch) {
    VertexCopy copy = position == Cells.NEWEST ? scratch.spare : scratch.copyFor(vertex, position);
    if (copy.isOf(vertex, this)) {
      store.horizon.checkRevision(revision);
    } else {
      read(vertex, copy.vacate());
      if (position != Cells.NEWEST) {
        copy.standFor(vertex, this);
      }
    }
    return copy;
  }

  /** Whether one of these properties, or all if the name is null, have more than {@code most}. */
  public boolean hasMoreElements(
      Properties stored, @Nullable String name, long most, int textBytes) {
    if (stored.length() <= most) {
      return false;
    }
    if (name == null) {
      return stored.countElements(0, Integer.MAX_VALUE, most, textBytes) > most;
    }
    Names.Entry known = find(store.propertyNames, Name.ofAny(name));
    return known != null
        && stored.countElements(known.number, known.number, most, textBytes) > most;
  }

  /** They are valid until this thread next reads any graph. */
  public Properties propertiesOfVertex(int vertex) {
    Scratch scratch = Scratch.ofThread();
    VertexCopy copy = load(vertex, scratch);
    Properties known = copy.hasProperties ? copy.properties.last() : null;
    if (known != null) {
      return known;
    }
    copy.hasProperties = false;
    Properties view = copy.properties.take();
    copy.properties.keep(
        copy.record.isVertex()
            ? view.open(copy.record.body(), store.parts, position)
            : view.clear());
    copy.hasProperties = true;
    scratch.noteOpened(copy, view);
    return view;
  }

  /** As {@link #propertiesOfVertex}. */
  public Properties propertiesOfEdge(long edge) {
    Scratch scratch = Scratch.ofThread();
    return seekEdge(edge, scratch)
        ? propertiesAt(scratch.edgeWalk, scratch.edgeProperties)
        : scratch.edgeProperties.take().clear();
  }

  /** Those of the edge that {@code walk} is at, in an outgoing list. */
  public Properties propertiesAt(TreeWalk walk, ReusedProperties reused) {
    return reused.keep(walk.properties(store.parts, position, reused.take()));
  }

  private EdgeEnds ends(long edge) {
    return Scratch.ofThread().ends.read(edge, this);
  }

  /** Puts the scratch walk on the edge's entry in its outgoing list, if it has one. */
  private boolean seekEdge(long edge, Scratch scratch) {
    if (scratch.edge == edge
        && scratch.edgePosition == position
        && scratch.edgeStore == store.serial
        && edge >= 0) {
      store.horizon.checkRevision(revision);
      return true;
    }
    EdgeEnds ends = scratch.ends.read(edge, this);
    EdgeLists lists = load(ends.from, scratch).lists();
    boolean isThere =
        lists.seek(EdgeLists.code(ends.type, Direction.OUT))
            && seekEntry(lists, ends.to, ends.cell, scratch);
    if (isThere && position != Cells.NEWEST) {
      scratch.edge = edge;
      scratch.edgePosition = position;
      scratch.edgeStore = store.serial;
    }
    return isThere;
  }

  /** Puts the scratch walk on an edge's entry in the current list, if it has one. */
  private boolean seekEntry(EdgeLists lists, int farEnd, int cell, Scratch scratch) {
    long key = TreeNode.key(farEnd, cell);
    scratch.edge = NONE;
    lists.open(scratch.edgeWalk, store.parts, position, key, key);
    return scratch.edgeWalk.next();
  }
}

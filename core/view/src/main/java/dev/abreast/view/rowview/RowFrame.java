package dev.abreast.view.rowview;

import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.GraphReader;
import dev.abreast.cypher.value.VertexHandle;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.store.RecordReader;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The row being worked on, at one revision, with a note of all that has been read for it. A thread
 * has one open at a time.
 */
final class RowFrame implements GraphReader, AutoCloseable {
  private static final int CHARS_PER_UNIT = 64;

  private static final int BYTES_A_VALUE = 32;

  /** For each unit of a value's {@linkplain Bounds#weight weight}. */
  private static final int BYTES_A_WEIGHT = 3;

  /** So many of the latest reads are checked for a repeat, which costs less than sorting it. */
  private static final int RECENT_READS = 8;

  private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);

  /** What a thread keeps from one frame to the next. The limits of a view bound each. */
  private static final class Buffers {
    final RecordReader records = new RecordReader();
    final LongArrayList edges = new LongArrayList();
    final LongArrayList reads = new LongArrayList();
    final LongArrayList fixedReads = new LongArrayList();
    final RowList.Builder rows = new RowList.Builder();
  }

  final RowPlan plan;
  final Snapshot graph;
  final RecordReader records;
  final @Nullable Object[] arguments;
  final @Nullable Object[] slots;

  /** How many rows each running subquery has given. */
  final int[] counts;

  /** The edges that the running hops have found, each followed by its far end. */
  final LongArrayList edges;

  /** As {@link ReadSet} takes them: those of units, and those that concern the whole view. */
  final LongArrayList reads;

  final LongArrayList fixedReads;

  /** Takes the rows of the running part, under its {@link #tag}. */
  final RowList.Builder rows;

  /** The driver or the group being evaluated, or {@link ReadSet#FIXED} in the head. */
  int tag = ReadSet.FIXED;

  /** What the running part starts from: the sources, or some of the tail's inputs. */
  RowList inputs = RowList.EMPTY;

  /** For the tail: which of them. */
  @Nullable IntArrayList chosen;

  /** For a narrowed view: its ranking and its bound. */
  private @Nullable DriverRanking ranking;

  private long bound;

  long work;
  private long mostWork;

  /** About the memory of all that the steps of the running part have kept. */
  private long keptBytes;

  /** The values of this copy of the slots have been counted. */
  private @Nullable Object @Nullable [] lastCopy;

  RowFrame(RowPlan plan, @Nullable Object[] arguments, Snapshot graph) {
    Buffers buffers = BUFFERS.get();
    this.plan = plan;
    this.arguments = arguments;
    this.graph = graph;
    slots = new Object[plan.width];
    counts = new int[plan.counters];
    records = buffers.records;
    edges = buffers.edges;
    reads = buffers.reads;
    fixedReads = buffers.fixedReads;
    rows = buffers.rows;
    records.open(graph);
    edges.clear();
    reads.clear();
    fixedReads.clear();
    rows.clear();
    mostWork = plan.limits.unitWork();
  }

  /** Has units drop the drivers that fail their gates, or rank after a bound. */
  void narrow(long to) {
    ranking = plan.ranking;
    bound = to;
  }

  boolean admits(FoundVertex driver) {
    return ranking == null
        || (ranking.passesGates(this, driver) && ranking.rank(this, driver) <= bound);
  }

  /** Runs a part of the plan, which may take so much work. */
  void run(Step first, int newTag, long allowance) {
    tag = newTag;
    keptBytes = 0;
    lastCopy = null;
    allow(allowance);
    first.run(this);
  }

  /** Sets how much more work may be done. */
  void allow(long units) {
    mostWork = work + units;
  }

  int workLeft() {
    return (int) (mostWork - work);
  }

  void charge(long units) {
    work += units;
    HandOver.unless(work <= mostWork, "much work");
  }

  /** Counts a long value as work, so that no loop over long values escapes the limit. */
  @Nullable Object chargeFor(@Nullable Object value) {
    if (value instanceof String text) {
      charge(text.length() / CHARS_PER_UNIT);
    } else if (value != null
        && !(value instanceof Number)
        && !(value instanceof FoundVertex)
        && !(value instanceof Boolean)) {
      charge(Bounds.weight(value) / CHARS_PER_UNIT);
    }
    return value;
  }

  @Override
  public void expectStrings(long count, long chars) {
    charge(count + chars / CHARS_PER_UNIT);
  }

  /** Notes that the running part depends on a key, in the aspects of a site. */
  void read(long key, Site site, boolean isFixed) {
    boolean isOfView = isFixed || tag == ReadSet.FIXED;
    LongArrayList list = isOfView ? fixedReads : reads;
    long reader = ReadSet.reader(site, isOfView ? ReadSet.FIXED : tag);
    long[] all = list.elements();
    for (int i = list.size() - 2; i >= Math.max(0, list.size() - 2 * RECENT_READS); i -= 2) {
      if (all[i] == key && all[i + 1] == reader) {
        return;
      }
    }
    list.add(key);
    list.add(reader);
  }

  /**
   * Notes a read of a vertex's properties.
   *
   * @param known the site whose sieve knows of this read, if any
   */
  void watch(FoundVertex vertex, long mask, @Nullable Site known) {
    Site site = vertex.site;
    if (!site.covers(mask) || (site.sieve != null && !site.equals(known))) {
      read(Keys.vertex(vertex.vertex), plan.anyProperty, site.isFixed);
    } else if (!site.isOfSource && !vertex.isWatched) {
      vertex.isWatched = true;
      read(Keys.vertex(vertex.vertex), site, site.isFixed);
    }
  }

  /** The same for an edge. */
  void watch(FoundEdge found, long mask) {
    if (!found.site.covers(mask)) {
      long edge = found.edge;
      long key = Keys.between(graph.from(edge), graph.type(edge), graph.to(edge));
      read(key, plan.anyProperty, found.site.isFixed);
    }
  }

  @Override
  public @Nullable Object property(Entity entity, String name) {
    Name known = Name.ofAny(name);
    watchAll(entity);
    return chargeFor(
        entity instanceof FoundVertex vertex
            ? records.property(vertex.record(), known)
            : graph.edgeProperty(((FoundEdge) entity).edge, known));
  }

  @Override
  public Map<String, Object> properties(Entity entity) {
    watchAll(entity);
    Map<String, Object> properties =
        entity instanceof FoundVertex vertex
            ? graph.vertexProperties(vertex.vertex)
            : graph.edgeProperties(((FoundEdge) entity).edge);
    chargeFor(properties);
    return properties;
  }

  @Override
  public List<String> otherLabels(VertexHandle vertex) {
    watchAll(vertex);
    List<String> labels = graph.otherLabels(((FoundVertex) vertex).vertex);
    charge(labels.size());
    return labels;
  }

  private void watchAll(Entity entity) {
    charge(1);
    switch (entity) {
      case FoundVertex vertex -> watch(vertex, Keys.ALL_PROPERTIES, null);
      case FoundEdge edge -> watch(edge, Keys.ALL_PROPERTIES);
      default -> throw new HandOver("the tail reads the graph");
    }
  }

  /** Copies some slots out. */
  @Nullable Object[] capture(int[] which) {
    @Nullable Object[] values = new Object[which.length];
    for (int i = 0; i < which.length; i++) {
      values[i] = keep(chargeFor(slots[which[i]]));
    }
    return values;
  }

  /** Copies all slots out, for {@link #restore}. */
  @SuppressWarnings("ReferenceEquality") // The same object takes no more memory.
  @Nullable Object[] copyRow() {
    @Nullable Object[] last = lastCopy;
    count((long) Integer.BYTES * slots.length);
    for (int i = 0; i < slots.length; i++) {
      if (slots[i] != null && (last == null || last[i] != slots[i])) {
        var _ = keep(slots[i]);
      }
    }
    @Nullable Object[] copy = slots.clone();
    lastCopy = copy;
    return copy;
  }

  /** Counts the memory of a value that outlasts its row. */
  @Nullable Object keep(@Nullable Object value) {
    count(BYTES_A_VALUE + BYTES_A_WEIGHT * Bounds.weight(value));
    return value;
  }

  private void count(long bytes) {
    keptBytes += bytes;
    HandOver.unless(keptBytes <= plan.limits.keptBytes(), "much to keep");
  }

  /** Puts back a copy of all slots. */
  void restore(@Nullable Object[] row) {
    System.arraycopy(row, 0, slots, 0, slots.length);
  }

  /** Throws {@code compacted} if the revision has left history meanwhile. */
  @Override
  public void close() {
    records.close();
  }
}

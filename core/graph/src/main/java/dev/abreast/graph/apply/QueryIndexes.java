package dev.abreast.graph.apply;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Name;
import dev.abreast.graph.index.PropertyIndex;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Registers.Register;
import dev.abreast.graph.store.Store;
import dev.abreast.model.Constraint;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import dev.abreast.transaction.Data.Index;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The property indexes that the queries of commits may use. An index belongs to one node, but this
 * list is replicated, so a new leader has them, and it alone decides what a logged query costs.
 * Each entry is paid for in slices, from the {@link LogShare}, while every voter builds as much. A
 * voter that has restarted since builds them again as it loads its checkpoint.
 */
public final class QueryIndexes {
  /** A label with no more vertices than this is scanned. */
  private static final int FEW_VERTICES = Scale.of(64, 2);

  private static final int MAX_COUNT = 256;

  private static final int VERTICES_AT_ONCE = Scale.of(200_000, 20);
  private static final int STEPS_PER_VERTEX = 2;
  private static final long READY = Integer.MAX_VALUE;

  /** In the stored list it stands where no count can, and the order and the count follow it. */
  private static final int ORDERED = 0;

  private final Store store;
  private final LogShare share;
  private final GraphLimit limit;
  private final DefinitionHistory definitions;

  /**
   * For each index: how many vertices have been paid for, or {@link #READY}. It is copied to be
   * changed.
   */
  private volatile Map<Index, Long> paid = new LinkedHashMap<>();

  QueryIndexes(Store store, LogShare share, GraphLimit limit, DefinitionHistory definitions) {
    this.definitions = definitions;
    this.limit = limit;
    this.store = store;
    this.share = share;
    for (Bytes in = new Bytes(0).wrap(store.registers.get(Register.QUERY_INDEXES));
        in.hasMore(); ) {
      Index index = new Index(in.readString(), in.readString());
      long count = in.readVarlong();
      paid.put(
          count == ORDERED ? readOrder(index, in) : index,
          count == ORDERED ? in.readVarlong() : count);
    }
  }

  /** Stores what an index has besides its label and property: 0, or 1 more than it has groups. */
  static void writeOrder(Index index, Bytes out) {
    out.writeVarint(index.isOrdered() ? 1 + index.groups().size() : 0);
    index.groups().forEach(name -> out.writeSized(name.getBytes(UTF_8)));
  }

  static Index readOrder(Index named, Bytes in) {
    int fields = in.readVarint();
    List<String> groups = new ArrayList<>();
    while (groups.size() < fields - 1) {
      groups.add(in.readString());
    }
    return new Index(named.label(), named.property(), fields > 0, List.copyOf(groups));
  }

  /** Any thread may ask. */
  public boolean isReady(Index index) {
    return paid.getOrDefault(index, 0L) == READY;
  }

  /**
   * As {@link dev.abreast.transaction.Data#uniqueKeysOf}, by the newest constraints. Any thread may
   * ask.
   */
  public List<List<String>> uniqueKeysOf(String label) {
    List<List<String>> keys = new ArrayList<>();
    for (Constraint each : definitions.constraints().values()) {
      if (each.demand() instanceof Constraint.Unique key
          && !each.isOfEdges()
          && each.subject().equals(label)) {
        keys.add(key.properties());
      }
    }
    return keys;
  }

  /** Whether {@link #prepare} would work on it. Other threads than the writer get a guess. */
  public boolean isWorthHaving(Index index) {
    long vertices = verticesOf(Name.ofAny(index.label()));
    return isReady(index)
        || (vertices > FEW_VERTICES
            && index.property().length() <= Limits.NAME_BYTES
            && index.groups().stream().allMatch(name -> name.length() <= Limits.NAME_BYTES)
            && (paid.containsKey(index) || (paid.size() < MAX_COUNT && fits(vertices))));
  }

  /** Whether this node has no memory for it, so that its queries scan. Any thread may ask. */
  public boolean hasOutgrown(Index index) {
    return store.indexes.hasOutgrown(IndexDefinition.of(index));
  }

  /**
   * Makes an index ready if it is worth having. No step may be open.
   *
   * @throws Refusal {@code overloaded} if that takes more than one commit's time
   */
  void prepare(Index index, long revision) {
    if (!isWorthHaving(index)) {
      return;
    }
    Name label = Name.ofAny(index.label());
    Name property = Name.ofAny(index.property());
    if (!isReady(index)) {
      if (!share.isUsedUp()) {
        pay(index, verticesOf(label), revision);
      }
      if (!isReady(index)) {
        throw new Refusal(
            ErrorCode.OVERLOADED,
            "an index on " + label + "." + property + " is being built for this query");
      }
    }
    build(index, Integer.MAX_VALUE, revision);
  }

  /** Builds those that are ready, so that no commit must wait for that. No step may be open. */
  void buildAll(long revision) {
    for (Index index : paid.keySet()) {
      if (isReady(index)) {
        if (index.isOrdered()) {
          build(index, Integer.MAX_VALUE, revision);
        } else {
          store.indexes.tryToKeep(IndexDefinition.of(index), Integer.MAX_VALUE, revision);
        }
      }
    }
  }

  /** Only a leader's queries use an ordered index, so no voter needs one to apply the log. */
  private void build(Index index, int slices, long revision) {
    if (index.isOrdered()) {
      store.indexes.keepWhileItFits(IndexDefinition.of(index), slices, revision);
    } else {
      store.indexes.keep(IndexDefinition.of(index), slices, revision);
    }
  }

  boolean has(IndexDefinition definition) {
    return paid.keySet().stream().map(IndexDefinition::of).anyMatch(definition::equals);
  }

  /**
   * Whether every voter can hold one short entry for each vertex of these indexes, and some more.
   */
  boolean fits(long moreVertices) {
    long vertices = moreVertices;
    for (Index index : paid.keySet()) {
      vertices += verticesOf(Name.of(index.label()));
    }
    return limit.hasRoom(0, vertices);
  }

  private long verticesOf(Name label) {
    Names.Entry known = store.labels.find(label);
    return known == null ? 0 : known.count;
  }

  private void pay(Index index, long vertices, long revision) {
    long total = paid.getOrDefault(index, 0L) + VERTICES_AT_ONCE;
    Map<Index, Long> more = new LinkedHashMap<>(paid);
    more.put(index, total >= vertices ? READY : total);
    paid = more;
    share.spend(Math.min(vertices, VERTICES_AT_ONCE) * STEPS_PER_VERTEX);
    int slices = Math.ceilDiv(VERTICES_AT_ONCE, PropertyIndex.VERTICES_IN_SLICE);
    build(index, slices, revision);
    Bytes saved = new Bytes();
    paid.forEach((each, count) -> {
      saved.writeSized(each.label().getBytes(UTF_8)).writeSized(each.property().getBytes(UTF_8));
      if (each.isOrdered()) {
        writeOrder(each, saved.writeVarint(ORDERED));
      }
      saved.writeVarint(count);
    });
    store.registers.set(Register.QUERY_INDEXES, saved.toArray());
  }
}

package dev.abreast.view.hub;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Ranks;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.hub.ChangedEdges.Readings;
import dev.abreast.view.watch.Measure;
import dev.abreast.view.watch.Region;
import it.unimi.dsi.fastutil.longs.LongHeapSemiIndirectPriorityQueue;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Those of a hub's {@link ChangedEdges} that one asker may want, the best first. It reads what no
 * earlier asker has. An edge that has changed after the asker's revision is always among them.
 */
final class ChangedSelection {
  /** The far end of an edge that may not exist. */
  private static final int UNSURE = -1;

  private final Hub hub;
  private final ChangedEdges changed;
  private final Snapshot graph;

  /** The places of the edges about which the copy may be wrong, in what this asker reads. */
  private final BitSet replaced = new BitSet();

  private int readsLeft = Hub.SLICE;

  /** The edges that were selected, with their far ends and their keys in the order. */
  private long[] edges = {};

  private int[] vertices = {};
  private long[] keys = {};
  private @Nullable LongHeapSemiIndirectPriorityQueue left;

  /** The next edges, whose far ends have been fetched. */
  private final int[] run = new int[Selection.RUN];

  private int runSize;
  private int taken;
  int vertex;
  long edge;

  /**
   * Selects by a region and an order, which read these aspects.
   *
   * @throws Hub.Unfinished after a slice of reading, when more remain
   */
  ChangedSelection(Hub hub, Snapshot graph, Hubs.Ask ask, long mask) {
    this.hub = hub;
    this.graph = graph;
    changed = hub.changed;
    synchronized (changed) {
      for (int place = 0; place < changed.masks.size(); place++) {
        if ((changed.masks.getLong(place) & mask) != 0) {
          replaced.set(place);
        }
      }
    }
    if (!replaced.isEmpty()) {
      BitSet unsure = new BitSet();
      BitSet wanted = within(ask.region(), present(unsure));
      Measure order = Hubs.paysToOrder(ask, wanted.cardinality()) ? ask.order() : null;
      list(wanted, unsure, order, order == null ? null : read(order, wanted), ask.descends());
    }
  }

  /** Whether the copy may be wrong about an edge. */
  boolean replaces(long someEdge) {
    return !replaced.isEmpty() && changed.isAmong(someEdge, replaced);
  }

  /** As {@link Selection#next}. */
  boolean next(long bound, boolean prefetchesEdges) {
    while (taken < runSize || takeRun(bound, prefetchesEdges)) {
      int index = run[taken++];
      edge = edges[index];
      vertex = vertices[index] == UNSURE && graph.hasEdge(edge) ? farEnd(edge) : vertices[index];
      if (vertex != UNSURE) {
        return true;
      }
    }
    return false;
  }

  private boolean takeRun(long bound, boolean prefetchesEdges) {
    taken = 0;
    runSize = 0;
    while (runSize < run.length && left != null && !left.isEmpty() && keys[left.first()] <= bound) {
      run[runSize++] = left.dequeue();
    }
    if (runSize > 0) {
      int[] sure = Arrays.stream(run, 0, runSize).filter(i -> vertices[i] != UNSURE).toArray();
      hub.prefetch(
          graph, sure.length, i -> edges[sure[i]], i -> vertices[sure[i]], prefetchesEdges);
    }
    return runSize > 0;
  }

  private int farEnd(long existing) {
    return hub.family.direction() == Direction.OUT ? graph.to(existing) : graph.from(existing);
  }

  /** The places of the edges that exist. Those that nothing is known of go to {@code unsure}. */
  private BitSet present(BitSet unsure) {
    Readings presence = changed.presence;
    Unread unread = unread(presence, replaced);
    Name label = hub.family.label();
    for (int i = 0; i < unread.places.length; i++) {
      int far = graph.hasEdge(unread.edges[i]) ? farEnd(unread.edges[i]) : UNSURE;
      // A policy may hide the other labels, so no selection may depend on their values.
      boolean counts = far != UNSURE && (label == null || graph.label(far).equals(label));
      unread.vertices[i] = counts ? far : UNSURE;
    }
    var present = new BitSet();
    synchronized (changed) {
      for (int i = 0; i < unread.places.length; i++) {
        if (keep(presence, unread.places[i], unread.vertices[i] != UNSURE)
            && unread.vertices[i] != UNSURE) {
          changed.vertices.set(unread.places[i], unread.vertices[i]);
        }
      }
      for (int at = replaced.nextSetBit(0); at >= 0; at = replaced.nextSetBit(at + 1)) {
        if (!isKnown(presence, at)) {
          unsure.set(at);
        } else if (presence.hasValue.get(at)) {
          present.set(at);
        }
      }
    }
    requireFinished(unread);
    return present;
  }

  /** Those of some edges, which exist, that may be in a region. */
  private BitSet within(Region region, BitSet among) {
    return switch (region) {
      case Region.Span span -> within(span, among, new BitSet());
      case Region.Area(var x, var y) -> {
        var odd = new BitSet();
        BitSet bits = within(x, among, odd);
        bits.and(within(y, among, odd));
        bits.or(odd);
        yield bits;
      }
      case Region.All(var parts) -> {
        BitSet bits = among;
        for (Region part : parts) {
          bits = within(part, bits);
        }
        yield bits;
      }
      case Region.Any(var parts) -> {
        var bits = new BitSet();
        parts.forEach(part -> bits.or(within(part, among)));
        yield bits;
      }
    };
  }

  /** As {@link Column#within}. It adds those that may be odd to {@code odd}. */
  private BitSet within(Region.Span span, BitSet among, BitSet odd) {
    var bits = new BitSet();
    if (among.isEmpty()) {
      return bits;
    }
    Readings readings = read(span.measure(), among);
    boolean takesNull = !span.needsValue();
    synchronized (changed) {
      for (int at = among.nextSetBit(0); at >= 0; at = among.nextSetBit(at + 1)) {
        boolean hasValue = readings.hasValue.get(at);
        long value = hasValue ? readings.values[at] : 0;
        if (!isKnown(readings, at) || (hasValue && span.measure().isOdd(value))) {
          odd.set(at);
          bits.set(at);
        } else if (hasValue ? span.low() <= value && value <= span.high() : takesNull) {
          bits.set(at);
        }
      }
    }
    return bits;
  }

  /** The readings of a measure, once it has added those that some edges lacked. */
  private Readings read(Measure measure, BitSet among) {
    Readings readings = changed.readingsOf(measure, measure.load().mask(graph));
    Unread unread = unread(readings, among);
    var value = new Registers(1);
    var hasValue = new BitSet();
    long[] values = new long[unread.places.length];
    for (int i = 0; i < values.length; i++) {
      int from = i;
      if (i % Selection.RUN == 0) {
        hub.prefetch(
            graph,
            Math.min(Selection.RUN, values.length - i),
            each -> unread.edges[from + each],
            each -> unread.vertices[from + each],
            measure.load().isOfEdge());
      }
      measure.load().read(graph, unread.vertices[i], unread.edges[i], null, value, 0);
      Object read = value.get(0);
      hasValue.set(i, read != null);
      values[i] = read == null ? 0 : measure.of(read);
    }
    synchronized (changed) {
      for (int i = 0; i < values.length; i++) {
        if (keep(readings, unread.places[i], hasValue.get(i)) && hasValue.get(i)) {
          readings.set(unread.places[i], values[i]);
        }
      }
    }
    requireFinished(unread);
    return readings;
  }

  /** Some edges to be read, and whether those are all that lack a reading. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Unread(int[] places, long[] edges, int[] vertices, boolean isAll) {}

  private Unread unread(Readings readings, BitSet among) {
    synchronized (changed) {
      BitSet lacking = (BitSet) among.clone();
      lacking.andNot(readings.known);
      int[] all = lacking.stream().filter(this::hasSettled).toArray();
      int[] places = Arrays.copyOf(all, Math.min(all.length, readsLeft));
      readsLeft -= places.length;
      long[] someEdges = new long[places.length];
      int[] farEnds = new int[places.length];
      for (int i = 0; i < places.length; i++) {
        someEdges[i] = changed.edges.getLong(places[i]);
        farEnds[i] = changed.vertices.getInt(places[i]);
      }
      return new Unread(places, someEdges, farEnds, places.length == all.length);
    }
  }

  private void requireFinished(Unread unread) {
    if (!unread.isAll) {
      throw hub.unfinished();
    }
  }

  /** Notes that an edge has been read, and says so, unless it has changed again meanwhile. */
  private boolean keep(Readings readings, int place, boolean hasValue) {
    if (!hasSettled(place)) {
      return false;
    }
    readings.known.set(place);
    readings.hasValue.set(place, hasValue);
    return true;
  }

  private boolean isKnown(Readings readings, int place) {
    return readings.known.get(place) && hasSettled(place);
  }

  /** Whether an edge is at this revision as it is at the newest that has been followed. */
  private boolean hasSettled(int place) {
    return changed.revisions.getLong(place) <= graph.revision();
  }

  private void list(
      BitSet wanted,
      BitSet unsure,
      @Nullable Measure order,
      @Nullable Readings ranks,
      boolean descends) {
    int[] places = IntStream.concat(unsure.stream(), wanted.stream()).toArray();
    edges = new long[places.length];
    vertices = new int[places.length];
    keys = new long[places.length];
    int[] indexes = new int[places.length];
    synchronized (changed) {
      for (int i = 0; i < places.length; i++) {
        boolean isSure = !unsure.get(places[i]);
        indexes[i] = i;
        edges[i] = changed.edges.getLong(places[i]);
        vertices[i] = isSure ? changed.vertices.getInt(places[i]) : UNSURE;
        keys[i] =
            isSure && ranks != null && isKnown(ranks, places[i])
                ? keyOf(requireNonNull(order), ranks, places[i], descends)
                : Long.MIN_VALUE;
      }
    }
    left = new LongHeapSemiIndirectPriorityQueue(keys, indexes);
  }

  /** The least bound that lets an edge through, as {@link Selection} has it for the copy. */
  private static long keyOf(Measure order, Readings ranks, int place, boolean descends) {
    if (!ranks.hasValue.get(place)) {
      return descends || order.axis().hasOddValues() ? Long.MIN_VALUE : Ranks.NULL;
    }
    long value = ranks.values[place];
    return order.isOdd(value) ? Long.MIN_VALUE : descends ? ~value : value;
  }
}

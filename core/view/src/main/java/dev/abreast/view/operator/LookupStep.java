package dev.abreast.view.operator;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Conditions;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Joins each row with the vertices or edges that its <em>source</em> leads to. It tests each, and
 * reads every property of it that later steps need, so that those don't read the graph at all.
 */
public abstract class LookupStep extends StatefulStep {
  private static final int MOST_WATCHED = 100_000;

  /** Gives a row's source, or null if the row matches nothing. */
  final Code source;

  /** The label that a vertex found must have, or null for any. */
  final @Nullable Name label;

  /** The slots that this step writes and later steps read. */
  int[] output = NO_SLOTS;

  private final Map<Load, Integer> offered = new LinkedHashMap<>();
  private Conditions conditions = Conditions.NONE;

  /** Those that the conditions need come first. */
  private Load[] loads = {};

  private int[] slots = NO_SLOTS;
  private int loadsBeforeTest;
  private boolean readsEdge;
  private boolean readsVertexProperty;
  private boolean prefetches;
  private boolean isBlind;

  /** The EXISTS that this step is part of, if one row settles that. */
  private @Nullable JoinStep decidedBy;

  LookupStep(Code source, @Nullable Name label) {
    this.source = source;
    this.label = label;
  }

  /** The slot in which later steps find a value. It is read only if one of them uses the slot. */
  public final int offer(Load load, IntSupplier newSlot) {
    return offered.computeIfAbsent(load, _ -> newSlot.getAsInt());
  }

  /** Sets the conditions, which are not tracked. */
  public final void test(Conditions tests) {
    conditions = tests;
  }

  /** Notes that a later step follows the edges of the vertices found. */
  public final void leadOn() {
    prefetches = true;
  }

  /** Notes that this step is part of an EXISTS in which nothing can fail. */
  public final void stopAtFirstMatchOf(JoinStep exists) {
    decidedBy = exists;
  }

  @Override
  BitSet require(BitSet later) {
    BitSet tested = conditions.reads();
    BitSet written = conditions.writes();
    List<Load> needed = new ArrayList<>();
    offered.forEach((load, slot) -> {
      written.set(slot);
      if (tested.get(slot)) {
        needed.add(loadsBeforeTest++, load);
      } else if (later.get(slot)) {
        needed.add(load);
      }
    });
    loads = needed.toArray(Load[]::new);
    slots = needed.stream().mapToInt(load -> offered.getOrDefault(load, -1)).toArray();
    readsEdge = needed.stream().anyMatch(Load::isOfEdge);
    readsVertexProperty =
        needed.stream().anyMatch(load -> load.kind() == Load.Kind.VERTEX_PROPERTY);
    prefetches |= needed.stream().anyMatch(Load::readsRecord);
    isBlind = needed.stream().allMatch(load -> load.kind() == Load.Kind.PRESENCE);
    output = written.stream().filter(later::get).toArray();
    later.or(tested);
    later.andNot(written);
    later.or(source.reads());
    return later;
  }

  /** Extends the frame's row by one vertex or edge, and says whether the conditions accept it. */
  final boolean bind(Run run, Snapshot graph, int vertex, long edge, @Nullable Cursor cursor) {
    for (int i = 0; i < loadsBeforeTest; i++) {
      run.set(slots[i], loads[i].read(graph, vertex, edge, cursor));
    }
    if (!conditions.apply(run)) {
      return false;
    }
    for (int i = loadsBeforeTest; i < loads.length; i++) {
      run.set(slots[i], loads[i].read(graph, vertex, edge, cursor));
    }
    return true;
  }

  /** All that {@link #bind} might read of the edge that a walk is at. */
  final @Nullable Object[] readAll(Snapshot graph, Walk walk) {
    @Nullable Object[] values = new Object[loads.length];
    for (int i = 0; i < loads.length; i++) {
      values[i] = loads[i].read(graph, walk.vertex, walk.edge, walk.cursor);
    }
    return values;
  }

  /** Extends the frame's row by what {@link #readAll} gave. */
  final void restore(Run run, @Nullable Object[] values) {
    run.restore(slots, values);
  }

  /** Whether it matters by which edge a vertex was found. */
  final boolean readsEdge() {
    return readsEdge;
  }

  final boolean readsVertexProperty() {
    return readsVertexProperty;
  }

  /** Whether the record of each vertex found is read, here or later. */
  final boolean prefetches() {
    return prefetches;
  }

  /** Whether everything that a source leads to gives the same row. */
  final boolean isBlind() {
    return isBlind;
  }

  /** Past this many vertices found, their whole label is watched instead. */
  int mostWatchedVertices() {
    return MOST_WATCHED;
  }

  @Nullable Screen screen() {
    return null;
  }

  /** Whether more rows for the frame's row would change nothing. A live view has to count all. */
  final boolean isDecided(Run run) {
    return decidedBy != null
        && run.watches == null
        && ((Join) run.operator(decidedBy)).hasMatch(run);
  }

  final Conditions conditions() {
    return conditions;
  }

  /** The loads that write any of these slots. */
  final Map<Load, Integer> loadsOf(BitSet wanted) {
    Map<Load, Integer> some = new LinkedHashMap<>(offered);
    some.values().removeIf(slot -> !wanted.get(slot));
    return some;
  }

  final boolean admits(Snapshot graph, int vertex) {
    return label == null || label.equals(graph.label(vertex));
  }

  /** The aspects that the loads of one kind depend on. */
  final long mask(Load.Kind kind, Snapshot graph) {
    long mask = 0;
    for (Load load : loads) {
      mask |= load.kind() == kind ? graph.mask(Objects.requireNonNull(load.name())) : 0;
    }
    return mask;
  }

  /** Such as "eta, due of each Load found", if any property of that kind is read. */
  final List<String> describeLoads(Load.Kind kind, String subject) {
    List<String> names = new ArrayList<>();
    for (Load load : loads) {
      if (load.kind() == kind) {
        names.add(String.valueOf(load.name()));
      }
    }
    return names.isEmpty() ? List.of() : List.of(String.join(", ", names) + " of " + subject);
  }

  final List<String> describeVertexLoads() {
    return describeLoads(
        Load.Kind.VERTEX_PROPERTY, "each " + (label == null ? "vertex" : label) + " found");
  }
}

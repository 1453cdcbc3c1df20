package dev.abreast.view.eval;

import dev.abreast.cypher.value.Entity;
import dev.abreast.cypher.value.GraphReader;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The row being worked on, with all else that an expression can see. Steps hand a row on by leaving
 * it here, so a row costs no allocation until one of them has to keep it.
 */
public class Frame implements GraphReader {
  private static final @Nullable Object[] NO_VALUES = {};
  private static final int CHARS_PER_UNIT = 32;
  private static final int BYTES_PER_UNIT = 128;

  private final @Nullable Object[] slots;
  private final @Nullable Object[] arguments;
  private final Snapshot graph;
  private final long workLimit;
  private long clockMillis;
  private long work;
  private @Nullable Reads reads;

  protected Frame(
      int width, @Nullable Object[] arguments, Snapshot graph, long clockMillis, long workLimit) {
    this.slots = new Object[width];
    this.arguments = arguments;
    this.graph = graph;
    this.clockMillis = clockMillis;
    this.workLimit = workLimit;
  }

  public final @Nullable Object get(int slot) {
    return slots[slot];
  }

  public final void set(int slot, @Nullable Object value) {
    slots[slot] = value;
  }

  /**
   * Copies these slots out. Whoever does goes on to hash, compare or measure them, which is work.
   */
  public final @Nullable Object[] capture(int[] which) {
    @Nullable Object[] values = which.length == 0 ? NO_VALUES : new Object[which.length];
    for (int i = 0; i < which.length; i++) {
      values[i] = chargeFor(slots[which[i]]);
    }
    return values;
  }

  /** Puts back what {@link #capture} gave. */
  public final void restore(int[] which, @Nullable Object[] values) {
    for (int i = 0; i < which.length; i++) {
      slots[which[i]] = values[i];
    }
  }

  /** Whether {@link #capture} would give these values. */
  public final boolean holds(int[] which, @Nullable Object[] values) {
    for (int i = 0; i < which.length; i++) {
      if (!Objects.equals(slots[which[i]], values[i])) {
        return false;
      }
    }
    return true;
  }

  /** The values of the query's parameters. Not to be changed. */
  public final @Nullable Object[] arguments() {
    return arguments;
  }

  /** The revision that is being advanced to. */
  public final Snapshot graph() {
    return graph;
  }

  public final long clockMillis() {
    return clockMillis;
  }

  final void setClock(long millis) {
    clockMillis = millis;
  }

  public final long work() {
    return work;
  }

  /** Counts work, and ends the advance once there has been too much. */
  public final void charge(long units) {
    work += units;
    if (work > workLimit) {
      throw new AbreastException(
          ErrorCode.TOO_EXPENSIVE,
          "the query takes more than "
              + workLimit
              + " steps; start it from an id or a selective property, or shorten its paths");
    }
  }

  /** Counts a long value as work, so that no loop over long values escapes the limit. */
  public final @Nullable Object chargeFor(@Nullable Object value) {
    if (value instanceof String text) {
      charge(text.length() / CHARS_PER_UNIT);
    } else if (value != null && !(value instanceof Number) && !(value instanceof Boolean)) {
      charge(Sizes.of(value) / BYTES_PER_UNIT);
    }
    return value;
  }

  /** Where reads of the graph and the clock are being recorded, if anywhere. */
  public final @Nullable Reads reads() {
    return reads;
  }

  public final void recordIn(@Nullable Reads recorder) {
    reads = recorder;
  }

  /** Notes that the value being computed may be another from this time on. */
  public final void expireAt(long millis) {
    if (reads != null) {
      reads.expireAt(millis);
    }
  }

  public final @Nullable Object property(Entity entity, Name name) {
    read(entity, name);
    return entity instanceof VertexRef vertex
        ? graph.vertexProperty(vertex.vertex(), name)
        : graph.edgeProperty(((EdgeRef) entity).edge(), name);
  }

  @Override
  public final @Nullable Object property(Entity entity, String name) {
    return property(entity, Name.of(name));
  }

  @Override
  public final Map<String, Object> properties(Entity entity) {
    read(entity, null);
    return entity instanceof VertexRef vertex
        ? graph.vertexProperties(vertex.vertex())
        : graph.edgeProperties(((EdgeRef) entity).edge());
  }

  private void read(Entity entity, @Nullable Name property) {
    charge(1);
    if (reads != null) {
      long mask = property == null ? Keys.ALL_PROPERTIES : graph.mask(property);
      if (entity instanceof VertexRef vertex) {
        reads.add(Keys.vertex(vertex.vertex()), mask, vertex.vertex());
      } else {
        EdgeRef edge = (EdgeRef) entity;
        reads.add(edge.watchKey(), mask, edge.edge());
      }
    }
  }
}

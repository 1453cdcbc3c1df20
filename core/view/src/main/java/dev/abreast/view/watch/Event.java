package dev.abreast.view.watch;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One of some {@link Events}, with its element before and after. For one thread. */
public final class Event {
  private final long mask;
  private final int vertex;
  private final long edge;
  private final @Nullable Side before;
  private final @Nullable Side after;
  private final Snapshot newest;
  private long names;

  /** What sieves have spent on it. */
  long work;

  /** Reads each value once, however many sieves ask. */
  private final class Side implements Element {
    private static final int REMEMBERED = 8;

    private final Snapshot graph;
    private final @Nullable Object[] known = new Object[2 * REMEMBERED];
    private int count;

    Side(Snapshot graph) {
      this.graph = graph;
    }

    @Override
    public @Nullable Object read(Load load) {
      for (int i = Math.min(count, REMEMBERED) - 1; i >= 0; i--) {
        if (known[2 * i] instanceof Load other
            && other.kind() == load.kind()
            && other.isOutline() == load.isOutline()
            && Objects.equals(other.name(), load.name())) {
          return known[2 * i + 1];
        }
      }
      Object value = load.read(graph, vertex, edge, null);
      int at = 2 * (count++ % REMEMBERED);
      known[at] = load;
      known[at + 1] = value;
      return value;
    }
  }

  /**
   * Opens an event.
   *
   * @param newest any snapshot of the graph
   */
  public Event(Events events, int index, Snapshot newest) {
    this.newest = newest;
    mask = events.mask(index);
    vertex = events.vertex(index);
    edge = Keys.concernsEdges(events.key(index)) ? events.detail(index) : -1;
    int flags = events.flags(index);
    before = (flags & Events.ARRIVES) != 0 ? null : side(newest.at(events.before(index)), flags);
    after = (flags & Events.LEAVES) != 0 ? null : side(newest.at(events.after(index)), flags);
  }

  /** Counts the work of a sieve. */
  public void charge(long units) {
    work += units;
  }

  public long mask() {
    return mask;
  }

  public int vertex() {
    return vertex;
  }

  /** Negative unless the event's key {@linkplain Keys#concernsEdges concerns edges}. */
  public long edge() {
    return edge;
  }

  /** The graph before the change, or null if the element wasn't there. */
  public @Nullable Snapshot graphBefore() {
    return before == null ? null : before.graph;
  }

  public @Nullable Snapshot graphAfter() {
    return after == null ? null : after.graph;
  }

  /** The element before the change, or null if it wasn't there. */
  public @Nullable Element before() {
    return before;
  }

  public @Nullable Element after() {
    return after;
  }

  public Snapshot graph() {
    return newest;
  }

  /**
   * Whether the vertex may have had the properties with these {@link #bits}. It is cheap when asked
   * often.
   */
  boolean mayHave(long wanted) {
    if (names == 0) {
      names = 1;
      for (Side side : new @Nullable Side[] {before, after}) {
        if (side != null) {
          side.graph.propertyNames(vertex, name -> names |= bits(name));
        }
      }
    }
    return (wanted & ~names) == 0;
  }

  static long bits(Name name) {
    return (1L << name.hash()) | (1L << (name.hash() >> Byte.SIZE));
  }

  private @Nullable Side side(Snapshot graph, int flags) {
    boolean exists =
        (flags & Events.COMES_OR_GOES) == 0
            || (edge < 0 ? graph.hasVertex(vertex) : graph.hasEdge(edge));
    return exists ? new Side(graph) : null;
  }
}

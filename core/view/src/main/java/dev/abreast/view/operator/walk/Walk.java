package dev.abreast.view.operator.walk;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Registers;
import dev.abreast.view.watch.Element;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Region;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * A position among the things that one source leads to, which may lie in several segments. A cursor
 * has buffers, which would cost a small advance more than its work, so each thread reuses a few.
 */
public final class Walk implements Element {
  public static final long NO_EDGE = -1;

  /** Elements that are known beforehand, and take the place of the cursor's. */
  public interface Listed {
    /** Puts a walk on the next, and returns false at the end. */
    boolean advance(Walk walk);
  }

  private static final Listed NO_MORE = _ -> false;
  private static final int MAX_SPARES = 8;
  private static final ThreadLocal<ArrayDeque<Walk>> SPARES =
      ThreadLocal.withInitial(ArrayDeque::new);

  public final Cursor cursor = new Cursor();

  /** How many segments have been opened. */
  public int segments;

  /** Whether the records of the vertices will be read, and so are best fetched many at a time. */
  public boolean prefetches;

  /** The same for the properties of the edges. */
  public boolean prefetchesEdges;

  /** How many edges it has passed over since they were last charged for. */
  public int passed;

  /** Null while it follows its cursor. */
  public @Nullable Listed listed;

  /** Its source: the bits of one that is a number, or else the value. */
  public long origin;

  public @Nullable Object sought;

  /** All that it has to cover, if that is less than its row may match. */
  public @Nullable Region region;

  /** For a seek: whether it comes to vertices that it must test, for lack of an index. */
  public boolean scans;

  /** Whether it has given its advance a chance to move to another thread. */
  public boolean hasPaused;

  /** The number of the hub's copy that it waits for, or 0. */
  public long awaitedCopy;

  public @Nullable Snapshot graph;
  public int vertex;
  public long edge;

  private Walk() {}

  /** A walk that has not begun. */
  public static Walk take() {
    Walk spare = SPARES.get().pollLast();
    return (spare == null ? new Walk() : spare).reset();
  }

  public Walk reset() {
    segments = 0;
    listed = null;
    sought = null;
    region = null;
    scans = false;
    hasPaused = false;
    awaitedCopy = 0;
    passed = 0;
    prefetches = false;
    prefetchesEdges = false;
    edge = NO_EDGE;
    return this;
  }

  @Override
  public void read(Load load, Registers row, int slot) {
    load.read(requireNonNull(graph), vertex, edge, listed == null ? cursor : null, row, slot);
  }

  /** Puts it on one element, with no cursor. */
  public Walk standOn(int far, long along) {
    listed = NO_MORE;
    vertex = far;
    edge = along;
    return this;
  }

  /** The edge that it stands on, or the vertex if there is none. */
  public long element() {
    return edge == NO_EDGE ? vertex : edge;
  }

  public Object sought() {
    return requireNonNull(sought);
  }

  /** Gives the walk up, on any thread. */
  public void giveBack() {
    reset().graph = null;
    ArrayDeque<Walk> spares = SPARES.get();
    if (spares.size() < MAX_SPARES) {
      spares.add(this);
    }
  }
}

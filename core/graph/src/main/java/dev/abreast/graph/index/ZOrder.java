package dev.abreast.graph.index;

import dev.abreast.graph.Axis;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Interval;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Ranks;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Files vertices by two fields. Each axis is cut at the values of a sample, so that its stripes
 * hold about equally many vertices whatever its units are. A vertex's key is its <em>square</em>:
 * the numbers of its two stripes, with their bits interleaved. Square 0 is for {@link Axis#ODD}.
 */
final class ZOrder implements IndexKeyLayout {
  static final int KEY_BYTES = Integer.BYTES;

  /** Above every square. */
  static final long END = 1L << Integer.SIZE;

  private static final long ACROSS = 0x5555_5555L;
  private static final long DOWN = 0xAAAA_AAAAL;
  private static final int FEWEST_CUTS = Scale.of(1024, 4);
  private static final int MOST_CUTS = (1 << Short.SIZE) - 2;
  private static final int CUTS_PER_ROOT = Scale.of(4, 1);
  private static final int CHECKED = 128;
  private static final int MOST_GROWTH = 16;

  private final IndexDefinition definition;
  private final Axis firstAxis;
  private final Axis secondAxis;
  private final long[][] cuts;
  private final long vertices;

  ZOrder(IndexDefinition definition, Snapshot graph) {
    this.definition = definition;
    firstAxis = definition.fields().getFirst().axis();
    secondAxis = definition.fields().getLast().axis();
    vertices = graph.estimates().vertices(definition.label());
    long wanted = Math.max(FEWEST_CUTS, (long) (CUTS_PER_ROOT * Math.sqrt((double) vertices)));
    cuts = sample(graph, 0, (int) Math.min(MOST_CUTS, wanted));
  }

  @Override
  public boolean file(@Nullable Object first, @Nullable Object second, int vertex, IndexEntry out) {
    long x = firstAxis.of(first);
    long y = secondAxis.of(second);
    boolean isOdd = firstAxis.hasOddValues() && (x == Axis.ODD || y == Axis.ODD);
    at(isOdd ? 0 : square(x, y), out).vertex = vertex;
    return first != null && second != null;
  }

  static IndexEntry at(long square, IndexEntry out) {
    return out.start(square << Integer.SIZE, KEY_BYTES).finish(0);
  }

  /** The least and the greatest square of each box, and then of the odd vertices. */
  long[] corners(List<Interval.Box> boxes) {
    var corners = new LongArrayList();
    for (Interval.Box box : boxes) {
      if (box.across().low() <= box.across().high() && box.down().low() <= box.down().high()) {
        corners.add(square(box.across().low(), box.down().low()));
        corners.add(square(box.across().high(), box.down().high()));
      }
    }
    return Arrays.copyOf(corners.toLongArray(), corners.size() + 2);
  }

  static boolean holds(long[] corners, long square) {
    for (int i = 0; i < corners.length; i += 2) {
      if (isBetween(square, corners[i], corners[i + 1], ACROSS)
          && isBetween(square, corners[i], corners[i + 1], DOWN)) {
        return true;
      }
    }
    return false;
  }

  /** The least square of any box that is at least {@code from}, or {@link #END}. */
  static long next(long[] corners, long from) {
    long least = END;
    for (int i = 0; i < corners.length; i += 2) {
      least = Math.min(least, next(corners[i], corners[i + 1], from));
    }
    return least;
  }

  /** Halves the box for as long as a half comes before {@code from} (Tropf and Herzog, 1981). */
  private static long next(long least, long greatest, long from) {
    long low = least;
    long high = greatest;
    long upperHalf = END;
    while (low < from && from <= high) {
      long bit = Long.highestOneBit(low ^ high);
      long below = ((bit & ACROSS) != 0 ? ACROSS : DOWN) & (bit - 1);
      long startOfUpper = (low & ~below) | bit;
      if ((from & bit) != 0) {
        low = startOfUpper;
      } else {
        upperHalf = startOfUpper;
        high = (high & ~bit) | below;
      }
    }
    return from <= low ? low : upperHalf;
  }

  /** Whether the vertices have grown in number or moved so far that many now share a stripe. */
  boolean isWorn(Snapshot graph) {
    if (graph.estimates().vertices(definition.label()) > MOST_GROWTH * (vertices + FEWEST_CUTS)) {
      return true;
    }
    long[][] fresh = sample(graph, MOST_CUTS, CHECKED);
    int crowded = 0;
    for (int axis = 0; axis < fresh.length; axis++) {
      long[] values = fresh[axis];
      for (int i = 1; i < values.length; i++) {
        boolean differs = values[i] != values[i - 1];
        crowded += differs && stripe(axis, values[i]) == stripe(axis, values[i - 1]) ? 1 : 0;
      }
    }
    return crowded > fresh[0].length / 2 + 2;
  }

  private long square(long x, long y) {
    return Long.expand(stripe(0, x), ACROSS) | Long.expand(stripe(1, y), DOWN);
  }

  private int stripe(int axis, long value) {
    long[] own = cuts[axis];
    int low = 0;
    for (int high = own.length; low < high; ) {
      int middle = (low + high) >>> 1;
      low = own[middle] < value ? middle + 1 : low;
      high = own[middle] < value ? high : middle;
    }
    return low + 1;
  }

  /** For each axis, the sorted values of those of some random vertices that are filed. */
  private long[][] sample(Snapshot graph, int firstSeed, int count) {
    var across = new LongArrayList();
    var down = new LongArrayList();
    for (int seed = firstSeed; seed < firstSeed + count; seed++) {
      int vertex = graph.estimates().sampleVertex(definition.label(), seed);
      if (vertex != Snapshot.NONE) {
        long x = firstAxis.of(definition.fields().getFirst().read(graph, vertex));
        long y = secondAxis.of(definition.fields().getLast().read(graph, vertex));
        if (x != Ranks.NULL && y != Ranks.NULL) {
          across.add(x);
          down.add(y);
        }
      }
    }
    return new long[][] {
      across.longStream().sorted().toArray(), down.longStream().sorted().toArray()
    };
  }

  private static boolean isBetween(long square, long low, long high, long axis) {
    return (low & axis) <= (square & axis) && (square & axis) <= (high & axis);
  }
}

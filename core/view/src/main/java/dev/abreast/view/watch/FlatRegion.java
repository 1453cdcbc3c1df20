package dev.abreast.view.watch;

import dev.abreast.graph.Axis;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A {@link Region} as a list of tests, each of which names the next for either outcome. Asking it
 * takes a few cache misses, where a sieve's expressions take dozens.
 */
final class FlatRegion {
  /** A region with more spans than this is taken to hold everything. */
  private static final int MOST_TESTS = 64;

  // In place of a next test.
  private static final int INSIDE = -1;
  private static final int OUTSIDE = -2;

  // The longs of a test. The last has the next test if it holds, above the next if it doesn't.
  private static final int LOW = 0;
  private static final int HIGH = 1;
  private static final int NAMES = 2;
  private static final int NEXT = 3;
  private static final int STRIDE = 4;

  static final FlatRegion EVERYWHERE = new FlatRegion(new Builder(), INSIDE);

  private final Measure[] measures;
  private final long[] tests;
  private final int first;

  private FlatRegion(Builder built, int first) {
    measures = built.measures.toArray(Measure[]::new);
    tests = built.tests.toLongArray();
    this.first = first;
  }

  static FlatRegion of(Region region) {
    var builder = new Builder();
    int first = builder.add(region, INSIDE, OUTSIDE);
    return first == INSIDE || first >= MOST_TESTS ? EVERYWHERE : new FlatRegion(builder, first);
  }

  /**
   * Whether an event's element may be here, before or after.
   *
   * @param lackedNames {@link Event#lackedNames}, or 0
   */
  boolean mayHold(Event event, long lackedNames) {
    return holds(event.after(), lackedNames) || holds(event.before(), lackedNames);
  }

  private boolean holds(Event.@Nullable Side element, long lackedNames) {
    if (element == null) {
      return false;
    }
    int test = first;
    while (test >= 0) {
      int at = test * STRIDE;
      boolean holds = (tests[at + NAMES] & lackedNames) == 0;
      if (holds) {
        long value = element.measure(measures[test]);
        holds = tests[at + LOW] <= value && value <= tests[at + HIGH];
      }
      test = (int) (tests[at + NEXT] >> (holds ? Integer.SIZE : 0));
    }
    return test == INSIDE;
  }

  /** Adds the tests from the last to the first, so that each knows those that follow it. */
  private static final class Builder {
    final List<Measure> measures = new ArrayList<>();
    final LongArrayList tests = new LongArrayList();

    /** Returns the region's first test. */
    int add(Region region, int inside, int outside) {
      return switch (region) {
        case Region.Span span -> addOdd(span, inside, addSpan(span, inside, outside));
        case Region.Area(var x, var y) -> {
          int both = addSpan(x, addSpan(y, inside, outside), outside);
          yield addOdd(x, inside, addOdd(y, inside, both));
        }
        case Region.All(var parts) -> {
          int next = inside;
          for (Region part : parts.reversed()) {
            next = add(part, next, outside);
          }
          yield next;
        }
        case Region.Any(var parts) -> {
          int next = outside;
          for (Region part : parts.reversed()) {
            next = add(part, inside, next);
          }
          yield next;
        }
      };
    }

    private int addSpan(Region.Span span, int inside, int outside) {
      return addTest(span.measure(), span.low(), span.high(), span.neededNames(), inside, outside);
    }

    private int addOdd(Region.Span span, int odd, int otherwise) {
      return span.measure().axis().hasOddValues()
          ? addTest(span.measure(), Axis.ODD, Axis.ODD, 0, odd, otherwise)
          : otherwise;
    }

    private int addTest(Measure measure, long low, long high, long names, int inside, int outside) {
      measures.add(measure.shared());
      tests.add(low);
      tests.add(high);
      tests.add(names);
      tests.add(((long) inside << Integer.SIZE) | Integer.toUnsignedLong(outside));
      return measures.size() - 1;
    }
  }
}

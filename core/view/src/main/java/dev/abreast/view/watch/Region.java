package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Order;
import dev.abreast.graph.Axis;
import dev.abreast.graph.Interval;
import dev.abreast.model.Ranks;
import dev.abreast.model.TextRanks;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where an element must lie to matter to a lookup. It may take in too much, but never too little.
 */
public sealed interface Region {

  /** A guess at how much of the graph a region takes in, least first. */
  enum Width {
    AREA,
    BETWEEN_BOUNDS,
    ONE_VALUE,
    SOME_VALUES,
    BEYOND_A_BOUND,
    FLAG
  }

  /**
   * The elements whose measure is in an interval.
   *
   * @param quiet aspects whose change doesn't matter while the measure stays strictly inside
   */
  record Span(Measure measure, Interval interval, Width width, long quiet) implements Region {
    /** Stems come in steps of this length, so that strings of all lengths need few measures. */
    private static final int STEM_STEP = 3;

    public Span(Measure measure, long low, long high, Width width, long quiet) {
      this(measure, new Interval(low, high), width, quiet);
    }

    public long low() {
      return interval.low();
    }

    public long high() {
      return interval.high();
    }

    /** For strings that share a long start: a span that tells them apart. Otherwise this one. */
    Span sharpened() {
      String first = interval.first();
      String last = interval.last();
      int shared = first == null || last == null ? 0 : TextRanks.shared(first, last);
      if (first == null || last == null || shared < 2 * STEM_STEP) {
        return this;
      }
      var stemmed = new Measure(measure.load(), measure.axis(), shared - shared % STEM_STEP);
      return new Span(stemmed, stemmed.ofText(first, 0), stemmed.ofText(last, 0xFF), width, 0);
    }

    /** Whether an element that lacks the property is outside. */
    public boolean needsValue() {
      return high() < Ranks.NULL && measure.axis() != Axis.NUMBER;
    }

    private Span and(Span other) {
      boolean closes =
          width == Width.BEYOND_A_BOUND
              && other.width == width
              && (low() < other.low()) == (high() < other.high());
      Width least = width.compareTo(other.width) < 0 ? width : other.width;
      return new Span(
          measure,
          interval.and(other.interval, Order::strings),
          closes ? Width.BETWEEN_BOUNDS : least,
          quiet & other.quiet);
    }
  }

  /** The elements that are in both spans, or that are odd by either's measure. */
  record Area(Span x, Span y) implements Region {}

  /** The elements that are in all the parts, which come narrowest first. */
  record All(List<Region> parts) implements Region {
    public static final Region EVERYWHERE = new All(List.of());
  }

  /** The elements that are in any of the parts. */
  record Any(List<Region> parts) implements Region {
    public static final Region NOWHERE = new Any(List.of());
  }

  default Width width() {
    return switch (this) {
      case Span span -> span.width;
      case Area _ -> Width.AREA;
      case All(var parts) -> parts.isEmpty() ? Width.FLAG : parts.getFirst().width();
      case Any(var parts) ->
          parts.stream()
              .map(Region::width)
              .reduce(Width.SOME_VALUES, (a, b) -> a.compareTo(b) > 0 ? a : b);
    };
  }

  /** The properties without which no vertex is here, as {@link Event#bits}. */
  default long neededNames() {
    return switch (this) {
      case Span span ->
          span.needsValue() && span.measure.load().isStoredInVertex()
              ? Event.bits(requireNonNull(span.measure.load().name()))
              : 0;
      case Area area -> area.x.neededNames();
      case All(var parts) ->
          parts.stream().mapToLong(Region::neededNames).reduce(0, (a, b) -> a | b);
      case Any(var parts) ->
          parts.stream().mapToLong(Region::neededNames).reduce(-1, (a, b) -> a & b);
    };
  }

  default int spans() {
    return switch (this) {
      case Span _ -> 1;
      case Area _ -> 2;
      case All(var parts) -> spansOf(parts);
      case Any(var parts) -> spansOf(parts);
    };
  }

  private static int spansOf(List<Region> parts) {
    int spans = 0;
    for (Region part : parts) {
      spans += part.spans();
    }
    return spans;
  }

  /** A region that takes this one in, and has no more than so many spans. */
  default Region widenedTo(int mostSpans) {
    if (spans() <= mostSpans) {
      return this;
    }
    List<Region> kept = new ArrayList<>();
    int left = mostSpans;
    for (Region part : conjuncts()) {
      Region fitting = part;
      if (part instanceof Any(var alternatives) && part.spans() > left && !alternatives.isEmpty()) {
        int share = left / alternatives.size();
        fitting = any(alternatives.stream().map(each -> each.widenedTo(share)).toList());
      }
      if (fitting.spans() <= left) {
        kept.add(fitting);
        left -= fitting.spans();
      }
    }
    return all(kept);
  }

  /** The characters of the strings that end its spans. */
  default long chars() {
    return switch (this) {
      case Span span -> lengthOf(span.interval.first()) + lengthOf(span.interval.last());
      case Area _ -> 0;
      case All(var parts) -> parts.stream().mapToLong(Region::chars).sum();
      case Any(var parts) -> parts.stream().mapToLong(Region::chars).sum();
    };
  }

  private static long lengthOf(@Nullable String text) {
    return text == null ? 0 : text.length();
  }

  /** The parts of an {@link All}, or else the region itself. */
  default List<Region> conjuncts() {
    return this instanceof All all ? all.parts : List.of(this);
  }

  /** Spans on one measure become one. */
  static Region all(List<Region> regions) {
    List<Region> parts = new ArrayList<>(regions.size());
    for (Region region : regions) {
      for (Region part : region.conjuncts()) {
        if (part.equals(Any.NOWHERE)) {
          return Any.NOWHERE;
        }
        include(part, parts);
      }
    }
    parts.sort(Comparator.comparing(Region::width));
    return parts.size() == 1 ? parts.getFirst() : new All(List.copyOf(parts));
  }

  static Region any(List<Region> regions) {
    if (regions.contains(All.EVERYWHERE)) {
      return All.EVERYWHERE;
    }
    return regions.size() == 1 ? regions.getFirst() : new Any(List.copyOf(regions));
  }

  private static void include(Region part, List<Region> parts) {
    for (int i = 0; part instanceof Span span && i < parts.size(); i++) {
      if (parts.get(i) instanceof Span other && other.measure.equals(span.measure)) {
        parts.set(i, other.and(span));
        return;
      }
    }
    parts.add(part);
  }
}

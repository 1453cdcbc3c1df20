package dev.abreast.view.watch;

import dev.abreast.model.Ranks;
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
    BETWEEN_BOUNDS,
    ONE_VALUE,
    SOME_VALUES,
    BEYOND_A_BOUND,
    FLAG
  }

  /**
   * The elements whose measure is from {@code low} up to and with {@code high}.
   *
   * @param quiet aspects whose change doesn't matter while the measure stays strictly inside
   */
  record Span(Measure measure, long low, long high, Width width, long quiet) implements Region {
    /** Whether an element that lacks the property is outside. */
    public boolean needsValue() {
      return high < Ranks.NULL && measure.kind() != Measure.Kind.NUMBER;
    }

    private Span and(Span other) {
      boolean closes =
          width == Width.BEYOND_A_BOUND
              && other.width == width
              && (low < other.low) == (high < other.high);
      Width least = width.compareTo(other.width) < 0 ? width : other.width;
      return new Span(
          measure,
          Math.max(low, other.low),
          Math.min(high, other.high),
          closes ? Width.BETWEEN_BOUNDS : least,
          quiet & other.quiet);
    }
  }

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
      case All(var parts) -> parts.isEmpty() ? Width.FLAG : parts.getFirst().width();
      case Any(var parts) ->
          parts.stream()
              .map(Region::width)
              .reduce(Width.SOME_VALUES, (a, b) -> a.compareTo(b) > 0 ? a : b);
    };
  }

  /** Spans on one measure become one. */
  static Region all(List<Region> regions) {
    List<Region> parts = new ArrayList<>(regions.size());
    for (Region region : regions) {
      for (Region part : region instanceof All all ? all.parts : List.of(region)) {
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

  /** Whether an event's element may be here, before or after. */
  default boolean mayHold(Event event) {
    return mayHold(event.before()) || mayHold(event.after());
  }

  private boolean mayHold(@Nullable Element element) {
    if (element == null || !(this instanceof Span || this instanceof All)) {
      return element != null;
    }
    if (this instanceof Span span) {
      long at = span.measure.of(element.read(span.measure.load()));
      return (span.low <= at && at <= span.high) || span.measure.isOdd(at);
    }
    List<Region> parts = ((All) this).parts;
    return parts.isEmpty() || parts.getFirst().mayHold(element);
  }
}

package dev.abreast.view.watch;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The measures that a box spans, of which there are up to two. */
record Plane(@Nullable Measure first, @Nullable Measure second) {
  /** Where an element is. An odd one is in every box. */
  record Point(long x, long y, boolean isOdd) {}

  private static final Point ORIGIN = new Point(0, 0, false);

  static Plane of(List<Region.Span> box) {
    return new Plane(
        box.isEmpty() ? null : box.get(0).measure().shared(),
        box.size() < 2 ? null : box.get(1).measure().shared());
  }

  /** Where an event's element is after the change, or null if it isn't there. */
  @Nullable Point after(Probe probe) {
    return first == null ? ORIGIN : pointOf(probe.event().after());
  }

  @Nullable Point before(Probe probe) {
    return first == null ? null : pointOf(probe.event().before());
  }

  private @Nullable Point pointOf(Event.@Nullable Side element) {
    if (element == null || first == null) {
      return null;
    }
    long x = element.measure(first);
    long y = second == null ? 0 : element.measure(second);
    return new Point(x, y, first.isOdd(x) || (second != null && second.isOdd(y)));
  }
}

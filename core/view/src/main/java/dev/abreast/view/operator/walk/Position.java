package dev.abreast.view.operator.walk;

import dev.abreast.cypher.value.Points;
import dev.abreast.graph.Axis;
import dev.abreast.model.Point;
import dev.abreast.view.watch.Measure;
import dev.abreast.view.watch.Region;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Where an element is: a point that it stores, or one that a query makes of two of its properties.
 * Each region of it also holds the elements for which that fails.
 */
public record Position(Measure x, Measure y) {
  /** More than all rounding of floats comes to, as a share of a coordinate or a distance. */
  private static final double BLUR = 1e-6;

  private static final double HALF_TURN = 180;

  /** Where the distance from a centre may be at most a radius. Either may be any value. */
  public Region around(@Nullable Object centre, @Nullable Object radius) {
    if (centre != null && !(centre instanceof Point)) {
      return Region.All.EVERYWHERE;
    }
    if (!(centre instanceof Point point
        && radius instanceof Number given
        && given.doubleValue() >= 0)) {
      return nothing();
    }
    double reach = given.doubleValue() * (1 + BLUR);
    if (point.isGeographic()) {
      return onEarth(point, reach);
    }
    reach += 2 * Math.ulp(Math.abs(point.x()) + Math.abs(point.y()));
    return box(point.x() - reach, point.x() + reach, point.y() - reach, point.y() + reach);
  }

  /** Where {@code point.withinBBox} may hold. The corners may be any values. */
  Region within(@Nullable Object lowerLeft, @Nullable Object upperRight) {
    if (lowerLeft == null || upperRight == null) {
      return nothing();
    }
    if (!(lowerLeft instanceof Point from && upperRight instanceof Point to)) {
      return Region.All.EVERYWHERE;
    }
    return from.isGeographic() && from.x() > to.x()
        ? acrossDateLine(from.x(), to.x(), from.y(), to.y())
        : box(from.x(), to.x(), from.y(), to.y());
  }

  private Region onEarth(Point centre, double metres) {
    // A point that is within reach is at most so far below the centre.
    double depth = centre.z() == null ? 0 : metres - centre.z();
    double angle = metres / (Points.EARTH_RADIUS_METRES - depth) + BLUR * BLUR;
    if (!(angle > 0 && angle < Math.PI)) {
      return Region.All.EVERYWHERE;
    }
    double south = centre.y() - Math.toDegrees(angle);
    double north = centre.y() + Math.toDegrees(angle);
    double sine = (1 + BLUR) * Math.sin(angle) / Math.cos(Math.toRadians(centre.y()));
    if (south <= -90 || north >= 90 || sine >= 1) {
      return box(-HALF_TURN, HALF_TURN, south, north);
    }
    double west = centre.x() - Math.toDegrees(Math.asin(sine));
    double east = centre.x() + Math.toDegrees(Math.asin(sine));
    if (west <= -HALF_TURN) {
      return acrossDateLine(west + 2 * HALF_TURN, east, south, north);
    }
    return east >= HALF_TURN
        ? acrossDateLine(west, east - 2 * HALF_TURN, south, north)
        : box(west, east, south, north);
  }

  private Region acrossDateLine(double west, double east, double south, double north) {
    return Region.any(
        List.of(box(west, HALF_TURN, south, north), box(-HALF_TURN, east, south, north)));
  }

  private Region nothing() {
    return box(1, 0, 1, 0);
  }

  private Region box(double left, double right, double bottom, double top) {
    return new Region.Area(span(x, left, right), span(y, bottom, top));
  }

  private static Region.Span span(Measure measure, double low, double high) {
    return new Region.Span(measure, Axis.at(low), Axis.at(high), Region.Width.AREA, 0);
  }
}

package dev.abreast.cypher.value;

import dev.abreast.model.Point;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Operations on points. Those of two different coordinate systems give null. */
public final class Points {
  /** The radius that Neo4j uses, so that distances agree with its. */
  public static final double EARTH_RADIUS_METRES = 6_378_140;

  private Points() {}

  /** In metres along a great circle at the points' mean height, or else in a straight line. */
  public static @Nullable Double distance(Point a, Point b) {
    if (a.srid() != b.srid()) {
      return null;
    }
    double rise = z(b) - z(a);
    if (!a.isGeographic()) {
      return StrictMath.hypot(StrictMath.hypot(b.x() - a.x(), b.y() - a.y()), rise);
    }
    double cosines =
        StrictMath.cos(StrictMath.toRadians(a.y())) * StrictMath.cos(StrictMath.toRadians(b.y()));
    double half = Math.min(1, haversine(b.y() - a.y()) + cosines * haversine(b.x() - a.x()));
    double angle = 2 * StrictMath.atan2(Math.sqrt(half), Math.sqrt(1 - half));
    return StrictMath.hypot((EARTH_RADIUS_METRES + (z(a) + z(b)) / 2) * angle, rise);
  }

  /** With its edges. A box on the earth whose left is east of its right crosses the date line. */
  static @Nullable Boolean isWithin(Point point, Point lowerLeft, Point upperRight) {
    if (point.srid() != lowerLeft.srid() || point.srid() != upperRight.srid()) {
      return null;
    }
    boolean isRightOfLeft = point.x() >= lowerLeft.x();
    boolean isLeftOfRight = point.x() <= upperRight.x();
    boolean crosses = point.isGeographic() && lowerLeft.x() > upperRight.x();
    return (crosses ? isRightOfLeft || isLeftOfRight : isRightOfLeft && isLeftOfRight)
        && point.y() >= lowerLeft.y()
        && point.y() <= upperRight.y()
        && z(point) >= z(lowerLeft)
        && z(point) <= z(upperRight);
  }

  /** The component, or null if the point has none of that name. */
  static @Nullable Object component(Point point, String name) {
    String key = name.toLowerCase(Locale.ROOT);
    return switch (key) {
      case "x" -> point.x();
      case "y" -> point.y();
      case "z" -> point.z();
      case "crs" -> point.crs();
      case "srid" -> (long) point.srid();
      default -> point.coordinates().get(key);
    };
  }

  private static double z(Point point) {
    return point.z() == null ? 0 : point.z();
  }

  private static double haversine(double degrees) {
    double sine = StrictMath.sin(StrictMath.toRadians(degrees) / 2);
    return sine * sine;
  }
}

package dev.abreast.model;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A place on the earth (WGS 84), or in a plane or a space.
 *
 * @param x on the earth, the longitude, which is brought within 180 degrees of Greenwich
 * @param y on the earth, the latitude
 * @param z on the earth, the height in metres; null in two dimensions
 */
public record Point(boolean isGeographic, double x, double y, @Nullable Double z)
    implements Comparable<Point> {
  private static final List<String> GEOGRAPHIC_AXES = List.of("longitude", "latitude", "height");
  private static final List<String> CARTESIAN_AXES = List.of("x", "y", "z");

  private static final Comparator<Point> ORDER =
      Comparator.comparingInt(Point::srid)
          .thenComparingDouble(Point::x)
          .thenComparingDouble(Point::y)
          .thenComparingDouble(point -> point.z == null ? 0 : point.z);

  public Point {
    if (!Double.isFinite(x) || !Double.isFinite(y) || (z != null && !Double.isFinite(z))) {
      throw new IllegalArgumentException("a point's coordinates must be finite");
    }
    if (isGeographic && Math.abs(y) > 90) {
      throw new IllegalArgumentException("a latitude is from -90 to 90, not " + y);
    }
    // Adding 0.0 turns -0.0 into 0.0.
    x = (isGeographic && Math.abs(x) > 180 ? Math.IEEEremainder(x, 360) : x) + 0.0;
    y += 0.0;
    z = z == null ? null : Double.valueOf(z + 0.0);
  }

  public static Point geographic(double latitude, double longitude) {
    return new Point(true, longitude, latitude, null);
  }

  public static Point cartesian(double x, double y) {
    return new Point(false, x, y, null);
  }

  /**
   * The point of a map with {@code longitude} and {@code latitude}, or {@code x} and {@code y}. It
   * may have {@code height} or {@code z}, and {@code crs} or {@code srid}.
   *
   * @throws IllegalArgumentException if it has anything else
   */
  public static Point of(Map<?, ?> fields) {
    Map<Object, Object> rest = new HashMap<>(fields);
    Object crs = rest.remove("crs");
    Object srid = rest.remove("srid");
    List<String> axes = rest.containsKey("x") ? CARTESIAN_AXES : GEOGRAPHIC_AXES;
    Object third = rest.remove(rest.containsKey("z") ? "z" : "height");
    if (!(rest.remove(axes.get(0)) instanceof Number x)
        || !(rest.remove(axes.get(1)) instanceof Number y)
        || (third != null && !(third instanceof Number))
        || !rest.isEmpty()) {
      throw new IllegalArgumentException(
          "a point has the numbers latitude and longitude, or x and y, and perhaps height or z");
    }
    Double z = third == null ? null : Double.valueOf(((Number) third).doubleValue());
    boolean isGeographic =
        axes.equals(GEOGRAPHIC_AXES)
            || (crs instanceof String name && name.toLowerCase(Locale.ROOT).startsWith("wgs"))
            || (srid instanceof Number code
                && (code.doubleValue() == 4326 || code.doubleValue() == 4979));
    Point point = new Point(isGeographic, x.doubleValue(), y.doubleValue(), z);
    if ((crs != null && !point.crs().equalsIgnoreCase(crs.toString()))
        || (srid != null && !(srid instanceof Number code && code.doubleValue() == point.srid()))) {
      throw new IllegalArgumentException(
          "these coordinates have the crs " + point.crs() + ", whose srid is " + point.srid());
    }
    return point;
  }

  /** The map that {@link #of} reads. */
  public Map<String, Double> coordinates() {
    List<String> axes = isGeographic ? GEOGRAPHIC_AXES : CARTESIAN_AXES;
    Map<String, Double> coordinates = new LinkedHashMap<>();
    coordinates.put(axes.get(0), x);
    coordinates.put(axes.get(1), y);
    if (z != null) {
      coordinates.put(axes.get(2), z);
    }
    return coordinates;
  }

  /** The name of its coordinate system, as in Neo4j. */
  public String crs() {
    return (isGeographic ? "wgs-84" : "cartesian") + (z == null ? "" : "-3d");
  }

  /** The number of its coordinate system, as in Neo4j. */
  public int srid() {
    if (isGeographic) {
      return z == null ? 4326 : 4979;
    }
    return z == null ? 7203 : 9157;
  }

  @Override
  public int compareTo(Point other) {
    return ORDER.compare(this, other);
  }

  /** The Cypher that makes it, such as {@code point({longitude: 13.4, latitude: 52.5})}. */
  @Override
  public String toString() {
    return "point(" + coordinates().toString().replace("=", ": ") + ")";
  }
}

package dev.abreast.oracle;

import java.util.List;
import java.util.stream.Stream;

/**
 * The little schema that random commits and queries share. It is small so that they collide.
 *
 * <table>
 *   <caption>Properties of vertices and of edges, each of which may be absent</caption>
 *   <tr><td>n<td>an integer from 0 to 4
 *   <tr><td>f<td>a float, among them some whose sum depends on the order of adding
 *   <tr><td>s<td>a string
 *   <tr><td>l<td>a list of integers
 *   <tr><td>m<td>a value of any type
 *   <tr><td>t<td>a time within three seconds of the commit's
 *   <tr><td>d<td>a datetime near the commit's, if the commits have compound values
 *   <tr><td>p<td>a point near the date line, likewise
 * </table>
 */
final class TinySchema {
  static final List<String> LABELS = List.of("A", "B", "C");
  static final List<Object> IDS = List.of(0L, 1L, 2L, "1");
  static final List<String> TYPES = List.of("R", "R", "S");
  static final List<String> PROPERTIES = List.of("n", "n", "n", "f", "s", "l", "m", "t");
  static final int NUMBERS = 5;

  /** St John's once went back across midnight, and Lord Howe changes by half an hour. */
  static final List<String> ZONES =
      List.of(
          "Europe/Berlin", "Europe/Berlin", "America/St_Johns", "Australia/Lord_Howe", "+05:45");

  static final List<String> WITH_COMPOUNDS =
      Stream.concat(PROPERTIES.stream(), Stream.of("d", "p")).toList();

  static final List<String> STRINGS = List.of("a", "ab", "b", "Ba", "", "\uFF5E", "\uD83D\uDE9A");

  static final List<Double> FLOATS =
      List.of(0.1, 0.2, 0.3, 1.0, 2.0, 2.5, -0.0, 1e16, -1e16, 1e-300);

  static final List<Object> MIXED =
      List.of(
          1L,
          1.0,
          1L,
          1.0,
          2L,
          2.0,
          0L,
          0.0,
          -0.0,
          "1",
          "a",
          true,
          false,
          List.of(1L),
          List.of(1.0),
          List.of(),
          Double.NaN,
          Double.POSITIVE_INFINITY,
          Long.MAX_VALUE);

  private TinySchema() {}
}

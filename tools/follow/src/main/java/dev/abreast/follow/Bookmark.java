package dev.abreast.follow;

import dev.abreast.model.Change;
import dev.abreast.model.Guard;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The vertex in which the graph says how far it has followed.
 *
 * @param place its position is below 0 while no copy is whole, and then differs for each attempt
 * @param isEdited whether the user gave the mapping
 * @param facts the lines of the {@link CatalogAssumption}s that the copy relies on
 * @param unreached the lines of those that are {@link Unreached}
 * @param labels those under which a copy, whole or not, may have left vertices
 * @param departures the lines of the {@link Departures} that the place has accounted for
 * @param wholeLsn the position that the next revision must reach, since those before are in doubt
 * @param stop why only a new copy can go on, or null
 * @param rows the {@link RowCounts}, or none if a release before 0.9.1 has moved the bookmark. That
 *     may also have left another follower's rows, cut values or older stand-ins for infinity. While
 *     no copy is whole, it has the {@link Leftovers} of each label
 * @param hasUsersVertices whether the user has said that vertices without a row are their own
 * @param mayTruncate the tables, by their places in the order, of which the user has said that a
 *     truncate may remove all that the graph has at this position
 */
record Bookmark(
    Place place,
    Mapping mapping,
    boolean isEdited,
    List<String> facts,
    List<String> unreached,
    List<String> labels,
    List<String> departures,
    long wholeLsn,
    @Nullable String stop,
    List<Long> rows,
    boolean hasUsersVertices,
    List<Long> mayTruncate) {
  static final String LABEL = "AbreastFollower";
  static final String USERS_VERTICES = "own_vertices";
  static final String MAY_TRUNCATE = "may_truncate";

  static Bookmark of(Map<?, ?> properties) {
    if (properties.get("lsn") instanceof Long lsn
        && properties.get("mapping") instanceof String mapping
        && properties.get("edited") instanceof Boolean isEdited
        && properties.get("facts") instanceof List<?> facts) {
      Mapping parsed = Mapping.parse(mapping);
      List<String> labels =
          properties.get("labels") instanceof List<?> kept ? texts(kept) : parsed.labels();
      return new Bookmark(
          Place.of(lsn, properties.get("proof")),
          parsed,
          isEdited,
          texts(facts),
          properties.get("unreached") instanceof List<?> lines ? texts(lines) : List.of(),
          labels,
          properties.get("departures") instanceof List<?> traces ? texts(traces) : List.of(),
          properties.get("whole") instanceof Long wholeLsn ? wholeLsn : 0,
          properties.get("stop") instanceof String stop ? stop : null,
          numbersAt(lsn, properties.get("rows")),
          properties.get(USERS_VERTICES) instanceof Boolean hasOwn && hasOwn,
          numbersAt(lsn, properties.get(MAY_TRUNCATE)));
    }
    throw new CannotFollow(
        "the follower's " + LABEL + " vertex has been changed; delete it, and run with --recopy");
  }

  /** The property begins with the position for which its other numbers hold. */
  private static List<Long> numbersAt(long lsn, @Nullable Object property) {
    return property instanceof List<?> list && list.indexOf(lsn) == 0
        ? list.stream().skip(1).filter(Long.class::isInstance).map(Long.class::cast).toList()
        : List.of();
  }

  static List<Long> numbersProperty(Place place, List<Long> numbers) {
    return Stream.concat(Stream.of(place.lsn()), numbers.stream()).toList();
  }

  private static List<String> texts(List<?> list) {
    return list.stream().map(String::valueOf).toList();
  }

  /** With those that a copy under way is about to write. */
  List<String> wantedLabels() {
    return Stream.concat(labels.stream(), mapping.labels().stream()).distinct().toList();
  }

  boolean hasCopy() {
    return place.lsn() >= 0;
  }

  /** The counts of an unfinished copy by label, unless its release kept none. */
  Map<String, Long> leftovers() {
    Map<String, Long> counts = new HashMap<>();
    if (!hasCopy() && rows.size() == labels.size()) {
      labels.forEach(label -> counts.put(label, rows.get(counts.size())));
    }
    return counts;
  }

  /** Holds while no further step of its copy has applied. */
  Guard hasSameLeftovers(String name) {
    return new Guard.Exists(
        new VertexId(LABEL, name),
        leftovers().isEmpty() ? Map.of() : Map.of("rows", numbersProperty(place, rows)));
  }

  /** Holds while the bookmark is at {@code place}, or for null while there is none. */
  static Guard isAt(String name, @Nullable Place place) {
    VertexId vertex = new VertexId(LABEL, name);
    return place == null
        ? new Guard.Absent(vertex)
        : new Guard.Exists(vertex, Map.of("lsn", place.lsn()));
  }

  static Change moveTo(String name, Place place) {
    return set(name, place.properties());
  }

  static Change set(String name, Map<String, @Nullable Object> properties) {
    return new Change.Put(new VertexId(LABEL, name), Update.setting(new HashMap<>(properties)));
  }

  static Change stop(String name, CannotFollow stop) {
    String cause = String.valueOf(stop.getMessage());
    return new Change.Put(
        new VertexId(LABEL, name), new Update(Map.of("stop", cause), Map.of(), false, true));
  }

  static Change.Put relyOn(String name, List<String> facts) {
    return new Change.Put(new VertexId(LABEL, name), Update.setting(Map.of("facts", facts)));
  }

  static Change.Put expect(String name, List<String> unreached) {
    return new Change.Put(
        new VertexId(LABEL, name), Update.setting(Map.of("unreached", unreached)));
  }

  static Change accountFor(String name, List<String> departures) {
    return new Change.Put(
        new VertexId(LABEL, name), Update.setting(Map.of("departures", departures)));
  }

  static Change.Put count(String name, Place place, List<Long> rows) {
    return new Change.Put(
        new VertexId(LABEL, name), Update.setting(Map.of("rows", numbersProperty(place, rows))));
  }

  static Change.Put keepWhole(String name, long wholeLsn) {
    return new Change.Put(new VertexId(LABEL, name), Update.setting(Map.of("whole", wholeLsn)));
  }

  Change write(String name) {
    Map<String, @Nullable Object> properties = place.properties();
    properties.putAll(Map.of("mapping", mapping.toJson(), "edited", isEdited, "facts", facts));
    properties.put("labels", hasCopy() ? null : labels);
    properties.put("unreached", unreached.isEmpty() ? null : unreached);
    properties.put("departures", departures.isEmpty() ? null : departures);
    properties.put("whole", wholeLsn == 0 ? null : wholeLsn);
    properties.put("stop", stop);
    properties.put("rows", numbersProperty(place, rows));
    return set(name, properties);
  }
}

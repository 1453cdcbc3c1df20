package dev.abreast.follow;

import dev.abreast.model.Job;
import dev.abreast.model.JobStep;
import dev.abreast.protocol.JobJson;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * How far the graph has followed, as the follower's {@link Job} keeps it. The job's position is the
 * place's, and its state has the rest. While no copy is whole, the job reserves the labels.
 *
 * @param token differs for each attempt at a copy
 * @param place its position is below 0 while no copy is whole
 * @param isEdited whether the user gave the mapping
 * @param facts the lines of the {@link CatalogAssumption}s that the copy relies on
 * @param unreached the lines of those that are {@link Unreached}
 * @param labels those under which a copy, whole or not, may have left vertices
 * @param departures the lines of the {@link Departures} that the place has accounted for
 * @param wholeLsn the position that the next revision must reach, since those before are in doubt
 * @param stop why only a new copy can go on, or null
 * @param rows the {@link RowCounts}, or none if a release before 0.9.1 has moved the bookmark. That
 *     may also have left another follower's rows, cut values or older stand-ins for infinity.
 * @param hasUsersVertices whether the user has said that vertices without a row are their own
 * @param mayTruncate the tables, by their places in the order, of which the user has said that a
 *     truncate may remove all that the graph has at this position
 * @param mayLackNullMarks whether a release before 0.9.2 may have made the copy, and {@link
 *     NullMarks} has yet to look
 * @param hasAddedMarks whether that has begun to write some, so that they prove nothing of the copy
 * @param mayUnlink whether the user has said that no {@link DoubtedEdges} are their own
 */
record Bookmark(
    String token,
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
    List<Long> mayTruncate,
    boolean mayLackNullMarks,
    boolean hasAddedMarks,
    boolean mayUnlink) {
  static final String UNMARKED = "unmarked";
  static final String USERS_VERTICES = "own_vertices";
  static final String MAY_TRUNCATE = "may_truncate";
  static final String ADDED_MARKS = "added_marks";
  static final String MAY_UNLINK = "may_unlink";

  /** The same for a copy that has yet to be followed. */
  Bookmark(
      String token,
      Place place,
      Mapping mapping,
      boolean isEdited,
      List<String> facts,
      List<String> labels,
      List<String> departures,
      List<Long> rows) {
    this(
        token,
        place,
        mapping,
        isEdited,
        facts,
        List.of(),
        labels,
        departures,
        0,
        null,
        rows,
        false,
        List.of(),
        false,
        false,
        false);
  }

  static Bookmark of(Job job) {
    return of(job.token(), job.position(), JobJson.valuesOf(job));
  }

  /** The entries of the state have the names that the properties of a {@link StatusVertex} had. */
  static Bookmark of(String token, long lsn, Map<?, ?> properties) {
    if (properties.get("mapping") instanceof String mapping
        && properties.get("edited") instanceof Boolean isEdited
        && properties.get("facts") instanceof List<?> facts) {
      Mapping parsed = Mapping.parse(mapping);
      List<String> labels =
          properties.get("labels") instanceof List<?> kept ? texts(kept) : parsed.labels();
      return new Bookmark(
          token,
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
          numbersAt(lsn, properties.get(MAY_TRUNCATE)),
          properties.containsKey(UNMARKED),
          properties.containsKey(ADDED_MARKS),
          properties.get(MAY_UNLINK) instanceof Boolean hasNone && hasNone);
    }
    throw new CannotFollow(
        "a follower's record has been changed; delete its "
            + StatusVertex.LABEL
            + " vertex, abandon its job, and run with "
            + OwnData.OPTION);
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

  static String jobOf(String name) {
    return Job.FOLLOWER_PREFIX + name;
  }

  /** Holds while the job is at {@code place} in this attempt's copy. */
  JobStep isAt(String name, Place at) {
    return new JobStep.Check(jobOf(name), token, at.lsn());
  }

  /** Moves the job, and sets these entries of its state. */
  static JobStep move(String name, Place place, Map<String, ? extends @Nullable Object> news) {
    Map<String, @Nullable Object> entries = place.properties();
    entries.putAll(news);
    return new JobStep.Edit(jobOf(name), null, place.lsn(), JobJson.stateOf(entries));
  }

  static JobStep set(String name, String entry, Object value) {
    return new JobStep.Edit(jobOf(name), null, null, JobJson.stateOf(Map.of(entry, value)));
  }

  static JobStep keep(String name, Footprint footprint) {
    return set(name, Footprint.ENTRY, footprint.toJson());
  }

  static JobStep stop(String name, CannotFollow stop) {
    return set(name, "stop", String.valueOf(stop.getMessage()));
  }

  static Map<String, Object> relyOn(List<String> facts) {
    return Map.of("facts", facts);
  }

  static Map<String, Object> expect(List<String> unreached) {
    return Map.of("unreached", unreached);
  }

  static Map<String, Object> accountFor(List<String> departures) {
    return Map.of("departures", departures);
  }

  static Map<String, Object> count(Place place, List<Long> rows) {
    return Map.of("rows", numbersProperty(place, rows));
  }

  static Map<String, Object> keepWhole(long wholeLsn) {
    return Map.of("whole", wholeLsn);
  }

  /** Writes all of it. */
  JobStep put(String name) {
    return put(name, false);
  }

  JobStep put(String name, boolean closesGraph) {
    Map<String, @Nullable Object> entries = place.properties();
    entries.putAll(Map.of("mapping", mapping.toJson(), "edited", isEdited));
    List.of(
            relyOn(facts),
            expect(unreached),
            accountFor(departures),
            count(place, rows),
            keepWhole(wholeLsn))
        .forEach(entries::putAll);
    entries.put("labels", hasCopy() ? null : labels);
    entries.put("stop", stop);
    entries.put(USERS_VERTICES, hasUsersVertices);
    entries.put(MAY_TRUNCATE, numbersProperty(place, mayTruncate));
    entries.put(UNMARKED, mayLackNullMarks ? true : null);
    entries.put(ADDED_MARKS, hasAddedMarks ? true : null);
    entries.put(MAY_UNLINK, mayUnlink ? true : null);
    List<String> reserved = hasCopy() ? List.of() : labels;
    return new JobStep.Put(
        new Job(
            jobOf(name),
            token,
            place.lsn(),
            reserved,
            closesGraph,
            JobJson.wholeStateOf(entries),
            false));
  }
}

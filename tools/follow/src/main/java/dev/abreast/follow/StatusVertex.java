package dev.abreast.follow;

import static java.util.Objects.requireNonNull;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Job;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The vertex that tells queries of a follower's copy. Its {@code lsn} is -1 until the copy is
 * whole, and 0 from then on. A follower's job counts only while this vertex is there, so a graph
 * that has been cleared is not followed on.
 *
 * <p>Releases before 0.10.0 kept the whole {@link Bookmark} in it, with another {@code lsn}. They
 * read every follower's vertex, so it keeps the properties that they need.
 */
record StatusVertex(String name, Map<?, ?> properties) {
  static final String LABEL = "AbreastFollower";

  private static final long WHOLE = 0;

  static VertexId idOf(String name) {
    return new VertexId(LABEL, name);
  }

  static Guard isThere(String name, Place place) {
    return new Guard.Exists(idOf(name), Map.of("lsn", lsnAt(place)));
  }

  static Change put(String name, Bookmark bookmark) {
    Map<String, @Nullable Object> properties =
        Map.of(
            "lsn", lsnAt(bookmark.place()),
            "mapping", bookmark.mapping().toJson(),
            "edited", bookmark.isEdited(),
            "facts", List.of(),
            "stop", "a later release has taken over");
    return new Change.Put(idOf(name), new Update(properties, Map.of(), true, false));
  }

  private static long lsnAt(Place place) {
    return place.lsn() < 0 ? Place.COPYING.lsn() : WHOLE;
  }

  /** Whether it holds the bookmark itself. Only an earlier release writes that, after any job. */
  boolean isBookmark() {
    return properties.get("lsn") instanceof Long lsn && lsn != WHOLE && lsn != Place.COPYING.lsn();
  }

  /** The bookmark that it holds, as a job would keep it. */
  Bookmark bookmark() {
    Map<Object, @Nullable Object> entries = new HashMap<>(properties);
    entries.put(Bookmark.UNMARKED, true);
    long lsn = (Long) requireNonNull(properties.get("lsn"));
    if (lsn >= 0 && properties.get("facts") instanceof List<?> facts && facts.isEmpty()) {
      entries.putIfAbsent(
          "stop", "the graph was too full to keep the cause. Run again with --recopy");
    }
    return Bookmark.of(Job.newToken(), Math.max(lsn, Place.COPYING.lsn()), entries);
  }

  /**
   * The commit that moves that bookmark into a job. An earlier release's later ones are refused.
   */
  Commit adoption() {
    Bookmark bookmark = bookmark();
    Map<String, @Nullable Object> unchanged = new HashMap<>();
    List.of("lsn", "rows", "stop").forEach(key -> unchanged.put(key, properties.get(key)));
    return new Commit(
            List.of(new Guard.Exists(idOf(name), unchanged), new Guard.Absent(HalfLoaded.MARK)),
            List.of(put(name, bookmark)))
        .withJobSteps(List.of(bookmark.put(name)));
  }

  /** Stops a follower whose bookmark it holds. */
  Change stop(CannotFollow stop) {
    return new Change.Put(
        idOf(name),
        new Update(Map.of("stop", String.valueOf(stop.getMessage())), Map.of(), false, true));
  }
}

package dev.abreast.follow;

import dev.abreast.model.Change;
import dev.abreast.model.Guard;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The vertex in which the graph says how far it has followed.
 *
 * @param lsn the end, in PostgreSQL's log, of the last transaction that has applied. It is below 0
 *     while no copy is whole, and then differs for each attempt
 * @param isEdited whether the user gave the mapping
 * @param facts the lines of the {@link CatalogAssumption}s that the copy relies on
 */
record Bookmark(long lsn, Mapping mapping, boolean isEdited, List<String> facts) {
  static final String LABEL = "AbreastFollower";

  static Bookmark of(Map<?, ?> properties) {
    if (properties.get("lsn") instanceof Long lsn
        && properties.get("mapping") instanceof String mapping
        && properties.get("edited") instanceof Boolean isEdited
        && properties.get("facts") instanceof List<?> facts) {
      return new Bookmark(
          lsn, Mapping.parse(mapping), isEdited, facts.stream().map(String::valueOf).toList());
    }
    throw new CannotFollow(
        "the follower's " + LABEL + " vertex has been changed; delete it, and run with --recopy");
  }

  boolean hasCopy() {
    return lsn >= 0;
  }

  /** Holds while the bookmark is at {@code lsn}, or for null while there is none. */
  static Guard isAt(String name, @Nullable Long lsn) {
    VertexId vertex = new VertexId(LABEL, name);
    return lsn == null ? new Guard.Absent(vertex) : new Guard.Exists(vertex, Map.of("lsn", lsn));
  }

  static Change moveTo(String name, long lsn) {
    return new Change.Put(new VertexId(LABEL, name), Update.setting(Map.of("lsn", lsn)));
  }

  static Change relyOn(String name, List<String> facts) {
    return new Change.Put(new VertexId(LABEL, name), Update.setting(Map.of("facts", facts)));
  }

  Change write(String name) {
    return new Change.Put(
        new VertexId(LABEL, name),
        Update.setting(
            Map.of("lsn", lsn, "mapping", mapping.toJson(), "edited", isEdited, "facts", facts)));
  }
}

package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import dev.abreast.model.HalfLoaded;
import dev.abreast.model.Member;
import dev.abreast.model.Update;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the graph {@link HalfLoaded} while a backup or an export is loaded. Each unfinished load is
 * a property of the mark, which goes with the last of them.
 *
 * @param id names the property, and stands for the input
 * @param note its value, which tells a run on other input whether it may take this load's place
 * @param replaced the ids of the loads whose place this one takes
 * @param hasBegun whether the graph may hold a part of the input from an earlier run
 */
record Closure(String id, String note, List<String> replaced, boolean hasBegun) {
  /** For input that leaves the graph open. */
  static final Closure NONE = new Closure("", "", List.of(), false);

  private static final String MARK =
      "MATCH (m:%s {id: '%s'})".formatted(HalfLoaded.MARK.label(), HalfLoaded.MARK.id());

  /** The note of each unfinished load, by its id. */
  static Map<String, String> readAll(Client client) {
    Map<String, String> notes = new HashMap<>();
    if (Loader.firstValue(client, MARK + " RETURN properties(m)", Map.of())
        instanceof Map<?, ?> properties) {
      properties.forEach((name, note) -> notes.put(name.toString(), String.valueOf(note)));
    }
    notes.remove("id");
    return notes;
  }

  /** For work that must apply once. Its bookmark may be loaded without its data, or the reverse. */
  static void requireNone(Client client) {
    if (!readAll(client).isEmpty()) {
      throw new IllegalArgumentException(
          "a backup or an export is only partly loaded. " + advice());
    }
  }

  /** After a load, tells the user if another one keeps the graph closed, and returns whether so. */
  static boolean reportOthers(Client client, Consumer<String> report) {
    boolean isClosed = !readAll(client).isEmpty();
    if (isClosed) {
      report.accept(
          "Consoles and followers still wait, since another backup or export is only partly loaded. "
              + advice());
    }
    return isClosed;
  }

  /**
   * Throws if the graph is closed, and no load is at work that could open it. Other input can't
   * take the place of a load that has stopped, which may have left a vertex without the edge that
   * hides it.
   */
  static void requireNoneAbandoned(Client client) throws IOException, InterruptedException {
    if (Reruns.allStandStill(client, readAll(client).keySet()) && !readAll(client).isEmpty()) {
      throw new IOException(
          "these files are loaded, but the graph stays closed, since the other load has stopped");
    }
  }

  private static String advice() {
    return "Finish that load if you still have its file. Or else check what it has left, which may lack edges, and open the graph as it is with:%n  %s"
        .formatted(Bookmark.commandToDelete(Stream.of(HalfLoaded.MARK.id().toString())));
  }

  Closure withNote(String other) {
    return new Closure(id, other, replaced, hasBegun);
  }

  List<Change> close() {
    return equals(NONE) ? List.of() : List.of(set(note));
  }

  /** For a run that has loaded nothing. */
  List<Change> undo() {
    return hasBegun ? List.of() : open();
  }

  List<Change> open() {
    String deleteIfBare = MARK + " WHERE size(keys(m)) = 1 DETACH DELETE m";
    return equals(NONE)
        ? List.of()
        : List.of(set(null), new Change.Cypher(new Member(deleteIfBare)));
  }

  private Change set(@Nullable String value) {
    Map<String, @Nullable Object> properties = new HashMap<>();
    replaced.forEach(other -> properties.put(other, null));
    properties.put(id, value);
    return new Change.Put(HalfLoaded.MARK, new Update(properties, Map.of(), false, value == null));
  }
}

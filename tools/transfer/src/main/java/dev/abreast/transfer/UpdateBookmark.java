package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The vertex in which a {@link BulkUpdate} keeps its place. Each batch moves it from where that
 * batch begins to where it ends, and applies only if it is there. So no vertex comes twice,
 * whatever became of earlier batches, and however many runs there are at once.
 *
 * @param run tells this update from an earlier one with the same name
 * @param place as {@link UpdatePages} names the last vertex that it has passed. It is empty at
 *     first
 * @param passed how many vertices it has passed
 * @param matched for how many of those the statement has run
 */
record UpdateBookmark(
    String name, String run, List<?> place, long passed, long matched, boolean isFinished) {
  static final String LABEL = "_Update";
  private static final long FORMAT = 1;

  static UpdateBookmark start(String name) {
    return new UpdateBookmark(name, UUID.randomUUID().toString(), List.of(), 0, 0, false);
  }

  static @Nullable UpdateBookmark read(Client client, String name) {
    String query =
        "MATCH (b:"
            + LABEL
            + " {id: $name}) RETURN b.format, b.run, b.place, b.passed, b.matched, b.finished";
    List<List<@Nullable Object>> rows = Loader.rows(client, query, Map.of("name", name));
    if (rows.isEmpty()) {
      return null;
    }
    List<@Nullable Object> row = rows.getFirst();
    if (row.get(0) instanceof Long format
        && format == FORMAT
        && row.get(1) instanceof String run
        && row.get(2) instanceof List<?> place
        && row.get(3) instanceof Long passed
        && row.get(4) instanceof Long matched
        && row.get(5) instanceof Boolean isFinished) {
      return new UpdateBookmark(name, run, place, passed, matched, isFinished);
    }
    throw new IllegalArgumentException(
        new VertexId(LABEL, name) + " was edited, or written by a later release; use that release");
  }

  UpdateBookmark after(List<?> nextPlace, int morePassed, int moreMatched) {
    return new UpdateBookmark(
        name, run, nextPlace, passed + morePassed, matched + moreMatched, false);
  }

  UpdateBookmark finished() {
    return new UpdateBookmark(name, run, place, passed, matched, true);
  }

  Commit create() {
    return new Commit(List.of(new Guard.Absent(vertex())), List.of(put()));
  }

  Commit moveTo(UpdateBookmark next, List<Change> batch) {
    List<Change> changes = new ArrayList<>(batch);
    changes.add(next.put());
    return new Commit(List.of(isCurrent()), changes);
  }

  Commit delete() {
    return new Commit(List.of(isCurrent()), List.of(new Change.Delete(vertex())));
  }

  private Guard isCurrent() {
    return new Guard.Exists(vertex(), Map.of("run", run, "place", place, "finished", isFinished));
  }

  private Change put() {
    Map<String, @Nullable Object> properties =
        Map.of(
            "format",
            FORMAT,
            "run",
            run,
            "place",
            place,
            "passed",
            passed,
            "matched",
            matched,
            "finished",
            isFinished);
    return new Change.Put(vertex(), Update.setting(properties));
  }

  private VertexId vertex() {
    return new VertexId(LABEL, name);
  }
}

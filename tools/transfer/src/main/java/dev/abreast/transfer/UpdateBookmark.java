package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.cypher.bulk.BulkPlan;
import dev.abreast.cypher.bulk.BulkStatement;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Guard;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 * @param leader whose place that is. It is null at first, and in the first format
 * @param passed how many vertices it has passed
 * @param matched for how many of those the statement has run
 */
record UpdateBookmark(
    String name,
    String run,
    List<?> place,
    @Nullable Leader leader,
    long passed,
    long matched,
    State state) {
  static final String LABEL = BulkStatement.BOOKMARK_LABEL;

  /** Release 0.9.0 wrote the first, which has no leader. */
  private static final long FORMAT = 2;

  enum State {
    /** The graph doesn't have it yet. Its first move creates it. */
    UNSTORED,
    RUNNING,
    FINISHED
  }

  /**
   * The vertex that leads a statement.
   *
   * @param label empty if it goes through all first labels
   * @param isOnlyOfItsLabel whether the label alone tells it from the statement's other vertices
   */
  record Leader(String name, String label, boolean isOnlyOfItsLabel) {
    static Leader of(BulkPlan plan) {
      return new Leader(
          plan.leaderName(), Objects.requireNonNullElse(plan.label(), ""), plan.isOnlyOfItsLabel());
    }

    private static @Nullable Leader from(@Nullable Object stored) {
      return stored instanceof List<?> parts
              && parts.size() == 3
              && parts.get(0) instanceof String name
              && parts.get(1) instanceof String label
          ? new Leader(name, label, "only".equals(parts.get(2)))
          : null;
    }

    private List<String> stored() {
      return List.of(name, label, isOnlyOfItsLabel ? "only" : "one of several");
    }

    /** Whether it is the same vertex, in a statement that may have been corrected. */
    boolean isSameAs(Leader other) {
      return label.equals(other.label)
          && (name.equals(other.name) || (isOnlyOfItsLabel && other.isOnlyOfItsLabel));
    }

    @Override
    public String toString() {
      return TextFile.shown("(" + name + (label.isEmpty() ? "" : ":" + label) + ")");
    }
  }

  static UpdateBookmark start(String name) {
    return new UpdateBookmark(
        name, UUID.randomUUID().toString(), List.of(), null, 0, 0, State.UNSTORED);
  }

  static @Nullable UpdateBookmark read(Client client, String name) {
    String query =
        "MATCH (b:"
            + LABEL
            + " {id: $name}) RETURN b.format, b.run, b.place, b.passed, b.matched, b.finished, b.leader";
    List<List<@Nullable Object>> rows = Loader.rows(client, query, Map.of("name", name));
    if (rows.isEmpty()) {
      return null;
    }
    List<@Nullable Object> row = rows.getFirst();
    Leader leader = Leader.from(row.get(6));
    if (row.get(0) instanceof Long format
        && (format == 1 || format == FORMAT)
        && row.get(1) instanceof String run
        && row.get(2) instanceof List<?> place
        && row.get(3) instanceof Long passed
        && row.get(4) instanceof Long matched
        && row.get(5) instanceof Boolean isFinished
        && Objects.equals(row.get(6), leader == null ? null : leader.stored())) {
      State state = isFinished ? State.FINISHED : State.RUNNING;
      return new UpdateBookmark(name, run, place, leader, passed, matched, state);
    }
    throw new IllegalArgumentException(
        new VertexId(LABEL, name) + " was edited, or written by a later release; use that release");
  }

  boolean isStored() {
    return state != State.UNSTORED;
  }

  boolean isFinished() {
    return state == State.FINISHED;
  }

  UpdateBookmark movedTo(BulkPlan plan, List<?> nextPlace, long nowPassed, long nowMatched) {
    return new UpdateBookmark(
        name, run, nextPlace, Leader.of(plan), nowPassed, nowMatched, State.RUNNING);
  }

  UpdateBookmark finished() {
    return new UpdateBookmark(name, run, place, leader, passed, matched, State.FINISHED);
  }

  Commit create() {
    return moveTo(this, List.of());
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
    return isStored() ? new Guard.Exists(vertex(), position()) : new Guard.Absent(vertex());
  }

  /** The properties that tell where it is. */
  private Map<String, @Nullable Object> position() {
    Map<String, @Nullable Object> properties =
        new HashMap<>(Map.of("run", run, "place", place, "finished", isFinished()));
    properties.put("leader", leader == null ? null : leader.stored());
    return properties;
  }

  private Change put() {
    Map<String, @Nullable Object> properties = position();
    properties.putAll(Map.of("format", FORMAT, "passed", passed, "matched", matched));
    return new Change.Put(vertex(), Update.setting(properties));
  }

  private VertexId vertex() {
    return new VertexId(LABEL, name);
  }
}

package dev.abreast.transfer;

import dev.abreast.cypher.bulk.BulkPlan;
import dev.abreast.cypher.bulk.BulkStatement;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How far a {@link BulkUpdate} has come, as its {@link UpdateJob} keeps it.
 *
 * @param batches the job's position
 * @param place as {@link UpdatePages} names the last vertex that it has passed. It is empty at
 *     first
 * @param leader whose place that is. It is null at first, and in the first format
 * @param passed how many vertices it has passed
 * @param matched for how many of those the statement has run
 */
record UpdateBookmark(
    String name,
    long batches,
    List<?> place,
    @Nullable Leader leader,
    long passed,
    long matched,
    boolean isFinished) {
  /** Releases before 0.12.0 kept it in a vertex with this label, under the same names. */
  static final String LABEL = BulkStatement.BOOKMARK_LABEL;

  /** Release 0.9.0 wrote the first, which has no leader. */
  private static final long FORMAT = 2;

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
    return new UpdateBookmark(name, 0, List.of(), null, 0, 0, false);
  }

  /** Reads back its {@link #entries}. */
  static UpdateBookmark of(String name, long batches, Map<?, ?> entries) {
    Leader leader = Leader.from(entries.get("leader"));
    if (entries.get("format") instanceof Long format
        && (format == 1 || format == FORMAT)
        && entries.get("place") instanceof List<?> place
        && entries.get("passed") instanceof Long passed
        && entries.get("matched") instanceof Long matched
        && entries.get("finished") instanceof Boolean isFinished
        && Objects.equals(entries.get("leader"), leader == null ? null : leader.stored())) {
      return new UpdateBookmark(name, batches, place, leader, passed, matched, isFinished);
    }
    throw new IllegalArgumentException(
        "the record of the update %s was edited, or written by another program or a later release; use that release, or another --name"
            .formatted(TextFile.shown(name)));
  }

  UpdateBookmark movedTo(BulkPlan plan, List<?> nextPlace, long nowPassed, long nowMatched) {
    return new UpdateBookmark(
        name, batches + 1, nextPlace, Leader.of(plan), nowPassed, nowMatched, false);
  }

  UpdateBookmark finished() {
    return new UpdateBookmark(name, batches + 1, place, leader, passed, matched, true);
  }

  Map<String, @Nullable Object> entries() {
    Map<String, @Nullable Object> entries =
        new HashMap<>(Map.of("format", FORMAT, "place", place, "finished", isFinished));
    entries.putAll(Map.of("passed", passed, "matched", matched));
    entries.put("leader", leader == null ? null : leader.stored());
    return entries;
  }
}

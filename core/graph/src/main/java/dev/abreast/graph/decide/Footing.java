package dev.abreast.graph.decide;

import dev.abreast.graph.Standing;
import dev.abreast.graph.apply.QueryIndexes;
import dev.abreast.graph.store.StoreSnapshot;
import java.util.OptionalLong;

/**
 * What a commit is decided on.
 *
 * @param revision the one that the data are at
 * @param revisionMillis that revision's time, or less if it is not known
 * @param trail for data that hold commits which have yet to apply, the trail that those leave
 * @param heapBytes the smallest voter's heap
 */
record Footing(
    Source data, long revision, long revisionMillis, OptionalLong trail, long heapBytes) {
  /** The data that the log has led to. */
  static Footing on(Standing standing, QueryIndexes indexes) {
    StoreSnapshot snapshot = standing.snapshot();
    return new Footing(
        new SnapshotSource(snapshot, indexes),
        snapshot.revision(),
        snapshot.timeMillis(),
        OptionalLong.empty(),
        standing.heapBytes());
  }
}

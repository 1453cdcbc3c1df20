package dev.abreast.graph.decide;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Standing;
import dev.abreast.graph.apply.QueryIndexes;
import dev.abreast.graph.apply.QueryShare;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.transaction.Budget;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * What a commit is decided on.
 *
 * @param revision the one that the data are at
 * @param revisionMillis that revision's time, or less if it is not known
 * @param trail for data that hold commits which have yet to apply, the trail that those leave
 * @param heapBytes the smallest voter's heap
 */
record Footing(
    Source data,
    long revision,
    long revisionMillis,
    OptionalLong trail,
    long heapBytes,
    FeatureLevel level) {
  /** The data that the log has led to. */
  static Footing on(Standing standing, QueryIndexes indexes) {
    StoreSnapshot snapshot = standing.snapshot();
    return new Footing(
        new SnapshotSource(snapshot, indexes),
        snapshot.revision(),
        snapshot.timeMillis(),
        OptionalLong.empty(),
        standing.heapBytes(),
        standing.level());
  }

  /** The same after the changes of a {@link Slice}, or null if they are unknown or don't fit. */
  @Nullable Footing after(@Nullable List<Change> changes, long laterTrail) {
    if (changes == null) {
      return null;
    }
    Layer layer = new Layer(data);
    layer.chargeTo(new Budget(QueryShare.FREE_STEPS));
    try {
      changes.forEach(layer::applyUnchecked);
    } catch (Budget.Exhausted | AbreastException | Refusal _) {
      return null;
    }
    // Other changes come between them, so the data are those of no revision.
    return new Footing(
        layer, Long.MIN_VALUE, Long.MIN_VALUE, OptionalLong.of(laterTrail), heapBytes, level);
  }
}

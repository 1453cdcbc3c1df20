package dev.abreast.graph.decide;

import dev.abreast.graph.Standing;
import dev.abreast.graph.apply.QueryIndexes;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.transaction.Budget;
import java.util.List;
import java.util.OptionalLong;

/**
 * All the data as they will be if each pending commit fares as the leader expects. It serves where
 * a {@link Slice} would be long, or where the keys that a run will read can't be foreseen. One
 * thread uses it at a time.
 */
final class Overlay {
  /** For the unlinks of one plain commit. With more, it is waited for. */
  private static final int MOST_STEPS = 4000;

  private final Standing standing;
  private final Layer layer;
  private int count;

  Overlay(Standing standing, QueryIndexes indexes) {
    this.standing = standing;
    layer = new Layer(new SnapshotSource(standing.snapshot(), indexes));
  }

  /** How many commits it has taken in. */
  int count() {
    return count;
  }

  boolean isReadable() {
    return standing.snapshot().isReadable();
  }

  Footing footing(long trail) {
    StoreSnapshot snapshot = standing.snapshot();
    long revisionMillis = count == 0 ? snapshot.timeMillis() : Long.MIN_VALUE;
    return new Footing(
        layer,
        snapshot.revision() + count,
        revisionMillis,
        OptionalLong.of(trail),
        standing.heapBytes(),
        standing.level());
  }

  /**
   * Takes in a commit that applies, or returns false if it can't. Then it must not be used again.
   */
  boolean add(List<Change> changes) {
    try {
      layer.chargeTo(new Budget(MOST_STEPS));
      changes.forEach(layer::applyUnchecked);
      count++;
      return true;
    } catch (Budget.Exhausted | AbreastException | Refusal _) {
      return false;
    }
  }
}

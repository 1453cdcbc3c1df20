package dev.abreast.graph.decide;

import dev.abreast.graph.apply.CommitParts;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Guard;
import dev.abreast.model.Stage;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a commit in the leader's sequence does to the data, if the log applies it.
 *
 * @param changes null if they are too many to follow, or are not all in this commit
 * @param writes the keys of those changes
 * @param writeEnds where the keys of each change end
 * @param guards those that the log checks
 * @param isChecked whether the changes were made on the data that they will meet
 * @param isRefused whether its decision is a refusal
 */
record Content(
    @Nullable List<Change> changes,
    LongArrayList writes,
    IntList writeEnds,
    List<Guard> guards,
    long deadlineMillis,
    boolean isChecked,
    boolean isRefused) {
  /** Going through a longer commit would take longer than waiting for it. */
  private static final int MOST_BYTES = Scale.of(64 << 10, 400);

  private static final LongArrayList NO_KEYS = new LongArrayList(0);

  static final Content REFUSED =
      new Content(List.of(), NO_KEYS, IntList.of(), List.of(), 0, true, true);
  static final Content OPAQUE =
      new Content(null, NO_KEYS, IntList.of(), List.of(), 0, false, false);

  static boolean isTooLong(byte[] logged) {
    return logged.length > MOST_BYTES;
  }

  /** That of a plain commit, or of a decided one that is not refused. */
  static Content of(byte[] logged, CommitParts parts) {
    if (isTooLong(logged) || parts.open(logged).awaitsLevel()) {
      return OPAQUE;
    }
    Stage stage = parts.stage();
    if (stage != null && stage.isLast()) {
      return OPAQUE;
    }
    List<Change> changes = stage == null ? parts.changes() : List.of();
    Footprint writes = new Footprint();
    changes.forEach(change -> writes.write(change, true));
    if (writes.isFull()) {
      return OPAQUE;
    }
    return new Content(
        changes,
        writes.keys,
        writes.writeEnds,
        parts.plainGuards(),
        parts.deadlineMillis(),
        false,
        false);
  }
}

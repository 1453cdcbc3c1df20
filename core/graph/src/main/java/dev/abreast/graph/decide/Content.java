package dev.abreast.graph.decide;

import static java.util.Objects.requireNonNullElse;

import dev.abreast.graph.apply.CommitParts;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Guard;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.transaction.HeapBytes;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import java.util.Map;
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
 * @param heapBytes about what it takes beyond the length of its commit
 */
record Content(
    @Nullable List<Change> changes,
    LongArrayList writes,
    IntList writeEnds,
    List<Guard> guards,
    long deadlineMillis,
    boolean isChecked,
    boolean isRefused,
    long heapBytes) {
  /** Going through a longer commit would take longer than waiting for it. */
  private static final int MOST_BYTES = Scale.of(64 << 10, 400);

  /** About what a change or a guard takes with its ids and keys, besides its properties. */
  private static final int PART_BYTES = 256;

  private static final LongArrayList NO_KEYS = new LongArrayList(0);

  static final Content REFUSED =
      new Content(List.of(), NO_KEYS, IntList.of(), List.of(), 0, true, true);
  static final Content OPAQUE =
      new Content(null, NO_KEYS, IntList.of(), List.of(), 0, false, false);

  /** It weighs the changes now, while they are in this core's cache. */
  Content(
      @Nullable List<Change> changes,
      LongArrayList writes,
      IntList writeEnds,
      List<Guard> guards,
      long deadlineMillis,
      boolean isChecked,
      boolean isRefused) {
    this(
        changes,
        writes,
        writeEnds,
        guards,
        deadlineMillis,
        isChecked,
        isRefused,
        bytesOf(changes, guards));
  }

  static boolean isTooLong(byte[] logged) {
    return logged.length > MOST_BYTES;
  }

  private static long bytesOf(@Nullable List<Change> changes, List<Guard> guards) {
    long bytes = 0;
    for (Change change : requireNonNullElse(changes, List.<Change>of())) {
      bytes += PART_BYTES;
      Update update = Draft.updateOf(change);
      bytes += bytesOf(update.set()) + bytesOf(update.add()) + bytesOf(update.labels());
    }
    for (Guard guard : guards) {
      bytes += PART_BYTES + (guard instanceof Guard.Exists exists ? bytesOf(exists.with()) : 0);
    }
    return bytes;
  }

  private static long bytesOf(Map<String, ?> properties) {
    return properties.isEmpty() ? 0 : HeapBytes.deep(properties);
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

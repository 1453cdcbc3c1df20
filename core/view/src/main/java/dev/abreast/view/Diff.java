package dev.abreast.view;

import it.unimi.dsi.fastutil.ints.IntList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The change from one list of rows to another. It is empty exactly if the lists are the same.
 *
 * @param removed ascending positions in the old rows
 * @param addedAt ascending positions in the new rows
 * @param added the row at each of {@code addedAt}
 */
public record Diff(IntList removed, IntList addedAt, List<List<@Nullable Object>> added) {
  public boolean isEmpty() {
    return removed.isEmpty() && addedAt.isEmpty();
  }
}

package dev.abreast.view;

import dev.abreast.view.eval.ValueHash;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The change from one list of rows to another. It is empty exactly if the lists are the same.
 *
 * @param removed ascending positions in the old rows
 * @param addedAt ascending positions in the new rows
 * @param added the row at each of {@code addedAt}
 */
public record Diff(IntList removed, IntList addedAt, List<List<@Nullable Object>> added) {
  /** For rows whose order is not known. It keeps each that it meets in turn in both lists. */
  static Diff between(List<List<@Nullable Object>> old, List<List<@Nullable Object>> now) {
    var diff = new Diff(new IntArrayList(), new IntArrayList(), new ArrayList<>());
    Map<List<@Nullable Object>, Integer> leftInOld = counts(old);
    Map<List<@Nullable Object>, Integer> leftInNew = counts(now);
    for (int i = 0, j = 0; i < old.size() || j < now.size(); ) {
      boolean stays = i < old.size() && j < now.size() && old.get(i).equals(now.get(j));
      boolean comes =
          !stays
              && j < now.size()
              && (i == old.size()
                  || leftInOld.getOrDefault(now.get(j), 0) == 0
                  || (leftInNew.getOrDefault(old.get(i), 0) > 0
                      && j + 1 < now.size()
                      && old.get(i).equals(now.get(j + 1))));
      if (comes) {
        diff.addedAt.add(j);
        diff.added.add(now.get(j));
      } else if (!stays) {
        diff.removed.add(i);
      }
      if (!comes) {
        leftInOld.merge(old.get(i++), -1, Integer::sum);
      }
      if (stays || comes) {
        leftInNew.merge(now.get(j++), -1, Integer::sum);
      }
    }
    return diff;
  }

  private static Map<List<@Nullable Object>, Integer> counts(List<List<@Nullable Object>> rows) {
    Map<List<@Nullable Object>, Integer> counts = ValueHash.newMap();
    rows.forEach(row -> counts.merge(row, 1, Integer::sum));
    return counts;
  }

  public boolean isEmpty() {
    return removed.isEmpty() && addedAt.isEmpty();
  }
}

package dev.abreast.protocol;

import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** How a delta changes one member. */
public sealed interface MemberUpdate {
  /**
   * The member after this update. Rows that stay are the same objects as before.
   *
   * @param before the member at the delta's base, or null if it is new
   * @throws ProtocolViolation if the update does not fit {@code before}
   */
  MemberResult applyTo(@Nullable MemberResult before);

  /** Replaces the member. */
  record Whole(MemberResult result) implements MemberUpdate {
    @Override
    public MemberResult applyTo(@Nullable MemberResult before) {
      return result;
    }
  }

  /** A row, and its position among the new rows. */
  record Insert(int position, List<@Nullable Object> row) {}

  /**
   * Removes and adds rows.
   *
   * @param remove ascending positions in the old rows
   * @param add ascending by position
   * @param count the number of rows afterwards
   */
  record Edit(List<Integer> remove, List<Insert> add, int count) implements MemberUpdate {
    @Override
    public Rows applyTo(@Nullable MemberResult before) {
      if (!(before instanceof Rows held)) {
        throw new ProtocolViolation("a delta edits a member that has no rows");
      }
      var old = held.rows();
      var rows = new ArrayList<List<@Nullable Object>>(old.size() + add.size());
      splice(old.size(), (from, to) -> rows.addAll(old.subList(from, to)), rows::add);
      return new Rows(held.columns(), Collections.unmodifiableList(rows));
    }

    /**
     * Goes through the new rows in order, as runs of old rows that stay and rows that come.
     *
     * @throws ProtocolViolation if the edit does not fit that many old rows
     */
    public void splice(int oldCount, Run keep, Consumer<List<@Nullable Object>> insert) {
      if (count < 0 || oldCount - remove.size() + add.size() != count) {
        throw new ProtocolViolation(
            "%d rows, less %d, plus %d, are not %d"
                .formatted(oldCount, remove.size(), add.size(), count));
      }
      int from = 0;
      int removed = 0;
      int added = 0;
      while (from < oldCount || added < add.size()) {
        int position = from - removed + added;
        int toRemove = (removed < remove.size() ? remove.get(removed) : oldCount) - from;
        int toAdd = (added < add.size() ? add.get(added).position() : count) - position;
        int kept = Math.min(Math.min(toRemove, toAdd), oldCount - from);
        if (kept > 0) {
          keep.accept(from, from + kept);
          from += kept;
        } else if (toAdd == 0 && added < add.size()) {
          insert.accept(add.get(added++).row());
        } else if (toRemove == 0 && removed < remove.size() && from < oldCount) {
          removed++;
          from++;
        } else {
          break;
        }
      }
      if (removed < remove.size() || added < add.size() || from < oldCount) {
        throw new ProtocolViolation("a delta's positions do not ascend within the rows");
      }
    }
  }

  /** Takes the old rows from one position up to another. */
  interface Run {
    void accept(int from, int to);
  }
}

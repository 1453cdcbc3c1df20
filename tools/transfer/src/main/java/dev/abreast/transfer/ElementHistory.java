package dev.abreast.transfer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What bad commits wrote to one vertex or edge, and what has become of those writes. It grows with
 * the bad commits and the cells, and not with the later commits.
 */
final class ElementHistory {
  private static final class Write {
    final long revision;
    final Edit edit;

    /** For each cell, the first other commit that changed it before the next bad one. */
    Map<Cell, Long> overwrittenAt = Map.of();

    /** For each cell, the commit of an earlier undo that has taken it back. */
    Map<Cell, Long> takenBackAt = Map.of();

    Write(long revision, Edit edit) {
      this.revision = revision;
      this.edit = edit;
    }

    List<Cell> standingCells() {
      return edit.cells().stream().filter(cell -> !takenBackAt.containsKey(cell)).toList();
    }
  }

  /**
   * What the writes of a range come to.
   *
   * @param before each cell that they changed, as the first of them found it
   * @param after the same cells, as the last of them left it
   * @param overwritten those of the cells that another commit has changed since
   * @param touched all cells that another commit has changed since the first write
   * @param wasWiped whether they deleted it after they had created it and another had changed it.
   *     The cells are then those of the deletion
   * @param revisions of the writes, in order, also of those that have been taken back
   */
  record NetChange(
      Map<Cell, @Nullable Object> before,
      Map<Cell, @Nullable Object> after,
      Set<Cell> overwritten,
      Set<Cell> touched,
      boolean wasWiped,
      List<Long> revisions) {
    boolean creates() {
      return Boolean.FALSE.equals(before.get(Cell.EXISTENCE));
    }

    boolean deletes() {
      return Boolean.FALSE.equals(after.get(Cell.EXISTENCE));
    }
  }

  private final List<Write> writes = new ArrayList<>(1);

  void addBad(long revision, Edit edit) {
    writes.add(new Write(revision, edit));
  }

  void addGood(long revision, Cell cell) {
    Write last = writes.getLast();
    if (!last.overwrittenAt.containsKey(cell)) {
      last.overwrittenAt = with(last.overwrittenAt, cell, revision);
    }
  }

  /** Notes that an earlier undo of a range has given a cell this value. */
  void addUndo(long revision, RevisionRange range, Cell cell, @Nullable Object value) {
    boolean isKnown = false;
    boolean isTakingBack = false;
    boolean removes = cell.equals(Cell.EXISTENCE) && Boolean.FALSE.equals(value);
    for (Write write : writes) {
      // An undo may have chosen only some commits of its range. It went back as far as this value.
      List<Cell> standing = range.contains(write.revision) ? write.standingCells() : List.of();
      isTakingBack |=
          standing.contains(cell) && Objects.equals(value, cell.valueIn(write.edit.before()));
      for (Cell written : standing) {
        if (isTakingBack && (removes || written.equals(cell))) {
          write.takenBackAt = with(write.takenBackAt, written, revision);
        }
      }
      isKnown |= forget(write.overwrittenAt, cell, range);
      isKnown |= forget(write.takenBackAt, cell, range);
    }
    if (!isKnown && !isTakingBack) {
      addGood(revision, cell);
    }
  }

  /** It leaves out the writes that have been taken back, and cells that end as they began. */
  NetChange netChangeOf(RevisionRange range) {
    var net =
        new NetChange(
            new LinkedHashMap<>(),
            new HashMap<>(),
            new HashSet<>(),
            new HashSet<>(),
            false,
            new ArrayList<>(1));
    Set<Cell> interleaved = new HashSet<>();
    boolean wasWiped = false;
    for (Write write : writes) {
      List<Cell> cells = range.contains(write.revision) ? write.standingCells() : List.of();
      boolean wipes =
          cells.contains(Cell.EXISTENCE)
              && write.edit.deletes()
              && net.creates()
              && !net.touched.isEmpty();
      wasWiped |= wipes;
      if (wipes || (!cells.isEmpty() && net.creates() && net.deletes())) {
        // The earlier writes have left nothing that this one could be netted with.
        List.of(net.before.keySet(), net.after.keySet(), net.overwritten, net.touched, interleaved)
            .forEach(Set::clear);
      }
      for (Cell cell : cells) {
        if (!net.before.containsKey(cell)) {
          net.before.put(cell, cell.valueIn(write.edit.before()));
        } else if (net.overwritten.contains(cell)) {
          interleaved.add(cell);
        }
        net.after.put(cell, cell.valueIn(write.edit.after()));
      }
      if (range.contains(write.revision)) {
        net.revisions.add(write.revision);
      }
      if (!net.before.isEmpty()) {
        net.touched.addAll(write.overwrittenAt.keySet());
        write.overwrittenAt.keySet().stream()
            .filter(net.before::containsKey)
            .forEach(net.overwritten::add);
      }
    }
    boolean leavesNothing = net.creates() && net.deletes();
    net.before
        .keySet()
        .removeIf(cell ->
            leavesNothing
                || (!interleaved.contains(cell)
                    && Objects.equals(net.before.get(cell), net.after.get(cell))));
    net.after.keySet().retainAll(net.before.keySet());
    net.overwritten.retainAll(net.before.keySet());
    return new NetChange(
        net.before, net.after, net.overwritten, net.touched, wasWiped, net.revisions);
  }

  /** 1 if the writes of a range created it, -1 if they deleted it, or 0. Undos don't count. */
  int countChangeOf(RevisionRange range) {
    return Integer.signum(
        writes.stream()
            .filter(write -> range.contains(write.revision))
            .mapToInt(write -> write.edit.creates() ? 1 : write.edit.deletes() ? -1 : 0)
            .sum());
  }

  /** Most writes never need a map of their own. */
  private static Map<Cell, Long> with(Map<Cell, Long> revisions, Cell cell, long revision) {
    Map<Cell, Long> own = revisions.isEmpty() ? new HashMap<>() : revisions;
    own.put(cell, revision);
    return own;
  }

  private static boolean forget(Map<Cell, Long> revisions, Cell cell, RevisionRange range) {
    Long revision = revisions.get(cell);
    return revision != null && range.contains(revision) && revisions.remove(cell, revision);
  }
}

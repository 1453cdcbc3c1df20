package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.ElementHistory.NetChange;
import dev.abreast.transfer.Elements.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * How one vertex or edge is taken back. A state is null where the element is absent.
 *
 * @param conflicts why it must stay as it is, if it must
 */
record Reversal(
    Object element,
    @Nullable State now,
    @Nullable State target,
    Change change,
    List<String> conflicts) {

  /** Null if nothing is left to take back. */
  static @Nullable Reversal of(Object element, NetChange net, @Nullable State now) {
    if (net.before().isEmpty()) {
      return null;
    } else if (net.creates()) {
      return now == null ? null : removal(element, net, now);
    }
    State target = Cell.overlay(net.deletes() ? null : now, net.before());
    var reversal = new Reversal(element, now, target, writing(element, net), new ArrayList<>(0));
    if (net.wasWiped()) {
      reversal.addConflict("was changed by another commit before it was deleted");
    } else if (net.deletes() && (now != null || net.touched().contains(Cell.EXISTENCE))) {
      // An edge has no identity beyond its ends and its key, but an id may be a newcomer's.
      if (element instanceof EdgeId && target.equals(now)) {
        return null;
      }
      reversal.addConflict("was created again since");
    } else if (!net.deletes() && (now == null || net.touched().contains(Cell.EXISTENCE))) {
      reversal.addConflict("was deleted since");
    } else {
      net.after()
          .forEach((cell, left) -> {
            // A label that is as it was is right, whoever put it back. A number may be a new sum.
            if (cell.kind() == Cell.Kind.PROPERTY
                && (net.overwritten().contains(cell) || !Objects.equals(left, cell.valueIn(now)))) {
              reversal.addConflict("has had its " + cell.name() + " changed since");
            }
          });
    }
    return reversal.conflicts.isEmpty() && target.equals(now) ? null : reversal;
  }

  private static Reversal removal(Object element, NetChange net, State now) {
    Change change =
        element instanceof EdgeId(var from, var type, var to, var key)
            ? new Change.Unlink(new EdgePattern(from, type, to, key))
            : new Change.Delete((VertexId) element);
    var reversal = new Reversal(element, now, null, change, new ArrayList<>(0));
    if (!net.touched().isEmpty() || !now.equals(Cell.overlay(null, net.after()))) {
      reversal.addConflict("was changed since");
    }
    return reversal;
  }

  private static Change writing(Object element, NetChange net) {
    Map<String, @Nullable Object> set = new TreeMap<>();
    Map<String, Boolean> labels = new TreeMap<>();
    net.before()
        .forEach((cell, value) -> {
          if (cell.kind() == Cell.Kind.PROPERTY) {
            set.put(cell.name(), value);
          } else if (cell.kind() == Cell.Kind.LABEL) {
            labels.put(cell.name(), Boolean.TRUE.equals(value));
          }
        });
    Update update = new Update(set, Map.of(), false, false, labels);
    return element instanceof EdgeId edge
        ? new Change.Link(edge, update)
        : new Change.Put((VertexId) element, update);
  }

  void addConflict(String what) {
    conflicts.add(DiffSummary.nameOf(element) + " " + what);
  }

  boolean restores() {
    return now == null;
  }

  boolean removes() {
    return target == null;
  }
}

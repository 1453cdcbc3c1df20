package dev.abreast.view.rowview;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Lists;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.ValueHash;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the vertices that have a label, and one id or any of a list. */
final class SeekStep extends Step {
  private final LabelTest label;
  private final Term id;
  private final boolean isList;
  private final int slot;
  private final Site ids;
  private final Site vertices;

  /** The slot that keeps what it has found, if that is the same for all rows. */
  private final int memo;

  SeekStep(LabelTest label, Term id, boolean isList, int slot, Site ids, Site vertices, int memo) {
    this.label = label;
    this.id = id;
    this.isList = isList;
    this.slot = slot;
    this.ids = ids;
    this.vertices = vertices;
    this.memo = memo;
  }

  @Override
  boolean run(RowFrame frame) {
    List<?> found = memo == Steps.UNUSED ? null : (List<?>) frame.slots[memo];
    if (found == null) {
      found = find(frame);
      if (memo != Steps.UNUSED) {
        frame.slots[memo] = found;
      }
    }
    for (int i = 0; i < found.size(); i++) {
      frame.charge(1);
      frame.slots[slot] = found.get(i);
      if (!emit(frame)) {
        return false;
      }
    }
    return true;
  }

  private List<FoundVertex> find(RowFrame frame) {
    List<FoundVertex> found = new ArrayList<>(1);
    Object wanted = frame.chargeFor(id.eval(frame));
    if (!isList) {
      find(frame, Equality.groupKey(wanted), found);
      return found;
    }
    List<?> list = Lists.orNull(wanted);
    if (list != null) {
      frame.charge(list.size());
      Set<@Nullable Object> distinct = ValueHash.newSet();
      list.forEach(each -> distinct.add(Equality.groupKey(each)));
      distinct.forEach(each -> find(frame, each, found));
    }
    return found;
  }

  private void find(RowFrame frame, @Nullable Object wanted, List<FoundVertex> found) {
    if (wanted instanceof Long || wanted instanceof String) {
      for (Name first : label.firstLabels()) {
        frame.charge(1);
        frame.read(Keys.vertexId(first, wanted), ids, ids.isFixed);
        int vertex = frame.graph.findVertex(first, wanted);
        if (vertex != Snapshot.NONE) {
          var candidate = new FoundVertex(frame, vertex, vertices);
          if (first.equals(label.name()) || label.accepts(frame, candidate)) {
            found.add(candidate);
          }
        }
      }
    }
  }
}

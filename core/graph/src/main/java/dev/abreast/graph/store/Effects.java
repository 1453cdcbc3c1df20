package dev.abreast.graph.store;

import dev.abreast.graph.version.ChangeLog;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.MemoryCharge;
import dev.abreast.model.Update;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Compares what a revision touched with the revision before, and states the difference as changes.
 */
public final class Effects implements ChangeLog.SubjectVisitor {
  /** A place in one of the maps, as they grow. */
  private static final int SUBJECT_BYTES = 64;

  private final StoreSnapshot before;
  private final StoreSnapshot after;

  // The mask of each subject. Only the properties in it are read.
  private final Int2LongMap vertices = new Int2LongLinkedOpenHashMap(4);
  private final Long2LongMap edges = new Long2LongLinkedOpenHashMap(4);

  private final MemoryCharge charge;
  private final Consumer<Change> changes;

  private Effects(
      StoreSnapshot before, StoreSnapshot after, MemoryCharge charge, Consumer<Change> changes) {
    this.charge = charge;
    this.changes = changes;
    this.before = before;
    this.after = after;
  }

  public static void visit(
      Store store, long revision, MemoryCharge charge, Consumer<Change> changes) {
    var effects =
        new Effects(store.history.pin(revision - 1), store.history.pin(revision), charge, changes);
    store.touches.visitSubjects(revision - 1, revision, effects);
    effects.vertices.forEach(effects::compareVertex);
    effects.edges.forEach(effects::compareEdge);
    // A handle from the revision before means something else once that has left history.
    store.horizon.checkRevision(revision - 1);
  }

  @Override
  public void vertex(int vertex, int label, long mask, long revision) {
    charge.add(vertices.containsKey(vertex) ? 0 : SUBJECT_BYTES);
    vertices.put(vertex, vertices.get(vertex) | mask);
  }

  @Override
  public void edge(long edge, long mask, long revision) {
    charge.add(edges.containsKey(edge) ? 0 : SUBJECT_BYTES);
    edges.put(edge, edges.get(edge) | mask);
  }

  private void compareVertex(int vertex, long mask) {
    boolean existed = before.hasVertex(vertex);
    if (after.hasVertex(vertex)) {
      Update update =
          difference(before.vertexProperties(vertex, mask), after.vertexProperties(vertex, mask));
      Map<String, Boolean> labels = changedLabels(vertex);
      if (!existed || !update.set().isEmpty() || !labels.isEmpty()) {
        changes.accept(
            new Change.Put(
                after.vertexId(vertex), new Update(update.set(), Map.of(), false, false, labels)));
      }
    } else if (existed) {
      changes.accept(new Change.Delete(before.vertexId(vertex)));
    }
  }

  private Map<String, Boolean> changedLabels(int vertex) {
    Map<String, Boolean> changed = new TreeMap<>();
    after.otherLabels(vertex).forEach(label -> changed.put(label, true));
    before.otherLabels(vertex).forEach(label -> changed.merge(label, false, (_, _) -> null));
    return changed;
  }

  private void compareEdge(long edge, long mask) {
    boolean existed = before.hasEdge(edge);
    if (after.hasEdge(edge)) {
      Update update =
          difference(before.edgeProperties(edge, mask), after.edgeProperties(edge, mask));
      if (!existed || !update.set().isEmpty()) {
        changes.accept(new Change.Link(after.edgeId(edge), update));
      }
    } else if (existed && after.hasVertex(after.from(edge)) && after.hasVertex(after.to(edge))) {
      EdgeId id = before.edgeId(edge);
      changes.accept(new Change.Unlink(new EdgePattern(id.from(), id.type(), id.to(), id.key())));
    }
  }

  private static Update difference(Map<String, Object> old, Map<String, Object> now) {
    Map<String, @Nullable Object> set = new TreeMap<>(now);
    old.forEach((name, value) -> {
      if (!set.remove(name, value)) {
        set.putIfAbsent(name, null);
      }
    });
    return Update.setting(set);
  }
}

package dev.abreast.graph.decide;

import dev.abreast.cypher.value.Entity;
import dev.abreast.graph.Standing;
import dev.abreast.graph.Turn;
import dev.abreast.graph.apply.QueryIndexes;
import dev.abreast.graph.apply.Refusal;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Target;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Budget;
import dev.abreast.transaction.Data;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The data as they will be if each pending commit fares as the leader expects. That is a guess, so
 * it comes with the {@linkplain Turn#extendTrail trail} that those commits would leave, which the
 * log checks. One thread uses it at a time.
 */
final class Overlay {
  /** For the guards and the unlinks of one plain commit. With more, it is waited for. */
  private static final int MOST_STEPS = 2000;

  private final Standing standing;
  private final Layer layer;
  private long trail;
  private long revision;
  private int count;

  Overlay(Standing standing, QueryIndexes indexes) {
    this.standing = standing;
    layer = new Layer(new SnapshotSource(standing.snapshot(), indexes));
    trail = standing.trail();
    revision = standing.snapshot().revision();
  }

  long trail() {
    return trail;
  }

  /** How many commits it has taken in. */
  int count() {
    return count;
  }

  boolean isReadable() {
    return standing.snapshot().isReadable();
  }

  Footing footing() {
    StoreSnapshot snapshot = standing.snapshot();
    long revisionMillis = revision == snapshot.revision() ? snapshot.timeMillis() : Long.MIN_VALUE;
    return new Footing(
        layer, revision, revisionMillis, OptionalLong.of(trail), standing.heapBytes());
  }

  /** Takes in the next commit, or returns false if it can't. Then it must not be used again. */
  boolean add(Content content, long number, long timeMillis) {
    List<Change> changes = content.changes();
    if (changes == null) {
      return false;
    }
    try {
      layer.chargeTo(new Budget(MOST_STEPS));
      if (!content.isRefused()
          && timeMillis <= content.deadlineMillis()
          && (content.isChecked() || wouldApply(content.guards(), changes))) {
        layer.chargeTo(new Budget(2 * MOST_STEPS));
        changes.forEach(layer::applyUnchecked);
        trail = Turn.extendTrail(trail, number);
        revision++;
      }
      count++;
      return true;
    } catch (Budget.Exhausted | AbreastException | Refusal _) {
      return false;
    }
  }

  private boolean wouldApply(List<Guard> guards, List<Change> changes) {
    for (Guard guard : guards) {
      if (!holds(guard)) {
        return false;
      }
    }
    try {
      changes.forEach(new Layer(layer)::apply);
      return true;
    } catch (Refusal _) {
      return false;
    }
  }

  private boolean holds(Guard guard) {
    return switch (guard) {
      case Guard.Exists(Target target, var with) -> hasMatch(target, with);
      case Guard.Absent(Target target) -> !hasMatch(target, Map.of());
      case Guard.ByQuery _ -> throw new IllegalArgumentException("the guard is not plain");
    };
  }

  private boolean hasMatch(Target target, Map<String, @Nullable Object> with) {
    return switch (target) {
      case EdgePattern edges -> !layer.matches(edges, edge -> !has(edge, with, null));
      case VertexId id -> {
        Data.Vertex vertex = layer.find(id);
        yield vertex != null && has(vertex, with, id.id());
      }
    };
  }

  /** A vertex's {@code id} reads as a property. */
  private boolean has(Entity entity, Map<String, @Nullable Object> with, @Nullable Object id) {
    for (var wanted : with.entrySet()) {
      if (layer.hasMoreElements(entity, wanted.getKey(), MOST_STEPS, Long.BYTES)) {
        layer.charge(MOST_STEPS + 1);
      }
      Object stored = layer.property(entity, wanted.getKey());
      stored = stored == null && wanted.getKey().equals("id") ? id : stored;
      if (stored == null ? wanted.getValue() != null : !Values.equal(stored, wanted.getValue())) {
        return false;
      }
    }
    return true;
  }
}

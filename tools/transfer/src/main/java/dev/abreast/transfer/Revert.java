package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transfer.Elements.Adjacency;
import dev.abreast.transfer.Elements.State;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The changes that take one revision back in a later graph, by a three-way merge. They come in
 * parts, each of which applies whole or not at all: an edge is in one part with an end that the
 * revision also changed, or whose only such edge it was.
 */
final class Revert {
  /** Changes that belong together, and why they can't be made, if a later commit is in the way. */
  record Part(List<Change> changes, List<String> conflicts) {}

  private final Diff diff;
  private final Elements now;
  private final Map<Object, Part> byElement = new LinkedHashMap<>();

  /** A union-find forest of vertices and edges. */
  private final Map<Object, Object> parents = new HashMap<>();

  private Revert(Diff diff, Elements now) {
    this.diff = diff;
    this.now = now;
  }

  /** A part that restores a vertex comes before those of its edges. */
  static List<Part> of(Diff diff, Elements now) {
    Revert revert = new Revert(diff, now);
    diff.vertices.forEach(revert::addVertex);
    diff.edges.forEach(revert::addEdge);
    Map<Object, Part> parts = new LinkedHashMap<>();
    for (boolean isFirst : new boolean[] {true, false}) {
      revert.byElement.forEach((element, own) -> {
        if (revert.isRestored(element) == isFirst) {
          Part part = parts.computeIfAbsent(revert.root(element), _ -> emptyPart());
          part.changes.addAll(own.changes);
          part.conflicts.addAll(own.conflicts);
        }
      });
    }
    return List.copyOf(parts.values());
  }

  private void addVertex(VertexId id, Edit edit) {
    State state = now.of(id);
    if (!edit.creates()) {
      Update update = restoring(id, edit, state);
      if (update != null) {
        partOf(id).changes.add(new Change.Put(id, update));
      }
    } else if (state != null) {
      partOf(id).changes.add(new Change.Delete(id));
      requireUnchanged(id, edit, state);
      if (hasLaterEdge(id)) {
        conflict(id, "has got an edge since");
      }
    }
  }

  private boolean hasLaterEdge(VertexId id) {
    for (Direction direction : Elements.DIRECTIONS) {
      Set<EdgeId> edges = now.edges(new Adjacency(id, null, direction), diff.edges.size() + 1);
      if (!edges.stream().allMatch(diff.edges::containsKey)) {
        return true;
      }
    }
    return false;
  }

  private void addEdge(EdgeId id, Edit edit) {
    State state = now.of(id);
    if (edit.creates()) {
      if (state == null) {
        return;
      }
      partOf(id)
          .changes
          .add(new Change.Unlink(new EdgePattern(id.from(), id.type(), id.to(), id.key())));
      requireUnchanged(id, edit, state);
    } else {
      Update update = restoring(id, edit, state);
      if (update == null) {
        return;
      }
      partOf(id).changes.add(new Change.Link(id, update));
      if (state == null && (isLost(id.from()) || isLost(id.to()))) {
        // A deletion would have taken the edge along, so it needn't hold up its other end.
        conflict(id, "has an end that was deleted since");
        return;
      }
    }
    for (Direction direction : Elements.DIRECTIONS) {
      joinEnd(id, edit.deletes() && state == null, Adjacency.of(id, direction));
    }
  }

  private void joinEnd(EdgeId id, boolean isRestored, Adjacency end) {
    VertexId vertex = end.vertex();
    // A vertex comes back even if some of its edges can't.
    if (isRestored(vertex)) {
      return;
    }
    Set<EdgeId> left = diff.replacements.get(end);
    if (left != null && isRestored && !now.edges(end, left.size() + 1).equals(left)) {
      conflict(vertex, "has had its " + end.type() + " edge changed since");
    }
    if (left != null || diff.vertices.containsKey(vertex)) {
      parents.put(root(id), root(vertex));
    }
  }

  private boolean isRestored(Object element) {
    return element instanceof VertexId id
        && diff.vertices.containsKey(id)
        && diff.vertices.get(id).deletes()
        && now.of(id) == null;
  }

  private boolean isLost(VertexId end) {
    return now.of(end) == null && !isRestored(end);
  }

  /** Null if the element is as it was before. */
  private @Nullable Update restoring(Object id, Edit edit, @Nullable State state) {
    State before = requireNonNull(edit.before());
    State after = edit.after();
    if (after == null && state != null && !state.equals(before)) {
      conflict(id, "was created again since");
    } else if (after != null && state == null) {
      conflict(id, "was deleted since");
    }
    Map<String, @Nullable Object> set = new TreeMap<>();
    for (String name : edit.properties()) {
      Object value = state == null ? null : state.properties().get(name);
      if (!Objects.equals(value, before.properties().get(name))) {
        set.put(name, before.properties().get(name));
        if (after != null
            && state != null
            && !Objects.equals(value, after.properties().get(name))) {
          conflict(id, "has had its " + name + " changed since");
        }
      }
    }
    Map<String, Boolean> labels = new TreeMap<>();
    for (String label : edit.labels()) {
      if ((state != null && state.labels().contains(label)) != before.labels().contains(label)) {
        labels.put(label, before.labels().contains(label));
      }
    }
    boolean isDone =
        state != null
            && (after == null ? state.equals(before) : (set.isEmpty() && labels.isEmpty()));
    return isDone ? null : new Update(set, Map.of(), false, false, labels);
  }

  private void requireUnchanged(Object id, Edit creation, State state) {
    if (!state.equals(creation.after())) {
      conflict(id, "was changed since");
    }
  }

  private void conflict(Object id, String what) {
    partOf(id).conflicts.add(DiffSummary.nameOf(id) + " " + what);
  }

  private Part partOf(Object element) {
    return byElement.computeIfAbsent(element, _ -> emptyPart());
  }

  private static Part emptyPart() {
    return new Part(new ArrayList<>(1), new ArrayList<>(0));
  }

  private Object root(Object element) {
    Object at = element;
    for (Object up; (up = parents.get(at)) != null && !up.equals(at); at = up) {
      parents.put(at, parents.getOrDefault(up, up));
    }
    return at;
  }
}

package dev.abreast.graph.decide;

import dev.abreast.model.EdgeId;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Edge;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a {@link Layer} has done to edges. */
final class EdgeEdits {
  static final class Edit extends PropertyEdit {
    final EdgeId id;
    boolean exists;

    /** As queries know it, once one has asked. */
    @Nullable Edge edge;

    private Edit(EdgeId id) {
      this.id = id;
    }
  }

  private final Map<EdgeId, Edit> byId = new HashMap<>();

  /** Those that exist, by vertex and type. Most layers are never asked, so they are filed late. */
  private final Map<VertexId, Map<String, Set<Edit>>> byFrom = new HashMap<>();

  private final Map<VertexId, Map<String, Set<Edit>>> byTo = new HashMap<>();
  private final List<Edit> unfiled = new ArrayList<>();

  boolean isEmpty() {
    return byId.isEmpty();
  }

  /** Those that are unlinked too. */
  Collection<Edit> all() {
    return byId.values();
  }

  @Nullable Edit get(EdgeId id) {
    return byId.isEmpty() ? null : byId.get(id);
  }

  Edit link(EdgeId id) {
    Edit edit = byId.computeIfAbsent(id, Edit::new);
    if (!edit.exists) {
      edit.exists = true;
      unfiled.add(edit);
    }
    return edit;
  }

  void unlink(EdgeId id) {
    Edit edit = byId.computeIfAbsent(id, Edit::new);
    edit.clearProperties();
    if (edit.exists) {
      edit.exists = false;
      unfiled.add(edit);
    }
  }

  /** Removes those that the layer has linked to or from a vertex. */
  void unlinkAll(VertexId vertex) {
    for (boolean outgoing : new boolean[] {true, false}) {
      for (Set<Edit> edits : at(vertex, null, outgoing)) {
        edits.forEach(edit -> unlink(edit.id));
      }
    }
  }

  /** The linked edges of a vertex that have a type, or any if that is null, in groups. */
  Collection<Set<Edit>> at(VertexId vertex, @Nullable String type, boolean outgoing) {
    for (Edit edit : unfiled) {
      file(edit, byFrom, edit.id.from());
      file(edit, byTo, edit.id.to());
    }
    unfiled.clear();
    Map<String, Set<Edit>> byType = (outgoing ? byFrom : byTo).get(vertex);
    if (byType == null || type == null) {
      return byType == null ? List.of() : byType.values();
    }
    Set<Edit> edits = byType.get(type);
    return edits == null ? List.of() : List.of(edits);
  }

  private static void file(Edit edit, Map<VertexId, Map<String, Set<Edit>>> lists, VertexId end) {
    Map<String, Set<Edit>> byType = lists.computeIfAbsent(end, _ -> new LinkedHashMap<>(2));
    Set<Edit> edits = byType.computeIfAbsent(edit.id.type(), _ -> new LinkedHashSet<>(2));
    if (edit.exists) {
      edits.add(edit);
    } else {
      edits.remove(edit);
      if (edits.isEmpty()) {
        byType.remove(edit.id.type());
      }
    }
  }
}

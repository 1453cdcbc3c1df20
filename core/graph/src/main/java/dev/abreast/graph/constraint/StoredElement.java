package dev.abreast.graph.constraint;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.constraint.Rule.Home;
import dev.abreast.model.EdgeId;
import org.jspecify.annotations.Nullable;

/** Stands for one vertex or edge of a snapshot after another. For one thread. */
final class StoredElement implements Element {
  private final Snapshot data;
  private final Cursor edges = new Cursor();
  private boolean isEdge;
  private boolean isKnownToExist;
  long handle;

  StoredElement(Snapshot data) {
    this.data = data;
  }

  /** Moves to an element of a rule's home, and returns whether it exists and is under the rule. */
  boolean moveTo(Rule rule, Home home, long next) {
    isKnownToExist &= handle == next && isEdge == rule.constraint.isOfEdges();
    isEdge = rule.constraint.isOfEdges();
    handle = next;
    if (home.mark() != null) {
      return property(home.mark(), false) != null;
    }
    isKnownToExist =
        isKnownToExist || (isEdge ? data.hasEdge(handle) : data.hasVertex((int) handle));
    return isKnownToExist;
  }

  /** For the writer's snapshot, whose data have changed. */
  void forget() {
    isKnownToExist = false;
  }

  @Override
  public Object id() {
    return data.id((int) handle);
  }

  @Override
  public @Nullable Object property(Name name, boolean isWhole) {
    if (isEdge) {
      return isWhole ? data.edgeProperty(handle, name) : data.edgeOutline(handle, name);
    }
    return isWhole
        ? data.vertexProperty((int) handle, name)
        : data.vertexOutline((int) handle, name);
  }

  @Override
  public boolean hasMoreEdges(Name type, boolean isOutgoing, int most) {
    data.edges((int) handle, type, isOutgoing ? Direction.OUT : Direction.IN, edges);
    int count = 0;
    while (count <= most && edges.next()) {
      count++;
    }
    return count > most;
  }

  /** As a commit would name it. */
  @Override
  public String toString() {
    if (!isEdge) {
      return data.vertexId((int) handle).toString();
    }
    EdgeId id = data.edgeId(handle);
    String key = id.key().isEmpty() ? "" : ",\"" + id.key() + "\"";
    return "[" + id.from() + ",\"" + id.type() + "\"," + id.to() + key + "]";
  }
}

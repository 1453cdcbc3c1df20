package dev.abreast.graph.constraint;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.constraint.Rule.Home;
import dev.abreast.graph.layout.Entity;
import dev.abreast.graph.layout.Properties;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.EdgeId;
import org.jspecify.annotations.Nullable;

/** Stands for one vertex or edge of a snapshot after another. For one thread. */
final class StoredElement implements Element {
  private final StoreSnapshot data;

  /** A copy of the vertex, which serves all of its rules. */
  private final Entity record = new Entity();

  private final Properties properties = new Properties();
  private final Cursor edges = new Cursor();

  /** For an edge's start and its end. They are made when a rule first asks for them. */
  private final @Nullable StoredElement[] ends = new StoredElement[2];

  private boolean isEdge;
  private boolean isKnownToExist;
  long handle;

  StoredElement(StoreSnapshot data) {
    this.data = data;
  }

  /** Moves to an element of a rule's home, and returns whether it exists and is under the rule. */
  boolean moveTo(Rule rule, Home home, long next) {
    isKnownToExist &= handle == next && isEdge == rule.constraint.isOfEdges();
    isEdge = rule.constraint.isOfEdges();
    handle = next;
    isKnownToExist = isKnownToExist || (isEdge ? data.hasEdge(handle) : loadVertex());
    return isKnownToExist && (home.mark() == null || property(home.mark(), false) != null);
  }

  private boolean loadVertex() {
    boolean exists = data.read((int) handle, record).isVertex();
    if (exists) {
      properties.open(record.body(), data.store.parts, data.position);
    }
    return exists;
  }

  /** For the writer's snapshot, whose data have changed. */
  void forget() {
    isKnownToExist = false;
    for (StoredElement end : ends) {
      if (end != null) {
        end.forget();
      }
    }
  }

  @Override
  public Element end(boolean isStart) {
    int place = isStart ? 0 : 1;
    StoredElement end = ends[place];
    if (end == null) {
      end = new StoredElement(data);
      ends[place] = end;
    }
    int vertex = isStart ? data.from(handle) : data.to(handle);
    if (!end.isKnownToExist || end.handle != vertex) {
      end.handle = vertex;
      end.isKnownToExist = end.loadVertex();
    }
    return end;
  }

  @Override
  public boolean hasLabel(String label) {
    String first = data.label((int) handle).text();
    return first.equals(label)
        || property(Name.ofAny(OtherLabels.property(first, label)), false) != null;
  }

  @Override
  public FeatureLevel level() {
    return data.store.level;
  }

  @Override
  public Object id() {
    return data.id((int) handle);
  }

  @Override
  public @Nullable Object property(Name name, boolean isWhole) {
    int number = data.numberOf(name);
    if (number < 0) {
      return null;
    }
    Properties stored = isEdge ? data.propertiesOfEdge(handle) : properties;
    return isWhole ? data.brief(stored, number) : stored.outline(number);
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

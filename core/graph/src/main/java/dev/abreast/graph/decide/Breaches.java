package dev.abreast.graph.decide;

import dev.abreast.cypher.value.Entity;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Standing;
import dev.abreast.graph.constraint.Element;
import dev.abreast.graph.constraint.KeyHolders;
import dev.abreast.graph.constraint.Rule;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.store.StoreSnapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Constraint;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Guesses which pending commits a constraint will refuse. A refusal that the leader has not
 * foreseen voids what was planned on that commit, so a stream of them would hold up all writers. It
 * looks only at the {@linkplain Standing#refusing rules that have lately refused one}, so good
 * commits alone cost it nothing. One thread uses it at a time.
 */
final class Breaches {
  private static final int MOST_KEYS = 4096;
  private static final int MOST_EDGES = 100;

  /** By its hash, the vertex or edge that each key was last given to. No index has it yet. */
  private final Long2ObjectLinkedOpenHashMap<Object> takers = new Long2ObjectLinkedOpenHashMap<>();

  private record Laid(Layer layer, Entity entity) implements Element {
    /** A wrong guess during an upgrade costs only time. */
    @Override
    public FeatureLevel level() {
      return FeatureLevel.NEWEST;
    }

    @Override
    public Object id() {
      return ((Vertex) entity).id().id();
    }

    @Override
    public @Nullable Object property(Name name, boolean isWhole) {
      return isWhole ? layer.paidProperty(entity, name.text()) : layer.outline(entity, name.text());
    }

    @Override
    public boolean hasLabel(String label) {
      Vertex vertex = (Vertex) entity;
      return vertex.id().label().equals(label) || layer.otherLabels(vertex).contains(label);
    }

    @Override
    public Element end(boolean isStart) {
      return new Laid(layer, isStart ? ((Edge) entity).from() : ((Edge) entity).to());
    }

    @Override
    public boolean hasMoreEdges(Name type, boolean isOutgoing, int most) {
      int[] count = {0};
      return !layer.edges((Vertex) entity, type.text(), isOutgoing, null, _ -> ++count[0] <= most);
    }
  }

  /** Whether these changes are worth a look. */
  static boolean mayBeIn(List<Change> changes, Standing standing) {
    for (Rule rule : standing.refusing()) {
      for (Change change : changes) {
        if (targetOf(change, rule) != null
            || (change instanceof Change.Put put
                && (rule.mayBeBrokenAtEnd(put.update(), true)
                    || rule.mayBeBrokenAtEnd(put.update(), false)))) {
          return true;
        }
      }
    }
    return false;
  }

  /** The id of the vertex or edge that a change may make an offender, or null. */
  private static @Nullable Object targetOf(Change change, Rule rule) {
    Constraint constraint = rule.constraint;
    if (change instanceof Change.Put(VertexId id, Update update) && !constraint.isOfEdges()) {
      boolean isConcerned = rule.isAtHomeIn(id.label()) && rule.mayBeBrokenBy(update);
      return isConcerned || update.labels().containsKey(constraint.subject()) ? id : null;
    }
    if (!(change instanceof Change.Link(EdgeId id, Update update))) {
      return null;
    }
    if (constraint.demand() instanceof Constraint.FewEdges few && few.type().equals(id.type())) {
      return few.isOutgoing() ? id.from() : id.to();
    }
    return constraint.isOfEdges() && rule.isAtHomeIn(id.type()) && rule.mayBeBrokenBy(update)
        ? id
        : null;
  }

  /** Whether some changes break a rule, given the data that they leave. */
  boolean areIn(List<Change> changes, Layer after, Standing standing) {
    Map<Long, Object> taken = new HashMap<>();
    for (Rule rule : standing.refusing()) {
      for (Change change : changes) {
        if (change instanceof Change.Put put
            && (breaksAnEdge(put, true, rule, after) || breaksAnEdge(put, false, rule, after))) {
          return true;
        }
        Object id = targetOf(change, rule);
        Element element = id == null ? null : find(id, rule, after);
        if (id == null || element == null) {
          continue;
        }
        List<Object> key = rule.keyOf(element);
        if (rule.faultOf(element) != null) {
          return true;
        }
        if (key != null) {
          Predicate<@Nullable Object> isRival =
              other -> other != null && !other.equals(id) && hasKey(other, rule, key, after);
          long hash = Keys.hashOfGroup(key) + rule.constraint.hashCode();
          if (isRival.test(taken.put(hash, id))
              || isRival.test(takers.get(hash))
              || isStored(rule, key, standing.snapshot(), isRival)) {
            return true;
          }
        }
      }
    }
    taken.forEach(takers::putAndMoveToLast);
    while (takers.size() > MOST_KEYS) {
      takers.removeFirst();
    }
    return false;
  }

  /** It looks at only the first few of the edges that start at the vertex, or that end there. */
  private static boolean breaksAnEdge(Change.Put put, boolean isStart, Rule rule, Layer after) {
    Vertex vertex = rule.mayBeBrokenAtEnd(put.update(), isStart) ? after.find(put.vertex()) : null;
    List<Edge> edges = new ArrayList<>();
    if (vertex != null) {
      after.edges(
          vertex,
          rule.constraint.subject(),
          isStart,
          null,
          edge -> edges.add(edge) && edges.size() < MOST_EDGES);
    }
    after.charge(edges.size());
    return edges.stream().anyMatch(edge -> rule.faultOf(new Laid(after, edge)) != null);
  }

  private static boolean isStored(
      Rule rule, List<Object> key, StoreSnapshot data, Predicate<@Nullable Object> isRival) {
    return new KeyHolders(data, data.indexes()::has)
        .any(
            rule,
            key,
            handle ->
                isRival.test(
                    rule.constraint.isOfEdges()
                        ? data.edgeId(handle)
                        : data.vertexId((int) handle)));
  }

  private static boolean hasKey(Object id, Rule rule, List<Object> key, Layer layer) {
    layer.charge(1);
    Element element = find(id, rule, layer);
    return element != null && Values.equal(key, rule.keyOf(element));
  }

  /** Null unless it exists, and is under the rule. */
  private static @Nullable Element find(Object id, Rule rule, Layer layer) {
    Entity found = id instanceof EdgeId edge ? layer.find(edge) : layer.find((VertexId) id);
    Element element = found == null ? null : new Laid(layer, found);
    return element != null && (found instanceof Edge || element.hasLabel(rule.constraint.subject()))
        ? element
        : null;
  }
}

package dev.abreast.transaction;

import dev.abreast.cypher.value.Entity;
import dev.abreast.model.Change;
import dev.abreast.model.Update;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A vertex or an edge, with the values that it has on one side of a commit.
 *
 * @param otherLabels those besides a vertex's first
 */
record Written(Entity element, Map<String, Object> properties, List<String> otherLabels) {
  static Written of(Entity element, Reader reader) {
    return new Written(
        element,
        reader.properties(element),
        element instanceof Vertex vertex ? reader.otherLabels(vertex) : List.of());
  }

  /** The change that gives it these values, where it has those further labels or is absent. */
  Change replacing(List<String> oldLabels) {
    Map<String, Boolean> labels = new HashMap<>();
    oldLabels.forEach(label -> labels.put(label, false));
    otherLabels.forEach(label -> labels.put(label, true));
    var update =
        new Update(
            new HashMap<String, @Nullable Object>(properties), Map.of(), true, false, labels);
    return element instanceof Edge edge
        ? new Change.Link(edge.id(), update)
        : new Change.Put(((Vertex) element).id(), update);
  }

  /** The names of the properties that differ. */
  Stream<String> differencesFrom(Written other) {
    return Stream.concat(properties.keySet().stream(), other.properties.keySet().stream())
        .filter(name -> !Objects.equals(properties.get(name), other.properties.get(name)));
  }
}

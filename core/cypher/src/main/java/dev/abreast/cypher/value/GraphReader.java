package dev.abreast.cypher.value;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads stored properties at the query's revision. A vertex's id is not one of them. */
public interface GraphReader {
  @Nullable Object property(Entity entity, String name);

  Map<String, Object> properties(Entity entity);

  /** A vertex's labels besides the one in its id, sorted. */
  List<String> otherLabels(VertexHandle vertex);

  /** A list of so many strings is about to be built. A reader that has no room for it throws. */
  default void expectStrings(long count, long chars) {}
}

package dev.abreast.cypher.value;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The reader for values that hold no vertex or edge, or only those that have been exported. */
public enum NoGraph implements GraphReader {
  INSTANCE;

  @Override
  public @Nullable Object property(Entity entity, String name) {
    throw unexpected(entity);
  }

  @Override
  public Map<String, Object> properties(Entity entity) {
    throw unexpected(entity);
  }

  @Override
  public List<String> otherLabels(VertexHandle vertex) {
    throw unexpected(vertex);
  }

  private static IllegalStateException unexpected(Entity entity) {
    return new IllegalStateException("there is no graph in which to read " + entity);
  }
}

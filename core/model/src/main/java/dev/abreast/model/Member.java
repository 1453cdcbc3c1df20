package dev.abreast.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One query of a group, with its parameters.
 *
 * @param name that of a {@link Definition}, which stands in for the text. The text is then empty
 */
public record Member(String query, Map<String, @Nullable Object> params, @Nullable String name) {
  public Member(String query, Map<String, @Nullable Object> params) {
    this(query, params, null);
  }

  public Member(String query) {
    this(query, Map.of());
  }

  /** The query that the cluster has under this name. */
  public static Member named(String name, Map<String, @Nullable Object> params) {
    return new Member("", params, name);
  }

  public static Member named(String name) {
    return named(name, Map.of());
  }

  public Member withParams(Map<String, @Nullable Object> others) {
    return new Member(query, others, name);
  }
}

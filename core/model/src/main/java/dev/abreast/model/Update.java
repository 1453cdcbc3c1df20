package dev.abreast.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a put or a link does to properties: first {@code replace}, then {@code set}, then {@code
 * add}.
 *
 * @param set properties to merge; a null value removes one
 * @param add a {@code Long} or {@code Double} to add to each property; absent counts as 0
 * @param replace whether all properties are dropped first
 * @param ifExists whether the change is skipped where its vertex or edge is absent
 */
public record Update(
    Map<String, @Nullable Object> set, Map<String, Number> add, boolean replace, boolean ifExists) {
  public static final Update NONE = new Update(Map.of(), Map.of(), false, false);

  /** An update that only merges {@code properties}. */
  public static Update setting(Map<String, @Nullable Object> properties) {
    return new Update(properties, Map.of(), false, false);
  }
}

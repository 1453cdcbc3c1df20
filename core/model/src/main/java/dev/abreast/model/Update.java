package dev.abreast.model;

import java.util.LinkedHashMap;
import java.util.List;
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
 * @param labels for a put, labels to add (true) or remove (false), besides the one that names the
 *     vertex. {@code replace} leaves labels alone
 */
public record Update(
    Map<String, @Nullable Object> set,
    Map<String, Number> add,
    boolean replace,
    boolean ifExists,
    Map<String, Boolean> labels) {
  public static final Update NONE = new Update(Map.of(), Map.of(), false, false);

  public Update(
      Map<String, @Nullable Object> set,
      Map<String, Number> add,
      boolean replace,
      boolean ifExists) {
    this(set, add, replace, ifExists, Map.of());
  }

  /** An update that only merges {@code properties}. */
  public static Update setting(Map<String, @Nullable Object> properties) {
    return new Update(properties, Map.of(), false, false);
  }

  /** This update, with these labels to add in place of its own. */
  public Update addingLabels(List<String> names) {
    Map<String, Boolean> added = new LinkedHashMap<>();
    names.forEach(name -> added.put(name, true));
    return new Update(set, add, replace, ifExists, added);
  }
}

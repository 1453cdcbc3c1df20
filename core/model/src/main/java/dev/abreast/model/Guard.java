package dev.abreast.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A condition that must hold before any change of a commit applies. */
public sealed interface Guard {
  /** A match exists with these values: 5 equals 5.0, and null means that the property is absent. */
  record Exists(Target target, Map<String, @Nullable Object> with) implements Guard {}

  /** No match exists. */
  record Absent(Target target) implements Guard {}
}

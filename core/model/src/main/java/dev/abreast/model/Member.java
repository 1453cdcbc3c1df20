package dev.abreast.model;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One query of a group, with its parameters. */
public record Member(String query, Map<String, @Nullable Object> params) {
  public Member(String query) {
    this(query, Map.of());
  }
}

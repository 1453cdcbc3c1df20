package dev.abreast.cypher.value;

import dev.abreast.model.BrokenInvariant;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The kinds of value, in Cypher's ascending order, except that integers and floats mix there. */
public enum ValueType {
  MAP("a map"),
  VERTEX("a vertex"),
  EDGE("an edge"),
  LIST("a list"),
  PATH("a path"),
  STRING("a string"),
  BOOLEAN("a boolean"),
  INTEGER("an integer"),
  FLOAT("a float"),
  NULL("null");

  private final String phrase;

  ValueType(String phrase) {
    this.phrase = phrase;
  }

  public static ValueType of(@Nullable Object value) {
    return switch (value) {
      case null -> NULL;
      case Long _ -> INTEGER;
      case String _ -> STRING;
      case Double _ -> FLOAT;
      case Boolean _ -> BOOLEAN;
      case VertexHandle _ -> VERTEX;
      case EdgeHandle _ -> EDGE;
      case PathValue _ -> PATH;
      case List<?> _ -> LIST;
      case Map<?, ?> _ -> MAP;
      default -> throw new BrokenInvariant("not a value: " + value.getClass());
    };
  }

  /** As messages name it. */
  @Override
  public String toString() {
    return phrase;
  }
}

package dev.abreast.cypher.value;

import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.DateTime;
import dev.abreast.model.IsoDuration;
import dev.abreast.model.Point;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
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
  POINT("a point"),
  DATE_TIME("a datetime"),
  LOCAL_DATE_TIME("a localdatetime"),
  DATE("a date"),
  TIME("a time"),
  LOCAL_TIME("a localtime"),
  DURATION("a duration"),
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
      case DateTime _ -> DATE_TIME;
      case LocalDate _ -> DATE;
      case Point _ -> POINT;
      case IsoDuration _ -> DURATION;
      case LocalDateTime _ -> LOCAL_DATE_TIME;
      case OffsetTime _ -> TIME;
      case LocalTime _ -> LOCAL_TIME;
      default -> throw new BrokenInvariant("not a value: " + value.getClass());
    };
  }

  /** As messages name it. */
  @Override
  public String toString() {
    return phrase;
  }
}

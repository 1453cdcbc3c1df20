package dev.abreast.graph;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.LetterCase;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Scale;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What an index of values, and a watch on a value, file a property under. */
public enum Terms {
  /** The value itself. */
  VALUE,
  /** Each element of a list. */
  ELEMENTS,
  /** A string in small letters, and one in capitals. */
  LOWER,
  UPPER,
  /** The starts of those, at a few lengths. */
  LOWER_STARTS,
  UPPER_STARTS;

  /**
   * The one term of a value that is of the wrong type or too large. A query may fail on such a
   * value or accept it, so each seek of other terms must take this one too.
   */
  public static final Object ODD = new Odd();

  /** A longer list is odd, so that one write edits an index only so many times. */
  public static final int MOST = Scale.of(256, 2);

  /** Short starts tell most names apart, and a seek for a longer one tests what it finds. */
  private static final int[] START_LENGTHS = {1, 2, 3, 4, 6, 9, 14, 24};

  /** No change of case makes a string more than three times as long. */
  private static final int MOST_CHARS = Bounds.CHARS / 3;

  private record Odd() {}

  /** Those of a stored value. Terms that are equal in Cypher are equal here. */
  public Set<Object> of(@Nullable Object stored) {
    if (stored == null) {
      return Set.of();
    }
    return switch (this) {
      case VALUE -> Set.of(key(stored));
      case ELEMENTS ->
          stored instanceof List<?> list && list.size() <= MOST
              ? list.stream().filter(Objects::nonNull).map(Terms::key).collect(Collectors.toSet())
              : Set.of(ODD);
      case LOWER, LOWER_STARTS -> ofText(stored, LetterCase::lower);
      case UPPER, UPPER_STARTS -> ofText(stored, LetterCase::upper);
    };
  }

  /** Whether a stored value has a term. */
  public boolean has(Object stored, Object term) {
    return this == VALUE ? Values.equal(stored, term) : of(stored).contains(term);
  }

  public boolean areStarts() {
    return this == LOWER_STARTS || this == UPPER_STARTS;
  }

  /** The term of all strings that start with this one, which is not empty. */
  public static String ofStart(String start) {
    int length = 0;
    for (int each : START_LENGTHS) {
      length = each <= start.length() ? each : length;
    }
    return start.substring(0, length);
  }

  private Set<Object> ofText(Object stored, UnaryOperator<String> change) {
    if (!(stored instanceof String text) || text.length() > MOST_CHARS) {
      return Set.of(ODD);
    }
    String changed = change.apply(text);
    return areStarts()
        ? Arrays.stream(START_LENGTHS)
            .filter(length -> length <= changed.length())
            .<Object>mapToObj(length -> changed.substring(0, length))
            .collect(Collectors.toSet())
        : Set.of(changed);
  }

  private static Object key(Object value) {
    return requireNonNull(Equality.groupKey(value));
  }
}

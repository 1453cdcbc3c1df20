package dev.abreast.graph;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.LetterCase;
import dev.abreast.cypher.value.Words;
import dev.abreast.graph.layout.Values;
import dev.abreast.graph.memory.Scale;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * How keys are derived from a property. An index files it under its <b>keys</b>, and a watch finds
 * it by its <b>terms</b>. Those are the same, unless the terms {@linkplain #areStarts are starts}.
 */
public enum Terms {
  /** The value itself. */
  VALUE,
  /** Each element of a list. */
  ELEMENTS,
  /** A string in small letters, and one in capitals. */
  LOWER,
  UPPER,
  /** The starts of those. */
  LOWER_STARTS,
  UPPER_STARTS,
  /** The starts of each of a string's {@link Words}. */
  WORD_STARTS;

  /**
   * The one term of a value that is of the wrong type or too large. A query may fail on such a
   * value or accept it, so each seek of other terms must take this one too.
   */
  public static final Object ODD = new Odd();

  /** A value with more keys is odd, so that one write edits an index only so many times. */
  public static final int MOST = Scale.of(256, 2);

  /** A seek for a longer start tests what it finds. */
  private static final int LONGEST_START = Scale.of(32, 3);

  /** No change of case makes a string more than three times as long. */
  private static final int MOST_CHARS = Bounds.CHARS / 3;

  private record Odd() {}

  /** The terms of a stored value. Those that are equal in Cypher are equal here. */
  public Set<Object> of(@Nullable Object stored) {
    Set<Object> keys = keysOf(stored);
    if (!areStarts() || keys.contains(ODD)) {
      return keys;
    }
    Set<Object> starts = new HashSet<>();
    for (Object key : keys) {
      String text = (String) key;
      for (int length = 1; length <= text.length(); length++) {
        starts.add(text.substring(0, length));
      }
    }
    return starts;
  }

  /** Its keys. */
  public Set<Object> keysOf(@Nullable Object stored) {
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
      case WORD_STARTS -> stored instanceof String text ? wordsOf(text) : Set.of();
    };
  }

  /** Whether a stored value has a term. */
  public boolean has(Object stored, Object term) {

    return this == VALUE ? Values.equal(stored, term) : of(stored).contains(term);
  }

  /** Whether the terms are all the starts of the keys, which an index then keeps in order. */
  public boolean areStarts() {
    return this == LOWER_STARTS || this == UPPER_STARTS || this == WORD_STARTS;
  }

  /** The terms that a value has if it matches what was typed, unless it is odd. */
  public List<String> startsIn(String typed) {
    return (this == WORD_STARTS ? Words.sought(typed) : List.of(typed))
        .stream().filter(start -> !start.isEmpty()).map(Terms::cut).distinct().toList();
  }

  private static String cut(String text) {
    return text.substring(0, Math.min(text.length(), LONGEST_START));
  }

  private static Set<Object> wordsOf(String text) {
    Set<Object> words = new HashSet<>();
    Words.forEach(
        text,
        word -> {
          words.add(cut(word));
          return words.size() <= MOST;
        });
    return words.size() <= MOST ? words : Set.of(ODD);
  }

  private Set<Object> ofText(Object stored, UnaryOperator<String> change) {
    if (!(stored instanceof String text) || text.length() > MOST_CHARS) {
      return Set.of(ODD);
    }
    String changed = change.apply(text);
    return Set.of(areStarts() ? cut(changed) : changed);
  }

  private static Object key(Object value) {
    return requireNonNull(Equality.groupKey(value));
  }
}

package dev.abreast.model;

import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values that a constraint or a definition allows, as in {@code INTEGER | LIST<STRING>}. Its
 * text is a stored format.
 *
 * @param lists for each kind of list, the type of its elements
 */
public record DeclaredType(List<Kind> kinds, List<DeclaredType> lists) {
  private static final int MOST_PARTS = 100;
  private static final String NOT_NULL = "NOT NULL";
  private static final Map<String, String> SYNONYMS =
      Map.of("BOOL", "BOOLEAN", "INT", "INTEGER", "VARCHAR", "STRING");

  /** The types other than lists. */
  public enum Kind {
    BOOLEAN(Boolean.class),
    STRING(String.class),
    INTEGER(Long.class),
    FLOAT(Double.class),
    DATE(LocalDate.class),
    LOCAL_TIME(LocalTime.class),
    ZONED_TIME(OffsetTime.class),
    LOCAL_DATETIME(LocalDateTime.class),
    ZONED_DATETIME(DateTime.class),
    DURATION(IsoDuration.class),
    POINT(Point.class),
    MAP(Map.class),
    NULL(Void.class);

    private final Class<?> values;

    Kind(Class<?> values) {
      this.values = values;
    }

    @Override
    public String toString() {
      return name().replace('_', ' ');
    }
  }

  /**
   * Reads a type in Cypher's words. Only {@code NULL} allows null, so {@code NOT NULL} adds
   * nothing.
   *
   * @throws IllegalArgumentException that says what is wrong
   */
  public static DeclaredType parse(String text) {
    String[] parts = text.toUpperCase(Locale.ROOT).split("(?=[<>|])|(?<=[<>|])", MOST_PARTS);
    Deque<String> rest = new ArrayDeque<>();
    for (String part : parts) {
      String words = part.replaceAll("\\s+", " ").strip();
      if (words.endsWith(NOT_NULL)) {
        words = words.substring(0, words.length() - NOT_NULL.length()).strip();
      }
      if (!words.isEmpty()) {
        rest.add(SYNONYMS.getOrDefault(words, words));
      }
    }
    DeclaredType type = parse(rest);
    require(rest.isEmpty());
    return type;
  }

  private static DeclaredType parse(Deque<String> rest) {
    List<Kind> kinds = new ArrayList<>();
    List<DeclaredType> lists = new ArrayList<>();
    do {
      if (take("LIST", rest)) {
        require(take("<", rest));
        lists.add(parse(rest));
        require(take(">", rest));
      } else {
        String words = rest.poll();
        require(
            kinds.addAll(
                Arrays.stream(Kind.values())
                    .filter(each -> each.toString().equals(words))
                    .toList()));
      }
    } while (take("|", rest));
    return new DeclaredType(
        kinds.stream().distinct().sorted().toList(),
        lists.stream().distinct().sorted(Comparator.comparing(String::valueOf)).toList());
  }

  private static boolean take(String word, Deque<String> rest) {
    return word.equals(rest.peek()) && rest.poll() != null;
  }

  private static void require(boolean isWellFormed) {
    if (!isWellFormed) {
      throw new IllegalArgumentException(
          "a type is one of %s or LIST<...>, or several of those with | between them"
              .formatted(
                  Arrays.stream(Kind.values())
                      .map(Kind::toString)
                      .collect(Collectors.joining(", "))));
    }
  }

  public boolean allows(@Nullable Object value) {
    if (value instanceof List<?> list) {
      return lists.stream().anyMatch(type -> list.stream().allMatch(type::allows));
    }
    for (int i = 0; i < kinds.size(); i++) {
      if (value == null ? kinds.get(i) == Kind.NULL : kinds.get(i).values.isInstance(value)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public String toString() {
    return Stream.concat(
            kinds.stream().map(Kind::toString), lists.stream().map("LIST<%s>"::formatted))
        .collect(Collectors.joining(" | "));
  }
}

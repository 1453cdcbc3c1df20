package dev.abreast.cypher;

import dev.abreast.cypher.syntax.Words;
import dev.abreast.model.Constraint;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns {@code SHOW CONSTRAINTS} into a query that has the constraints as a parameter. */
public final class ConstraintListing {
  private static final String ROWS = "all constraints";
  private static final Pattern VERSION_AND_SHOW =
      Pattern.compile("CYPHER\\s+5\\s+SHOW", Pattern.CASE_INSENSITIVE);
  private static final List<String> COLUMNS =
      List.of(
          "name",
          "type",
          "entityType",
          "labelsOrTypes",
          "properties",
          "propertyType",
          "createStatement");
  private static final String START =
      IntStream.range(0, COLUMNS.size())
          .mapToObj(i -> "row[" + i + "] AS " + COLUMNS.get(i))
          .collect(Collectors.joining(", ", "UNWIND $`" + ROWS + "` AS row WITH ", " "));

  private static final Map<String, String> ENTITIES =
      Map.of("NODE", "NODE", "RELATIONSHIP", "RELATIONSHIP", "REL", "RELATIONSHIP");
  private static final Map<String, String> KINDS =
      Map.of(
          "UNIQUE", "UNIQUENESS",
          "UNIQUENESS", "UNIQUENESS",
          "PROPERTY UNIQUENESS", "UNIQUENESS",
          "EXIST", "EXISTENCE",
          "EXISTENCE", "EXISTENCE",
          "PROPERTY EXIST", "EXISTENCE",
          "PROPERTY EXISTENCE", "EXISTENCE",
          "PROPERTY TYPE", "TYPE",
          "KEY", "KEY");

  private ConstraintListing() {}

  /** Whether a text starts with those words. It is quick for any that doesn't start with SHOW. */
  public static boolean isAskedBy(String text) {
    int start = 0;
    while (start < text.length() && Character.isWhitespace(text.charAt(start))) {
      start++;
    }
    return (text.regionMatches(true, start, "SHOW", 0, "SHOW".length())
            || VERSION_AND_SHOW.matcher(text).region(start, text.length()).lookingAt())
        && takeStart(new Words(text)) != null;
  }

  /** Takes words such as SHOW NODE KEY CONSTRAINTS, and gives their test of the column "type". */
  private static @Nullable Predicate<String> takeStart(Words words) {
    if (!words.take("SHOW")) {
      return null;
    }
    boolean isAll = words.take("ALL");
    String entity = isAll ? "" : takeOneOf(ENTITIES, words);
    String kind = isAll ? "" : takeOneOf(KINDS, words);
    return words.take("CONSTRAINTS") || words.take("CONSTRAINT")
        ? type -> type.startsWith(entity) && type.endsWith(kind)
        : null;
  }

  /** The meaning of the phrase that comes next, or "" if none does. */
  private static String takeOneOf(Map<String, String> phrases, Words words) {
    for (var phrase : phrases.entrySet()) {
      if (words.take(phrase.getKey())) {
        return phrase.getValue();
      }
    }
    return "";
  }

  /** The query for a member that asks so. It may go on with WHERE, or with YIELD and RETURN. */
  public static Member of(Member asked, Map<String, Constraint> constraints) {
    Words words = new Words(asked.query());
    Predicate<String> isAsked = Objects.requireNonNull(takeStart(words));
    boolean yields = words.take("YIELD");
    if (!yields && !words.sees("WHERE")) {
      words.expectEnd();
    }
    int start = words.place();
    List<String> columns = yields && !words.sees("*") ? yielded(words) : COLUMNS;
    boolean returns = false;
    while (!words.isAtEnd()) {
      returns |= words.sees("RETURN");
      if (!returns && words.sees("ORDER BY")) {
        throw words.position().unsupported("here ORDER BY needs a RETURN before it");
      }
      words.skip();
    }
    List<List<@Nullable Object>> rows = new ArrayList<>();
    constraints.forEach((name, constraint) -> {
      if (isAsked.test(typeOf(constraint))) {
        rows.add(row(name, constraint));
      }
    });
    Map<String, @Nullable Object> params = new HashMap<>(asked.params());
    params.put(ROWS, rows);
    String end =
        returns ? "" : " RETURN " + String.join(", ", columns) + " ORDER BY " + columns.getFirst();
    return new Member(START + (yields ? "WITH " : "") + words.textSince(start) + end, params);
  }

  private static List<String> yielded(Words words) {
    List<String> names = new ArrayList<>();
    do {
      int last;
      do {
        last = words.place();
        var _ = words.name();
      } while (words.take("AS"));
      names.add(words.textSince(last));
    } while (words.take(","));
    return names;
  }

  private static String entityOf(Constraint constraint) {
    return constraint.isOfEdges() ? "RELATIONSHIP" : "NODE";
  }

  private static String typeOf(Constraint constraint) {
    String kind =
        switch (constraint.demand()) {
          case Constraint.Unique unique -> unique.isKey() ? "KEY" : "PROPERTY_UNIQUENESS";
          case Constraint.Required _ -> "PROPERTY_EXISTENCE";
          case Constraint.Typed _ -> "PROPERTY_TYPE";
          case Constraint.Check _ -> "CONDITION";
          case Constraint.FewEdges _ -> "RELATIONSHIP_COUNT";
        };
    return entityOf(constraint) + "_" + kind;
  }

  private static List<@Nullable Object> row(String name, Constraint constraint) {
    return Arrays.asList(
        name,
        typeOf(constraint),
        entityOf(constraint),
        List.of(constraint.subject()),
        constraint.demand().properties(),
        constraint.demand() instanceof Constraint.Typed typed ? typed.type().toString() : null,
        new ConstraintStatement(name, constraint, false).text());
  }
}

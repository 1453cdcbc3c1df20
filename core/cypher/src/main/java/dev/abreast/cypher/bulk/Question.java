package dev.abreast.cypher.bulk;

import static dev.abreast.cypher.syntax.Literals.backquote;
import static java.util.stream.Collectors.joining;

import dev.abreast.model.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Asks whether an expression has few enough values among some vertices. It can be answered a page
 * of vertices at a time, and so on a graph of any size.
 *
 * @param labels only a vertex with a label from each of these lists has a value
 * @param variable what the expressions call the vertex
 * @param group an expression. The values are counted apart for each of its results
 * @param value the expression. Null doesn't count
 */
public record Question(
    List<List<String>> labels, String variable, String group, String value, int mostValues) {
  private static final String FIRST_LABEL = "labels(v)[0]";

  /** Whether no vertex with these labels meets a condition. */
  static Question noneHas(List<List<String>> labels, String variable, String condition) {
    return new Question(labels, variable, "0", only(labels, variable, condition, "true"), 0);
  }

  /** Whether every vertex with a label has it first. */
  public static Question isAlwaysFirst(String label) {
    String name = "keys({%s: 0})[0]".formatted(backquote(label));
    return noneHas(having(label), "v", FIRST_LABEL + " <> " + name);
  }

  /** Whether all vertices with these labels have the same first one. */
  static Question shareFirstLabel(List<List<String>> labels) {
    return new Question(labels, "v", "0", only(labels, "v", "true", FIRST_LABEL), 1);
  }

  /**
   * Whether the vertices of a label, or else those of each first label, share their first label and
   * the type of their ids.
   */
  static Question shareKindOfId(@Nullable String label) {
    String kind = "[" + FIRST_LABEL + ", v.id IS :: STRING]";
    return new Question(having(label), "v", label == null ? FIRST_LABEL : "0", kind, 1);
  }

  /** The {@link #labels} for one label, or for all vertices. */
  static List<List<String>> having(@Nullable String label) {
    return label == null ? List.of() : List.of(List.of(label));
  }

  private static String only(
      List<List<String>> labels, String variable, String condition, String value) {
    return Stream.concat(
            labels.stream().map(choices -> variable + ElementFacts.anyOf(choices)),
            Stream.of(condition))
        .collect(joining(" AND ", "CASE WHEN ", " THEN " + value + " END"));
  }

  /**
   * A query about the first vertices of a label from an id on. Its one row has their distinct pairs
   * of a group and a value, their number, and their last id.
   */
  public Member page(String label, Object least, long size, Map<String, @Nullable Object> params) {
    String bound = BulkText.unusedIn(value, "the bound");
    Map<String, @Nullable Object> all = new HashMap<>(params);
    all.put(bound, least);
    return new Member(
        "MATCH (%1$s:%2$s) WHERE %1$s.id >= $%3$s WITH %1$s ORDER BY %1$s.id LIMIT %4$s WITH %1$s.id AS id, %5$s AS part, %6$s AS found RETURN collect(DISTINCT CASE WHEN found IS NOT NULL THEN [part, found] END), count(*), max(id)"
            .formatted(variable, backquote(label), backquote(bound), size, group, value),
        all);
  }
}

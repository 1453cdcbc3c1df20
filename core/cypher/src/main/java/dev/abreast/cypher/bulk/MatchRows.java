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
 * Queries for the rows of a {@link BulkPlan}'s first MATCH and OPTIONAL MATCH clauses. Each gives
 * one column, in which a <b>row</b> is a list of element ids: that of the leading vertex, and then
 * those of the other vertices that would change again if the statement ran for them twice.
 */
public final class MatchRows {
  private final BulkText text;
  private final String leader;
  private final String clauses;
  private final List<String> others;
  private final String row;
  private final String anyLeader;

  /**
   * @param leader the variable that the clauses expect to be bound, in backquotes
   * @param label the one that the statement gives it, if any
   */
  MatchRows(
      BulkText text, String leader, @Nullable String label, String clauses, List<String> others) {
    this.text = text;
    this.leader = leader;
    this.clauses = clauses;
    anyLeader = leader + (label == null ? "" : ":" + backquote(label));
    this.others = others.stream().map(name -> backquote(name)).toList();
    row =
        Stream.concat(Stream.of(leader), this.others.stream())
            .map(variable -> "elementId(" + variable + ")")
            .collect(joining(", ", "[", "]"));
  }

  /** Whether the statement has no such other vertices. */
  public boolean isEmpty() {
    return others.isEmpty();
  }

  /** Those of the vertices of a label whose ids lie in a range, with its ends. */
  public Member between(
      String label,
      @Nullable String firstLabel,
      Object least,
      Object greatest,
      Map<String, @Nullable Object> params) {
    return new Member(
        "MATCH (%1$s:%2$s) WHERE %1$s.id >= $%3$s AND %1$s.id <= $%4$s%7$s\n%5$s\nRETURN DISTINCT %6$s"
            .formatted(
                leader,
                backquote(label),
                fresh("the least"),
                fresh("the greatest"),
                clauses,
                row,
                firstLabel == null ? "" : " AND " + hasFirstLabel()),
        with(
            with(with(params, "the least", least), "the greatest", greatest),
            "the label",
            firstLabel));
  }

  /** Those of a {@linkplain BulkPlan#batch batch}, sorted. */
  public Member of(
      String label,
      @Nullable String firstLabel,
      List<Object> ids,
      Map<String, @Nullable Object> params) {
    return forIds(label, firstLabel, ids, sorted() + " RETURN " + fresh("the row"), params);
  }

  /** A query that gives something unless {@link #of} would give just these rows. */
  public Member differing(
      String label,
      @Nullable String firstLabel,
      List<Object> ids,
      List<List<?>> rows,
      Map<String, @Nullable Object> params) {
    // Nulls are not equal, so they are compared as texts.
    String rest =
        "%1$s WITH collect([x IN %2$s | coalesce(x, '')]) AS %3$s WHERE %3$s <> $%3$s RETURN 1"
            .formatted(sorted(), fresh("the row"), fresh("the rows"));
    return forIds(label, firstLabel, ids, rest, with(params, "the rows", withoutNulls(rows)));
  }

  /** One that has the same vertex in a column, and another leading vertex, if there is any. */
  public Member withOtherLeader(List<?> known, int column, Map<String, @Nullable Object> params) {
    return new Member(
        "MATCH (%7$s)\n%2$s\nWITH * WHERE elementId(%3$s) = $%4$s AND elementId(%1$s) <> $%5$s RETURN %6$s LIMIT 1"
            .formatted(
                leader,
                clauses,
                others.get(column - 1),
                fresh("the other"),
                fresh("the leader"),
                row,
                anyLeader),
        with(with(params, "the other", known.get(column)), "the leader", known.getFirst()));
  }

  /** The statement for some leading vertices, whose {@code rest} doesn't get these rows. */
  Member leavingOut(
      String label,
      @Nullable String firstLabel,
      List<Object> ids,
      List<List<?>> rows,
      String rest,
      Map<String, @Nullable Object> params) {
    if (rows.isEmpty()) {
      return forIds(label, firstLabel, ids, clauses + "\n" + rest, params);
    }
    String filtered =
        "%1$s\nWITH * WHERE NOT [%2$s IN %3$s | coalesce(%2$s, '')] IN $%4$s\n%5$s"
            .formatted(clauses, fresh("its part"), row, fresh("the rows"), rest);
    return forIds(label, firstLabel, ids, filtered, with(params, "the rows", withoutNulls(rows)));
  }

  private static List<List<Object>> withoutNulls(List<List<?>> rows) {
    return rows.stream()
        .map(each -> each.stream().<Object>map(id -> id == null ? "" : id).toList())
        .toList();
  }

  private String sorted() {
    return "%1$s\nWITH DISTINCT %2$s AS %3$s ORDER BY %3$s"
        .formatted(clauses, row, fresh("the row"));
  }

  private Member forIds(
      String label,
      @Nullable String firstLabel,
      List<Object> ids,
      String rest,
      Map<String, @Nullable Object> params) {
    return new Member(
        "UNWIND $%1$s AS %2$s MATCH (%3$s:%4$s {id: %2$s})%5$s\n%6$s"
            .formatted(
                fresh("the ids"),
                fresh("its id"),
                leader,
                backquote(label),
                firstLabel == null ? "" : " WHERE " + hasFirstLabel(),
                rest),
        with(with(params, "the ids", ids), "the label", firstLabel));
  }

  private String hasFirstLabel() {
    return "labels(%s)[0] = $%s".formatted(leader, fresh("the label"));
  }

  private Map<String, @Nullable Object> with(
      Map<String, @Nullable Object> params, String name, @Nullable Object value) {
    Map<String, @Nullable Object> all = new HashMap<>(params);
    all.put(text.fresh(name), value);
    return all;
  }

  private String fresh(String name) {
    return backquote(text.fresh(name));
  }
}

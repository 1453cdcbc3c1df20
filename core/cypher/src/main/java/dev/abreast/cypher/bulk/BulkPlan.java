package dev.abreast.cypher.bulk;

import static dev.abreast.cypher.syntax.Literals.backquote;

import dev.abreast.cypher.Cypher;
import dev.abreast.model.Member;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BulkStatement} with its leading vertex chosen: its queries, and whether they are right.
 */
public final class BulkPlan {
  /** The name of the parameter with the last vertex passed, unless the statement uses it. */
  static final String PLACE = "the place";

  private static final String TWO_UPDATES =
      "If labels, types and directions can't rule that out, use two updates: store what it finds in a new property, and then match or read only that";

  private final BulkText text;
  private final LeadingVertex leader;
  private final List<LeadingVertex> vertices;

  /** The name that the queries give the leading vertex, in backquotes. */
  private final String variable;

  private final String match;
  private final String outer;
  private final MatchRows rows;

  /** What follows the clauses of {@link #rows}. */
  private final String rest;

  private final boolean isOneByOne;
  private final BatchOverlap overlap;

  BulkPlan(BulkText text, LeadingVertex leader, List<LeadingVertex> vertices) {
    this.text = text;
    this.leader = leader;
    this.vertices = vertices;
    variable = fresh("the vertex");
    match =
        ClauseEdits.hiding(
            BulkStatement.BOOKMARK_LABEL, leader.boundTo(variable, text.match), _ -> List.of());
    outer = hidden(text.match, text.outer);
    String entry = text.call == null ? "" : text.call.entry();
    String body =
        text.call == null
            ? ""
            : hidden(String.join("\n", text.match, text.outer, entry), text.call.body());
    boolean isLoop = text.call != null && text.call.fitsLoop();
    isOneByOne = text.call != null && !isLoop;

    String loop = "FOREACH (%s IN [1] | %s)".formatted(fresh("the row"), body);
    String further = ClauseEdits.leadingMatches(outer);
    rest = String.join("\n", outer.substring(further.length()), entry, isLoop ? loop : body);

    String mark = "FOREACH (%s IN [] | DELETE null)".formatted(fresh("the mark"));
    String marked =
        String.join("\n", "MATCH (" + variable + ")", match, mark, outer, entry, mark, body);
    overlap =
        new BatchOverlap(
            Cypher.parseWriting(marked),
            text.fresh("the vertex"),
            leader.name(),
            text.fresh("the mark"));
    List<String> others =
        LeadingVertex.allIn(text.match + "\n" + further).stream()
            .flatMap(each -> Stream.ofNullable(each.name()))
            .distinct()
            .filter(overlap::accumulatesIn)
            .toList();
    rows = new MatchRows(text, variable, leader.label(), match + "\n" + further, others);
  }

  /** The label that it goes through, or null if it goes through all first labels. */
  public @Nullable String label() {
    return leader.label();
  }

  /** The leading vertex's variable, or else its number among the vertices of the match. */
  public String leaderName() {
    return leader.name() != null ? leader.name() : "#" + (vertices.indexOf(leader) + 1);
  }

  /** Whether no other vertex of the match would go through the same label. */
  public boolean isOnlyOfItsLabel() {
    return vertices.stream()
        .allMatch(each -> each.isSameAs(leader) || !Objects.equals(each.label(), label()));
  }

  /** Whether each leading vertex needs a statement of its own. */
  public boolean isOneByOne() {
    return isOneByOne;
  }

  public MatchRows rows() {
    return rows;
  }

  /**
   * The statement for the vertices with a label and some ids.
   *
   * @param firstLabel if it is given, only for those that have it first
   * @param leftOut those of its {@link #rows} for which it must not run
   */
  public Member batch(
      String label,
      @Nullable String firstLabel,
      List<Object> ids,
      List<List<?>> leftOut,
      Map<String, @Nullable Object> params) {
    return rows.leavingOut(label, firstLabel, ids, leftOut, rest, params);
  }

  /**
   * A query for the first vertices of a label whose ids compare so with a bound. Each row has an
   * id, whether the first MATCH clauses find that vertex, and its first label.
   *
   * @param tests if not, every vertex counts as found
   */
  public Member page(
      String label,
      String comparison,
      Object bound,
      long size,
      boolean tests,
      Map<String, @Nullable Object> params) {
    Map<String, @Nullable Object> all = new HashMap<>(params);
    all.put(text.fresh("the bound"), bound);
    return new Member(
        "MATCH (%1$s:%2$s) WHERE %1$s.id %3$s $%4$s WITH %1$s ORDER BY %1$s.id LIMIT %5$s RETURN %1$s.id AS `the id`, %6$s AS `it matches`, labels(%1$s)[0] AS `its label`"
            .formatted(
                variable,
                backquote(label),
                comparison,
                fresh("the bound"),
                size,
                tests ? "EXISTS { " + match + " }" : "true"),
        all);
  }

  /** Why batches may not do what the statement means, and what to do instead. */
  Optional<String> objection(Predicate<Question> holds) {
    return overlap
        .withMatch(holds)
        .map(write ->
            "%s could change what its MATCH finds in a later batch. %s"
                .formatted(write, TWO_UPDATES))
        .or(() ->
            overlap
                .betweenClauses(holds)
                .map(write ->
                    "%s in one batch could affect what another clause does in another batch. %s. If each row is to see what the earlier ones wrote, put all that follows the first MATCH in CALL (*) { } IN TRANSACTIONS"
                        .formatted(write, TWO_UPDATES)))
        .or(() -> objectionToOrder(holds))
        .or(() -> objectionToBody(holds));
  }

  private Optional<String> objectionToOrder(Predicate<Question> holds) {
    if (overlap.withinClause(_ -> false).isEmpty() || keepsOrder(holds)) {
      return Optional.empty();
    }
    return overlap
        .withinClause(holds)
        .map(write ->
            "the outcome of %s depends on the order of the rows, which batches would change. If any order will do, put the writes in CALL (*) { } IN TRANSACTIONS"
                .formatted(write));
  }

  /**
   * Whether the batches take the rows in the order that one commit does, which goes by the
   * variables from left to right. There a vertex goes by its first label, and texts come before
   * integers, while batches go by id and have integers first.
   */
  private boolean keepsOrder(Predicate<Question> holds) {
    List<LeadingVertex> named = vertices.stream().filter(each -> each.name() != null).toList();
    List<LeadingVertex> earlier = named.stream().takeWhile(each -> !each.isSameAs(leader)).toList();
    return leader.name() != null
        && !named.get(earlier.size()).followsNamedEdge()
        && earlier.stream().allMatch(LeadingVertex::isNamedById)
        && earlier.stream()
            .allMatch(each -> holds.test(Question.shareFirstLabel(Question.having(each.label()))))
        && holds.test(Question.shareKindOfId(label()));
  }

  private Optional<String> objectionToBody(Predicate<Question> holds) {
    if (!isOneByOne
        || overlap.hasOneRowEach()
        || overlap.withinBody(_ -> false).isEmpty()
        || hasOneRowEach(holds)) {
      return Optional.empty();
    }
    return overlap
        .withinBody(holds)
        .map(write ->
            "several rows of one vertex would run its CALL together, though %s in one could affect another. Find the vertices before the CALL and test them inside it with CASE, or match only one vertex before it"
                .formatted(write));
  }

  /** The vertices that an interrupted run has passed don't count, since it may have added rows. */
  private boolean hasOneRowEach(Predicate<Question> holds) {
    String clauses = match + "\n" + outer;
    String isPassed =
        "%1$s.id <= $%2$s[1] OR (%1$s.id IS :: INTEGER AND $%2$s[1] >= '')"
            .formatted(variable, fresh(PLACE));
    String isBehind =
        label() != null
            ? isPassed
            : "labels(%1$s)[0] < $%2$s[0] OR (labels(%1$s)[0] = $%2$s[0] AND (%3$s))"
                .formatted(variable, fresh(PLACE), isPassed);
    String hasSeveral = "NOT coalesce(%s, false) AND COUNT { %s } > 1".formatted(isBehind, clauses);
    return ClauseEdits.clausesOf(clauses).stream().allMatch(each -> each.clause() != null)
        && holds.test(Question.noneHas(Question.having(label()), variable, hasSeveral));
  }

  /** A variable that is bound gets no test, which would fail if its vertex has been deleted. */
  private String hidden(String before, String clauses) {
    return clauses.isEmpty()
        ? ""
        : ClauseEdits.hiding(
            BulkStatement.BOOKMARK_LABEL, clauses, first -> text.namesAfter(before + "\n" + first));
  }

  private String fresh(String name) {
    return backquote(text.fresh(name));
  }
}

package dev.abreast.cypher.bulk;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;

/**
 * A statement that can be run for some of its first vertices at a time. One vertex of its first
 * MATCH clauses <b>leads</b>, and each batch binds that to other ids. The batches together must do
 * what one commit of the statement would, with the body of a {@code CALL { } IN TRANSACTIONS} run
 * for one row after another.
 *
 * @param identity a text that tells it from other statements. Stored bookmarks are named after it
 * @param placeName a parameter that its questions about the graph may have: the label and the id of
 *     the last vertex passed, or an empty list
 * @param plans one for each vertex that may lead, the best first
 * @param mostRows the n of {@code IN TRANSACTIONS OF n ROWS}
 */
public record BulkStatement(
    String identity,
    List<String> parameterNames,
    String placeName,
    List<BulkPlan> plans,
    int mostRows) {
  /** That of the vertices in which updates keep their places. No statement sees those. */
  public static final String BOOKMARK_LABEL = "_Update";

  /**
   * Reads a statement that starts with MATCH.
   *
   * @throws AbreastException if it is faulty, or if batches could change its meaning on any graph
   */
  public static BulkStatement parse(String given) {
    BulkText text = new BulkText(given);
    BulkText.Call call = text.call;
    String plain = text.match + "\n" + text.outer;
    plain += call == null ? "" : "\n" + call.entry() + "\n" + call.body();
    WritingQuery checked = Cypher.parseWriting(plain);
    requireRowByRow(checked);
    if (ClauseEdits.asksFor(BOOKMARK_LABEL, plain)) {
      throw refusal("it can't see the vertices of " + BOOKMARK_LABEL + "; use `abreast commit`");
    }

    List<LeadingVertex> vertices = LeadingVertex.allIn(text.match);
    List<String> written = text.writtenNames();
    LeadingVertex best =
        vertices.stream()
            .min(
                Comparator.<LeadingVertex>comparingLong(
                        each -> Integer.toUnsignedLong(written.indexOf(each.name())))
                    .thenComparing(each -> each.label() == null))
            .orElseThrow(() -> refusal("its MATCH needs a vertex outside any function"));
    List<BulkPlan> plans = new ArrayList<>(List.of(new BulkPlan(text, best, vertices)));
    // This one keeps the rows in order.
    vertices.stream()
        .filter(each -> each.name() != null && !each.isNamedById())
        .findFirst()
        .filter(first -> !first.isSameAs(best))
        .ifPresent(first -> plans.add(new BulkPlan(text, first, vertices)));
    var _ = firstRight(plans, _ -> true);
    return new BulkStatement(
        best.named("`the vertex`", text.outline()),
        checked.reads().parameterNames(),
        text.fresh(BulkPlan.PLACE),
        List.copyOf(plans),
        call == null ? Limits.CHANGES_IN_COMMIT : call.mostRows());
  }

  /**
   * The first of some plans whose batches are sure to do what the statement means.
   *
   * @param holds whether the graph's answer to a question is known to be yes. It may get one twice
   * @throws AbreastException if there is none
   */
  public static BulkPlan firstRight(List<BulkPlan> plans, Predicate<Question> holds) {
    return plans.stream()
        .filter(plan -> plan.objection(holds).isEmpty())
        .findFirst()
        .orElseThrow(() -> refusal(plans.getFirst().objection(holds).orElseThrow()));
  }

  private static void requireRowByRow(WritingQuery query) {
    if (query.writes().isEmpty() || !query.reads().columns().isEmpty()) {
      throw refusal("it must write, and return nothing");
    }
    if (query.reads().shape().clauses().stream()
        .anyMatch(clause -> clause instanceof Clause.Aggregate || clause instanceof Clause.Slice)) {
      throw refusal(
          "an aggregate, DISTINCT or LIMIT would see only one batch; put it in a subquery, such as COUNT { } or CALL (x) { }");
    }
  }

  static AbreastException refusal(String reason) {
    return new AbreastException(ErrorCode.UNSUPPORTED, "this can't run in batches: " + reason);
  }
}

package dev.abreast.transaction;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A LIMIT that may let a MATCH before it stop early. A commit's query fails wherever a read does,
 * so the match must know that the rows which it leaves out have no errors of their own.
 *
 * @param between the clauses from the one to the other, which each take a row at a time
 * @param key what the rows of one match are sorted by first, if anything
 * @param isOrdered whether an ORDER BY tells those rows apart
 * @param premises those of the {@link Risks} that can be tried once, before the match
 * @param risks the others
 * @param labels those of the vertices, unless the work must not tell of their values
 * @param isOpen as {@link Risks#isOpen}
 * @param hasBarrier as {@link Risks#hasBarrier}
 */
record Limit(
    List<Clause> between,
    Clause.Slice slice,
    @Nullable Expr key,
    boolean descends,
    boolean isOrdered,
    List<Expr> premises,
    List<Expr> risks,
    Map<Variable, String> labels,
    boolean isOpen,
    boolean hasBarrier) {
  /** The one that follows a match, or null. */
  static @Nullable Limit after(Clause.Match match, List<Clause> later) {
    List<Clause> between =
        later.stream()
            .takeWhile(each -> !(each instanceof Clause.Slice || each instanceof Clause.Aggregate))
            .toList();
    if (between.size() == later.size()
        || !(later.get(between.size()) instanceof Clause.Slice slice)
        || slice.limit() == null) {
      return null;
    }
    var errors = new RowErrors(match, between);
    List<SortKey> order =
        slice.order().stream().filter(each -> errors.varies(each.variable())).toList();
    Expr key = order.isEmpty() ? null : valueOf(order.getFirst().variable(), between);
    Predicate<Expr> isPremise = part -> !errors.varies(part) && !isCostly(part);
    Risks risks = errors.risks();
    List<Expr> parts = risks.parts.stream().map(new Inlining(between)::apply).toList();
    return new Limit(
        between,
        slice,
        key,
        key != null && order.getFirst().order().descends(),
        !order.stream().allMatch(each -> each.order().isTotal()),
        parts.stream().filter(isPremise).toList(),
        parts.stream().filter(isPremise.negate()).toList(),
        risks.hasBarrier ? Map.of() : risks.labels,
        risks.isOpen,
        risks.hasBarrier);
  }

  /** A regular expression is tried only on the empty text. */
  private static boolean isCostly(Expr risk) {
    return Forms.isCostly(
        risk instanceof Expr.Binary(var operator, _, var regex)
                && operator == BinaryOperator.MATCHES
            ? regex
            : risk);
  }

  /** The properties of a vertex that fail a row unless they are true, false or missing. */
  List<String> flagsOf(Variable vertex) {
    return risks.stream().flatMap(risk -> Stream.ofNullable(flagIn(risk, vertex))).toList();
  }

  private static @Nullable String flagIn(Expr risk, Variable vertex) {
    return risk instanceof Expr.Unary(var operator, Expr.Property(var subject, String name))
            && operator == UnaryOperator.NOT
            && subject.equals(vertex)
        ? name
        : null;
  }

  /** What the other risks come to, or null if no index can rule one of them out. */
  @Nullable List<Demand> demandsBesideFlagsOf(Variable vertex) {
    List<Expr> others = risks.stream().filter(risk -> flagIn(risk, vertex) == null).toList();
    List<Demand> demands =
        others.stream().flatMap(risk -> Stream.ofNullable(Demand.of(risk, labels))).toList();
    return isOpen || demands.size() < others.size() ? null : demands;
  }

  private static Expr valueOf(Variable variable, List<Clause> clauses) {
    return clauses.stream()
        .flatMap(
            clause -> clause instanceof Clause.Let let ? let.bindings().stream() : Stream.empty())
        .filter(binding -> binding.variable().equals(variable))
        .map(Clause.Binding::value)
        .findFirst()
        .orElse(variable);
  }

  /** The property of a vertex that is the key, or null. A label's vertices go by their ids. */
  @Nullable String keyOf(Variable vertex) {
    if (key instanceof Expr.Property(var subject, String name) && subject.equals(vertex)) {
      return name;
    }
    return vertex.equals(key) ? Entities.ID : null;
  }
}

package dev.abreast.transaction;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.Entities;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A LIMIT that lets a MATCH before it stop early.
 *
 * @param between the clauses from the one to the other, which each take a row at a time
 * @param key what the rows of one match are sorted by first, if anything
 * @param isOrdered whether an ORDER BY says which rows to keep
 * @param takesAny whether any rows will do, as in a statement that has none
 */
record Limit(
    List<Clause> between,
    Clause.Slice slice,
    @Nullable Expr key,
    boolean descends,
    boolean isOrdered,
    boolean takesAny) {
  /**
   * The one that follows a match, or null. A guard fails wherever a read does, so it has one only
   * if the rows that it leaves out have no errors of their own.
   */
  static @Nullable Limit after(
      Clause.Match match, List<Clause> later, boolean isStatement, boolean readsClaims) {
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
    if (!isStatement && !errors.areAlike()) {
      return null;
    }
    List<SortKey> order =
        slice.order().stream().filter(each -> errors.varies(each.variable())).toList();
    boolean isOrdered = !order.stream().allMatch(each -> each.order().isTotal());
    // A permission may come after the match, and the work would then tell of hidden values.
    boolean mayHide = readsClaims && !between.stream().allMatch(Clause.Let.class::isInstance);
    boolean takesAny = isStatement && !isOrdered && !mayHide;
    Expr key = order.isEmpty() ? null : valueOf(order.getFirst().variable(), between);
    if (key == null || (mayHide && key instanceof Expr.Property)) {
      return new Limit(between, slice, null, false, isOrdered, takesAny);
    }
    return new Limit(between, slice, key, order.getFirst().order().descends(), isOrdered, takesAny);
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

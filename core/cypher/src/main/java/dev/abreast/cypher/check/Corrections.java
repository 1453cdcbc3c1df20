package dev.abreast.cypher.check;

import dev.abreast.cypher.Cypher.Source;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.model.AbreastException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Tells from the text of a commit's query whether an older {@link Edition} may answer it otherwise
 * than a read does today.
 */
public final class Corrections extends Traversal {
  private static final Expr CONSTANT = new Expr.Literal(true);
  private static final Set<BinaryOperator> ORDERS =
      EnumSet.range(BinaryOperator.LESS, BinaryOperator.GREATER_OR_EQUAL);
  private static final Set<ScalarFunction> TRUNCATIONS =
      EnumSet.range(ScalarFunction.TRUNCATED_DATE, ScalarFunction.TRUNCATED_LOCAL_TIME);

  private final boolean isGivenMaps;
  private final List<Expr> parts = new ArrayList<>();
  private final List<Expr> conditions = new ArrayList<>();
  private final List<Expr> permissions = new ArrayList<>();

  /** The variables that hold a vertex or an edge. */
  private final Set<Variable> elements = new HashSet<>();

  /** Those that hold no vertex, edge, path or map, not even in a list. */
  private final Set<Variable> plain = new HashSet<>();

  private Corrections(boolean isGivenMaps) {
    this.isGivenMaps = isGivenMaps;
  }

  /**
   * Whether a correction since the source's edition concerns it. It is false if that edition
   * refuses the text.
   *
   * @param isGivenMaps whether a parameter holds a map
   */
  public static boolean concern(Source old, boolean isGivenMaps) {
    WritingQuery today = checked(old.text(), old, Edition.NEWEST);
    if (checked(old.text(), old, old.edition()) == null) {
      return false;
    }
    if (today == null) {
      return true;
    }
    var found = new Corrections(isGivenMaps);
    var _ = found.statement(today.reads().shape(), new ArrayList<>(today.writes()));
    return found.mayFailOnHiddenRow(today.reads(), old.edition())
        || (!old.mayWrite() && (hasAnotherTree(old) || found.computesOtherwise(old.edition())));
  }

  private static @Nullable WritingQuery checked(String text, Source like, Edition edition) {
    try {
      return new Source(text, null, like.mayWrite(), edition).check();
    } catch (AbreastException _) {
      return null;
    }
  }

  /** Claims become ordinary parameters, since each edition marks permissions in its own way. */
  private static boolean hasAnotherTree(Source old) {
    String text = old.text().replace("$" + Query.AUTH, "$_" + Query.AUTH);
    WritingQuery before = checked(text, old, old.edition());
    WritingQuery today = checked(text, old, Edition.NEWEST);
    return before != null && today != null && !before.reads().shape().equals(today.reads().shape());
  }

  /**
   * In an old edition, a permission that fails ends the query where it should reject its row.
   * Before the fourth, other conditions could run ahead of the permission.
   */
  private boolean mayFailOnHiddenRow(Query query, Edition edition) {
    if (query.parameterNames().stream().noneMatch(Query::isClaim)) {
      return false;
    }
    Typing typing = new Typing(new Parameters());
    Set<Integer> slots = new HashSet<>();
    elements.forEach(element -> slots.add(element.slot()));
    for (int slot = 0; slot < query.slots(); slot++) {
      typing.declare(Variable.unnamed(slot), slots.contains(slot) ? Types.ENTITY : Types.ANY);
    }
    Set<Variable> constants = new HashSet<>();
    return (edition.atLeast(Edition.FOURTH) ? permissions : conditions)
        .stream().anyMatch(each -> typing.mayFail(ofRow(each, constants)));
  }

  /** Leaves out what reads no row, such as a loop over a claim. Its errors tell nothing hidden. */
  private static Expr ofRow(Expr expr, Set<Variable> constants) {
    return switch (expr) {
      case Expr.Tentative tentative -> ofRow(tentative.test(), constants);
      case Expr _
          when constants.containsAll(Parts.freeVariables(expr))
              && Parts.of(expr).noneMatch(Expr.Subquery.class::isInstance) ->
          CONSTANT;
      case Expr.Quantified loop when ofRow(loop.list(), constants).equals(CONSTANT) -> {
        constants.add(loop.element());
        yield ofRow(loop.test(), constants);
      }
      default -> expr.mapOperands(operand -> ofRow(operand, constants));
    };
  }

  /**
   * The first edition can't order vertices, edges, paths or maps, and may pick a wrong midnight.
   */
  private boolean computesOtherwise(Edition edition) {
    return !edition.atLeast(Edition.SECOND)
        && parts.stream()
            .anyMatch(part ->
                part instanceof Expr.Binary(var operator, var left, var right)
                    ? ORDERS.contains(operator) && !isPlain(left) && !isPlain(right)
                    : part instanceof Expr.Call call && TRUNCATIONS.contains(call.function()));
  }

  private boolean isPlain(Expr expr) {
    return switch (expr) {
      case Variable variable -> plain.contains(variable);
      case Expr.Parameter _ -> !isGivenMaps;
      case Expr.Property(Variable subject, _) when elements.contains(subject) -> true;
      case Expr.Call call when call.function().result().isAmong(Types.SCALAR.or(Types.COMPOUND)) ->
          true;
      case Expr.Exists _, Expr.Count _ -> true;
      case Expr.MapOf _, Expr.Collect _ -> false;
      default -> expr.children().stream().allMatch(this::isPlain);
    };
  }

  @Override
  Clause clause(Clause clause) {
    switch (clause) {
      case Clause.Filter filter -> note(filter.conditions(), filter.barrier());
      case Clause.Let let -> let.bindings().forEach(each -> derive(each.variable(), each.value()));
      case Clause.Unwind unwind -> derive(unwind.element(), unwind.list());
      case Clause.Aggregate aggregate ->
          aggregate
              .aggregations()
              .forEach(each ->
                  derive(
                      each.result(),
                      each.kind() == Aggregation.Kind.COUNT ? null : each.argument()));
      default -> {}
    }
    return super.clause(clause);
  }

  private void derive(Variable variable, @Nullable Expr source) {
    if (source == null || isPlain(source)) {
      plain.add(variable);
    }
  }

  @Override
  Clause.Match match(Clause.Match match) {
    match.nodes().forEach(node -> elements.add(node.variable()));
    match.hops().stream()
        .filter(hop -> hop.length() == null)
        .forEach(hop -> elements.add(hop.edge()));
    note(match.conditions(), match.barrier());
    return super.match(match);
  }

  private void note(List<Expr> ofClause, Barrier barrier) {
    conditions.addAll(ofClause);
    permissions.addAll(barrier.permissions());
  }

  @Override
  Expr value(Expr value) {
    addParts(value);
    return super.value(value);
  }

  /** The traversal comes to those of subqueries by itself. */
  private void addParts(Expr expr) {
    parts.add(expr);
    if (expr instanceof Expr.Tentative permission) {
      permissions.add(permission);
      conditions.add(permission);
    }
    expr.children().forEach(this::addParts);
  }
}

package dev.abreast.transaction;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;

/**
 * Finds the smallest parts through which some clauses, conditions and values may fail. It counts no
 * value that is only too large.
 */
final class Risks {
  /**
   * A row can't fail unless one of these does, or {@link #isOpen}. A value that has to be a boolean
   * stands under a NOT here, and one that has to be a list after an IN.
   */
  final Set<Expr> parts = new LinkedHashSet<>();

  /** Whether a clause may fail in a way that no expression stands for. */
  boolean isOpen;

  /** The variables that surely hold a vertex, an edge or null. */
  private final Set<Expr> elements = new HashSet<>();

  private final boolean countsDoubts;

  /**
   * For the rows of a match.
   *
   * @param countsDoubts whether it matters that a permission fails, which only rejects its row
   */
  Risks(Clause.Match match, boolean countsDoubts) {
    this.countsDoubts = countsDoubts;
    addElements(match);
  }

  boolean isEmpty() {
    return parts.isEmpty() && !isOpen;
  }

  private void addElements(Clause.Match pattern) {
    pattern.nodes().forEach(node -> elements.add(node.variable()));
    for (Hop hop : pattern.hops()) {
      if (hop.length() == null) {
        elements.add(hop.edge());
      } else if (hop.search() != null) {
        elements.addAll(hop.search().roles().keySet());
      }
    }
  }

  void add(Clause clause) {
    switch (clause) {
      case Clause.Match pattern -> addMatch(pattern);
      case Clause.Filter filter ->
          filter.conditions().forEach(each -> add(new Move.Test(each, filter.barrier())));
      case Clause.Let let -> let.bindings().forEach(each -> addValue(each.value()));
      case Clause.Unwind unwind -> addValue(unwind.list());
      case Clause.Apply apply -> apply.body().clauses().forEach(this::add);
      case Clause.Slice _ -> {}
      case Clause.Aggregate _, Clause.Union _ -> isOpen = true;
    }
  }

  private void add(Move.Test test) {
    if (!test.rejectsOnFailure() || (countsDoubts && test.leavesDoubt())) {
      addTest(test.condition());
    }
  }

  private void addMatch(Clause.Match pattern) {
    addElements(pattern);
    pattern.conditions().forEach(each -> add(new Move.Test(each, pattern.barrier())));
    for (Hop hop : pattern.hops()) {
      if (hop.search() != null) {
        hop.search().tests().forEach(this::addTest);
      }
    }
  }

  void addTest(Expr test) {
    if (test instanceof Expr.Coalesce(var operands)) {
      operands.forEach(this::addTest);
    } else if (isBoolean(test)) {
      addValue(test);
    } else {
      parts.add(new Expr.Unary(UnaryOperator.NOT, test));
    }
  }

  private static boolean isBoolean(Expr value) {
    return switch (value) {
      case Expr.HasLabel _, Expr.And _, Expr.Or _, Expr.Exists _ -> true;
      case Expr.Literal(var constant) -> constant instanceof Boolean;
      case Expr.Binary(var operator, _, _) -> !operator.canFail() || operator == BinaryOperator.IN;
      case Expr.Unary(var operator, _) ->
          operator != UnaryOperator.NEGATE && operator != UnaryOperator.PLUS;
      default -> false;
    };
  }

  void addValue(Expr value) {
    switch (value) {
      case Expr.And _, Expr.Or _ -> value.children().forEach(this::addTest);
      case Expr.Unary(var operator, var operand) when operator == UnaryOperator.NOT ->
          addTest(operand);
      case Expr.Binary(var operator, var element, var list)
          when operator == BinaryOperator.IN && !(list instanceof Expr.ListOf) -> {
        addValue(element);
        parts.add(new Expr.Binary(operator, new Expr.Literal(null), list));
      }
      case Expr.Case choice when choice.subject() == null -> {
        choice.branches().forEach(branch -> addTest(branch.test()));
        choice.branches().forEach(branch -> addValue(branch.result()));
        addValue(choice.otherwise());
      }
      case Expr.Subquery subquery -> subquery.body().clauses().forEach(this::add);
      case Expr _ when takesItsOperands(value) -> value.children().forEach(this::addValue);
      default -> parts.add(value);
    }
  }

  /** Whether it fails only if one of its operands does. */
  private boolean takesItsOperands(Expr value) {
    return switch (value) {
      case Expr.Variable _, Expr.Parameter _, Expr.Literal _, Expr.Timestamp _ -> true;
      case Expr.Coalesce _, Expr.ListOf _, Expr.MapOf _, Expr.Case _ -> true;
      case Expr.Binary _, Expr.Unary _ -> isBoolean(value);
      case Expr.Property(var subject, _) -> elements.contains(subject);
      case Expr.HasLabel(var subject, _) -> elements.contains(subject);
      case Expr.Call(var function, var arguments) ->
          switch (function) {
            case RANDOM_UUID, PATH_OF, HAS_TYPE -> true;
            case KEYS, PROPERTIES, MERGE, LABELS, TYPE, ELEMENT_ID ->
                elements.contains(arguments.getFirst());
            default -> false;
          };
      default -> false;
    };
  }
}

package dev.abreast.transaction;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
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

  /** Whether some clause has a permission. */
  boolean hasBarrier;

  /** The labels with which patterns bind their vertices. */
  final Map<Expr.Variable, String> labels = new HashMap<>();

  /** The variables that surely hold a vertex, an edge or null. */
  private final Set<Expr> elements = new HashSet<>();

  /** For the rows of a match. */
  Risks(Clause.Match match) {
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
      case Clause.Filter filter -> addConditions(filter.conditions(), filter.barrier());
      case Clause.Let let -> let.bindings().forEach(each -> addValue(each.value()));
      case Clause.Unwind unwind -> addValue(unwind.list());
      case Clause.Apply apply -> apply.body().clauses().forEach(this::add);
      case Clause.Slice _ -> {}
      case Clause.Aggregate _, Clause.Union _ -> isOpen = true;
    }
  }

  private void addConditions(List<Expr> conditions, Barrier barrier) {
    hasBarrier |= !barrier.equals(Barrier.NONE);
    conditions.forEach(each -> add(new Move.Test(each, barrier)));
  }

  private void add(Move.Test test) {
    if (!test.rejectsOnFailure()) {
      addTest(test.condition());
    }
  }

  private void addMatch(Clause.Match pattern) {
    addElements(pattern);
    for (PatternVertex node : pattern.nodes()) {
      if (!node.bound() && node.label() != null) {
        labels.put(node.variable(), node.label());
      }
    }
    addConditions(pattern.conditions(), pattern.barrier());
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
      case Expr.HasLabel _, Expr.And _, Expr.Or _, Expr.Exists _, Expr.Quantified _ -> true;
      case Expr.Literal(var constant) -> constant instanceof Boolean;
      case Expr.Binary(var operator, _, _) ->
          !operator.canFail()
              || operator == BinaryOperator.IN
              || operator == BinaryOperator.MATCHES;
      case Expr.Call(var function, _) ->
          function == ScalarFunction.HAS_TYPE || function == ScalarFunction.IS_EMPTY;
      case Expr.Unary(var operator, _) ->
          operator != UnaryOperator.NEGATE && operator != UnaryOperator.PLUS;
      default -> false;
    };
  }

  private void addList(Expr list) {
    if (isList(list)) {
      addValue(list);
    } else if (list instanceof Expr.Coalesce(var operands)) {
      operands.forEach(this::addList);
    } else {
      parts.add(new Expr.Binary(BinaryOperator.IN, new Expr.Literal(null), list));
    }
  }

  /** Whether it gives a list or null, unless it fails. */
  private static boolean isList(Expr value) {
    return switch (value) {
      case Expr.ListOf _, Expr.Collect _, Expr.Comprehension _ -> true;
      case Expr.Call(var function, _) ->
          function == ScalarFunction.KEYS || function == ScalarFunction.LABELS;
      default -> false;
    };
  }

  void addValue(Expr value) {
    switch (value) {
      case Expr.And _, Expr.Or _ -> value.children().forEach(this::addTest);
      case Expr.Unary(var operator, var operand) when operator == UnaryOperator.NOT ->
          addTest(operand);
      case Expr.Binary(var operator, var element, var list) when operator == BinaryOperator.IN -> {
        addValue(element);
        addList(list);
      }
      case Expr.Binary(var operator, var text, var regex)
          when operator == BinaryOperator.MATCHES -> {
        addValue(text);
        parts.add(new Expr.Binary(operator, new Expr.Literal(""), regex));
      }
      // Kept whole, it can be tried once for all rows.
      case Expr.Quantified _, Expr.Comprehension _ when Parts.freeVariables(value).isEmpty() ->
          parts.add(value);
      case Expr.Quantified loop -> {
        addList(loop.list());
        addTest(loop.test());
      }
      case Expr.Comprehension loop -> {
        addList(loop.list());
        addTest(loop.filter());
        addValue(loop.result());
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
            case RANDOM_UUID, PATH_OF, HAS_TYPE, HELD_BEFORE, HAS_PENDING, LEADS_ON -> true;
            case SIZE, IS_EMPTY, HEAD, LAST -> isList(arguments.getFirst());
            case KEYS, PROPERTIES, MERGE, LABELS, TYPE, ID, ELEMENT_ID ->
                elements.contains(arguments.getFirst());
            default -> false;
          };
      default -> false;
    };
  }
}

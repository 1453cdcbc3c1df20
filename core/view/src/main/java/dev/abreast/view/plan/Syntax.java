package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.SortKey;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists every expression in a part of a query, at any depth, with each mention of a variable. */
final class Syntax {
  private final List<Expr> found = new ArrayList<>();

  private Syntax() {}

  static Stream<Expr> within(Expr expr) {
    Syntax walk = new Syntax();
    walk.expr(expr);
    return walk.found.stream();
  }

  static Stream<Expr> within(List<Clause> clauses) {
    Syntax walk = new Syntax();
    clauses.forEach(walk::clause);
    return walk.found.stream();
  }

  static Stream<Expr> within(Block block) {
    Syntax walk = new Syntax();
    walk.block(block);
    return walk.found.stream();
  }

  private void expr(@Nullable Expr expr) {
    if (expr != null) {
      found.add(expr);
      expr.children().forEach(this::expr);
    }
    if (expr instanceof Expr.Subquery subquery) {
      block(subquery.body());
    }
  }

  private void block(Block block) {
    block.clauses().forEach(this::clause);
    found.addAll(block.columns());
    order(block.order());
  }

  private void order(List<SortKey> order) {
    order.forEach(key -> found.add(key.variable()));
  }

  private void clause(Clause clause) {
    switch (clause) {
      case Clause.Match match -> {
        match.nodes().stream().map(PatternVertex::variable).forEach(found::add);
        for (Hop hop : match.hops()) {
          found.add(hop.edge());
          if (hop.search() != null) {
            hop.search().expressions().forEach(this::expr);
          }
        }
        match.conditions().forEach(this::expr);
      }
      case Clause.Filter filter -> filter.conditions().forEach(this::expr);
      case Clause.Let let -> {
        for (Clause.Binding binding : let.bindings()) {
          found.add(binding.variable());
          expr(binding.value());
        }
      }
      case Clause.Unwind unwind -> {
        found.add(unwind.element());
        expr(unwind.position());
        expr(unwind.list());
      }
      case Clause.Aggregate aggregate -> {
        found.addAll(aggregate.keys());
        for (Aggregation aggregation : aggregate.aggregations()) {
          found.add(aggregation.result());
          expr(aggregation.argument());
        }
        order(aggregate.collectOrder());
        order(aggregate.firstOrder());
      }
      case Clause.Slice slice -> {
        order(slice.order());
        expr(slice.skip());
        expr(slice.limit());
      }
      case Clause.Apply apply -> block(apply.body());
      case Clause.Union union -> {
        union.branches().forEach(this::block);
        found.addAll(union.columns());
      }
    }
  }

  /** Whether an expression's value is surely a boolean or null, unless it fails. */
  static boolean isBoolean(Expr expr) {
    return switch (expr) {
      case Expr.Binary binary -> binary.operator().compareTo(BinaryOperator.XOR) <= 0;
      case Expr.Unary unary ->
          unary.operator() != UnaryOperator.NEGATE && unary.operator() != UnaryOperator.PLUS;
      case Expr.And _, Expr.Or _, Expr.Exists _, Expr.HasLabel _, Expr.Quantified _ -> true;
      default -> false;
    };
  }

  /** The variables among some expressions, in order. */
  static Set<Variable> variables(Stream<Expr> exprs) {
    return exprs
        .filter(Variable.class::isInstance)
        .map(Variable.class::cast)
        .collect(Collectors.toCollection(LinkedHashSet::new));
  }

  /** The indexes of the arguments among some expressions. */
  static BitSet parameters(Stream<Expr> exprs) {
    BitSet indexes = new BitSet();
    exprs.forEach(each -> {
      if (each instanceof Expr.Parameter(int index)) {
        indexes.set(index);
      }
    });
    return indexes;
  }

  /** Whether an operator is {@code <} or one of its kin. */
  static boolean isOrder(BinaryOperator operator) {
    return operator.compareTo(BinaryOperator.LESS) >= 0
        && operator.compareTo(BinaryOperator.GREATER_OR_EQUAL) <= 0;
  }
}

package dev.abreast.oracle;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Literal;
import dev.abreast.cypher.ast.Expr.Parameter;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.Bounds;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Lists;
import dev.abreast.cypher.value.Logic;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.QueryError;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Evaluates expressions by walking their trees. */
final class Values {
  private final Handles graph;
  private final List<@Nullable Object> arguments;
  private final BiFunction<Block, Row, List<List<@Nullable Object>>> subqueries;

  Values(
      Handles graph,
      List<@Nullable Object> arguments,
      BiFunction<Block, Row, List<List<@Nullable Object>>> subqueries) {
    this.graph = graph;
    this.arguments = arguments;
    this.subqueries = subqueries;
  }

  @Nullable Object of(Expr expr, Row row) {
    return switch (expr) {
      case Literal e -> e.value();
      case Parameter e -> arguments.get(e.index());
      case Variable e -> row.get(e);
      case Expr.Timestamp _ -> graph.graph().timeMillis();
      case Expr.Property e -> Entities.property(of(e.subject(), row), e.name(), graph);
      case Expr.HasLabel e -> Entities.hasLabel(of(e.subject(), row), e.label(), graph);
      case Expr.Unary e -> e.operator().apply(of(e.operand(), row));
      case Expr.Binary e -> e.operator().apply(of(e.left(), row), of(e.right(), row));
      case Expr.Call e -> e.function().apply(all(e.arguments(), row).toArray(), graph);
      case Expr.And e -> connect(e.operands(), false, row);
      case Expr.Or e -> connect(e.operands(), true, row);
      case Expr.Tentative e ->
          Logic.tentative(() -> of(e.test(), row), () -> of(e.fallback(), row));

      case Expr.Coalesce e -> coalesce(e, row);
      case Expr.Case e -> of(choose(e, row), row);
      case Expr.ListOf e -> Bounds.checked(all(e.elements(), row));
      case Expr.MapOf e -> map(e, row);
      case Expr.Comprehension e -> comprehension(e, row);
      case Expr.Quantified e -> quantified(e, row);
      case Expr.Reduce e -> reduce(e, row);
      case Expr.Exists e -> !subqueries.apply(e.body(), row).isEmpty();
      case Expr.Count e -> (long) subqueries.apply(e.body(), row).size();
      case Expr.Collect e -> collect(e, row);
    };
  }

  private List<@Nullable Object> all(List<Expr> expressions, Row row) {
    List<@Nullable Object> values = new ArrayList<>();
    expressions.forEach(expr -> values.add(of(expr, row)));
    return values;
  }

  /** AND, which false decides, or OR, which true does. */
  private @Nullable Boolean connect(List<Expr> operands, boolean deciding, Row row) {
    List<QueryError> errors = new ArrayList<>();
    boolean sawNull = false;
    for (Expr operand : operands) {
      try {
        Boolean truth = Logic.truth(of(operand, row));
        if (truth == null) {
          sawNull = true;
        } else if (truth == deciding) {
          return deciding;
        }
      } catch (QueryError e) {
        errors.add(e);
      }
    }
    if (!errors.isEmpty()) {
      throw errors.getFirst();
    }
    return sawNull ? null : Boolean.valueOf(!deciding);
  }

  private @Nullable Object coalesce(Expr.Coalesce expr, Row row) {
    for (Expr operand : expr.operands()) {
      Object value = of(operand, row);
      if (value != null) {
        return value;
      }
    }
    return null;
  }

  private Expr choose(Expr.Case expr, Row row) {
    Object subject = expr.subject() == null ? null : of(expr.subject(), row);
    for (Expr.When branch : expr.branches()) {
      Object test = of(branch.test(), row);
      if (Logic.accepts(expr.subject() == null ? test : Equality.equal(subject, test))) {
        return branch.result();
      }
    }
    return expr.otherwise();
  }

  private Object map(Expr.MapOf expr, Row row) {
    Map<String, @Nullable Object> map = new LinkedHashMap<>();
    for (int i = 0; i < expr.keys().size(); i++) {
      map.put(expr.keys().get(i), of(expr.values().get(i), row));
    }
    return Bounds.checked(map);
  }

  private @Nullable Object comprehension(Expr.Comprehension expr, Row row) {
    List<?> list = Lists.orNull(of(expr.list(), row));
    if (list == null) {
      return null;
    }
    List<@Nullable Object> results = new ArrayList<>();
    for (Object element : list) {
      Row inside = row.with(expr.element(), element);
      if (Logic.accepts(of(expr.filter(), inside))) {
        results.add(of(expr.result(), inside));
      }
    }
    return Bounds.checked(results);
  }

  private @Nullable Boolean quantified(Expr.Quantified expr, Row row) {
    List<?> list = Lists.orNull(of(expr.list(), row));
    if (list == null) {
      return null;
    }
    if (expr.quantifier() == Quantifier.EACH) {
      return acceptsEach(expr, list, row);
    }
    int trues = 0;
    int falses = 0;
    int nulls = 0;
    for (int i = 0; i < list.size() && !expr.quantifier().isDecided(trues, falses); i++) {
      Boolean truth = Logic.truth(of(expr.test(), row.with(expr.element(), list.get(i))));
      if (truth == null) {
        nulls++;
      } else if (truth) {
        trues++;
      } else {
        falses++;
      }
    }
    return expr.quantifier().result(trues, falses, nulls);
  }

  private boolean acceptsEach(Expr.Quantified expr, List<?> list, Row row) {
    List<QueryError> errors = new ArrayList<>();
    boolean accepts = true;
    for (Object element : list) {
      try {
        accepts &= Logic.accepts(of(expr.test(), row.with(expr.element(), element)));
      } catch (QueryError error) {
        errors.add(error);
      }
    }
    if (accepts && !errors.isEmpty()) {
      throw Collections.min(errors);
    }
    return accepts;
  }

  private @Nullable Object reduce(Expr.Reduce expr, Row row) {
    Object total = of(expr.initial(), row);
    List<?> list = Lists.orNull(of(expr.list(), row));
    if (list == null) {
      return null;
    }
    for (Object element : list) {
      total = of(expr.step(), row.with(expr.accumulator(), total).with(expr.element(), element));
    }
    return total;
  }

  private Object collect(Expr.Collect expr, Row row) {
    List<@Nullable Object> column = new ArrayList<>();
    subqueries.apply(expr.body(), row).forEach(found -> column.add(found.getFirst()));
    return Bounds.checked(column);
  }
}

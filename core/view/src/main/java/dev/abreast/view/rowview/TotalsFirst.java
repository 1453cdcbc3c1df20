package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.view.plan.SchemaBasis;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A query that first adds its matches up to one row, and then matches again, as a share of a total
 * or a comparison with an average does. It is kept as two, of which the second takes the first's
 * columns as further arguments. The first column is true, or null if there is no row.
 *
 * @param firstArgument where those begin
 */
record TotalsFirst(Block totals, Block rest, int firstArgument) {
  private static final Variable PRESENT = Variable.unnamed(Integer.MIN_VALUE);

  /** A vertex that the query names by its id, so that there is at most one. */
  private record Anchor(String label, Expr id) {}

  /** Null unless the first aggregation has no keys but such vertices. */
  static @Nullable TotalsFirst of(Block query, SchemaBasis labels) {
    Map<Variable, Anchor> anchors = new HashMap<>();
    List<Clause> clauses = query.clauses();
    for (int at = 0; at < clauses.size(); at++) {
      switch (clauses.get(at)) {
        case Clause.Match match -> noteAnchors(match, labels, anchors);
        case Clause.Let let -> noteAliases(let, anchors);
        case Clause.Aggregate total -> {
          return anchors.keySet().containsAll(total.keys())
              ? split(query, at + 1, total, anchors)
              : null;
        }
        default -> {}
      }
    }
    return null;
  }

  private static void noteAnchors(
      Clause.Match match, SchemaBasis labels, Map<Variable, Anchor> anchors) {
    for (PatternVertex node : match.nodes()) {
      String label = node.label();
      var id = new Expr.Property(node.variable(), Entities.ID);
      for (Expr condition : match.conditions()) {
        if (label != null
            && condition instanceof Expr.Binary(var operator, Expr left, Expr.Parameter value)
            && operator == BinaryOperator.EQUAL
            && left.equals(id)
            && labels.carriersOf(label).isEmpty()) {
          anchors.put(node.variable(), new Anchor(label, value));
        }
      }
    }
  }

  /** Gives each copy of a variable what that has, and returns the other bindings. */
  private static <T> List<Binding> noteAliases(Clause.Let let, Map<Variable, T> known) {
    List<Binding> others = new ArrayList<>();
    for (Binding binding : let.bindings()) {
      T same = binding.value() instanceof Variable original ? known.get(original) : null;
      if (same == null) {
        others.add(binding);
      } else {
        known.put(binding.variable(), same);
      }
    }
    return others;
  }

  private static TotalsFirst split(
      Block query, int cut, Clause.Aggregate total, Map<Variable, Anchor> anchors) {
    int first =
        Parts.of(query)
            .mapToInt(part -> part instanceof Expr.Parameter(int index) ? index + 1 : 0)
            .max()
            .orElse(0);
    int stage = total.stage();
    List<Clause> before = new ArrayList<>(query.clauses().subList(0, cut));
    before.add(new Clause.Let(stage, List.of(new Binding(PRESENT, new Expr.Literal(true)))));
    List<Variable> columns = new ArrayList<>(List.of(PRESENT));
    Map<Variable, Expr> values = new LinkedHashMap<>();
    for (var each : total.aggregations()) {
      values.put(each.result(), new Expr.Parameter(first + columns.size()));
      columns.add(each.result());
    }
    // The keys are found again only while there is a row, so no policy hides them.
    List<Clause> rest = new ArrayList<>();
    rest.add(new Clause.Filter(stage, List.of(new Expr.Parameter(first)), Barrier.NONE));
    for (Variable key : total.keys()) {
      Anchor anchor = requireNonNull(anchors.get(key));
      var id = new Expr.Property(key, Entities.ID);
      rest.add(
          new Clause.Match(
              stage,
              List.of(new PatternVertex(key, false, anchor.label)),
              List.of(),
              List.of(new Expr.Binary(BinaryOperator.EQUAL, id, anchor.id))));
    }
    query.clauses().stream().skip(cut).forEach(clause -> add(clause, values, rest));
    bind(Parts.of(new Block(List.of(), List.of(), query.columns(), query.order())), values, rest);
    return new TotalsFirst(
        new Block(List.of(), before, columns, List.of()),
        new Block(List.of(), rest, query.columns(), query.order()),
        first);
  }

  /**
   * Adds a clause, and binds each total as late as possible. One that only the tail reads can
   * change with no need to evaluate the units again.
   */
  private static void add(Clause clause, Map<Variable, Expr> unbound, List<Clause> rest) {
    Clause next = clause;
    if (clause instanceof Clause.Let let) {
      next = new Clause.Let(let.stage(), noteAliases(let, unbound));
    } else if (clause instanceof Clause.Aggregate(int stage, var keys, var all, var by, var firstBy)
        && !unbound.keySet().containsAll(keys)) {
      List<Variable> varying = keys.stream().filter(key -> !unbound.containsKey(key)).toList();
      next = new Clause.Aggregate(stage, varying, all, by, firstBy);
    }
    bind(Parts.of(List.of(next)), unbound, rest);
    rest.add(next);
  }

  private static void bind(Stream<Expr> parts, Map<Variable, Expr> unbound, List<Clause> rest) {
    Set<Expr> read = parts.collect(Collectors.toSet());
    List<Binding> bindings = new ArrayList<>();
    unbound.forEach((variable, value) -> {
      if (read.contains(variable)) {
        bindings.add(new Binding(variable, value));
      }
    });
    if (!bindings.isEmpty()) {
      bindings.forEach(each -> unbound.remove(each.variable()));
      rest.add(new Clause.Let(0, bindings));
    }
  }
}

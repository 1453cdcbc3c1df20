package dev.abreast.cypher.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/**
 * Gives the outcome of a bounded chain's {@link Search} by listing. It lists the chains that no
 * step rejects, keeps the first of them for each match of the rest of the pattern, and tests only
 * that one for errors.
 *
 * <p>A search can't start until all that its tests read is bound. If that is another part of its
 * own pattern, the plan may have to try every vertex or edge of the graph there. This form reads
 * just what the plain listing does.
 */
final class FirstChains {
  private final Clause.Match written;
  private final Function<Types, Variable> spare;

  /** For the list of each chain that is to be listed, the conditions on its steps. */
  private final Map<Variable, List<Expr.Quantified>> tests = new LinkedHashMap<>();

  FirstChains(Clause.Match written, Function<Types, Variable> spare) {
    this.written = written;
    this.spare = spare;
  }

  /** Takes a chain if its search would wait for a part of the pattern that no id finds. */
  void offer(Hop searched, List<Expr.Quantified> ofSteps) {
    Set<Variable> awaited = new HashSet<>(boundBy(written));
    for (Expr condition : written.conditions()) {
      if (condition instanceof Expr.Binary(var operator, Expr.Property property, Expr id)
          && operator == BinaryOperator.EQUAL
          && property.name().equals(Entities.ID)
          && property.subject() instanceof Variable vertex
          && Collections.disjoint(Parts.freeVariables(id), boundBy(written))) {
        awaited.remove(vertex);
      }
    }
    List<Variable> read = Body.reads(requireNonNull(searched.search()).tests(), Integer.MAX_VALUE);
    if (!Collections.disjoint(read, awaited)) {
      tests.put(searched.edge(), ofSteps);
    }
  }

  /** One clause with the rows and errors of a match whose chains all have their searches. */
  Clause inPlaceOf(Clause.Match searched) {
    if (tests.isEmpty()) {
      return searched;
    }
    List<Variable> keys = boundBy(searched);
    List<Hop> hops = new ArrayList<>();
    List<Expr> lenient = new ArrayList<>(searched.conditions());
    List<Expr> strict = new ArrayList<>();
    List<Clause.Binding> lengths = new ArrayList<>();
    List<Variable> order = new ArrayList<>();
    List<Aggregation> firsts = new ArrayList<>();
    for (Hop hop : searched.hops()) {
      List<Expr.Quantified> ofSteps = tests.get(hop.edge());
      if (ofSteps != null || (hop.search() != null && hop.search().goal() == Search.Goal.REACH)) {
        keys.remove(hop.edge());
      }
      if (ofSteps == null) {
        hops.add(hop);
        continue;
      }
      Variable chain = spare.apply(Types.LIST);
      Variable length = spare.apply(Types.INTEGER);
      hops.add(
          new Hop(
              hop.left(),
              chain,
              hop.right(),
              false,
              hop.types(),
              hop.direction(),
              hop.length(),
              null));
      ofSteps.forEach(each -> lenient.add(passingFailures(each, hop.edge(), chain)));
      strict.addAll(ofSteps);
      lengths.add(new Clause.Binding(length, new Expr.Call(ScalarFunction.SIZE, List.of(chain))));
      order.addAll(List.of(length, chain));
      firsts.add(new Aggregation(hop.edge(), Aggregation.Kind.FIRST, chain, false));
    }
    int stage = searched.stage();
    List<Clause> clauses =
        List.of(
            searched.with(searched.nodes(), List.copyOf(hops), List.copyOf(lenient)),
            new Clause.Let(stage, lengths),
            new Clause.Aggregate(stage, keys, firsts, List.of(), Body.ascending(order)),
            new Clause.Filter(stage, strict, Barrier.NONE));
    List<Variable> columns = new ArrayList<>(keys);
    columns.addAll(tests.keySet());
    return new Clause.Apply(stage, new Block(imports(), clauses, columns, List.of()), false);
  }

  private static Expr passingFailures(Expr.Quantified loop, Variable chain, Variable listed) {
    Expr test = new Expr.Tentative(loop.test(), new Expr.Literal(true));
    return new Expr.Quantified(
        loop.quantifier(), loop.element(), renamed(loop.list(), chain, listed), test);
  }

  private static Expr renamed(Expr expr, Variable old, Variable other) {
    return expr.equals(old) ? other : expr.mapOperands(operand -> renamed(operand, old, other));
  }

  private List<Variable> imports() {
    List<Expr> mentioned = new ArrayList<>();
    Body.addMentions(written, mentioned);
    Set<Variable> free = new HashSet<>();
    mentioned.forEach(each -> free.addAll(Parts.freeVariables(each)));
    boundBy(written).forEach(free::remove);
    for (Hop hop : written.hops()) {
      if (hop.search() != null) {
        free.removeAll(hop.search().roles().keySet());
      }
    }
    return Body.reads(List.copyOf(free), Integer.MAX_VALUE);
  }

  private static List<Variable> boundBy(Clause.Match match) {
    List<Variable> bound = new ArrayList<>();
    match.nodes().stream()
        .filter(node -> !node.bound())
        .map(PatternVertex::variable)
        .forEach(bound::add);
    match.hops().stream().filter(hop -> !hop.bound()).map(Hop::edge).forEach(bound::add);
    return bound;
  }
}

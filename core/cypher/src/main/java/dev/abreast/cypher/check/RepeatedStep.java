package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Search.Role;
import dev.abreast.cypher.grammar.CypherParser.CostContext;
import dev.abreast.cypher.grammar.CypherParser.DetailContext;
import dev.abreast.cypher.grammar.CypherParser.FillerContext;
import dev.abreast.cypher.grammar.CypherParser.GroupContext;
import dev.abreast.cypher.grammar.CypherParser.RelationshipContext;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What a pattern says of each step of a chain, as in {@code ((a)-[r]->(b) WHERE b.open)+}. */
final class RepeatedStep {
  final Map<Variable, Role> roles = new LinkedHashMap<>();
  final List<Expr> tests = new ArrayList<>();
  final List<CostContext> costs = new ArrayList<>();

  /** Inside the pattern, the name of a list stands for one step's part. */
  Scope scope;

  private final Checker checker;
  private final RelationshipContext link;

  RepeatedStep(Checker checker, RelationshipContext link, Scope visible) {
    this.checker = checker;
    this.link = link;
    scope = visible;
    GroupContext group = link.group();
    DetailContext detail = Patterns.arrow(link).detail();
    Variable edge = declare(detail == null ? null : detail.variable(), Role.EDGE);
    if (group != null) {
      FillerContext left = group.node(0).filler();
      FillerContext right = group.node(1).filler();
      Variable from = declare(left.variable(), Role.LEFT);
      Variable to = declare(right.variable(), Role.RIGHT);
      addTests(from, left);
      addTests(to, right);
      tests.addAll(checker.expressions.conditions(group.where(), scope));
      costs.addAll(group.getRuleContexts(CostContext.class));
    }
    if (detail != null) {
      tests.addAll(checker.patterns.testsOf(edge, detail, scope));
      costs.addAll(detail.getRuleContexts(CostContext.class));
    }
  }

  /** That part of each of a chain's steps. */
  static Expr listOf(Role role, Hop hop) {
    Expr vertices = new Expr.Call(ScalarFunction.NODES, List.of(StepTests.pathOf(hop)));
    return switch (role) {
      case EDGE -> hop.edge();
      case RIGHT -> new Expr.Call(ScalarFunction.TAIL, List.of(vertices));
      case LEFT ->
          new Expr.Call(
              ScalarFunction.SLICE, List.of(vertices, new Expr.Literal(0L), new Expr.Literal(-1L)));
    };
  }

  /** The tests as conditions on a whole chain. */
  List<Expr> conditionsOn(Hop hop) {
    Map<Variable, List<Expr>> byPart = new LinkedHashMap<>();
    for (Expr test : tests) {
      List<Variable> parts = partsIn(List.of(test));
      if (parts.size() > 1) {
        return List.of(byEndsOfEdges(hop));
      }
      Variable part = parts.isEmpty() ? edge() : parts.getFirst();
      byPart.computeIfAbsent(part, _ -> new ArrayList<>()).add(test);
    }
    List<Expr> conditions = new ArrayList<>();
    roles.forEach((part, role) -> {
      List<Expr> own = byPart.get(part);
      if (own != null) {
        conditions.add(all(part, listOf(role, hop), Expressions.and(own)));
      }
    });
    return conditions;
  }

  private Expr byEndsOfEdges(Hop hop) {
    if (hop.direction() == Hop.Direction.EITHER) {
      throw Position.of(link)
          .unsupported(
              "a condition can compare the parts of a repeated step only if its edge has a"
                  + " direction, or in a SHORTEST or CHEAPEST path");
    }
    Role start = hop.direction() == Hop.Direction.LEFT_TO_RIGHT ? Role.LEFT : Role.RIGHT;
    Expr test = Expressions.and(tests);
    for (Variable part : partsIn(tests)) {
      if (!part.equals(edge())) {
        var end = roles.get(part) == start ? ScalarFunction.START_NODE : ScalarFunction.END_NODE;
        test = all(part, new Expr.ListOf(List.of(new Expr.Call(end, List.of(edge())))), test);
      }
    }
    return all(edge(), hop.edge(), test);
  }

  private static Expr all(Variable element, Expr list, Expr test) {
    return new Expr.Quantified(Quantifier.ALL, element, list, test);
  }

  private Variable edge() {
    return roles.keySet().iterator().next();
  }

  private List<Variable> partsIn(List<Expr> some) {
    return roles.keySet().stream().filter(Body.reads(some, Integer.MAX_VALUE)::contains).toList();
  }

  private void addTests(Variable vertex, FillerContext syntax) {
    Patterns.refuseParameter(syntax.PARAMETER());
    if (syntax.labels() != null) {
      tests.add(Labels.test(vertex, syntax.labels()));
    }
    tests.addAll(checker.patterns.inline(vertex, syntax.map(), syntax.where(), scope));
  }

  private Variable declare(@Nullable VariableContext syntax, Role role) {
    String name = syntax == null ? null : Literals.name(syntax);
    Variable one = checker.variable(name, role == Role.EDGE ? Types.EDGE : Types.VERTEX, link);
    scope = name == null ? scope : scope.with(name, one);
    roles.put(one, role);
    return one;
  }
}

package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.cypher.grammar.CypherParser.ChoiceContext;
import dev.abreast.cypher.grammar.CypherParser.CostContext;
import dev.abreast.cypher.grammar.CypherParser.RelationshipContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.Token;
import org.jspecify.annotations.Nullable;

/** Checks one path under {@code shortestPath()}, {@code SHORTEST} or {@code CHEAPEST}. */
final class ChosenPath {
  private final Checker checker;
  private final Token start;

  /** Null for the functions. */
  private final @Nullable ChoiceContext choice;

  private final RelationshipContext link;
  private final List<Expr> ofEnds = new ArrayList<>();

  ChosenPath(
      Checker checker,
      Token start,
      @Nullable ChoiceContext choice,
      List<RelationshipContext> links) {
    this.checker = checker;
    this.start = start;
    this.choice = choice;
    if (links.size() != 1 || Patterns.length(links.getFirst()) == null) {
      throw Position.of(start)
          .unsupported(
              "a shortest or cheapest path repeats one edge, as in (a)-[:ROAD*]->(b); put the rest"
                  + " of the pattern after a comma");
    }
    this.link = links.getFirst();
  }

  /** Notes that some of the clause's conditions are written in its first or last vertex. */
  void noteOfEnd(List<Expr> conditions) {
    ofEnds.addAll(conditions);
  }

  /**
   * Gives the hop its search, which takes over what the ends' conditions say of each step. The
   * functions do the same with WHERE, which a SHORTEST leaves to filter the paths that it chose.
   */
  Hop resolve(Hop hop, List<Hop> hops, Scope visible, List<Expr> conditions) {
    StepTests steps = new StepTests(hop, hops);
    Expr cost = addStep(steps, visible);
    List<Expr> steering =
        (choice == null ? conditions : ofEnds)
            .stream().filter(each -> reads(List.of(each), hop)).toList();
    List<Expr> rest = steps.takeFrom(steering, Barrier.NONE);
    checker.repeatedTests.add(steps, Position.of(start));
    steering.forEach(conditions::remove);
    conditions.addAll(rest);

    if (steps.readsChain(steps.tests)
        || (cost != null && steps.readsChain(List.of(cost)))
        || reads(rest, hop)) {
      throw Position.of(start)
          .unsupported(
              "a condition on a shortest path must hold for each step, as all(r IN relationships(p)"
                  + " WHERE r.open) does; to filter the paths that are found, add WITH * WHERE");
    }
    return hop.with(steps.search(goal(), count(), cost));
  }

  private static boolean reads(List<Expr> conditions, Hop hop) {
    return Body.reads(conditions, Integer.MAX_VALUE).contains(hop.edge());
  }

  /** Adds the conditions that are written inside the pattern, and returns its cost. */
  private @Nullable Expr addStep(StepTests steps, Scope visible) {
    var step = new RepeatedStep(checker, link, visible);
    steps.roles.putAll(step.roles);
    steps.tests.addAll(step.tests);
    List<CostContext> costs = step.costs;
    if (costs.size() != (choice != null && choice.CHEAPEST() != null ? 1 : 0)) {
      throw Patterns.misplacedCost(Position.of(start));
    }
    if (costs.isEmpty()) {
      return null;
    }
    Expr cost = checker.expressions.value(costs.getFirst().expression(), step.scope);
    return checker.typing.expect(cost, Types.NUMBER, "COST", costs.getFirst());
  }

  private Search.Goal goal() {
    boolean all =
        start.getType() == CypherParser.ALL || start.getType() == CypherParser.ALL_SHORTEST_PATHS;
    return all ? Search.Goal.ALL_BEST : Search.Goal.BEST;
  }

  private Expr.@Nullable Parameter count() {
    if (choice == null) {
      return null;
    }
    Position position = Position.of(choice);
    String noun = choice.IDENTIFIER() == null ? "PATH" : choice.IDENTIFIER().getText();
    if (!noun.matches("(?i)PATHS?") || (choice.ALL() != null && choice.CHEAPEST() != null)) {
      throw position.unsupported(
          "this choice of paths is not supported; use ANY SHORTEST, ALL SHORTEST, SHORTEST k, ANY"
              + " CHEAPEST or CHEAPEST k");
    }
    if (choice.count == null) {
      return null;
    }
    Expr count =
        choice.count.getType() == CypherParser.INTEGER
            ? checker.parameters.constant(Literals.value(choice.count))
            : checker.parameters.named(
                Literals.name(choice.count.getText().substring(1)), position);
    return checker.parameters.rowCount(count, "the number of paths", position);
  }
}

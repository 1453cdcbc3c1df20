package dev.abreast.view.rowview;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.UnaryOperator;
import dev.abreast.graph.Name;
import dev.abreast.view.hub.Hubs;
import dev.abreast.view.operator.walk.Comparison;
import dev.abreast.view.rewrite.Facts;
import dev.abreast.view.rewrite.Trees;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Region;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects what a {@link DriverRanking} needs, while the rest of its plan is made. */
final class RankingPlanner {
  private static final Function<@Nullable Object[], Region> ANYWHERE = _ -> Region.All.EVERYWHERE;

  private final Hubs hubs;

  /** They make the plan rest on the types of properties, so they are asked last. */
  private final Supplier<Facts> facts;

  private final List<DriverRanking.Gate> gates = new ArrayList<>();

  /** The slots that hold a stored property of the driver. */
  private final Map<Integer, String> properties = new HashMap<>();

  RankingPlanner(Hubs hubs, Supplier<Facts> facts) {
    this.hubs = hubs;
    this.facts = facts;
  }

  /** Takes a condition of all rows that reads only the driver's properties and arguments. */
  void addGate(Expr condition, Term test) {
    gates.add(new DriverRanking.Gate(test, regionOf(condition)));
  }

  void addProperty(int slot, String name) {
    if (!name.equals(Entities.ID)) {
      properties.put(slot, name);
    }
  }

  /** The ranking of a query whose first sort key is in a slot, or null if it can have none. */
  @Nullable DriverRanking finish(Block query, Scope.Binding driver, int key, boolean descends) {
    String property = properties.get(key);
    Scope.Found found = driver.vertex();
    String label = found == null || !found.site().isOfSource ? null : found.label();
    if (property == null || label == null || query.clauses().stream().anyMatch(Trees::isGuarded)) {
      return null;
    }
    Facts known = facts.get();
    return query.clauses().stream().anyMatch((Clause each) -> known.canFailOnStoredFlags(each))
        ? null
        : new DriverRanking(
            hubs, Name.of(label), Name.of(property), descends, driver.slot(), gates);
  }

  private static Function<@Nullable Object[], Region> regionOf(Expr gate) {
    return switch (gate) {
      case Expr.Binary(var operator, Expr left, Expr right)
          when loadOf(left) instanceof Load load && Comparison.fits(operator) ->
          compared(new Comparison(load, operator, false), right);
      case Expr.Binary(var operator, Expr left, Expr right)
          when loadOf(right) instanceof Load load
              && Comparison.mirrored(operator) instanceof BinaryOperator mirrored ->
          compared(new Comparison(load, mirrored, false), left);
      case Expr.Unary(var operator, Expr operand)
          when operator == UnaryOperator.IS_NOT_NULL && loadOf(operand) instanceof Load load ->
          _ -> Comparison.present(load);
      case Expr.And(var operands) -> joined(operands, Region::all);
      case Expr.Or(var operands) -> joined(operands, Region::any);
      default -> ANYWHERE;
    };
  }

  private static Function<@Nullable Object[], Region> compared(Comparison comparison, Expr value) {
    return switch (value) {
      case Expr.Parameter(int index) -> arguments -> comparison.region(arguments[index], 0);
      case Expr.Literal(var given) -> _ -> comparison.region(given, 0);
      default -> ANYWHERE;
    };
  }

  private static Function<@Nullable Object[], Region> joined(
      List<Expr> operands, Function<List<Region>, Region> join) {
    var parts = operands.stream().map(RankingPlanner::regionOf).toList();
    return arguments -> join.apply(parts.stream().map(part -> part.apply(arguments)).toList());
  }

  private static @Nullable Load loadOf(Expr expr) {
    return expr instanceof Expr.Property(Variable _, String name) && !name.equals(Entities.ID)
        ? new Load(Load.Kind.VERTEX_PROPERTY, Name.of(name))
        : null;
  }
}

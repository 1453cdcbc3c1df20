package dev.abreast.view.rowview;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.value.Entities;
import dev.abreast.graph.Name;
import dev.abreast.view.hub.Hubs;
import dev.abreast.view.rewrite.Facts;
import dev.abreast.view.rewrite.Trees;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Collects what a {@link DriverRanking} needs, while the rest of its plan is made. */
final class RankingPlanner {
  private final Hubs hubs;

  /** They make the plan rest on the types of properties, so they are asked last. */
  private final Supplier<Facts> facts;

  private final List<DriverGate> gates = new ArrayList<>();

  /** The slots that hold a stored property of the driver. */
  private final Map<Integer, String> properties = new HashMap<>();

  RankingPlanner(Hubs hubs, Supplier<Facts> facts) {
    this.hubs = hubs;
    this.facts = facts;
  }

  /** Takes a condition of all rows that reads only the driver's properties and arguments. */
  void addGate(Expr condition, Term test) {
    gates.add(new DriverGate(condition, test));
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
    return query.clauses().stream().anyMatch(known::canFailOnStoredFlags)
        ? null
        : new DriverRanking(
            hubs, Name.of(label), Name.of(property), descends, driver.slot(), gates);
  }
}

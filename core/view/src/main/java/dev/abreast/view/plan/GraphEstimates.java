package dev.abreast.view.plan;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.value.Types;
import dev.abreast.view.rewrite.Estimates;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Tells the rewriter what the planner would guess, which a plan then rests on. */
public final class GraphEstimates implements Estimates {
  private final Statistics statistics;

  /** It counts the work of all the guesses, and limits that. */
  private final Draft draft;

  public GraphEstimates(Statistics statistics) {
    this.statistics = statistics;
    this.draft = new Draft(statistics);
  }

  @Override
  public double visits(Clause.Match match) {
    return MoveOrder.of(match, draft).visits();
  }

  @Override
  public double vertices(@Nullable String label) {
    return statistics.vertices(label);
  }

  @Override
  public double verticesPerValue(String label, String property) {
    return statistics.verticesPerValue(label, property);
  }

  @Override
  public double degree(@Nullable String label, Hop hop, boolean fromLeft) {
    return statistics.degree(label, hop.types(), Move.directions(hop, fromLeft));
  }

  @Override
  public @Nullable String onlyLabelBefore(Hop hop, boolean fromLeft, Predicate<String> isOfUse) {
    return statistics.onlyLabelBefore(hop.types(), Move.directions(hop, fromLeft), isOfUse);
  }

  @Override
  public boolean holdsOnly(String property, Types types) {
    return statistics.holdsOnly(property, types);
  }

  @Override
  public int manyRows() {
    return statistics.tuning.sharedEdges();
  }

  @Override
  public boolean isOnlyFirst(String label) {
    return statistics.labels().carriersOf(label).isEmpty();
  }
}

package dev.abreast.bench.workload.generated;

import static java.util.stream.Collectors.joining;

import dev.abreast.bench.workload.WorkloadSize;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** How often each facet is written, and what else it takes for a commit to change two groups. */
final class Mix {
  /** A panel, and the share of the consoles that have it. */
  record Shown(Panel panel, double share) {}

  private static final double GROUPS_PER_COMMIT = 1.8;

  /** The items below this number are on the boards of users who have a console. */
  final int watchedItems;

  /** The share of commits that write a facet of a watched item. The others change no result. */
  final double effectiveShare;

  /** The share of those that also count a change on the item's board, which its team sees. */
  final double countedShare;

  /** The share of commits that have a guard. */
  final double guardedShare;

  /** Some items are written far more often than others if this is over 1. */
  final double skew;

  private final Map<Facet, Integer> weights = new EnumMap<>(Facet.class);
  private final int totalWeight;
  private final WorkloadSize scale;
  private final Schema schema;
  private final List<Shown> shown;

  Mix(WorkloadSize scale, Schema schema, List<Shown> shown) {
    this.scale = scale;
    this.schema = schema;
    this.shown = shown;
    SplittableRandom random = scale.random("mix", 0);
    skew = random.nextDouble(1, 2);
    guardedShare = random.nextDouble(0.3);
    for (Facet facet : Facet.values()) {
      boolean isRead = shown.stream().anyMatch(each -> each.panel().exposure().containsKey(facet));
      if (facet.isFeature() && !isRead) {
        continue;
      }
      int weight = Schema.logUniform(random, 1, 30);
      weights.put(facet, isRead ? weight : Math.ceilDiv(weight, 8));
    }
    totalWeight = weights.values().stream().mapToInt(Integer::intValue).sum();
    watchedItems = Math.clamp((long) (scale.consoles() * schema.itemsPerUser()), 1, schema.items);
    double reach =
        weights.entrySet().stream()
                .mapToDouble(each -> each.getValue() * reach(each.getKey()))
                .sum()
            / totalWeight;
    double team = schema.teamSize * Math.max(1.0, (double) scale.consoles() / schema.users);
    effectiveShare = Math.min(1, GROUPS_PER_COMMIT / reach);
    countedShare = Math.clamp((GROUPS_PER_COMMIT - reach) / team, 0, 1);
  }

  /** Whether the traffic writes it, which for a feature is whether any panel reads it. */
  boolean has(Facet facet) {
    return weights.containsKey(facet);
  }

  Facet nextFacet(SplittableRandom random) {
    int rest = random.nextInt(totalWeight);
    for (var each : weights.entrySet()) {
      rest -= each.getValue();
      if (rest < 0) {
        return each.getKey();
      }
    }
    throw new IllegalStateException(weights + " don't add up to " + totalWeight);
  }

  /** About how many groups one write of a facet changes. */
  private double reach(Facet facet) {
    double onBoard = schema.itemsPerUser() * schema.teamSize;
    double boardUnchanged = 1;
    double reach = 0;
    for (Shown each : shown) {
      double items = each.share() * each.panel().exposureTo(facet);
      switch (each.panel().scope()) {
        case BOARD -> boardUnchanged *= 1 - Math.min(each.share(), items / onBoard);
        case TENANT -> reach += items / watchedItems;
        case ANYWHERE -> reach += items / schema.items;
      }
    }
    return scale.consoles() * (reach + (1 - boardUnchanged) * onBoard / watchedItems);
  }

  @Override
  public String toString() {
    return "%.0f%% of commits write a watched item, with the weights %s"
        .formatted(
            100 * effectiveShare,
            weights.entrySet().stream().map(Object::toString).collect(joining(", ")));
  }
}

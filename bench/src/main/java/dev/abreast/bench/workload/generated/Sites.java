package dev.abreast.bench.workload.generated;

import dev.abreast.bench.workload.Changes;
import dev.abreast.bench.workload.WorkloadSize;
import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** A square grid of sites, with a road each way between neighbours, for the panels of routes. */
final class Sites {
  /** The second label of a site that routes must go round. */
  static final String CLOSED = "Closed";

  private static final int EDGES_A_SITE = 50;
  private static final int SITES_TO_ONE_CLOSED = 30;

  /** It is 0 where a seed has no routes. */
  final int side;

  /** How many roads apart the ends of a route are. */
  final int span;

  private final boolean hasFloatCosts;
  private final int mostCost;

  Sites(WorkloadSize scale, boolean exist) {
    SplittableRandom random = scale.random("sites", 0);
    side = exist ? (int) Math.sqrt((double) scale.edges() / EDGES_A_SITE) : 0;
    span = Math.min(random.nextInt(4, 21), side / 2);
    hasFloatCosts = random.nextBoolean();
    mostCost = Schema.logUniform(random, 3, 1000);
  }

  int count() {
    return side * side;
  }

  int roads() {
    return 4 * side * Math.max(0, side - 1);
  }

  void add(int site, SplittableRandom random, List<Change> out) {
    out.add(openOrClose(site, random));
    for (int other : new int[] {site % side == 0 ? -1 : site - 1, site - side}) {
      if (other >= 0) {
        out.add(road(site, other, random));
        out.add(road(other, site, random));
      }
    }
  }

  /** Mostly a new cost for a road, and now and then a site that closes or opens. */
  Change rewrite(SplittableRandom random) {
    int one = random.nextInt(side - 1) * side + random.nextInt(side - 1);
    int other = one + (random.nextBoolean() ? 1 : side);
    if (random.nextInt(10) == 0) {
      return openOrClose(one, random);
    }
    return random.nextBoolean() ? road(one, other, random) : road(other, one, random);
  }

  /** The parameters {@code from} and {@code to}. */
  Map<String, @Nullable Object> ends(SplittableRandom random) {
    int right = random.nextInt(span + 1);
    int down = span - right;
    int from = random.nextInt(side - down) * side + random.nextInt(side - right);
    return Changes.properties("from", from, "to", from + down * side + right);
  }

  private Change openOrClose(int site, SplittableRandom random) {
    return Changes.label(id(site), CLOSED, random.nextInt(SITES_TO_ONE_CLOSED) == 0);
  }

  private Change road(int from, int to, SplittableRandom random) {
    Object cost =
        hasFloatCosts
            ? (Object) (random.nextInt(10 * mostCost) / 10.0)
            : (Object) random.nextInt(mostCost);
    return Changes.link(id(from), Relation.ROAD.name(), id(to), "km", cost);
  }

  private static VertexId id(int site) {
    return new VertexId("Site", site);
  }
}

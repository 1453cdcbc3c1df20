package dev.abreast.graph;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Seeded commits that reach what small graphs don't: trees that split and empty, properties that
 * move in and out of their owner, more edge types than a handle can pack, and long commits that are
 * refused at their end.
 */
final class HubCommits {
  private static final int HUBS = 3;

  private final SplittableRandom random;
  private final int spokes;

  HubCommits(long seed, int spokes) {
    this.random = new SplittableRandom(seed);
    this.spokes = spokes;
  }

  Commit next() {
    List<Change> changes = new ArrayList<>();
    int steps = 1 + random.nextInt(random.nextInt(4) == 0 ? spokes / 2 : 8);
    for (int i = 0; i < steps; i++) {
      addStep(changes);
    }
    switch (random.nextInt(60)) {
      case 0 -> changes.add(new Change.Delete(hub()));
      case 1 -> changes.add(new Change.Unlink(new EdgePattern(null, "R", hub())));
      case 2 -> changes.add(new Change.Unlink(new EdgePattern(hub(), "R", null, "")));
      default -> {}
    }
    if (random.nextInt(6) == 0) {
      changes.add(Graphs.put(new VertexId("L" + random.nextInt(50), 1), "p" + steps, 1L));
      changes.add(Graphs.link(hub(), "R", new VertexId("Nowhere", 0)));
    }
    return new Commit(List.of(), changes);
  }

  private void addStep(List<Change> changes) {
    VertexId hub = hub();
    VertexId spoke = spoke();
    boolean outward = random.nextInt(3) == 0;
    String type = random.nextInt(10) == 0 ? "T" + random.nextInt(200) : "R";
    String key = hub.id().equals(0L) && random.nextInt(3) == 0 ? "k" + random.nextInt(3) : "";
    EdgeId edge = new EdgeId(outward ? hub : spoke, type, outward ? spoke : hub, key);
    switch (random.nextInt(11)) {
      case 0 -> changes.add(new Change.Delete(spoke));
      case 1, 2 -> changes.add(new Change.Unlink(new EdgePattern(edge.from(), type, edge.to())));
      case 3 -> changes.add(new Change.Put(random.nextBoolean() ? hub : spoke, update()));
      case 4 -> changes.add(unlinkByKey(edge, outward));
      default -> {
        changes.add(Graphs.put(hub));
        changes.add(Graphs.put(spoke, "n", (long) random.nextInt(5)));
        changes.add(new Change.Link(edge, hub.id().equals(1L) ? Update.NONE : update()));
      }
    }
  }

  /** Searches a hub's list for a key, which few edges have, or none. */
  private Change unlinkByKey(EdgeId edge, boolean outward) {
    String key = random.nextInt(40) == 0 ? edge.key() : "k" + random.nextInt(2, 40);
    return new Change.Unlink(
        new EdgePattern(outward ? edge.from() : null, "R", outward ? null : edge.to(), key));
  }

  private VertexId hub() {
    return new VertexId("Hub", random.nextInt(HUBS));
  }

  private VertexId spoke() {
    int number = random.nextInt(spokes);
    return new VertexId("A", number % 7 == 0 ? "spoke " + number : (Object) number);
  }

  private Update update() {
    Map<String, Object> set = new HashMap<>();
    for (int i = random.nextInt(3); i > 0; i--) {
      int length = random.nextInt(random.nextInt(200) == 0 ? 100_000 : 4 << random.nextInt(8));
      set.put("p" + random.nextInt(80), random.nextInt(4) == 0 ? null : "x".repeat(length));
    }
    return new Update(set, Map.of(), random.nextInt(3) == 0, false);
  }
}

package dev.abreast.graph;

import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.Seeds;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/**
 * A refused commit leaves no trace: whatever came before, a voter decides as one does that has
 * loaded its checkpoint. The shrunk run reuses names all the time.
 */
final class RefusalTraceTest {
  private static final long[] SEEDS = Seeds.of(Scale.of(1, 6)).toArray();

  @Test
  void afterRandomRefusals() throws IOException {
    for (long seed : SEEDS) {
      List<RecordedEntry> entries = new ArrayList<>();
      try (RecordedLog log = new RecordedLog("seed " + seed, entries)) {
        new RandomLog(log, seed).write();
      }
      assertThat(replayWithRestarts(entries)).isGreaterThan(50);
    }
  }

  @Test
  void afterRefusalsAmongNamesThatComeAndGo() throws IOException {
    for (long seed : SEEDS) {
      SplittableRandom random = new SplittableRandom(seed);
      List<RecordedEntry> entries = new ArrayList<>();
      try (RecordedLog log = new RecordedLog("seed " + seed, entries)) {
        for (int i = 0; i < 500; i++) {
          log.heapBytes = random.nextInt(10) == 0 ? 50_000 : 1 << 30;
          log.commit(churn(random));
          log.run("MATCH (t:L" + random.nextInt(8) + ") RETURN t");
        }
      }
      assertThat(replayWithRestarts(entries)).isGreaterThan(50);
    }
  }

  @Test
  void afterTheRefusalsThatOnceHidALabel() throws IOException {
    for (String name : List.of("reused names", "reserved names")) {
      List<RecordedEntry> entries = new ArrayList<>();
      try (RecordedLog log = new RecordedLog(name, entries)) {
        PointedLogs.all().get(name).accept(log);
      }
      replayWithRestarts(entries);
      assertThat(entries).anyMatch(entry -> entry.result().contains("GUARD_FAILED"));
    }
  }

  @Test
  void aLabelThatAnEarlierLevelHidIsBackWhenTheLevelRises() {
    try (RecordedLog log = new RecordedLog("", new ArrayList<>())) {
      log.level = FeatureLevel.TWO;
      Change book = labelled(1, "Booked", true);
      log.commit(book);
      Change hidden = Graphs.put(new VertexId(OtherLabels.property("Truck", "Booked"), 1L));
      log.commit(book, hidden, link(truck(1), "T", truck(9)));
      Commit guarded =
          new Commit(List.of(new Guard.Some(new Member("MATCH (t:Booked) RETURN t"))), List.of());
      assertThat(log.graph.apply(0, guarded)).isInstanceOf(Failure.class);
      log.graph.raiseLevel(FeatureLevel.THREE);
      assertThat(log.graph.apply(0, guarded)).isInstanceOf(Committed.class);
    }
  }

  private static Commit churn(SplittableRandom random) {
    List<Change> changes = new ArrayList<>();
    for (int count = 1 + random.nextInt(6); count > 0; count--) {
      VertexId truck = truck(random.nextInt(2));
      changes.add(
          switch (random.nextInt(8)) {
            case 0, 1 -> Graphs.put(truck, "p" + random.nextInt(40), 1L);
            case 2, 3 -> labelled(random.nextInt(2), "L" + random.nextInt(8), true);
            case 4 -> new Change.Delete(truck);
            case 5 -> new Change.Cypher(new Member("MATCH (t:Truck) SET t:L" + random.nextInt(8)));
            case 6 -> Graphs.put(new VertexId("L" + random.nextInt(20), 1L));
            default -> new Change.Cypher(new Member("MATCH (n) DETACH DELETE n"));
          });
    }
    if (random.nextInt(3) == 0) {
      changes.add(link(truck(0), "T" + random.nextInt(20), truck(9)));
    }
    return new Commit(List.of(), changes);
  }

  private static Change labelled(long truck, String label, boolean isAdded) {
    return new Change.Put(
        truck(truck), new Update(Map.of(), Map.of(), false, false, Map.of(label, isAdded)));
  }

  /** Restarts a second voter after each refusal, and returns how often that was. */
  private static int replayWithRestarts(List<RecordedEntry> entries) throws IOException {
    int restarts = 0;
    Graph voter = new Graph(GraphOptions.DEFAULT, FeatureLevel.ONE);
    for (RecordedEntry entry : entries) {
      List<Outcome> outcomes = entry.applyTo(voter).outcomes();
      assertThat(withoutLastSteps(RecordedEntry.result(voter, outcomes)))
          .as(() -> "entry " + entries.indexOf(entry) + " of " + entry.log())
          .isEqualTo(withoutLastSteps(entry.result()));
      if (entry.stamp().level() == FeatureLevel.NEWEST
          && outcomes.stream().anyMatch(Failure.class::isInstance)) {
        byte[] checkpoint = Graphs.bytes(voter.checkpoint(true));
        voter.close();
        voter = Graphs.load(checkpoint, GraphOptions.DEFAULT);
        restarts++;
      }
    }
    voter.close();
    return restarts;
  }

  /** They are those of the last commit that had a query, which may have come before a restart. */
  private static String withoutLastSteps(String result) {
    return result.replaceFirst("; steps \\d+", "");
  }
}

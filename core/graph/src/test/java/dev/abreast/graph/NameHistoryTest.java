package dev.abreast.graph;

import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Update;
import dev.abreast.model.Vertex;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.NaiveStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** New property names take the numbers of unused ones, and history goes on reading the old. */
final class NameHistoryTest {
  private final Graph graph = new Graph();

  @Test
  void aNewNameLeavesHistoryWhole() {
    Map<String, Object> keys = new HashMap<>();
    for (int i = 0; i < Scale.of(20_000, 20); i++) {
      keys.put("parcel-" + i, true);
    }
    graph.apply(0, Commit.of(new Change.Put(truck(1), Update.setting(keys))));
    graph.apply(0, Commit.of(new Change.Delete(truck(1))));
    graph.apply(0, Commit.of(put(truck(2), "refused", 1L), link(truck(2), "AT", truck(9))));
    graph.apply(0, Commit.of(put(truck(2), "colour", 1L)));
    assertThat(Graphs.contents(graph.pin(1)).vertices()).isEqualTo(Map.of(truck(1), keys));
    assertThat(Graphs.property(graph.pin(1), truck(1), "colour")).isNull();
    assertThat(graph.effectsOf(1)).containsExactly(new Change.Put(truck(1), Update.setting(keys)));
  }

  @Test
  void everyRevisionInHistoryReadsAsItWasWritten() {
    SplittableRandom random = new SplittableRandom(1);
    NaiveStore model = new NaiveStore();
    for (long now = 0; now < 1_000_000; now += 1000) {
      Commit commit = churn(random);
      graph.apply(now, commit);
      model.apply(now, commit);
      assertThat(graph.revision() - graph.oldestRevision())
          .isGreaterThanOrEqualTo(Math.min(graph.revision(), 25));
      long revision = random.nextLong(graph.oldestRevision(), graph.revision() + 1);
      compare(graph.pin(revision), model.at(revision));
    }
  }

  private static void compare(Snapshot snapshot, NaiveGraph expected) {
    expected
        .vertices()
        .forEach((id, properties) -> {
          List<String> labels = expected.otherLabels().getOrDefault(id, List.of());
          assertThat(snapshot.vertex(Graphs.find(snapshot, id)))
              .isEqualTo(new Vertex(id, properties, labels));
          for (int i = 0; i < 30; i++) {
            assertThat(Graphs.property(snapshot, id, "p" + i)).isEqualTo(properties.get("p" + i));
          }
          labels.forEach(label ->
              assertThat(snapshot.otherLabelsInUse().carriersOf(label)).containsExactly("Truck"));
        });
  }

  private static Commit churn(SplittableRandom random) {
    List<Change> changes = new ArrayList<>();
    for (int count = 1 + random.nextInt(8); count > 0; count--) {
      var truck = truck(random.nextInt(2));
      changes.add(
          switch (random.nextInt(6)) {
            case 0 -> new Change.Delete(truck);
            case 1 ->
                new Change.Put(truck, Update.NONE.addingLabels(List.of("L" + random.nextInt(9))));
            default -> put(truck, "p" + random.nextInt(30), random.nextLong());
          });
    }
    if (random.nextInt(4) == 0) {
      changes.add(link(truck(0), "AT", truck(9)));
    }
    return new Commit(List.of(), changes);
  }
}

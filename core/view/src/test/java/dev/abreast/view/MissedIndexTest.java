package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Snapshot;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A view that costs too much waits for the indexes that it has missed. */
final class MissedIndexTest {
  @Test
  void aSubqueryInsideALoopReportsItsOwn() {
    try (Roads roads = new Roads(1, 1)) {
      for (long id = 0; id < 2000; id++) {
        roads.commit(Warehouse.put(Roads.depot(id), Map.of("name", "depot " + id)));
      }
      String query =
          "UNWIND range(1, 5) AS i RETURN [w IN [toString(i)] | COUNT { MATCH (d:Depot) WHERE search(d.name, w) }]";
      Snapshot now = roads.graph.pinNewest();
      View view = roads.planner.read(roads.planner.key(new Member(query)), now);
      view.begin(null, now, now.timeMillis(), Map.of());
      while (view.missedIndexes().isEmpty() && !view.proceed(1)) {}

      assertThat(view.missedIndexes()).hasSize(1);
    }
  }

  @Test
  void aQueryAsksBeforehandForThoseOfASubqueryInsideALoop() {
    try (Roads roads = new Roads(1, 1)) {
      roads.commit(Warehouse.put(Roads.depot(1), Map.of("name", "north")));
      String count = "COUNT { MATCH (d:Depot) WHERE search(d.name, w) }";
      Snapshot now = roads.graph.pinNewest();

      for (String inLoop : List.of(count, "COLLECT { RETURN [w IN [w + 'x'] | " + count + "] }")) {
        var member =
            new Member("RETURN [w IN $words | " + inLoop + "]", Map.of("words", List.of("north")));
        assertThat(roads.planner.indexes(roads.planner.key(member), now)).hasSize(1);
      }
    }
  }
}

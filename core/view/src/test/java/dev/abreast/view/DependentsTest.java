package dev.abreast.view;

import static dev.abreast.view.Warehouse.bin;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Snapshot;
import dev.abreast.model.Member;
import dev.abreast.view.terms.ViewKey;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DependentsTest {
  private static final String PART =
      "MATCH (i:Item)-[:IN]->(b) WITH b, max(i.price) AS top, sum(b.weight) AS weight WHERE ";
  private static final List<Object> VALUES =
      Arrays.asList(0L, 1L, 2L, 2.0, 2.5, 3L, 5L, 9L, Double.NaN, "a", "b", true, null);

  @AutoClose private final Warehouse warehouse = new Warehouse(12);

  @ParameterizedTest
  @ValueSource(
      strings = {
        "top > $t RETURN b.id, top",
        "top >= $t RETURN count(*)",
        "$t > top RETURN b.id",
        "top <= $t AND weight > 0 RETURN count(*), sum(weight)",
        "top = $t RETURN count(*)",
        "b.size < $t RETURN count(*)",
        "top <> $t RETURN count(*)",
        "top > $t OPTIONAL MATCH (b)<-[:IN]-(j) RETURN b.id, collect(j.price)",
      })
  void aViewThatIsNotVisitedIsStillExact(String rest) {
    List<ViewKey> keys = VALUES.stream().map(value -> key(rest, value)).toList();
    List<Watched> views =
        keys.stream().map(key -> new Watched(warehouse.planner, key, warehouse.graph)).toList();
    Dependents<Integer> all = new Dependents<>();
    keys.forEach(key -> all.add(key, keys.indexOf(key)));
    Watched part = new Watched(warehouse.planner, partOf(keys.getFirst()), warehouse.graph);
    Random random = new Random(rest.length());
    views.forEach(Watched::catchUp);

    for (int step = 0; step < 300; step++) {
      Result before = part.catchUp();
      do {
        changeAtRandom(random);
      } while (random.nextBoolean());
      List<Integer> visited = new ArrayList<>();
      all.forEachConcerned(before, part.catchUp(), visited::add);

      assertThat(visited).doesNotHaveDuplicates();
      Snapshot now = warehouse.graph.pinNewest();
      for (int i = 0; i < keys.size(); i++) {
        Result old = views.get(i).view.result();
        Result result = views.get(i).catchUp();
        assertThat(result.toMemberResult())
            .isEqualTo(Watched.read(warehouse.planner, keys.get(i), now).toMemberResult());
        assertThat(visited.contains(i) || result.equals(old) || rest.contains("MATCH")).isTrue();
      }
    }
  }

  @Test
  void aChangeConcernsOnlyTheThresholdsThatItCrosses() {
    Dependents<Long> dependents = new Dependents<>();
    LongStream.range(0, 1000).forEach(t -> dependents.add(key("top > $t RETURN b.id", t), t));
    dependents.remove(key("top > $t RETURN b.id", 5L), 5L);
    ViewKey partKey = partOf(key("top > $t RETURN b.id", 0L));
    Watched part = new Watched(warehouse.planner, partKey, warehouse.graph);
    Result before = part.catchUp();

    warehouse.commit(put(item(0), Map.of("price", 6L)));
    List<Long> visited = new ArrayList<>();
    dependents.forEachConcerned(before, part.catchUp(), visited::add);

    assertThat(visited).containsExactly(3L, 4L, 6L);
  }

  private void changeAtRandom(Random random) {
    Object value = VALUES.get(random.nextInt(random.nextBoolean() ? 8 : VALUES.size()));
    switch (random.nextInt(6)) {
      case 0 -> warehouse.changeALittle();
      case 1 ->
          warehouse.commit(put(bin(random.nextInt(3)), Collections.singletonMap("size", value)));
      case 2 -> warehouse.commit(put(bin(0), Collections.singletonMap("weight", value)));
      default ->
          warehouse.commit(put(item(random.nextInt(12)), Collections.singletonMap("price", value)));
    }
  }

  private ViewKey key(String rest, Object threshold) {
    return warehouse.planner.key(new Member(PART + rest, Collections.singletonMap("t", threshold)));
  }

  private ViewKey partOf(ViewKey key) {
    Watched watched = new Watched(warehouse.planner, key, warehouse.graph);
    watched.catchUp();
    return watched.view.parts().getFirst();
  }
}

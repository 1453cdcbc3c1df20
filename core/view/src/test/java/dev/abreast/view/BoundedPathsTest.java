package dev.abreast.view;

import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A path of a bounded length costs about what its hops do when they are written out. */
final class BoundedPathsTest {
  private static final int HUTS = 3000;
  private static final int TRAILS = 12;
  private static final String HOPS =
      "MATCH (:Hut {id: 0})-[a:TRAIL]->(x)-[b:TRAIL]->(y)-[c:TRAIL]->(z) ";

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "WHERE all(t IN r WHERE t.dry = true) RETURN count(*);"
            + " WHERE a.dry AND b.dry AND c.dry RETURN count(*)",
        "WHERE all(t IN relationships(p) WHERE t.dry AND t.km < 99) RETURN count(p);"
            + " WHERE a.dry AND b.dry AND c.dry RETURN count(*)",
        "WHERE NOT any(h IN nodes(p) WHERE h.shut) RETURN length(p), count(*);"
            + " WHERE NOT x.shut AND NOT y.shut AND NOT z.shut RETURN count(*)",
        "RETURN sum(reduce(km = 0, t IN relationships(p) | km + t.km));"
            + " RETURN sum(a.km + b.km + c.km)",
        "RETURN sum(last(nodes(p)).beds); RETURN sum(z.beds)",
        "RETURN sum(size([h IN nodes(p)[1..-1] | h.beds])); RETURN sum(x.beds + y.beds)"
      })
  void itHoldsLittleMoreThanPlainHops(String ofPath, String ofHops) {
    try (Warehouse hills = hills()) {
      View path = hills.watch("MATCH p = (:Hut {id: 0})-[r:TRAIL*1..3]->() " + ofPath).view;
      View hops = hills.watch(HOPS + ofHops).view;

      assertThat(path.memoryBytes()).isLessThan(2 * hops.memoryBytes());
    }
  }

  @Test
  void aWriteThatLeavesTheConditionAsItWasWakesNoView() {
    try (Warehouse hills = hills()) {
      Watched watched =
          hills.watch(
              "MATCH p = (:Hut {id: 0})-[:TRAIL*1..3]->()"
                  + " WHERE all(t IN relationships(p) WHERE t.dry AND t.km < 99) RETURN count(p)");
      hills.commit(trail(0, 0, Map.of("km", 50L)));
      watched.catchUp();
      assertThat(watched.advances).isEqualTo(1);

      hills.commit(trail(0, 0, Map.of("km", 100L)));
      watched.catchUp();
      assertThat(watched.advances).isEqualTo(2);
    }
  }

  @Test
  void theLastHopToAKnownEndIsNotWalked() {
    try (Warehouse hills = hills()) {
      String paths = "MATCH (:Hut {id: 0})-[:TRAIL*1..3]->(%s) RETURN count(*)";
      assertThat(hills.watch(paths.formatted(":Hut {id: 7}")).view.work())
          .isLessThan(hills.watch(paths.formatted("")).view.work() / 2);
    }
  }

  private static Warehouse hills() {
    var hills = new Warehouse(0);
    List<Change> changes = new ArrayList<>();
    for (int i = 0; i < HUTS; i++) {
      changes.add(put(hut(i), Map.of("shut", i % 2 == 1, "beds", (long) i)));
    }
    for (int i = 0; i < HUTS * TRAILS; i++) {
      changes.add(trail(i / TRAILS, i % TRAILS, Map.of("dry", i % 2 == 0, "km", i % 9L)));
    }
    hills.commit(changes.toArray(Change[]::new));
    return hills;
  }

  private static Change trail(int from, int number, Map<String, Object> values) {
    VertexId to = hut((from * TRAILS + number + 1) % HUTS);
    return new Change.Link(new EdgeId(hut(from), "TRAIL", to), Update.setting(values));
  }

  private static VertexId hut(int id) {
    return new VertexId("Hut", id);
  }
}

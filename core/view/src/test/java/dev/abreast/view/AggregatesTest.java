package dev.abreast.view;

import static dev.abreast.view.Warehouse.bin;
import static dev.abreast.view.Warehouse.item;
import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** What aggregates keep, and what they give as that runs out or overflows. */
final class AggregatesTest {
  private static final int ITEMS = 4000;

  @AutoClose private final Warehouse warehouse = new Warehouse(ITEMS);

  @Test
  void anExtremeKeepsOnlyAFewValues() {
    long ofCount = warehouse.watch("MATCH (i:Item) RETURN count(i.due)").view.memoryBytes();
    long ofExtremes =
        warehouse.watch("MATCH (i:Item) RETURN min(i.due), max(i.due)").view.memoryBytes();

    assertThat(ofExtremes - ofCount).isLessThan(ITEMS / 2);
  }

  @Test
  void anExtremeThatKeepsLeavingStartsItsViewOverOnlyOnce() {
    Watched watched = warehouse.watch("MATCH (i:Item) RETURN i.kind, min(i.price) ORDER BY i.kind");
    int starts = 0;
    for (int gone = 0; gone < ITEMS / 2; gone++) {
      long before = watched.view.work();
      warehouse.commit(new Change.Delete(item(gone)));

      assertThat(watched.catchUp().rows()).contains(List.of("k" + gone % 3, gone + 3L));
      starts += watched.view.work() - before > ITEMS / 2 ? 1 : 0;
    }
    assertThat(starts).isEqualTo(1);
  }

  @Test
  void aSumOutgrowsItsWordsAndComesBack() {
    Watched watched = warehouse.watch("MATCH (i:Item) RETURN sum(i.extra), avg(i.extra)");
    List<Object> extras = List.of(0.1, 3L, 1e300, Long.MAX_VALUE, Long.MAX_VALUE, 1e-300, 0.25);
    for (int i = 0; i < extras.size(); i++) {
      warehouse.commit(put(item(i), Map.of("extra", extras.get(i))));
      watched.catchUp();
    }
    assertThat(watched.catchUp().rows()).containsExactly(List.of(1e300, 1e300 / 7));

    for (int i = 2; i < extras.size(); i++) {
      warehouse.commit(new Change.Delete(item(i)));
      watched.catchUp();
    }
    assertThat(watched.catchUp().rows()).containsExactly(List.of(3.1, 3.1 / 2));

    warehouse.commit(new Change.Delete(item(0)));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(3L, 3.0));
  }

  @Test
  void aGroupWhoseVertexIsDeletedAndMadeAgainHasOneRow() {
    Watched watched =
        warehouse.watch(
            "MATCH (i:Item)-[:IN]->(b:Bin) WHERE i.price < 8"
                + " WITH b, count(*) AS n RETURN b.id, b.size, n ORDER BY b.id");

    warehouse.commit(
        new Change.Delete(bin(0)), put(bin(0), Map.of("size", 9L)), link(item(1), "IN", bin(0)));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(0L, 9L, 1L), List.of(1L, 4L, 4L));

    warehouse.commit(new Change.Delete(bin(1)));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(0L, 9L, 1L));
  }
}

package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TieBreakTest {
  private static final int ITEMS = 20_000;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "i.bin > $bin OR (i.bin = $bin AND i.id > $id)",
        "($id < i.id AND $bin = i.bin) OR $bin < i.bin",
        "$after IS NULL OR i.bin > $after[0] OR (i.bin = $after[0] AND i.id > $after[1])",
        "[i.bin, i.id] > [$bin, $id]",
        "i.kind <> $auth.kind AND [i.bin, i.id] > $after",
        "$after IS NULL OR [i.bin, i.id] > $after",
        "sortsAfter([i.bin, i.id], [$bin, $id])",
        "i.id <> $id AND NOT sortsAfter($after, [i.bin, i.id])",
        "($after IS NULL OR sortsAfter([i.bin, i.id], $after))"
            + " AND ($until IS NULL OR NOT sortsAfter([i.bin, i.id], $until))",
        "($after IS NULL OR [i.bin, i.id] > $after) AND ($until IS NULL OR [i.bin, i.id] <= $until)"
      })
  void aPageCostsLittleWhereverItBegins(String condition) {
    try (var warehouse = new Warehouse(ITEMS)) {
      for (long id : new long[] {1, ITEMS / 2 + 1, ITEMS - 99}) {
        Map<String, Object> params =
            Map.of(
                "auth.kind",
                "none",
                "bin",
                id / 4,
                "id",
                id,
                "after",
                List.of(id / 4, id),
                "until",
                List.of(id / 4 + 1, id + 4));
        var member =
            new Member(
                "MATCH (i:Item) WHERE " + condition + " RETURN i.id ORDER BY i.bin, i.id LIMIT 3",
                params);
        var watched =
            new Watched(warehouse.planner, warehouse.planner.key(member), warehouse.graph);
        watched.buildIndexes();

        assertThat(watched.catchUp().rows())
            .containsExactly(List.of(id + 1), List.of(id + 2), List.of(id + 3));
        assertThat(watched.view.work()).isLessThan(ITEMS / 10);
      }
    }
  }
}

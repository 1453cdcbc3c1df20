package dev.abreast.view;

import static dev.abreast.view.Warehouse.SITE;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.abreast.cypher.Policies;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.view.terms.ViewLimits;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A long value counts as work wherever it is read whole, and nowhere else. */
final class LongValuesTest {
  @AutoClose
  private final Warehouse warehouse =
      new Warehouse(2000, new Planner(new ViewLimits(10, 1_000_000, 4 << 20)));

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (s:Site)-->() RETURN collect(s)",
        "MATCH p = (:Site)-->() RETURN collect(p)",
        "MATCH (s:Site)-->(i) WHERE s[coalesce(i.none, 'note')] IS NULL RETURN count(*)",
        "MATCH (s:Site) RETURN size([x IN [i IN range(1, 2000) | s] WHERE x.note IS NULL])",
        "UNWIND range(1, 2000) AS i MATCH (s:Site) WHERE s.note IS NULL OR i < 0 RETURN count(*)",
        "WITH range(1, 20000) AS l MATCH (i:Item) RETURN sum(CASE [i.id] WHEN l THEN 1 END)"
      })
  void readingOneAgainAndAgainIsTooExpensive(String query) {
    warehouse.commit(put(SITE, Map.of("note", "x".repeat(1 << 20))));

    assertThatExceptionOfType(AbreastException.class)
        .isThrownBy(() -> warehouse.read(query))
        .satisfies(failure -> assertThat(failure.code()).isEqualTo(ErrorCode.TOO_EXPENSIVE));
  }

  @Test
  void aPolicyWhoseListIsTooLargeHidesNoRowInSilence() {
    try (var large = new Warehouse(20)) {
      for (int i = 0; i < 20; i++) {
        large.commit(put(Warehouse.item(i), Map.of("key", i + "x".repeat(900_000))));
      }
      large.commit(put(Warehouse.item(0), Map.of("key", "ann")));
      var policies =
          new Policies(Map.of("Site", "$auth.sub IN [(this)-[:HAS]->(i:Item) | i.key]"), Map.of());
      var query =
          new Member("MATCH (s:Site {id: $id}) RETURN s.id", Map.of("id", 1L, "auth.sub", "ann"));
      var key = large.planner.key(policies.whereMixed(Set.of()).applyTo(query, Policies.Use.NAMED));

      assertThatExceptionOfType(AbreastException.class)
          .isThrownBy(() -> Watched.read(large.planner, key, large.graph.pinNewest()))
          .withMessageContaining("a value is too large");
      assertThatExceptionOfType(AbreastException.class)
          .isThrownBy(new Watched(large.planner, key, large.graph)::catchUp)
          .withMessageContaining("a value is too large");
    }
  }

  @Test
  void aRowOfWhichAPolicyMakesTooLargeAValueIsJustHidden() {
    try (var two = new Warehouse(2)) {
      two.commit(put(Warehouse.item(0), Map.of("top", 999_999_999L)));
      two.commit(put(Warehouse.item(1), Map.of("top", 9L)));
      var policies = new Policies(Map.of("Item", "$auth.grade IN range(1, this.top)"), Map.of());
      var query = new Member("MATCH (i:Item) RETURN i.top", Map.of("auth.grade", 3L));
      var key = two.planner.key(policies.whereMixed(Set.of()).applyTo(query, Policies.Use.NAMED));

      assertThat(Watched.read(two.planner, key, two.graph.pinNewest()).rows())
          .containsExactly(List.of(9L));
    }
  }

  @Test
  void aLongListIsNotReadAgainForEachRow() {
    List<Long> even = LongStream.range(0, 20_000).map(i -> 2 * i).boxed().toList();
    var member =
        new Member("MATCH (i:Item) WHERE NOT i.price IN $l RETURN count(*)", Map.of("l", even));

    Result result =
        Watched.read(warehouse.planner, warehouse.planner.key(member), warehouse.graph.pinNewest());

    assertThat(result.rows()).containsExactly(List.of(1000L));
  }
}

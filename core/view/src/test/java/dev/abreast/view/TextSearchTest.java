package dev.abreast.view;

import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a search by words reads, and what wakes it. */
final class TextSearchTest {
  private static final int PEOPLE = 40_000;

  private final Warehouse town = new Warehouse(0);

  @BeforeEach
  void fill() {
    town.commit(
        IntStream.range(0, PEOPLE)
            .mapToObj(i -> person(i, "Dr Zoë%03d Müller%03d".formatted(i / 200, i % 200)))
            .toArray(Change[]::new));
  }

  @AfterEach
  void close() {
    town.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "search(p.name, 'muller007 DR zoe000')",
        "search(p.name, 'muller007 zoe000') OR search(p.mail, 'muller007 zoe000')",
        "toLower(p.name) STARTS WITH 'dr zoë000 müller007'"
      })
  void aSelectiveSearchReadsLittleAndSleepsThroughOtherNames(String condition) {
    Watched watched =
        town.watch("MATCH (p:Person) WHERE " + condition + " RETURN p.id ORDER BY p.id");
    assertThat(watched.view.result().rows()).containsExactly(List.of(7L));
    assertThat(watched.view.work()).isLessThan(PEOPLE / 100);

    town.commit(person(8, "Dr Zoë000 Müller009"), person(9, "Dr Zoë001 Müller007"));
    watched.catchUp();
    assertThat(watched.advances).isEqualTo(1);

    town.commit(person(7, "Nobody"), person(8, "DR ZOË000 MÜLLER007-Müller0070"));
    assertThat(watched.catchUp().rows()).containsExactly(List.of(8L));
  }

  @ParameterizedTest
  @CsvSource({"'', 0", "m, 0", "zoe1, 20000"})
  void theFirstRowsOfAWideSearchComeWithoutReadingTheRest(String typed, long first) {
    Watched watched =
        town.watch(
            "MATCH (p:Person) WHERE search(p.name, '"
                + typed
                + "') RETURN p.id ORDER BY p.name LIMIT 2");
    assertThat(watched.view.result().rows()).containsExactly(List.of(first), List.of(first + 1));
    assertThat(watched.view.work()).isLessThan(PEOPLE / 4);
  }

  /** Some matches are taken out of order before the walk comes to any, and the first has no key. */
  @Test
  void matchesThatLieFarIntoTheOrderAreAllRankedAlike() {
    town.commit(
        IntStream.range(1, PEOPLE)
            .mapToObj(i ->
                put(
                    new VertexId("Person", i),
                    Map.of("street", i < 20_000 ? "zone " + (100_000 + i) : "alley")))
            .toArray(Change[]::new));
    Watched watched =
        town.watch(
            "MATCH (p:Person) WHERE search(p.name, 'zoe0') RETURN p.id ORDER BY p.street LIMIT 2");
    assertThat(watched.view.result().rows()).containsExactly(List.of(1L), List.of(2L));
  }

  private static Change person(int id, String name) {
    return put(new VertexId("Person", id), Map.of("name", name));
  }
}

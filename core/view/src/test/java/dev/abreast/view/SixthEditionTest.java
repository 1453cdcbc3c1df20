package dev.abreast.view;

import static dev.abreast.view.Warehouse.bin;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forms that the sixth edition accepts, and that logs of earlier ones must go on refusing. */
final class SixthEditionTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      quoteCharacter = '"',
      value = {
        "b.size IS :: INTEGER AND b.size IS NOT :: float AND b IS :: NODE; type predicates",
        "b.none IS :: STRING AND NOT b.none IS :: STRING NOT NULL; type predicates",
        "b.none IS NOT :: MAP NOT NULL AND localtime('12:00') IS :: LOCAL TIME; type predicates",
        "normalize(b.name) = '\u00E9' AND size(normalize('\u00E9', NFD)) = 2; no function",
        "normalize('\uFB01', nfkc) = 'fi' AND normalize(b.none) IS NULL; no function"
      })
  void itHoldsNowAndWasRefusedBefore(String condition, String refusal) {
    String query = "MATCH (b:Bin) WHERE " + condition + " RETURN b.id AS id";
    Commit data = Commit.of(put(bin(1), Map.of("size", 4L, "name", "e\u0301")));

    assertThat(ThreeWays.results(new Member(query), List.of(data)))
        .containsOnly(new Rows(List.of("id"), List.of(List.of(1L))));
    assertThatThrownBy(() -> Cypher.parse(query, Edition.FIFTH)).hasMessageContaining(refusal);
  }
}

package dev.abreast.live.terms;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.graph.Definitions;
import dev.abreast.model.AbreastException;
import dev.abreast.model.DeclaredType;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class CallerTest {
  private static final Definition ECHO =
      new Definition.Query(
          new Member("RETURN $end"),
          true,
          Map.of("end", DeclaredType.parse("FLOAT | LIST<LIST<FLOAT>> | MAP")),
          false);

  /** It compares with nothing, so it would pass a guard as a value of another type does. */
  @Test
  void nanIsOfNoDeclaredType() {
    for (Object end :
        List.of(
            Double.NaN,
            List.of(List.of(1.5, Double.NaN)),
            Map.of("shifts", List.of(Map.of("end", Double.NaN))))) {
      assertThatThrownBy(() -> call(end))
          .hasMessageContainingAll("$end must be FLOAT", "NaN")
          .isInstanceOfSatisfying(
              AbreastException.class,
              refusal -> assertThat(refusal.code()).isEqualTo(ErrorCode.BAD_REQUEST));
    }
    for (Object end :
        List.of(Double.POSITIVE_INFINITY, List.of(List.of(1.5)), Map.of("end", 1.5))) {
      assertThat(call(end).params()).containsEntry("end", end);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      textBlock =
          """
          [p.n, p.id]                       @ [p.id]
          [COUNT { (p)-[:KNOWS]->() }, p.id] @ [COUNT { (p)<-[:KNOWS]-() }, p.id]
          [x IN p.tags | x + 1]             @ [x IN p.tags | x + 2]
          [(p)-->(a)-->(b) | a.id]          @ [(p)-->(a)-->(b) | b.id]
          head(COLLECT { MATCH (p)-->(t) RETURN t.n ORDER BY t.n DESC LIMIT 1 }) @ head(COLLECT { MATCH (p)-->(t) RETURN t.n ORDER BY t.n LIMIT 1 })
          head(COLLECT { MATCH (p)-->(t) RETURN t.n ORDER BY t.n SKIP 1 LIMIT 1 }) @ head(COLLECT { MATCH (p)-->(t) RETURN t.n ORDER BY t.n SKIP 2 LIMIT 1 })
          head(COLLECT { MATCH (p)-->(t) RETURN max(t.n) }) @ head(COLLECT { MATCH (p)-->(t) RETURN min(t.n) })
          COUNT { MATCH (p)-->(t) RETURN DISTINCT t.n } @ COUNT { MATCH (p)-->(t) RETURN t.n }
          COUNT { MATCH (p)-->(t) WITH t WHERE t.n > 1 RETURN t } @ COUNT { MATCH (p)-->(t) WITH t WHERE t.n > 2 RETURN t }
          COUNT { UNWIND p.tags AS t RETURN t } @ COUNT { UNWIND p.notes AS t RETURN t }
          COUNT { OPTIONAL MATCH (p)-->(t) } @ COUNT { MATCH (p)-->(t) }
          COUNT { MATCH (p)-->(t) RETURN t UNION MATCH (p)<--(t) RETURN t } @ COUNT { MATCH (p)-->(t) RETURN t UNION ALL MATCH (p)<--(t) RETURN t }
          """)
  void aStoredLongListIsServedOnlyIfItHasOneKey(String key, String other) {
    String list =
        "MATCH (p:P) WHERE sortsAfter(%s, $after) AND NOT sortsAfter(%s, $until)"
            + " RETURN p.id AS id LIMIT $limit";
    String sound = list.formatted(key, key);
    String unsound = list.formatted(key, other);
    for (String text : List.of(sound, sound + " UNION " + list.formatted(other, other))) {
      assertThat(callStored(text).query()).isEqualTo(text);
    }
    for (String text : List.of(unsound, sound + " UNION " + unsound)) {
      assertThatThrownBy(() -> callStored(text))
          .hasMessageContainingAll("\"list\" must be defined again", "the same key");
    }
  }

  @Test
  void branchesThatCompareOneEndEachHaveTwoKeys() {
    String text =
        """
        CALL () {
          MATCH (p:P) WHERE sortsAfter([p.name, p.id], $after) RETURN p.id AS id
          UNION ALL
          MATCH (p:P) WHERE NOT sortsAfter([p.title, p.id], $until) RETURN p.id AS id
        } RETURN id LIMIT $limit\
        """;
    assertThatThrownBy(() -> callStored(text)).hasMessageContaining("the same key");
  }

  private static Member callStored(String text) {
    var entry = new Definitions.Entry(new Definition.Query(new Member(text), true), 1);
    var definitions = new Definitions(1, new TreeMap<>(Map.of("list", entry)));
    return Caller.ANONYMOUS.resolve(Member.named("list", Map.of()), definitions);
  }

  private static Member call(Object end) {
    var definitions =
        new Definitions(1, new TreeMap<>(Map.of("echo", new Definitions.Entry(ECHO, 1))));
    return Caller.ANONYMOUS.resolve(Member.named("echo", Map.of("end", end)), definitions);
  }
}

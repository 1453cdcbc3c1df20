package dev.abreast.cypher;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.DeclaredType;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UntypedParametersTest {
  private static final String OVERLAP = "MATCH (s:Shift) WHERE s.start < $end AND $start < s.end";
  private static final Guard FREE = new Guard.None(new Member(OVERLAP + " RETURN s"));

  @ParameterizedTest
  @ValueSource(
      strings = {
        OVERLAP,
        "WITH $start AS a MATCH (s:Shift) WHERE a + 1 <= s.end",
        "UNWIND $start AS slot MATCH (s:Shift) WHERE slot.from < s.end",
        "MATCH (s:Shift) WHERE any(x IN $start WHERE x[0] < s.end)",
        "MATCH (s:Shift) WHERE NOT coalesce($start, 0) >= s.end",
        "MATCH (s:Shift) WHERE $start - duration('PT15M') < s.end",
        "WITH 1 AS s WHERE $start > 24"
      })
  void aGuardThatWantsNoRowMayNotTrustAType(String rows) {
    assertThat(faultOf(new Guard.None(new Member(rows + " RETURN s")))).contains("$start", "types");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WITH 1 AS n WHERE NOT EXISTS { " + OVERLAP + " } RETURN n",
        OVERLAP + " WITH count(s) AS n WHERE n = 0 RETURN n",
        "MATCH (s:Shift) CALL apoc.util.validate($start < s.end, 'taken', []) RETURN count(s)"
      })
  void neitherMayOneThatSaysTheSameWithARow(String query) {
    assertThat(faultOf(some(query))).contains("$start");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0 <= $start < $end",
        "$start >= t.opens AND $end <= t.closes",
        "$start IS :: INTEGER NOT NULL AND NOT $end <= $start",
        "$start IS :: INTEGER AND $end IS :: INTEGER"
      })
  void anotherGuardMayTestTheTypes(String test) {
    assertThat(faultOf(some("MATCH (t:Truck) WHERE " + test + " RETURN t"), FREE)).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "$start < $end",
        "$start.hour >= 6 AND $start < $end",
        "0 <= $start",
        "t.open OR 0 <= $start < $end"
      })
  void aTestThatTextPassesDoesNotCount(String test) {
    assertThat(faultOf(some("MATCH (t:Truck) WHERE " + test + " RETURN t"), FREE)).contains("$end");
  }

  @Test
  void aTypeMayBeDeclaredOrFixedOrMade() {
    DeclaredType number = DeclaredType.parse("INTEGER");
    var commit = new Commit(List.of(FREE), List.of());
    Map<String, DeclaredType> types = Map.of("start", number, "end", number);
    String made = "MATCH (s:Shift {by: $by}) WHERE datetime($a) < s.end < $auth.until RETURN s";

    assertThat(
            UntypedParameters.faultOf(
                new Definition.Write(commit, true, Set.of(), Map.of(), types, false, false)))
        .isNull();
    assertThat(UntypedParameters.faultOf(new Definition.Write(commit, false))).isNull();
    assertThat(faultOf(new Guard.None(new Member(made)))).isNull();
    assertThat(
            faultOf(
                new Guard.None(new Member(OVERLAP + " RETURN s", Map.of("start", 1, "end", 2)))))
        .isNull();
  }

  @Test
  void anEqualityCountsIfAStatementMakesANumberOfTheText() {
    List<Guard> free =
        List.of(new Guard.None(new Member("MATCH (b:Booking {day: $day}) RETURN b")));
    for (String day :
        List.of("toInteger($day)", "toIntegerOrNull($day)", "toString($day)", "$day")) {
      Change book = new Change.Cypher(new Member("CREATE (:Booking {day: " + day + "})"));

      String fault =
          UntypedParameters.faultOf(new Definition.Write(new Commit(free, List.of(book)), true));

      assertThat(fault == null).isEqualTo(day.equals("$day"));
    }
  }

  @Test
  void aTestOfOnePartSaysNothingOfAnother() {
    Guard free = new Guard.None(new Member("MATCH (s:Shift) WHERE $shift.start < s.end RETURN s"));

    assertThat(faultOf(some("MATCH (t:Truck {id: $shift.truck}) RETURN t"), free))
        .contains("$shift");
    assertThat(faultOf(some("MATCH (t:Truck) WHERE t.opens <= $shift.start RETURN t"), free))
        .isNull();
  }

  private static Guard some(String query) {
    return new Guard.Some(new Member(query));
  }

  private static String faultOf(Guard... guards) {
    return UntypedParameters.faultOf(
        new Definition.Write(new Commit(List.of(guards), List.of()), true));
  }
}

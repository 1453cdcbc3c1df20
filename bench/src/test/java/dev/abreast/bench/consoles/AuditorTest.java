package dev.abreast.bench.consoles;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
import dev.abreast.view.plan.Plans;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AuditorTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "timestamp()",
        "date()",
        "localDateTime( )",
        "datetime({timezone: n.zone})",
        "time.realtime('UTC')",
        "date.truncate('month'), n.id",
        "date(n.at)",
        "date('2027-01-05')",
        "datetime({datetime: n.at, timezone: n.zone})",
        "date.truncate('month', n.at)"
      })
  void onlyMembersThatReadTheClockEscapeTheCheckOfFirst(String value) {
    String query = "MATCH (n:Item) RETURN " + value;
    assertThat(Auditor.MAY_READ_CLOCK.matcher(query).find())
        .isEqualTo(Plans.readsClock(Cypher.parse(query).shape()));
  }
}

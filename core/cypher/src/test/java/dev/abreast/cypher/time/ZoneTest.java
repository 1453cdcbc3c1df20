package dev.abreast.cypher.time;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.LocalDateTime;
import java.time.ZoneOffset;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.threeten.bp.zone.ZoneRulesProvider;

final class ZoneTest {
  /**
   * Two releases that run side by side must agree. Newer rules go beside these, and are used from a
   * new feature level on.
   */
  @Test
  void theRulesAreThoseOfTheReference() {
    assertThat(ZoneRulesProvider.getVersions("Europe/Berlin").keySet()).containsExactly("2026egtz");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTC", "GMT", "UT", "Etc/UTC"})
  void utcGoesByItsUsualNames(String name) {
    assertThat(Zone.parse(name).resolve(LocalDateTime.of(1818, 7, 21, 12, 0)))
        .hasToString("1818-07-21T12:00Z[" + name + "]");
  }

  @Test
  void aLocalTimeFromBeforeStandardTimeNeedsAnOffset() {
    LocalDateTime noon = LocalDateTime.of(1818, 7, 21, 12, 0);
    Zone berlin = Zone.parse("Europe/Berlin");
    assertThatThrownBy(() -> berlin.resolve(noon)).hasMessageContaining("no standard time in 1818");
    assertThat(berlin.resolve(noon.withYear(1895)).offset()).isEqualTo(ZoneOffset.ofHours(1));
  }
}

package dev.abreast.cypher.time;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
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
}

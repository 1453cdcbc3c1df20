package dev.abreast.server.upgrade;

import static dev.abreast.server.upgrade.Texts.definitions;
import static dev.abreast.server.upgrade.Texts.file;
import static dev.abreast.server.upgrade.Texts.json;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import dev.abreast.model.AbreastException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UpgradeFileTest {
  private static final String QUERY = "{'query':'MATCH (d:Depot) RETURN d','params':{'x':1.0}}";
  private static final String DEPOTS = "'depots':" + QUERY;
  private static final String KEPT = "'kept':{'query':'RETURN 1'}";

  private final UpgradeFile file =
      file(
          "'depots':{'stored':" + QUERY + ",'set':{'sees':'all'}}",
          "'kept':{'stored':{'query':'RETURN 1'}}",
          "'loads':{'set':{'label':'Load','visible':'this.by = $auth.sub'}}");

  @Test
  void aMarkHoldsOnlyForTheDefinitionThatWasReviewed() {
    assertThat(file.changesTo(definitions(KEPT, DEPOTS))).containsOnlyKeys("depots", "loads");
    assertThat(file.changesTo(definitions(KEPT))).containsOnlyKeys("loads");
    assertThat(file.changesTo(definitions(KEPT, DEPOTS.replace("RETURN d", "RETURN d.code"))))
        .containsOnlyKeys("loads");
    assertThat(file.changesTo(definitions(KEPT, DEPOTS.replace("1.0", "1"))))
        .containsOnlyKeys("loads");
  }

  @Test
  void aMarkLapsesIfItWouldLiftALaterPolicy() {
    String policy = "'later':{'label':'%s','visible':'this.open'}";

    assertThat(file.lapsesIn(definitions(DEPOTS, policy.formatted("Depot"))))
        .containsOnlyKeys("depots");
    assertThat(file.lapsesIn(definitions(DEPOTS, policy.formatted("Sealed"))))
        .containsOnlyKeys("depots");
    assertThat(file.lapsesIn(definitions(DEPOTS, "'later':{'label':'Truck','visible':true}")))
        .isEmpty();
  }

  @Test
  void aNewPolicyGivesWayToALaterNameOrPolicy() {
    assertThat(file.changesTo(definitions(DEPOTS, "'loads':{'query':'RETURN 2'}")))
        .containsOnlyKeys("depots");
    assertThat(file.changesTo(definitions(DEPOTS, "'later':{'label':'Load','visible':true}")))
        .containsOnlyKeys("depots");
  }

  @Test
  void anotherClustersFileDoesNothing() {
    var stored = definitions("'theirs':{'query':'RETURN 2'}");

    assertThat(file.isFor(stored)).isFalse();
    assertThat(file.changesTo(stored)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
          """
          ~~                                                  | no upgrade file
          []                                                  | no upgrade file
          {'mine':{'query':'RETURN 1'}}                       | no upgrade file
          {'version':2,'marks':[]}                            | version 2
          {'version':1}                                       | is missing
          {'version':1,'definitions':{}} {}                   | Trailing token
          {'version':1,'definitions':{'a':null}}              | removes no name
          {'version':1,'definitions':{'a':{},'a':{}}}         | Duplicate
          {'version':1,'definitions':{'a':{'sees':'all'}}}    | "sees"
          {'version':1,'definitions':{'a':{'set':{'sees':1}}}} | "a.sees"
          """)
  void aFaultyFileIsRefused(String text, String message) {
    assertThatExceptionOfType(AbreastException.class)
        .isThrownBy(() -> UpgradeFile.decode(json(text)))
        .withMessageContaining(message);
  }
}

package dev.abreast.server.upgrade;

import static dev.abreast.server.upgrade.Texts.definitions;
import static dev.abreast.server.upgrade.Texts.query;
import static dev.abreast.server.upgrade.Texts.write;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Definition;
import dev.abreast.model.Definition.Policy;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ProposalTest {
  private static final String OWN = "this.carrier = $auth.carrier";
  private static final String MINE =
      query("mine", "MATCH (l:Load {carrier: $auth.carrier}) WHERE l.due < $before RETURN l.id");
  private static final String TRUCKS = "'trucks':{'label':'Truck','visible':'" + OWN + "'}";

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (l:Load) WHERE $auth.carrier = l.carrier AND l.by = $auth.sub SET l.seen = true",
        "MATCH (l:Load {carrier: $auth.carrier}) WITH l MATCH (l:Load) SET l += $patch",
        "MERGE (l:Load {id: $id, carrier: $auth.carrier})",
        "CREATE (:Load {carrier: $auth.carrier, n: COUNT { (:Load {carrier: $auth.carrier}) }})"
      })
  void anEqualityThatEveryUseHasBecomesAPolicy(String statement) {
    String[] stored = {
      MINE, write("other", statement), "'staff':{'query':'MATCH (l:Load) RETURN l','console':false}"
    };

    assertThat(proposed(stored)).isEqualTo(Map.of("Load", OWN));
    assertThat(text(stored)).contains("consoles' own queries", "a call of 'other'");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (l:Load) SET l.seen = true",
        "MATCH (l:Load {carrier: $carrier}) SET l.seen = true",
        "MATCH (l:Load {carrier: $auth.sub}) SET l.seen = true",
        "MATCH (l:Load {shipper: $auth.carrier}) SET l.seen = true",
        "MATCH (l:Load) WHERE l.carrier = $auth.carrier OR l.open SET l.seen = true",
        "MATCH (l:Load) WHERE NOT l.carrier = $auth.carrier SET l.seen = true",
        "MATCH (l:Load {carrier: $auth.carrier}), (o:Load) SET l.next = o.id",
        "MATCH (l:Load {carrier: $auth.carrier}) SET l.rank = COUNT { (:Load) }",
        "MATCH (l:Load {carrier: $auth.carrier}) OPTIONAL MATCH (o:Load) SET l.next = o.id",
        "MATCH (l:Load {carrier: $auth.carrier}) WHERE NOT EXISTS { (:Load {due: 1}) } SET l.a = 1",
        "MATCH (l:Load {carrier: $auth.carrier}), (o:Load|Box) SET l.next = o.id",
        "MATCH (l:Load {carrier: $auth.carrier}), (b:Box) SET b:Load",
        "MATCH (l:Load {carrier: $auth.carrier}) CREATE (:Load {due: l.due})",
        "MATCH (l:Load {carrier: $auth.carrier}) FOREACH (x IN [1] | MERGE (:Load {id: x}))"
      })
  void oneUseWithoutItLeadsToMarks(String statement) {
    assertThat(proposed(MINE, write("other", statement)))
        .isEqualTo(Map.of("mine", "marked", "other", "marked"));
  }

  @Test
  void aConstantChangeIsAUseWithoutIt() {
    assertThat(proposed(MINE, "'other':{'console':true,'do':[{'put':['Load',1]}]}"))
        .isEqualTo(Map.of("mine", "marked", "other", "marked"));
  }

  @Test
  void whatAllMaySeeIsMarkedAndGetsNoPolicy() {
    assertThat(proposed(query("depots", "MATCH (d:Depot) RETURN d.name")))
        .isEqualTo(Map.of("depots", "marked"));
  }

  @Test
  void noLabelIsOpenedForDefinitionsThatNeedAMarkAnyway() {
    String parked = "MATCH (l:Load {carrier: $auth.carrier})-[:AT]->(d:Depot) RETURN d.name";

    assertThat(proposed(query("parked", parked))).isEqualTo(Map.of("parked", "marked"));
  }

  @Test
  void aPatternWithNoLabelIsMarkedSoThatItKeepsItsRows() {
    assertThat(proposed(MINE, query("all", "MATCH (n) RETURN count(n)")))
        .isEqualTo(Map.of("Load", OWN, "all", "marked"));
    assertThat(
            proposed(
                MINE, write("drop", "MATCH (l:Load {carrier: $auth.carrier}) DETACH DELETE l")))
        .isEqualTo(Map.of("Load", OWN, "drop", "marked"));
  }

  @Test
  void noPolicyIsAddedThatWouldFilterAnotherDefinition() {
    String[] stored = {TRUCKS, MINE, query("all", "MATCH (n) RETURN count(n)")};

    assertThat(proposed(stored)).isEqualTo(Map.of("trucks", OWN, "mine", "marked"));
    assertThat(text(stored)).contains("hidden from it now", "by a further label");
  }

  @Test
  void noMarkLiftsAStoredPolicy() {
    String[] stored = {TRUCKS, query("parked", "MATCH (t:Truck)-[:AT]->(d:Depot) RETURN t, d")};

    assertThat(proposed(stored)).isEqualTo(Map.of("trucks", OWN));
    assertThat(text(stored)).contains("FORBIDDEN", "`Depot`", "`AT`");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "MATCH (d:Depot) SET d.a = COUNT { (d)<-[:AT]-(x:Box) }, d.b = [(d)<-[:AT]-(x) | x.id]",
        "MATCH (x:Box)-[:AT]->(d:Depot) WITH d MATCH (d)<-[:AT]-(x) SET x.tag = 1",
        "CALL () { MATCH (x:Box) RETURN x UNION MATCH (x) RETURN x } SET x.tag = 1"
      })
  void aNameThatIsUsedAgainIsAnotherVariable(String statement) {
    assertThat(proposed(TRUCKS, write("tag", statement))).isEqualTo(Map.of("trucks", OWN));
  }

  @Test
  void noMarkLiftsThePolicyOfAFurtherLabelThatIsInUse() {
    var stored = definitions(TRUCKS, query("vans", "MATCH (v:Van) RETURN v"));
    byte[] file = Proposal.draft(stored, List.of(Set.of("Van", "Truck")));

    assertThat(UpgradeFile.decode(file).changesTo(stored)).containsOnlyKeys("trucks");
    assertThat(new String(file, UTF_8)).contains("A mark would show what 'trucks' hides");
  }

  @Test
  void anEdgesNameThatIsUsedAgainIsAnotherVariableToo() {
    String policy = "'secrets':{'type':'KNOWS','visible':'this.open'}";
    String text = "MATCH (:A)-[e:AT]->(b:B) WITH b MATCH (b)-[e]->(:B) RETURN e";

    assertThat(proposed(policy, query("edges", text))).containsOnlyKeys("secrets");
    assertThat(
            proposed(
                policy, query("edges", "MATCH (a:A|B)-[e:AT]->(:B) MATCH (a)-[e]-(a) RETURN e")))
        .containsEntry("edges", "marked");
  }

  @Test
  void aNewPolicyTakesNoStoredName() {
    assertThat(proposed(MINE, query("Load", "RETURN 1"))).isEqualTo(Map.of("policy-2", OWN));
  }

  @Test
  void oddNamesStayNames() {
    assertThat(proposed(query("odd", "MATCH (l:Load {`a b`: $auth.`x OR true`}) RETURN l")))
        .isEqualTo(Map.of("Load", "this.`a b` = $auth.`x OR true`"));
  }

  /** For each name that the file changes, the condition on its writes, or that it is marked. */
  private static Map<String, String> proposed(String... entries) {
    Map<String, Definition> stored = definitions(entries);
    Map<String, String> changes = new TreeMap<>();
    UpgradeFile.decode(Proposal.draft(stored, List.of()))
        .changesTo(stored)
        .forEach((name, definition) -> {
          if (definition instanceof Policy policy) {
            assertThat(policy.writeCondition()).isEqualTo(policy.visible());
            changes.put(name, policy.visible());
          } else {
            assertThat(definition).isEqualTo(stored.getOrDefault(name, definition).marked());
            changes.put(name, "marked");
          }
        });
    return changes;
  }

  private static String text(String... entries) {
    return new String(Proposal.draft(definitions(entries), List.of()), UTF_8);
  }
}

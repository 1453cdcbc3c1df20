package dev.abreast.server.upgrade;

import static dev.abreast.server.upgrade.Texts.definitions;
import static dev.abreast.server.upgrade.Texts.write;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OldLeaderTest {
  private static final String BY_KEY =
      "MATCH (l:Load) WHERE l.ref = $ref AND l.carrier = $auth.carrier SET l.seen = true";
  private static final UpgradeFile FILE =
      Texts.file(
          "'loads':{'set':{'label':'Load','visible':'this.carrier = $auth.carrier'}}",
          "'trucks':{'set':{'label':'Truck','visible':'this.carrier = $auth.carrier'}}",
          "'notes':{'stored':{'label':'Note','visible':'this.owner = $auth.sub'}}",
          "'edited':{'stored':{'console':true,'do':[]},'set':{'do':[{'cypher':'%s'}]}}"
              .formatted(BY_KEY));

  @AutoClose private final Graph graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.TEN);

  @BeforeEach
  void storeAsAnOldRelease() {
    var stored =
        definitions(
            "'notes':{'label':'Note','visible':'this.owner = $auth.sub'}",
            "'edited':{'console':true,'do':[]}",
            write("byKey", BY_KEY),
            write("unlimited", "MATCH (l:Load {ref: $ref}) SET l.seen = true"),
            write("otherClaim", "MATCH (l:Load {carrier: $auth.partner}) SET l.seen = true"),
            write("open", "MATCH (l:Load {carrier: $auth.carrier})-->(x) SET x.seen = true"));
    graph.apply(1, List.of(CommitCodec.defining(new TreeMap<>(stored), false)));
    graph.overlayDefinitions(FILE::overlayOn);
  }

  @Test
  void itIsSparedTheNewPoliciesThatATextRepeatsOrCannotComeTo() {
    assertThat(labelsReadByOldLeader("byKey")).containsExactly("Note");
  }

  @Test
  void itGetsEachPolicyThatMayHideSomething() {
    assertThat(labelsReadByOldLeader("unlimited")).containsExactly("Load", "Note");
    assertThat(labelsReadByOldLeader("otherClaim")).containsExactly("Load", "Note");
    assertThat(labelsReadByOldLeader("open")).containsExactly("Load", "Note", "Truck");
    assertThat(labelsReadByOldLeader("edited")).containsExactly("Load", "Note", "Truck");
  }

  @Test
  void itGetsThePolicyOfAFurtherLabel() {
    var both = new Change.Cypher(new Member("CREATE (:Load:Truck {id: 1})"));
    assertThat(graph.apply(2, Commit.of(both))).isInstanceOf(Committed.class);

    assertThat(labelsReadByOldLeader("byKey")).containsExactly("Note", "Truck");
  }

  @Test
  void aNewLeaderReadsAllThePolicies() {
    Policies read = Policies.decode(parameterOf("byKey")).policies();

    assertThat(read.labels()).isEqualTo(graph.definitions().policies().labels());
    assertThat(read.isClosed()).isTrue();
    assertThat(read.mixed()).isNull();
  }

  @Test
  void thereIsNoneOnceTheLevelHasRisen() {
    graph.raiseLevel(FeatureLevel.ELEVEN);

    assertThat(OldLeader.ifPossible(graph, graph.definitions())).isNull();
  }

  private String parameterOf(String name) {
    OldLeader leader = requireNonNull(OldLeader.ifPossible(graph, graph.definitions()));
    return requireNonNull(leader.policiesFor(name).parameter(Policies.Use.NAMED));
  }

  /** Release 0.9.3 takes the word after the conditions for false, and reads no further. */
  private Set<String> labelsReadByOldLeader(String name) {
    String parameter = parameterOf(name).replace("10:superseded", "5:false");
    return Policies.decode(parameter).policies().labels().keySet();
  }
}

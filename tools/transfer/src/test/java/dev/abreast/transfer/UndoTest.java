package dev.abreast.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class UndoTest {
  private static final String LOADS =
      "UNWIND [1, 2] AS n CREATE (:Load {id: n, status: 'open'})-[:ON {at: n}]->(:Truck {id: n})";
  private static final String CANCEL = "MATCH (l:Load)-[e:ON]->() SET l.status = 'off' DELETE e";

  /** Five of these fit a vertex, but no request. */
  private static final String LONG_AS_JSON = "\u0001".repeat(700_000);

  @AutoClose private final UndoScene scene = new UndoScene();

  @Test
  void aLoadStaysOffATruckThatHasTakenAnother() {
    scene.good(LOADS);
    scene.bad(CANCEL);
    scene.good("MATCH (t:Truck {id: 1}) CREATE (:Load {id: 3})-[:ON]->(t)");
    scene.good("MATCH (l:Load {id: 2}) SET l.kg = 5");

    scene.undo();

    assertOneConflict("[\"Truck\",1] has had its ON edge");
    assertThat(scene.content()).containsKey(on(2, 2)).doesNotContainKey(on(1, 1));
    assertThat(scene.content().get(load(1))).containsEntry("status", "off");
    assertThat(scene.content().get(load(2))).containsEntry("status", "open").containsKey("kg");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void goodCommitsBetweenBadOnesGetNoTruckBookedTwice(boolean beginsEmpty) {
    scene.good("CREATE (:Truck {id: 1}), (:Load {id: 1}), (:Load {id: 2}), (:Load {id: 3})");
    Change off = new Change.Unlink(new EdgePattern(null, "ON", truck(1)));
    if (beginsEmpty) {
      scene.bad(Commit.of(link(on(3, 1))));
    }
    scene.good(Commit.of(off, link(on(1, 1))));
    scene.bad(Commit.of(off));
    scene.good(Commit.of(link(on(2, 1))));
    if (!beginsEmpty) {
      scene.bad(Commit.of(off));
    }

    scene.undo();

    assertOneConflict("[\"Truck\",1] has had its ON edge");
    assertThat(scene.cluster.stats().edges()).isLessThan(2);
  }

  @Test
  void aGoodWriteToARowThatBadCommitsMadeAndDeletedIsAConflict() {
    scene.bad("CREATE (:Load {id: 1})");
    scene.good("MATCH (l:Load) SET l.note = 'paid'");
    scene.bad("MATCH (l:Load) DELETE l");

    scene.undo();

    assertOneConflict("\"note\":\"paid\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"true", "NOT (this)<-[:ON]-()", "NOT EXISTS { (this)--() }"})
  void aHubComesBackWithoutAReplacedEdgeUnlessAPolicyFollowsThat(String visible) {
    scene.define(Map.of("trucks", new Definition.Policy(false, "Truck", visible)));
    scene.good("CREATE (:Truck {id: 1}), (:Truck {id: 2})");
    scene.good(each(50, n -> List.of(put(load(n), "kg", 1L), link(on(n, 1)))));
    scene.bad(Commit.of(new Change.Delete(truck(1))));
    scene.good(Commit.of(link(on(7, 2))));

    scene.undo();

    assertOneConflict("[\"Load\",7] has had its ON edge");
    assertThat(scene.cluster.stats().edges()).isEqualTo(visible.equals("true") ? 50 : 1);
  }

  @Test
  void aVertexStaysDeletedIfOneOfItsEdgesCannotComeBack() {
    scene.good(LOADS);
    scene.bad("MATCH (l:Load) DETACH DELETE l");
    scene.good("MATCH (t:Truck {id: 1}) CREATE (:Load {id: 3})-[:ON]->(t)");

    scene.undo();

    assertOneConflict("[\"Truck\",1] has had its ON edge");
    assertThat(scene.content()).containsKeys(load(2), on(2, 2)).doesNotContainKey(load(1));
  }

  @Test
  void aHubComesBackAtOneRevisionThoughOneNeighbourHasGone() {
    scene.good("CREATE (t:Truck {id: 1, x: 0.0 / 0.0})");
    scene.good(each(12_000, n -> List.of(put(load(n), "kg", 1L), link(on(n, 1)))));
    scene.bad(Commit.of(new Change.Delete(truck(1))));
    scene.good(Commit.of(new Change.Delete(load(7))));
    long before = scene.cluster.revision();

    scene.undo();

    assertOneConflict("an end that was deleted");
    assertThat(scene.cluster.stats().edges()).isEqualTo(11_999);
    assertThat(scene.cluster.revision()).isEqualTo(before + 1);
  }

  @Test
  void oneRefusedRowHoldsUpNoOtherOfItsHub() {
    scene.constrain("CREATE CONSTRAINT fits FOR (l:Load)-[:ON]->(t) REQUIRE l.kg <= t.kg");
    scene.good("CREATE (:Truck {id: 1, kg: 20, open: true}), (:Truck {id: 2, kg: 40})");
    scene.good(each(50, n -> List.of(put(load(n), "kg", 10L), link(on(n, 1)))));
    scene.bad(
        "MATCH (l:Load)-[e:ON]->(a), (b:Truck {id: 2}) SET a.open = false DELETE e CREATE (l)-[:ON]->(b)");
    scene.good("MATCH (l:Load {id: 17}) SET l.kg = 30");
    scene.mostChanges = 7;

    scene.undo();

    assertOneConflict("does not hold");
    assertThat(scene.content().keySet().stream().filter(EdgeId.class::isInstance))
        .containsExactlyInAnyOrderElementsOf(
            IntStream.rangeClosed(1, 50).mapToObj(n -> on(n, n == 17 ? 2 : 1)).toList());
    assertThat(scene.content().get(truck(1))).containsEntry("open", true);
  }

  @Test
  void aRowGoesOnlyIfTheOneWhoseUniqueValueItTookComesBack() {
    scene.constrain("CREATE CONSTRAINT plate FOR (t:Truck) REQUIRE t.plate IS UNIQUE");
    scene.good("UNWIND [1, 2, 3] AS n CREATE (:Truck {id: n, plate: n})");
    scene.bad("MATCH (t:Truck) CREATE (:Truck {id: t.id + 10, plate: 1.0 * t.plate}) DELETE t");
    scene.good("MATCH (t:Truck {id: 13}) SET t.km = 40");
    scene.good("CREATE (:Truck {id: 2, plate: 9})");
    scene.mostChanges = 1;

    scene.undo();

    assertThat(scene.conflicts).hasSize(2);
    assertThat(scene.content()).containsOnlyKeys(truck(1), truck(2), truck(12), truck(13));
  }

  @Test
  void aLaterCommitConflictsThoughItLeftTheOldValue() {
    scene.good("CREATE (:Load {id: 1, kg: 100})");
    scene.bad("MATCH (l:Load) SET l.kg = l.kg - 50");
    scene.good("MATCH (l:Load) SET l.kg = l.kg + 50");

    scene.undo();

    assertOneConflict("has had its kg changed since");
  }

  @Test
  void aNewcomerInheritsNothingWithAnId() {
    scene.good(LOADS);
    scene.bad("MATCH (l:Load {id: 1})-[e:ON]->() REMOVE l.status DELETE e");
    scene.good("MATCH (l:Load {id: 1}) DELETE l");
    scene.good("CREATE (:Load {id: 1})");
    var before = scene.content();

    scene.undo();

    assertThat(scene.conflicts).hasSize(2);
    assertThat(scene.content()).isEqualTo(before);
  }

  @Test
  void aNewcomerDoesNotGetTheEdgesOfADeletedVertex() {
    scene.good(LOADS);
    scene.bad("MATCH (l:Load {id: 1}) DETACH DELETE l");
    scene.good("CREATE (:Load {id: 1, status: 'open'})");

    scene.undo();

    assertOneConflict("was created again since");
    assertThat(scene.content()).doesNotContainKey(on(1, 1));
  }

  @Test
  void rangesCanBeUndoneOneAfterAnotherAndAnUndoCanBeUndone() {
    scene.good(LOADS);
    var first = scene.content();
    long older = scene.bad("MATCH (l:Load) SET l.status = 'late'");
    long newer = scene.bad("MATCH (l:Load) DETACH DELETE l");

    scene.undo(Set.of(newer));
    scene.undo(Set.of(older));
    assertThat(scene.conflicts).isEmpty();
    assertThat(scene.content()).isEqualTo(first);

    scene.undo(Set.of(scene.cluster.revision()));
    assertThat(scene.content().get(load(1))).containsEntry("status", "late");
    scene.undo(Set.of(older));
    assertThat(scene.conflicts).isEmpty();
    assertThat(scene.content()).isEqualTo(first);
  }

  @Test
  void anEdgeThatAnInterruptedRunHasPutBackIsNoLaterOne() {
    scene.good("CREATE (:Load {id: 1})-[:ON]->(:Truck {id: 1})<-[:ON]-(:Load {id: 2})");
    var first = scene.content();
    scene.bad("MATCH (:Load {id: 1})-[e]->() DELETE e");
    scene.bad("MATCH (:Load {id: 2})-[e]->() DELETE e");
    scene.bad("MATCH (l:Load {id: 1}), (t:Truck) CREATE (l)-[:ON]->(:Truck {id: 2})");
    scene.mostChanges = 1;
    scene.commitsUntilKill = 1;
    assertThatThrownBy(scene::undo).isInstanceOf(UndoScene.Killed.class);

    scene.undo();

    assertThat(scene.conflicts).isEmpty();
    assertThat(scene.content()).isEqualTo(first);
  }

  @Test
  void anUndoOfSomeCommitsOfARangeLeavesTheOthersToBeUndone() {
    scene.good(LOADS);
    var first = scene.content();
    long bob = scene.bad("MATCH (t:Truck) SET t.km = 1");
    long ann = scene.bad("MATCH (l:Load) SET l.status = 'late'");
    long bobAgain = scene.bad("MATCH (l:Load) SET l.status = 'lost'");

    scene.undo(Set.of(bob, bobAgain));
    scene.undo(Set.of(ann));

    assertThat(scene.conflicts).isEmpty();
    assertThat(scene.content()).isEqualTo(first);
  }

  @Test
  void aPartThatNoRequestHoldsComesBackAtOneRevision() {
    scene.good("CREATE (:Truck {id: 1})");
    for (int n = 1; n <= 5; n++) {
      scene.good(Commit.of(put(load(n), "scan", "x".repeat(4 << 20)), link(on(n, 1))));
      scene.good(Commit.of(put(truck(1), "scan" + n, LONG_AS_JSON)));
    }
    var first = scene.content();
    assertThat(first.get(truck(1)).keySet()).contains("scan5");
    scene.bad("MATCH (v) DETACH DELETE v");

    scene.undo();

    assertThat(scene.conflicts).isEmpty();
    assertThat(scene.contentAt(scene.cluster.revision() - 1).keySet()).isEmpty();
    assertThat(scene.content().equals(first)).isTrue();
  }

  @Test
  void aPartWhoseGuardsNoRequestHoldsGoesBackThroughItsPastStates() {
    scene.good("CREATE (:Truck {id: 1})");
    for (int n = 1; n <= 5; n++) {
      scene.bad(Commit.of(put(truck(1), "scan" + n, LONG_AS_JSON)));
    }
    long end = scene.cluster.revision();

    scene.undo();

    assertThat(scene.conflicts).isEmpty();
    assertThat(
            LongStream.rangeClosed(end, scene.cluster.revision())
                .mapToObj(at -> Set.copyOf(scene.contentAt(at).get(truck(1)).keySet()))
                .distinct()
                .skip(1))
        .containsExactly(
            Set.of(UndoScene.EXISTS, "scan1", "scan2", "scan3"), Set.of(UndoScene.EXISTS));
  }

  @Test
  void aValueThatEqualsNothingIsUndone() {
    scene.good(LOADS);
    var before = scene.content();
    scene.bad(
        "MATCH (l:Load) SET l.status = 0.0 / 0.0, l.all = [0.0 / 0.0], l.day = date('2027-01-05')");
    scene.bad("CREATE (a:A {id: 1})-[:R {x: 0.0 / 0.0}]->(b:A {id: 2}), (a)-[:R]->(b)");

    scene.undo();

    assertThat(scene.conflicts).isEmpty();
    assertThat(scene.content()).isEqualTo(before);
  }

  @Test
  void anEdgeThatSomeoneHasPutBackIsNoConflict() {
    scene.good(LOADS);
    scene.bad(Commit.of(new Change.Unlink(new EdgePattern(load(1), "ON", null))));
    scene.good("MATCH (l:Load {id: 1}), (t:Truck {id: 1}) CREATE (l)-[:ON {at: 1}]->(t)");

    scene.undo();

    assertThat(scene.conflicts).isEmpty();
  }

  private void assertOneConflict(String why) {
    assertThat(scene.conflicts).singleElement().asString().contains(why);
  }

  private static Commit each(int count, IntFunction<List<Change>> changes) {
    return new Commit(
        List.of(),
        IntStream.rangeClosed(1, count).mapToObj(changes).flatMap(List::stream).toList());
  }

  private static Change put(VertexId id, String name, Object value) {
    return new Change.Put(id, Update.setting(Map.of(name, value)));
  }

  private static Change link(EdgeId id) {
    return new Change.Link(id, Update.NONE);
  }

  private static VertexId load(int id) {
    return new VertexId("Load", id);
  }

  private static VertexId truck(int id) {
    return new VertexId("Truck", id);
  }

  private static EdgeId on(int load, int truck) {
    return new EdgeId(load(load), "ON", truck(truck));
  }
}

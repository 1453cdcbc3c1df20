package dev.abreast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Wrong rows that other engines of live queries have shipped, each sought at a real client. */
final class KnownQueryFaultsTest {
  private final Stage stage = new Stage(Settings.plain(1, 1));

  @AfterEach
  void checkPromises() {
    stage.close();
  }

  @Test
  void aRowLeavesASelfJoinWhenOneWriteMovesBothOfItsSides() {
    stage.commit("{'put':['Truck',1],'set':{'zone':7}}", "{'put':['Truck',2],'set':{'zone':7}}");
    Watched pairs =
        watch("MATCH (a:Truck), (b:Truck) WHERE a.zone = b.zone AND b.zone < 9 RETURN a.id, b.id");
    assertThat(stage.rows(pairs)).isEqualTo("[[1, 1], [1, 2], [2, 1], [2, 2]]");

    stage.commit("{'put':['Truck',2],'set':{'zone':9}}");

    assertThat(stage.rows(pairs)).isEqualTo("[[1, 1]]");
  }

  @Test
  void equalRowsOfAJoinComeAndGoOneAtATime() {
    String edge = "[['Load',1],'ON',['Truck',1],'%s']";
    stage.commit("{'put':['Load',1]}", "{'put':['Truck',1]}");
    Watched trucks = watch("MATCH (:Load)-[:ON]->(t:Truck) RETURN t.id");

    stage.commit("{'link':" + edge.formatted("a") + "}", "{'link':" + edge.formatted("b") + "}");
    assertThat(stage.rows(trucks)).isEqualTo("[[1], [1]]");
    stage.commit("{'unlink':" + edge.formatted("a") + "}");
    assertThat(stage.rows(trucks)).isEqualTo("[[1]]");
    stage.commit("{'unlink':" + edge.formatted("b") + "}");
    assertThat(stage.rows(trucks)).isEqualTo("[]");
  }

  @Test
  void aWriteToTheUnfilteredSideOfAJoinWakesItsView() {
    stage.commit("{'put':['Load',1],'set':{'owner':7}}");
    Watched names = watch("MATCH (l:Load {owner: 7})-[:ON]->(t) RETURN t.name");
    stage.commit(
        "{'put':['Truck',1],'set':{'name':'old'}}", "{'link':[['Load',1],'ON',['Truck',1]]}");
    assertThat(stage.rows(names)).isEqualTo("[[old]]");

    long renamed = stage.commit("{'put':['Truck',1],'set':{'name':'new'}}");
    stage.cluster.run(100);

    assertThat(names.shown().revision()).as("the revision pushed unasked").isEqualTo(renamed);
    assertThat(stage.rows(names)).isEqualTo("[[new]]");
  }

  @Test
  void anEmptiedGroupGoesWhileACountWithNoKeyStaysAtZero() {
    stage.commit("{'put':['Load',1],'set':{'depot':'east'}}");
    Watched byDepot = watch("MATCH (l:Load) RETURN l.depot, count(*)");
    Watched total = watch("MATCH (l:Load) RETURN count(*)");
    assertThat(stage.rows(byDepot)).isEqualTo("[[east, 1]]");

    stage.commit("{'delete':['Load',1]}");

    assertThat(stage.rows(byDepot)).isEqualTo("[]");
    assertThat(stage.rows(total)).isEqualTo("[[0]]");
  }

  @Test
  void aCountBehindTwoOptionalMatchesLeavesZeroAndReturnsToIt() {
    stage.commit("{'put':['Depot',1]}", "{'put':['Truck',1]}", "{'put':['Load',1]}");
    Watched counts =
        watch(
            """
            MATCH (d:Depot) OPTIONAL MATCH (d)<-[:AT]-(t:Truck) OPTIONAL MATCH (t)<-[:ON]-(l:Load)
            RETURN d.id, count(t), count(l)
            """);

    stage.commit("{'link':[['Truck',1],'AT',['Depot',1]]}");
    assertThat(stage.rows(counts)).isEqualTo("[[1, 1, 0]]");
    stage.commit("{'link':[['Load',1],'ON',['Truck',1]]}");
    assertThat(stage.rows(counts)).isEqualTo("[[1, 1, 1]]");
    stage.commit("{'unlink':[['Truck',1],'AT',null]}");
    assertThat(stage.rows(counts)).isEqualTo("[[1, 0, 0]]");
  }

  @Test
  void editingTheLastRowOfALimitKeepsTheLimitAndTheOrder() {
    String eta = "{'put':['Load',%d],'set':{'eta':%d}}";
    stage.commit(eta.formatted(1, 10), eta.formatted(2, 20), eta.formatted(3, 30));
    Watched next = watch("MATCH (l:Load) RETURN l.id, l.eta ORDER BY l.eta LIMIT 2");

    stage.commit(eta.formatted(2, 25));
    assertThat(stage.rows(next)).isEqualTo("[[1, 10], [2, 25]]");
    stage.commit(eta.formatted(2, 35));
    assertThat(stage.rows(next)).isEqualTo("[[1, 10], [3, 30]]");
    stage.commit(eta.formatted(3, 5));
    assertThat(stage.rows(next)).isEqualTo("[[3, 5], [1, 10]]");
    stage.commit(eta.formatted(1, 35));
    assertThat(stage.rows(next)).isEqualTo("[[3, 5], [1, 35]]");
  }

  @Test
  void aFloatSumIsTheSameMaintainedAsReadAfresh() {
    String query = "MATCH (l:Load) RETURN sum(l.tons)";
    String tons = "{'put':['Load',%d],'set':{'tons':%s}}";
    Watched maintained = watch(query);
    stage.commit(tons.formatted(1, "0.1"));
    stage.commit(tons.formatted(2, "1e300"));
    stage.commit(tons.formatted(3, "0.2"), tons.formatted(4, "0.3"));
    stage.commit("{'delete':['Load',2]}");

    assertThat(stage.rows(maintained)).isEqualTo("[[0.6]]");
    assertThat(stage.rows(stage.watch(stage.connect(0), query))).isEqualTo("[[0.6]]");
  }

  private Watched watch(String query) {
    return stage.watch(stage.connect(1), query);
  }
}

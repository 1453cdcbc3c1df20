package dev.abreast.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Wrong rows that other engines of live queries have shipped, each sought at a real client. */
final class KnownQueryFaultsTest {
  private final ScriptedCluster script = new ScriptedCluster(Settings.plain(1, 1));

  @AfterEach
  void checkPromises() {
    script.close();
  }

  @Test
  void aRowLeavesASelfJoinWhenOneWriteMovesBothOfItsSides() {
    script.commit("{'put':['Truck',1],'set':{'zone':7}}", "{'put':['Truck',2],'set':{'zone':7}}");
    Watched pairs =
        watch("MATCH (a:Truck), (b:Truck) WHERE a.zone = b.zone AND b.zone < 9 RETURN a.id, b.id");
    assertThat(script.rows(pairs)).isEqualTo("[[1, 1], [1, 2], [2, 1], [2, 2]]");

    script.commit("{'put':['Truck',2],'set':{'zone':9}}");

    assertThat(script.rows(pairs)).isEqualTo("[[1, 1]]");
  }

  @Test
  void equalRowsOfAJoinComeAndGoOneAtATime() {
    String edge = "[['Load',1],'ON',['Truck',1],'%s']";
    script.commit("{'put':['Load',1]}", "{'put':['Truck',1]}");
    Watched trucks = watch("MATCH (:Load)-[:ON]->(t:Truck) RETURN t.id");

    script.commit("{'link':" + edge.formatted("a") + "}", "{'link':" + edge.formatted("b") + "}");
    assertThat(script.rows(trucks)).isEqualTo("[[1], [1]]");
    script.commit("{'unlink':" + edge.formatted("a") + "}");
    assertThat(script.rows(trucks)).isEqualTo("[[1]]");
    script.commit("{'unlink':" + edge.formatted("b") + "}");
    assertThat(script.rows(trucks)).isEqualTo("[]");
  }

  @Test
  void aWriteToTheUnfilteredSideOfAJoinWakesItsView() {
    script.commit("{'put':['Load',1],'set':{'owner':7}}");
    Watched names = watch("MATCH (l:Load {owner: 7})-[:ON]->(t) RETURN t.name");
    script.commit(
        "{'put':['Truck',1],'set':{'name':'old'}}", "{'link':[['Load',1],'ON',['Truck',1]]}");
    assertThat(script.rows(names)).isEqualTo("[[old]]");

    long renamed = script.commit("{'put':['Truck',1],'set':{'name':'new'}}");
    script.cluster.run(100);

    assertThat(names.shown().revision()).as("the revision pushed unasked").isEqualTo(renamed);
    assertThat(script.rows(names)).isEqualTo("[[new]]");
  }

  @Test
  void anEmptiedGroupGoesWhileACountWithNoKeyStaysAtZero() {
    script.commit("{'put':['Load',1],'set':{'depot':'east'}}");
    Watched byDepot = watch("MATCH (l:Load) RETURN l.depot, count(*)");
    Watched total = watch("MATCH (l:Load) RETURN count(*)");
    assertThat(script.rows(byDepot)).isEqualTo("[[east, 1]]");

    script.commit("{'delete':['Load',1]}");

    assertThat(script.rows(byDepot)).isEqualTo("[]");
    assertThat(script.rows(total)).isEqualTo("[[0]]");
  }

  @Test
  void aCountBehindTwoOptionalMatchesLeavesZeroAndReturnsToIt() {
    script.commit("{'put':['Depot',1]}", "{'put':['Truck',1]}", "{'put':['Load',1]}");
    Watched counts =
        watch(
            """
            MATCH (d:Depot) OPTIONAL MATCH (d)<-[:AT]-(t:Truck) OPTIONAL MATCH (t)<-[:ON]-(l:Load)
            RETURN d.id, count(t), count(l)
            """);

    script.commit("{'link':[['Truck',1],'AT',['Depot',1]]}");
    assertThat(script.rows(counts)).isEqualTo("[[1, 1, 0]]");
    script.commit("{'link':[['Load',1],'ON',['Truck',1]]}");
    assertThat(script.rows(counts)).isEqualTo("[[1, 1, 1]]");
    script.commit("{'unlink':[['Truck',1],'AT',null]}");
    assertThat(script.rows(counts)).isEqualTo("[[1, 0, 0]]");
  }

  @Test
  void editingTheLastRowOfALimitKeepsTheLimitAndTheOrder() {
    String eta = "{'put':['Load',%d],'set':{'eta':%d}}";
    script.commit(eta.formatted(1, 10), eta.formatted(2, 20), eta.formatted(3, 30));
    Watched next = watch("MATCH (l:Load) RETURN l.id, l.eta ORDER BY l.eta LIMIT 2");

    script.commit(eta.formatted(2, 25));
    assertThat(script.rows(next)).isEqualTo("[[1, 10], [2, 25]]");
    script.commit(eta.formatted(2, 35));
    assertThat(script.rows(next)).isEqualTo("[[1, 10], [3, 30]]");
    script.commit(eta.formatted(3, 5));
    assertThat(script.rows(next)).isEqualTo("[[3, 5], [1, 10]]");
    script.commit(eta.formatted(1, 35));
    assertThat(script.rows(next)).isEqualTo("[[3, 5], [1, 35]]");
  }

  @Test
  void aFloatSumIsTheSameMaintainedAsReadAfresh() {
    String query = "MATCH (l:Load) RETURN sum(l.tons)";
    String tons = "{'put':['Load',%d],'set':{'tons':%s}}";
    Watched maintained = watch(query);
    script.commit(tons.formatted(1, "0.1"));
    script.commit(tons.formatted(2, "1e300"));
    script.commit(tons.formatted(3, "0.2"), tons.formatted(4, "0.3"));
    script.commit("{'delete':['Load',2]}");

    assertThat(script.rows(maintained)).isEqualTo("[[0.6]]");
    assertThat(script.rows(script.watch(script.connect(0), query))).isEqualTo("[[0.6]]");
  }

  private Watched watch(String query) {
    return script.watch(script.connect(1), query);
  }
}

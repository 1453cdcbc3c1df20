package dev.abreast.view;

import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.VertexId;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** A view whose arguments make the plan that suits most a very bad one. */
@ParameterizedClass
@EnumSource(Strategy.class)
final class SurpriseTest {
  private static final int TICKETS = 200_000;
  private static final int OF_THE_HUB = 40_000;

  @AutoClose private final Warehouse warehouse;

  /** Customer 0 and agent 1 are hubs, so neither end suits every view. */
  private void fileTickets() {
    List<Change> batch = new ArrayList<>();
    for (int i = 0; i < TICKETS; i++) {
      var ticket = new VertexId("Ticket", i);
      var customer = new VertexId("Customer", i < OF_THE_HUB ? 0 : 1 + i / 10);
      var agent = new VertexId("Agent", i >= TICKETS - OF_THE_HUB ? 1 : 2 + i / 10);
      List.of(ticket, customer, agent).forEach(vertex -> batch.add(put(vertex, Map.of())));
      batch.add(link(ticket, "FROM", customer));
      batch.add(link(ticket, "FOR", agent));
      if (batch.size() > 10_000 || i + 1 == TICKETS) {
        warehouse.commit(batch.toArray(Change[]::new));
        batch.clear();
      }
    }
  }

  SurpriseTest(Strategy strategy) {
    warehouse = new Warehouse(1, strategy.planner());
  }

  @Test
  void itLeavesAHubForTheOtherEnd() {
    fileTickets();
    for (int[] ends : new int[][] {{0, 2}, {TICKETS / 10, 1}}) {
      String query =
          "MATCH (:Customer {id: %d})<-[:FROM]-(t:Ticket)-[:FOR]->(:Agent {id: %d}) RETURN count(t)"
              .formatted(ends[0], ends[1]);
      var watched = new Watched(warehouse.planner, warehouse.key(query), warehouse.graph);
      watched.budget = 1000;

      assertThat(watched.catchUp().rows()).containsExactly(List.of(10L));
      assertThat(watched.workWithParts()).as(query).isLessThan(OF_THE_HUB);
      assertThat(watched.watchCount()).as(query).isLessThan(100);
      watched.close();
    }
  }

  @Test
  void itLeavesASmallHubWhoseEdgesAreDearAndGoesDownATree() {
    fileDocuments();
    String query =
        """
        MATCH (d:Doc)-[:TAGGED]->(t:Tag) WHERE t.name IN ['tag 0']
        AND EXISTS { (d)-[:UNDER*1..6]->(:Folder)<-[:OWNS]-(:User {id: 1}) } RETURN count(d)
        """;
    var watched = new Watched(warehouse.planner, warehouse.key(query), warehouse.graph);
    watched.budget = 1000;

    assertThat(watched.catchUp().rows()).containsExactly(List.of(40L));
    assertThat(watched.watchCount()).isLessThan(1000);
  }

  @Test
  void itLeavesACommonValueForTheLabelThatItRanks() {
    List<Change> batch = new ArrayList<>();
    for (int first = 0; first < 2000; first += 100) {
      for (int id = first; id < first + 100; id++) {
        var customer = new VertexId("Customer", id);
        batch.add(put(customer, Map.of("name", "Customer number " + id * 7919 % 2003)));
        for (int i = 0; i < 30; i++) {
          var load = new VertexId("Load", 30 * id + i);
          batch.add(put(load, Map.of("firm", id % 5 == 0 ? "small" : "big")));
          batch.add(link(load, "FOR", customer));
        }
      }
      warehouse.commit(batch.toArray(Change[]::new));
      batch.clear();
    }
    String query =
        "MATCH (l:Load {firm: 'big'})-[:FOR]->(c:Customer) RETURN l.id, c.name ORDER BY c.name LIMIT 50";
    var watched = new Watched(warehouse.planner, warehouse.key(query), warehouse.graph);
    watched.buildIndexes();
    watched.budget = 1000;

    assertThat(watched.catchUp().rows()).hasSize(50).isEqualTo(warehouse.read(query).rows());
    assertThat(watched.workWithParts()).isLessThan(40_000);
    assertThat(watched.bytesWithParts()).isLessThan(20_000);
  }

  /** Each user owns 100 documents, four folders deep, and 4,000 of all have the first tag. */
  private void fileDocuments() {
    for (int owner = 0; owner < 100; owner++) {
      var user = new VertexId("User", owner);
      var folder = new VertexId("Folder", owner);
      warehouse.commit(put(user, Map.of()), put(folder, Map.of()), link(user, "OWNS", folder));
      for (int depth = 1; depth < 4; depth++) {
        VertexId above = folder;
        folder = new VertexId("Folder", 100 * depth + owner);
        warehouse.commit(put(folder, Map.of()), link(folder, "UNDER", above));
      }
      for (int i = 0; i < 100; i++) {
        var document = new VertexId("Doc", 100 * owner + i);
        int number = i < 40 ? 0 : 1 + (60 * owner + i) % 2000;
        var tag = new VertexId("Tag", number);
        warehouse.commit(
            put(document, Map.of()),
            put(tag, Map.of("name", "tag " + number)),
            link(document, "UNDER", folder),
            link(document, "TAGGED", tag));
      }
    }
  }
}

package dev.abreast.cli;

import dev.abreast.model.AbreastException;
import dev.abreast.server.Status;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/**
 * What the views of each definition cost the whole cluster.
 *
 * @param nodesAsked how many nodes are added up, of the cluster's {@code nodes}
 * @param names with the most CPU time first
 */
record NameCosts(int nodes, int nodesAsked, List<Cost> names) {
  record Cost(String name, long cpuMs, long views, long advances, long memoryBytes) {
    static Cost of(JsonNode json) {
      return new Cost(
          json.path("name").asString(),
          json.path("cpu_ms").asLong(),
          json.path("views").asLong(),
          json.path("advances").asLong(),
          json.path("memory_bytes").asLong());
    }

    Cost plus(Cost other) {
      return new Cost(
          name,
          cpuMs + other.cpuMs,
          views + other.views,
          advances + other.advances,
          memoryBytes + other.memoryBytes);
    }
  }

  /** Asks every node that the cluster's status lists, and goes on without those that fail. */
  static NameCosts ask(ConnectionOptions connection) throws IOException, InterruptedException {
    Status.Fleet fleet =
        Status.JSON.readValue(connection.get("/v1/status"), Status.class).summary();
    Map<String, Cost> byName = new TreeMap<>();
    int asked = 0;
    for (Status.Peer node :
        Stream.concat(fleet.voters().stream(), fleet.worstReplicas().stream()).toList()) {
      try {
        for (JsonNode json :
            Json.MAPPER.readTree(connection.getFrom(node.url(), "/v1/views")).path("names")) {
          Cost cost = Cost.of(json);
          byName.merge(cost.name, cost, Cost::plus);
        }
        asked++;
      } catch (AbreastException | IOException e) {
        System.err.println(Table.plain("Left out " + node.node() + ": " + e.getMessage()));
      }
    }
    return new NameCosts(
        fleet.nodes(),
        asked,
        byName.values().stream().sorted(Comparator.comparingLong(Cost::cpuMs).reversed()).toList());
  }

  String describe(int top) {
    var table = new Table(List.of("cpu ms", "advances", "bytes", "views", "name"));
    names.stream()
        .limit(top)
        .forEach(
            cost -> table.add(cost.cpuMs, cost.advances, cost.memoryBytes, cost.views, cost.name));
    return "Names, on %,d of %,d nodes\n%s".formatted(nodesAsked, nodes, table);
  }
}

package dev.abreast.cli;

import dev.abreast.server.Status;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

@Command(
    name = "views",
    description =
        "Lists the names that cost the cluster most CPU time, and one node's dearest shapes and views.",
    footer = "  abreast views --url http://127.0.0.1:7403 --top 5")
final class ViewsCommand implements Callable<Integer> {
  @Option(
      names = "--top",
      paramLabel = "N",
      defaultValue = "20",
      description = "How many rows each table has, up to 100 (default: ${DEFAULT-VALUE}).")
  private int top;

  @Mixin private Format format;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (top < 0) {
      throw new IllegalArgumentException("--top must be 0 or more, not " + top);
    }
    ObjectNode costs = Json.MAPPER.readTree(connection.get("/v1/views")).asObject();
    NameCosts cluster = NameCosts.ask(connection);
    format.print(
        () -> Json.MAPPER.writeValueAsBytes(costs.set("cluster", Status.JSON.valueToTree(cluster))),
        () ->
            (cluster.names().isEmpty() ? "" : cluster.describe(top) + "\n")
                + "Shapes\n"
                + table(costs.path("shapes"), "views")
                + "\nViews\n"
                + table(costs.path("views"), "params"));
    return Exit.OK;
  }

  private Table table(JsonNode costs, String detail) {
    Table table =
        new Table(
            List.of("cpu ms", "work", "advances", "wasted", "bytes", "groups", detail, "query"));
    costs
        .valueStream()
        .limit(top)
        .forEach(cost ->
            table.add(
                cost.path("cpu_ms").asLong(0),
                cost.path("work"),
                cost.path("advances"),
                cost.path("wasted_advances"),
                cost.path("memory_bytes"),
                cost.path("groups"),
                cost.path(detail),
                (cost.path("part").asBoolean() ? "a shared part of " : "")
                    + cost.path("query").asString().replaceAll("\\s+", " ")));
    return table;
  }
}

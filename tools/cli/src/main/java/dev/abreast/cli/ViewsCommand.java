package dev.abreast.cli;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "views",
    description = "Lists the views that have cost one node the most work.",
    footer = "  abreast views --url http://127.0.0.1:7403 --top 5")
final class ViewsCommand implements Callable<Integer> {
  @Option(
      names = "--top",
      paramLabel = "N",
      defaultValue = "20",
      description = "How many rows the table has, up to 100 (default: ${DEFAULT-VALUE}).")
  private int top;

  @Mixin private Format format;

  @Mixin private Connection connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (top < 0) {
      throw new IllegalArgumentException("--top must be 0 or more, not " + top);
    }
    byte[] body = connection.get("/v1/views");
    Table table = new Table(List.of("work", "advances", "bytes", "groups", "params", "query"));
    Json.MAPPER
        .readTree(body)
        .path("views")
        .valueStream()
        .limit(top)
        .forEach(view ->
            table.add(
                view.path("work"),
                view.path("advances"),
                view.path("memory_bytes"),
                view.path("groups"),
                view.path("params"),
                view.path("query").asString().replaceAll("\\s+", " ")));
    format.print(() -> body, table::toString);
    return Exit.OK;
  }
}

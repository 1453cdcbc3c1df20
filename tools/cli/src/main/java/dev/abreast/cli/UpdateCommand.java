package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.bulk.BulkStatement;
import dev.abreast.graph.Graph;
import dev.abreast.transfer.BulkUpdate;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "update",
    description =
        "Runs a Cypher write once for each vertex that it matches, in batches. If it is interrupted, run it again.",
    footer = {
      "  abreast update 'MATCH (t:Truck)' 'SET t.km = t.miles * 1.609 REMOVE t.miles'",
      "  abreast update 'MATCH (s:Scan) CALL (s) { DETACH DELETE s } IN TRANSACTIONS'"
    })
final class UpdateCommand implements Callable<Integer> {
  @Parameters(
      arity = "1..2",
      paramLabel = "CYPHER",
      description = "A match and a statement, apart or together.")
  private List<String> texts = new ArrayList<>();

  @Option(
      names = {"-p", "--param"},
      paramLabel = "NAME=VALUE",
      description = "A parameter: JSON such as 17, or else plain text.")
  private List<Assignment> params = new ArrayList<>();

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "What an interrupted run is known by (default: its text and parameters).")
  private @Nullable String name;

  @Option(
      names = "--dry-run",
      description =
          "Say what would change, and change nothing. It runs on a copy of the graph in this machine's memory, and needs an admin token.")
  private boolean isDryRun;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    BulkStatement statement = BulkStatement.parse(String.join("\n", texts));
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    params.forEach(each -> values.put(each.name(), Members.value(each.text())));
    for (String needed : statement.parameterNames()) {
      if (!values.containsKey(needed) && !Query.isClaim(needed)) {
        throw new IllegalArgumentException("give $" + needed + " a value with --param");
      }
    }
    try (Client client = connection.builder(null).connect()) {
      BulkUpdate update = new BulkUpdate(client, statement, values, name, System.err::println);
      if (isDryRun) {
        try (Graph copy = Backups.fetch(connection)) {
          System.out.print(UndoCommand.describe(update.tryOn(copy), true));
        }
      } else {
        update.run(
            ManagementFactory.getRuntimeMXBean().getStartTime(),
            matched -> {
              System.out.printf(
                  "Ran the statement for %,d %s%n", matched, matched == 1 ? "vertex" : "vertices");
              Exit.requireWritten();
            });
      }
    }
    return Exit.OK;
  }
}

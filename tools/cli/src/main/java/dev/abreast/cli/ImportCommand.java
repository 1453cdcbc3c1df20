package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.transfer.IdType;
import dev.abreast.transfer.Import;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description = {
      "Loads CSV files of vertices and edges, and JSON Lines of commits.",
      "Every file is checked before anything is loaded. After an interruption, run it again."
    },
    footer = {
      "  abreast import --nodes Truck=trucks.csv --nodes Load=loads.csv --edges ON=on.csv",
      "  abreast import graph.jsonl.gz"
    })
final class ImportCommand implements Callable<Integer> {
  @Option(
      names = "--nodes",
      paramLabel = "LABEL=FILE",
      description = "CSV of vertices, with a column called id or NAME:ID.")
  private List<String> vertices = List.of();

  @Option(
      names = "--edges",
      paramLabel = "TYPE=FILE",
      description = "CSV of edges, with columns such as :START_ID(Load) and :END_ID(Truck).")
  private List<String> edges = List.of();

  @Parameters(paramLabel = "FILE.jsonl", description = "A commit on each line.")
  private List<Path> commits = List.of();

  @Option(
      names = "--id-type",
      paramLabel = "[LABEL=]TYPE",
      description =
          "How CSV ids are read: integer, string, or auto (17 as an integer, 007 and A7 as strings).")
  private List<String> idTypes = List.of();

  @Option(names = "--decimal-comma", description = "CSV numbers are written as 1.234,5.")
  private boolean decimalComma;

  @Option(
      names = "--dry-run",
      description = "Check the files and say what they hold, but load nothing.")
  private boolean dryRun;

  @Mixin private Connection connection;

  @Override
  public Integer call() throws IOException {
    if (vertices.isEmpty() && edges.isEmpty() && commits.isEmpty()) {
      throw new IllegalArgumentException("name a file; see 'abreast import --help'");
    }
    long startNanos = System.nanoTime();
    Map<String, IdType> byLabel = new HashMap<>();
    idTypes.forEach(text -> byLabel.put(name(text), idType(value(text))));
    IdType idType = byLabel.getOrDefault("", IdType.AUTO);
    System.err.println("Checking the files");
    Import job =
        new Import(
            new Import.Input(csv(vertices), csv(edges), commits, idType, byLabel, decimalComma));
    job.describe().forEach(System.out::println);
    if (!dryRun) {
      try (Client client = connection.client()) {
        long revision = job.load(client, System.err::println);
        System.out.printf(
            "Loaded %,d changes in %.1f s, up to revision %d%n",
            job.changes(), (System.nanoTime() - startNanos) / 1e9, revision);
      }
    }
    return Exit.OK;
  }

  private static List<Import.Csv> csv(List<String> options) {
    return options.stream().map(text -> new Import.Csv(name(text), Path.of(value(text)))).toList();
  }

  private static IdType idType(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "auto" -> IdType.AUTO;
      case "integer" -> IdType.INTEGER;
      case "string" -> IdType.STRING;
      default ->
          throw new IllegalArgumentException("--id-type is integer, string or auto, not " + text);
    };
  }

  /** What stands before an equals sign, or nothing. */
  private static String name(String option) {
    return option.substring(0, Math.max(0, option.indexOf('=')));
  }

  private static String value(String option) {
    return option.substring(option.indexOf('=') + 1);
  }
}

package dev.abreast.cli;

import dev.abreast.bench.workload.WorkloadFolder;
import dev.abreast.bench.workload.WorkloadWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "name-writes",
    description = "Copy a workload, with calls of named writes in place of its commits' Cypher.",
    footer =
        "  abreast bench name-writes --workload w --out named && abreast define named/names.json")
final class BenchNameWritesCommand implements Callable<Integer> {
  @Option(
      names = "--workload",
      required = true,
      paramLabel = "W",
      description = "The folder to read.")
  private Path workload = Path.of("");

  @Option(
      names = "--out",
      required = true,
      paramLabel = "DIR",
      description = "The folder to write. It links to the graph and the groups.")
  private Path out = Path.of("");

  @Override
  public Integer call() throws IOException {
    WorkloadWriter.Named named =
        new WorkloadWriter(out, true).writeByName(new WorkloadFolder(workload));
    System.out.printf(
        "Of %,d commits, %,d call a named write. %s has %,d definitions.%n",
        named.commits(), named.calls(), named.file(), named.definitions());
    return Exit.OK;
  }
}

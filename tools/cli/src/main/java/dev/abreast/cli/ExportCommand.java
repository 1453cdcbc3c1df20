package dev.abreast.cli;

import dev.abreast.graph.Graph;
import dev.abreast.transfer.Export;
import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "export",
    description = {
      "Writes the graph at one revision as JSON Lines of commits, which 'abreast import' reads.",
      "It holds a copy of the graph in this machine's memory meanwhile."
    },
    footer = {"  abreast export graph.jsonl.gz", "  abreast export --backup monday.abreast | head"})
final class ExportCommand implements Callable<Integer> {
  private static final int BUFFER_BYTES = 1 << 16;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "Compressed if it ends in .gz (default: standard output).")
  private @Nullable Path file;

  @Option(names = "--backup", paramLabel = "FILE", description = "Read this, and not a cluster.")
  private @Nullable Path backup;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (file == null || file.toString().equals("-")) {
      Backups.requireWhole(export(new FileOutputStream(FileDescriptor.out), false));
      return Exit.OK;
    }
    try (OutputFile output = new OutputFile(file)) {
      long leftOut =
          export(Channels.newOutputStream(output.channel()), file.toString().endsWith(".gz"));
      output.publish();
      Backups.requireWhole(leftOut);
      return Exit.OK;
    }
  }

  /** Returns how many things it left out. */
  private long export(OutputStream target, boolean compressed)
      throws IOException, InterruptedException {
    try (Graph graph = backup != null ? Backups.read(backup) : Backups.fetch(connection)) {
      Export export = new Export(graph, System.err::println);
      try (OutputStream out = new BufferedOutputStream(target, BUFFER_BYTES)) {
        if (compressed) {
          export.writeCompressedTo(out);
        } else {
          export.writeTo(out);
        }
      }
      System.err.printf(
          "Exported %s, at revision %d%n",
          Backups.describe(graph, export.leftOut()), graph.revision());
      Backups.warnIfHalfLoaded(graph);
      return export.leftOut();
    }
  }
}

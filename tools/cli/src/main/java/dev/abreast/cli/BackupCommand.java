package dev.abreast.cli;

import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.Head;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Saves the graph at one revision, while commits go on. Any node can serve it.",
    footer = "  abreast backup monday.abreast")
final class BackupCommand implements Callable<Integer> {
  @Parameters(paramLabel = "FILE", description = "It is replaced only by a whole, checked backup.")
  private Path file;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (OutputFile output = new OutputFile(file);
        InputStream in = Backups.download(connection)) {
      FileChannel channel = output.channel();
      long bytes = in.transferTo(Channels.newOutputStream(channel));
      Head head = Checkpoint.verify(channel.position(0));
      output.publish();
      System.out.printf("%s holds revision %d, in %,d bytes%n", file, head.revision(), bytes);
      return Exit.OK;
    }
  }
}

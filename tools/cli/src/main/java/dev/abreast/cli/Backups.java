package dev.abreast.cli;

import dev.abreast.graph.Definitions;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.checkpoint.CheckpointStart;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Path;
import java.util.concurrent.ForkJoinPool;
import java.util.function.UnaryOperator;

/** Where the commands get a copy of a graph from. */
final class Backups {
  private Backups() {}

  /** The bytes of a backup that holds every commit acknowledged so far. */
  static InputStream download(ConnectionOptions connection)
      throws IOException, InterruptedException {
    return connection.download("/v1/backup");
  }

  /** The same, loaded into this process. */
  static Graph fetch(ConnectionOptions connection) throws IOException, InterruptedException {
    try (InputStream in = download(connection)) {
      return Graph.read(Channels.newChannel(in), GraphOptions.DEFAULT, ForkJoinPool.commonPool());
    }
  }

  static Graph read(Path file) throws IOException {
    return read(file, UnaryOperator.identity());
  }

  static Graph read(Path file, UnaryOperator<ReadableByteChannel> through) throws IOException {
    FileChannel in = FileChannel.open(file);
    try (in) {
      return Graph.read(through.apply(in), GraphOptions.DEFAULT, ForkJoinPool.commonPool());
    } catch (IOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  /** It reads only the start of the file. */
  static Definitions definitionsIn(Path file) throws IOException {
    FileChannel in = FileChannel.open(file);
    try (in) {
      return CheckpointStart.read(in).definitions();
    } catch (IOException e) {
      throw new IOException(file + ": " + e.getMessage(), e);
    }
  }

  static String describe(Graph graph, long leftOut) {
    return "%s%,d vertices and %,d edges"
        .formatted(
            leftOut > 0 ? "a part of " : "", graph.stats().vertices(), graph.stats().edges());
  }

  static void warnIfHalfLoaded(Graph graph) {
    if (graph.isHalfLoaded()) {
      System.err.println(
          "Warning: this graph was saved while it was half loaded, so consoles and followers wait wherever it is loaded. Finish the restore or import that it lacks, or open it as it is: abandon the job that 'abreast jobs' lists, and delete any vertex [\"_Import\",\"loading\"]");
    }
  }

  /** Fails a command that has done all that it could, if that was not all. */
  static void requireWhole(long leftOut) throws IOException {
    if (leftOut > 0) {
      throw new IOException(
          "all was carried but the %,d named above as left out. A backup holds those too, and 'abreast restore --data' keeps them"
              .formatted(leftOut));
    }
  }
}

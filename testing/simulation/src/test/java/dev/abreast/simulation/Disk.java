package dev.abreast.simulation;

import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;

/**
 * What a node starts from.
 *
 * @param checkpoint a real checkpoint, or nothing
 * @param entries how many log entries it holds, on a voter
 */
@SuppressWarnings("ArrayRecordComponent") // It is never compared.
record Disk(byte[] checkpoint, int entries) {
  static final Disk EMPTY = new Disk(new byte[0], 0);

  /** Writes a checkpoint out and closes it. */
  static Disk of(Checkpoint checkpoint, int entries) {
    var bytes = new ByteArrayOutputStream();
    try (checkpoint) {
      checkpoint.writeTo(Channels.newChannel(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Disk(bytes.toByteArray(), entries);
  }

  Graph load(GraphOptions options) {
    if (checkpoint.length == 0) {
      return new Graph(options);
    }
    try {
      return Graph.read(Channels.newChannel(new ByteArrayInputStream(checkpoint)), options);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

package dev.abreast.simulation;

import dev.abreast.graph.Checkpoint;
import dev.abreast.graph.Graph;
import dev.abreast.graph.GraphOptions;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;

/**
 * What a node starts from.
 *
 * @param checkpoint a real checkpoint, or nothing
 * @param entries how many log entries it holds, on a voter
 */
record Disk(ByteBuffer checkpoint, int entries) {
  static final Disk EMPTY = new Disk(ByteBuffer.allocate(0), 0);

  /** Writes a checkpoint out and closes it. */
  static Disk of(Checkpoint checkpoint, int entries) {
    var bytes = new ByteArrayOutputStream();
    try (checkpoint) {
      checkpoint.writeTo(Channels.newChannel(bytes));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return new Disk(ByteBuffer.wrap(bytes.toByteArray()), entries);
  }

  Graph load(GraphOptions options) {
    if (!checkpoint.hasRemaining()) {
      return new Graph(options);
    }
    try {
      return Graph.read(Channels.newChannel(new ByteArrayInputStream(checkpoint.array())), options);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}

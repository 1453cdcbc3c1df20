package dev.abreast.graph.checkpoint;

import dev.abreast.graph.Definitions;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.apply.DefinitionHistory;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Registers;
import java.io.IOException;
import java.nio.channels.ReadableByteChannel;

/**
 * What a checkpoint or a backup says before its data.
 *
 * @param definitions without the constraints
 */
public record CheckpointStart(FeatureLevel level, Definitions definitions) {
  /** Reads only the first frames, however large the graph is. */
  public static CheckpointStart read(ReadableByteChannel channel) throws IOException {
    var frames = new Frames();
    var _ = frames.readStart(channel);
    var saved = new Bytes();
    while (true) {
      Bytes frame = frames.read(channel);
      switch (frame.readByte()) {
        case Frames.HEADER, Frames.NAMES -> {}
        case Frames.REGISTERS -> saved.write(frame.data, frame.at, frame.length);
        default -> {
          var registers = new Registers();
          registers.load(saved);
          return new CheckpointStart(frames.level(), DefinitionHistory.load(registers));
        }
      }
    }
  }
}

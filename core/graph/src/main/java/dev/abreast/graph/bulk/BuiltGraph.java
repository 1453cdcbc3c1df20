package dev.abreast.graph.bulk;

import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.GraphOptions;
import dev.abreast.graph.Head;
import dev.abreast.graph.checkpoint.Dictionaries;
import dev.abreast.graph.checkpoint.Frames;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Bytes;
import dev.abreast.graph.store.Store;
import dev.abreast.graph.version.Cells;
import java.io.IOException;
import java.nio.channels.WritableByteChannel;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;

/** The result of a {@link BulkLoad}. It can be written until that is closed. */
public final class BuiltGraph {
  private final Head head;
  private final Spill spill;
  private final List<CellWriter.Frame> cells;
  private final AtomicIntegerArray limits;
  private final Resources.Listener listener;
  private final Bytes names;
  private final long vertices;
  private final long edges;

  /** {@code members} has the root of each label's tree. */
  BuiltGraph(
      Head head,
      Store numbered,
      int[] members,
      List<CellWriter> writers,
      Spill spill,
      AtomicIntegerArray limits,
      Resources.Listener listener) {
    this.head = head;
    this.spill = spill;
    this.limits = limits;
    this.listener = listener;
    cells = writers.stream().flatMap(writer -> writer.frames.stream()).toList();
    var counted = new Store(GraphOptions.DEFAULT, head, FeatureLevel.NEWEST, 0);
    try {
      for (int dictionary : List.of(Piece.LABELS, Piece.TYPES, Piece.PROPERTIES)) {
        Names from = numbered.dictionaries().get(dictionary);
        Names to = counted.dictionaries().get(dictionary);
        long[] uses = new long[from.size()];
        writers.forEach(
            writer -> writer.uses.get(dictionary).forEach((name, count) -> uses[name] += count));
        for (int number = 0; number < uses.length; number++) {
          int root = dictionary == Piece.LABELS ? members[number] : 0;
          long unusedSince = uses[number] == 0 ? head.revision() : 0;
          to.load(from.get(number).name.text(), root, uses[number], unusedSince);
        }
        to.endLoading();
      }
      writers.forEach(writer -> counted.size.add(writer.size));
      names = Dictionaries.encode(counted);
      vertices = counted.labels.totalCount();
      edges = counted.types.totalCount();
    } finally {
      counted.close();
    }
  }

  public long vertices() {
    return vertices;
  }

  public long edges() {
    return edges;
  }

  /** Writes what {@link dev.abreast.graph.Checkpoint} would for a backup of the graph. */
  public void writeTo(WritableByteChannel channel) throws IOException {
    Runnable onFrame = listener.onStage("Writing the graph", cells.size());
    var frames = new Frames();
    frames.writeStart(channel, FeatureLevel.NEWEST, false);
    Bytes header = frames.start(Frames.HEADER);
    header.writeLong(head.revision()).writeLong(head.timeMillis()).writeLong(head.digest());
    // The log's clock, the two of the retry table, and the count of the cluster's own commits.
    header.writeLong(head.timeMillis()).writeLong(0).writeLong(0).writeLong(0);
    header.writeInt(limits.get(Cells.ENTITIES)).writeInt(limits.get(Cells.PARTS)).writeInt(1);
    frames.write(channel);
    for (int from = 0; from < names.length; from += Frames.TARGET_BYTES) {
      int to = Math.min(from + Frames.TARGET_BYTES, names.length);
      frames.start(Frames.NAMES).write(names.data, from, to);
      frames.write(channel);
    }
    for (CellWriter.Frame frame : cells) {
      spill.read(frame.address(), frame.length(), frames.start(Frames.CELLS));
      frames.write(channel);
      onFrame.run();
    }
    frames.start(Frames.END);
    frames.write(channel);
  }
}

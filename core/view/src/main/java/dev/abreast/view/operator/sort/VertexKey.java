package dev.abreast.view.operator.sort;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Frame;
import dev.abreast.view.watch.LeavesBlock;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Sieve;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A sort key that follows from the properties of one vertex. */
public interface VertexKey {
  List<Load> loads();

  /** Puts its newest value into a slot. */
  void read(Frame frame, int vertex, int slot);

  /** One that holds a write back while the key stays in a {@linkplain LeavesBlock block}. */
  Sieve sieve(int bits, @Nullable Object[] arguments);

  /** The aspects of the writes that may change it. */
  default long mask(Snapshot graph) {
    return loads().stream().mapToLong(load -> load.mask(graph)).reduce(0, (a, b) -> a | b);
  }

  /** A property as it is. */
  record Stored(Load load) implements VertexKey {
    @Override
    public List<Load> loads() {
      return List.of(load);
    }

    @Override
    public void read(Frame frame, int vertex, int slot) {
      load.read(frame.graph(), vertex, -1, null, frame, slot);
    }

    @Override
    public Sieve sieve(int bits, @Nullable Object[] arguments) {
      return LeavesBlock.sieve(load, bits);
    }
  }
}

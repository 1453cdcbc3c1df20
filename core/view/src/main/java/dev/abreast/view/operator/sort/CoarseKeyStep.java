package dev.abreast.view.operator.sort;

import dev.abreast.graph.Keys;
import dev.abreast.view.operator.PendingChanges;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.StatefulStep;
import dev.abreast.view.operator.Task;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.row.Shelf;
import dev.abreast.view.watch.Watches;
import java.util.BitSet;
import java.util.List;

/**
 * Gives each row a {@link VertexKey} that later steps only sort by. The value may be an old one,
 * but those of all rows sort as the newest would. So a busy counter wakes the view only when it
 * comes near another row's.
 */
public final class CoarseKeyStep extends StatefulStep {
  /** The slot that it fills. */
  public final int key;

  /** The slot in which the vertex's lookup offers the newest value. */
  public final int exactKey;

  /** The slot of the vertex's handle, which may hold null. */
  final int vertex;

  final VertexKey source;

  /** The slots that later steps read besides the key. */
  int[] kept = NO_SLOTS;

  // Where a view has its vertices, their rows, and the rest.
  int verticesAt;
  int rowsAt;
  int booksAt;

  public CoarseKeyStep(int vertex, VertexKey source, int exactKey, int key) {
    this.vertex = vertex;
    this.source = source;
    this.exactKey = exactKey;
    this.key = key;
  }

  @Override
  public BitSet require(BitSet later) {
    later.clear(key);
    kept = later.stream().toArray();
    later.set(vertex);
    return later;
  }

  @Override
  public void layOut(Shelf.Layout layout) {
    verticesAt = layout.newTable();
    rowsAt = layout.newTable();
    booksAt = layout.newPlace();
  }

  @Override
  public List<String> watches() {
    List<String> names = source.loads().stream().map(load -> "" + load.name()).toList();
    return List.of(String.join(", ", names) + " of each vertex, near that of another");
  }

  @Override
  public void begin(Run run) {
    if (run.state.get(booksAt) instanceof KeyBlocks.Books books) {
      PendingChanges touches = run.touches;
      for (int i = 0; i < touches.size(); i++) {
        if (!Keys.concernsEdges(touches.key(i)) && (touches.mask(i) & books.mask) != 0) {
          ((CoarseKeys) run.task(this)).suspect((int) touches.detail(i));
        }
      }
    }
  }

  @Override
  public Task newTask(Run run) {
    return new CoarseKeys(this, run);
  }

  @Override
  public void release(ViewState state, Watches watches) {
    if (state.get(booksAt) instanceof KeyBlocks.Books books) {
      new KeyBlocks(this, state, books).release();
    }
  }
}

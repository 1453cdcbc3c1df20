package dev.abreast.view.operator.walk;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.Run;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** Goes through all the edges of some types at one revision, a few at a time. */
public final class EdgeScan {
  public final Snapshot graph;

  private final Edges edges;
  private final Cursor vertices = new Cursor();
  private final Walk walk = Walk.take();
  private int vertex = Snapshot.NONE;

  public EdgeScan(Edges searched, Snapshot graph) {
    this.graph = graph;
    this.edges = searched.outgoing();
    Edges incoming = edges.reversed();
    Name only =
        graph.labels().stream()
            .filter(label -> incoming.leadOnlyTo(label, graph))
            .findFirst()
            .orElse(null);
    graph.vertices(only, vertices);
  }

  /** Works for one slice. Once it has returned true, it has finished and must not be used again. */
  public boolean proceed(Run run, LongConsumer visitor) {
    long end = run.sliceEnd();
    return proceed(() -> run.work() < end, run::charge, visitor);
  }

  /** The same for a caller that counts the work itself. */
  public boolean proceed(BooleanSupplier mayGoOn, LongConsumer charge, LongConsumer visitor) {
    while (mayGoOn.getAsBoolean()) {
      charge.accept(1L + walk.passed);
      walk.passed = 0;
      if (vertex != Snapshot.NONE && edges.advance(walk, vertex, Snapshot.NONE, graph)) {
        visitor.accept(walk.edge);
      } else if (vertices.next()) {
        vertex = vertices.vertex();
        walk.reset();
      } else {
        walk.giveBack();
        return true;
      }
    }
    return false;
  }
}

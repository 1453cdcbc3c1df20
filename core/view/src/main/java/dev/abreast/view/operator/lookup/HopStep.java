package dev.abreast.view.operator.lookup;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.view.eval.Code;
import dev.abreast.view.operator.Operator;
import dev.abreast.view.operator.PendingChanges;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.Edges;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Relay;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows edges from a vertex of the row: to wherever they lead, or to another of its vertices. */
public final class HopStep extends LookupStep {
  final Edges edges;
  final Edges backwards;
  final RecentHub recentHub = new RecentHub();
  final RecentNeighbours recentNeighbours = new RecentNeighbours();

  /** Whether both ends are in the row. A source is then their {@link Hop#ends}, else an Integer. */
  final boolean closes;

  private List<Relay> relays = List.of();

  private HopStep(Code source, Edges edges, @Nullable Name label, boolean closes) {
    super(source, label);
    this.edges = edges;
    this.backwards = edges.reversed();
    this.closes = closes;
  }

  /** Finds edges, and vertices with a label. {@code near} gives a vertex's handle, or null. */
  public static HopStep from(Code near, Edges edges, @Nullable Name label) {
    return new HopStep(near, edges, label, false);
  }

  /** Finds the edges between two vertices. */
  public static HopStep between(Code near, Edges edges, Code far) {
    Code ends =
        Code.over(
            frame ->
                near.scalar().eval(frame) instanceof Integer first
                        && far.scalar().eval(frame) instanceof Integer second
                    ? Long.valueOf(Hop.ends(first, second))
                    : null,
            near,
            far);
    return new HopStep(ends, edges, null, true);
  }

  @Override
  public List<String> watches() {
    List<String> watches = new ArrayList<>(List.of(edges.toString()));
    watches.addAll(describeLoads(Load.Kind.EDGE_PROPERTY, "those edges"));
    watches.addAll(describeVertexLoads());
    return watches;
  }

  /** Has changes to the far ends reported along these edges, in place of a watch on each. */
  public void relay(List<Relay> along) {
    relays = along;
  }

  @Override
  boolean watchesFound() {
    return relays.isEmpty();
  }

  @Override
  List<Relay> relays() {
    return relays;
  }

  @Override
  public boolean mayBeWoken(Run run) {
    PendingChanges touches = run.touches;
    for (int i = 0; i < touches.size(); i++) {
      if (Keys.concernsEdges(touches.key(i))
          ? edges.hasTypeOf(touches.detail(i), run.graph())
          : readsVertexProperty() && watchesFound()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Operator start(Run run) {
    return new Hop(this, run);
  }
}

package dev.abreast.live.route;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.BrokenInvariant;

/** How far the coordinator has routed changes to views. Only it uses this. */
public final class Frontier {
  public Graph graph;

  /** The end of the newest batch: the node's revision, as far as groups are concerned. */
  public Snapshot newest;

  /** Where the newest batch began. */
  public Snapshot previous;

  /** The monotonic time at which this turn was asked for. */
  public long turnMillis;

  /** The same, or earlier if the node learnt earlier of the batch that this turn takes. */
  public long learntMillis;

  public Frontier(Graph graph) {
    this.graph = graph;
    newest = graph.pinNewest();
    previous = newest;
  }

  public long revision() {
    return newest.revision();
  }

  /** The graph at some revision from {@code least} to {@code most}. */
  public Snapshot pinBetween(long least, long most) {
    if (least > most) {
      throw new BrokenInvariant("no revision lies from %d to %d".formatted(least, most));
    }
    if (least <= revision() && revision() <= most) {
      return newest;
    }
    if (least <= previous.revision() && previous.revision() <= most) {
      return previous;
    }
    return graph.pin(most);
  }
}

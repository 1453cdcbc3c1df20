package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.value.Equality;
import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Routes a stretch of a batch: makes its events, and finds the views that each concerns. It is for
 * one thread at a time, and several may share a batch and an index.
 *
 * <p>Nearly every probe of the index misses the processor's cache. So events are taken in runs, and
 * a first pass only reads what the second will need: the processor overlaps those loads.
 */
public final class Router {
  private static final int RUN = 64;

  /** The events of the last stretch, in the order of their revisions. */
  public final Events events = new Events(RUN);

  /** Each view that an event concerns, followed by the event's index. */
  public final IntArrayList hits = new IntArrayList();

  public final Probe probe = new Probe();

  /** How many edges its relays have walked. */
  public long edgesWalked;

  private final Interest interest;
  private final Cursor cursor = new Cursor();
  private long before;
  private long after;

  public Router(Interest interest) {
    this.interest = interest;
  }

  /**
   * Routes the changes from one position in the batch up to but not including another.
   *
   * @throws AbreastException {@code compacted} if the batch's start has left history
   */
  public void route(Batch batch, int from, int to, WatchIndex index) {
    events.clear();
    hits.clear();
    for (int i = from; i < to; i++) {
      Batch.Change change = batch.changes.get(i);
      before = batch.isMerged() ? batch.after : change.revision - 1;
      after = batch.isMerged() ? batch.upTo.revision() : change.revision;
      int vertex = (int) change.subject;
      switch (change.kind) {
        case VERTEX -> ofVertex(vertex, requireNonNull(change.label), change.mask, batch.upTo);
        case EDGE -> ofEdge(change.subject, change.mask, batch.upTo);
        case ID -> add(change.mask, Keys.EXISTENCE, vertex, vertex, Events.COMES_OR_GOES);
      }
    }
    for (int start = 0; start < events.size(); start += RUN) {
      probe(start, Math.min(start + RUN, events.size()), index, batch.upTo);
    }
    // The handle of what was deleted may stand for something else once its revision has left
    // history.
    var _ = batch.upTo.at(batch.after);
  }

  private void probe(int start, int end, WatchIndex index, Snapshot newest) {
    long read = 0;
    for (int event = start; event < end; event++) {
      read += index.readAhead(events.key(event));
    }
    ReadAhead.keep(read);
    for (int event = start; event < end; event++) {
      index.collect(probe.open(events, event, newest));
      for (int i = 0; i < probe.views.size(); i++) {
        hits.add(probe.views.getInt(i));
        hits.add(event);
      }
    }
  }

  private void ofVertex(int vertex, Name label, long mask, Snapshot graph) {
    int flags = flagsOf(mask);
    add(Keys.vertex(vertex), mask, vertex, vertex, flags);
    add(Keys.label(label), mask, vertex, vertex, flags);
    add(Keys.label(null), mask, vertex, vertex, flags);
    for (Interest.Running running : interest.relaysOf(label)) {
      if ((running.mask & mask) != 0) {
        switch (running.relay) {
          case Relay.AlongEdges relay ->
              running.noteWalk(alongEdges(relay, vertex, mask & ~Keys.EXISTENCE, graph.at(after)));
          case Relay.ByValue relay -> byValue(relay, vertex, mask, graph);
        }
      }
    }
  }

  /** An edge that came or went meanwhile has an event of its own. */
  private int alongEdges(Relay.AlongEdges relay, int vertex, long mask, Snapshot graph) {
    int walked = 0;
    graph.edges(vertex, relay.type(), relay.direction().reverse(), cursor);
    for (; cursor.next(); walked++) {
      add(
          Keys.edges(cursor.vertex(), relay.type(), relay.direction()),
          mask,
          cursor.edge(),
          vertex,
          0);
    }
    edgesWalked += walked;
    return walked;
  }

  private void byValue(Relay.ByValue relay, int vertex, long mask, Snapshot graph) {
    Name property = relay.property();
    Object now = graph.at(after).vertexProperty(vertex, property);
    Object old =
        (mask & graph.mask(property)) == 0
            ? now
            : graph.at(before).vertexProperty(vertex, property);
    boolean stays = Objects.equals(Equality.groupKey(old), Equality.groupKey(now));
    long aspects = stays ? mask : mask | Keys.EXISTENCE;
    if (now != null) {
      long key = Keys.indexValue(relay.label(), property, now);
      add(key, aspects, vertex, vertex, stays ? 0 : Events.ARRIVES);
    }
    if (old != null && !stays) {
      add(Keys.indexValue(relay.label(), property, old), aspects, vertex, vertex, Events.LEAVES);
    }
  }

  private void ofEdge(long edge, long mask, Snapshot graph) {
    int from = graph.from(edge);
    int to = graph.to(edge);
    ofEdge(edge, mask, from, graph.type(edge), to);
    ofEdge(edge, mask, from, null, to);
  }

  private void ofEdge(long edge, long mask, int from, @Nullable Name type, int to) {
    int flags = flagsOf(mask);
    add(Keys.edges(from, type, Direction.OUT), mask, edge, to, flags);
    add(Keys.edges(to, type, Direction.IN), mask, edge, from, flags);
    add(Keys.between(from, type, to), mask, edge, to, flags);
    add(Keys.type(type), mask, edge, to, flags);
  }

  private static int flagsOf(long mask) {
    return (mask & Keys.EXISTENCE) == 0 ? 0 : Events.COMES_OR_GOES;
  }

  private void add(long key, long mask, long detail, int vertex, int flags) {
    if (interest.wants(key, mask)) {
      events.add(key, mask, detail, vertex, flags, before, after);
    }
  }
}

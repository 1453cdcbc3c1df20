package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Cursor;
import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Takes one change back along the edges of a relay, at the revision after it, and can stop between
 * any two events. An edge on the way that came or went meanwhile has an event of its own. For one
 * thread at a time.
 */
final class RelayWalk {
  /** Takes the events, with the arguments of {@link Events#add}. */
  interface Sink {
    void add(long key, long mask, long detail, int vertex, int flags);

    /** Whether the walk has to stop for now. */
    boolean isFull();
  }

  /** How many edges it has walked for this change. */
  int walked;

  private final Sink sink;
  private Cursor[] cursors = {};
  private int[] reached = {};
  private List<Relay.AlongEdges> legs = List.of();
  private @Nullable Route route;
  private @Nullable Snapshot graph;
  private long mask;

  /** The leg that it walks back along, and the one that it began with. It is done past that. */
  private int leg;

  private int lastLeg = -1;

  RelayWalk(Sink sink) {
    this.sink = sink;
  }

  /** Begins with a vertex that a hop's edges lead to. */
  void begin(Relay.AlongEdges relay, int vertex, long aspects, Snapshot after) {
    begin(null, List.of(relay), 0, vertex, aspects & ~Keys.EXISTENCE, after);
  }

  /** Begins with an edge or a vertex at the end of a route. */
  void begin(Relay.Back relay, long subject, long aspects, Snapshot before, Snapshot after) {
    List<Relay.AlongEdges> all = relay.route().legs;
    int vertex = (int) subject;
    if (relay.ofEdges()) {
      vertex = all.getLast().direction() == Direction.OUT ? after.from(subject) : after.to(subject);
    }
    // All ways to a vertex that came or went have changed before they come to it.
    if (!after.hasVertex(vertex) || !before.hasVertex(vertex)) {
      walked = 0;
      stop();
    } else {
      begin(relay.route(), all, all.size() - (relay.ofEdges() ? 2 : 1), vertex, aspects, after);
    }
  }

  /** Whether it has begun and not come to the end. */
  boolean isUnderWay() {
    return leg <= lastLeg;
  }

  void stop() {
    leg = 0;
    lastLeg = -1;
    graph = null;
  }

  /** Goes on until the sink is full, and returns whether it has come to the end. */
  boolean proceed() {
    while (isUnderWay() && !sink.isFull()) {
      Cursor cursor = cursors[leg];
      if (!cursor.next()) {
        leg++;
        continue;
      }
      walked++;
      if (leg > 0) {
        open(--leg, cursor.vertex());
      } else if (route != null && route.label != null) {
        report(route, cursor.vertex());
      } else {
        long key = Keys.edges(cursor.vertex(), legs.getFirst().type(), legs.getFirst().direction());
        int flags = route == null ? 0 : Events.ARRIVES;
        sink.add(route == null ? key : route.key(key), mask, cursor.edge(), reached[0], flags);
      }
    }
    return !isUnderWay();
  }

  private void begin(
      @Nullable Route along,
      List<Relay.AlongEdges> all,
      int from,
      int vertex,
      long aspects,
      Snapshot after) {
    route = along;
    legs = all;
    mask = aspects;
    graph = after;
    walked = 0;
    lastLeg = from;
    leg = Math.max(0, from);
    if (from < 0) {
      report(requireNonNull(along), vertex);
      return;
    }
    if (from >= cursors.length) {
      cursors = Stream.generate(Cursor::new).limit(from + 1L).toArray(Cursor[]::new);
      reached = new int[from + 1];
    }
    open(from, vertex);
  }

  private void open(int index, int vertex) {
    Relay.AlongEdges back = legs.get(index);
    reached[index] = vertex;
    requireNonNull(graph).edges(vertex, back.type(), back.direction().reverse(), cursors[index]);
  }

  /** For a route that begins with a vertex, or that is one edge alone. */
  private void report(Route along, int vertex) {

    Snapshot after = requireNonNull(graph);
    Name label = after.label(vertex);
    if (along.label == null) {
      for (long key :
          new long[] {Keys.vertex(vertex), Route.nearEnds(label), Route.nearEnds(null)}) {
        sink.add(key, Keys.EXISTENCE, vertex, vertex, Events.ARRIVES);
      }
    } else if (label.equals(along.label)) {
      sink.add(along.key(Keys.label(label)), mask, vertex, vertex, Events.ARRIVES);
      Object value = along.property == null ? null : after.vertexProperty(vertex, along.property);
      if (along.property != null && value != null) {
        long key = along.key(Keys.indexValue(label, along.property, value));
        sink.add(key, mask, vertex, vertex, Events.ARRIVES);
      }
    }
  }
}

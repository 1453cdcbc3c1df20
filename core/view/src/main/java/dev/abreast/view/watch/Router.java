package dev.abreast.view.watch;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Routes a stretch of a batch: makes its events, and finds the views that each concerns. It is for
 * one thread at a time, and several may share a batch and an index.
 *
 * <p>One change can make millions of events, and one event can concern every view. So it works in
 * <b>slices</b> of a bounded size, each of which must be taken before the next is made. An event
 * that concerns more views than a slice holds waits until its router works alone.
 *
 * <p>Nearly every probe of the index misses the processor's cache. So events are taken in runs, and
 * a first pass only reads what the second will need: the processor overlaps those loads.
 */
public final class Router {
  /** It stands for its family, so that no id is read while nobody waits for one. */
  private static final long SOME_ID_OF_ANY_LABEL = Keys.vertexId(null, 0L);

  private static final int RUN = Long.SIZE;

  /** A slice ends once it has passed either of these. */
  private static final int SLICE_EVENTS = Scale.of(2048, 3);

  private static final int SLICE_PROBES = Scale.of(16_384, 2);
  private static final Interest.Running[] NO_RELAYS = {};

  /** The events of the last slice, in the order of their revisions. Slices may share them. */
  public final Events events = new Events(RUN);

  /** Each view that an event of the slice concerns, followed by the event's index. */
  public final IntArrayList hits = new IntArrayList();

  /** The indexes of the slice's events that took more than the allowance. */
  public final IntArrayList costlyEvents = new IntArrayList();

  /**
   * What the slice took beyond the allowances: sieves and views, and edges of relays. The watches
   * that a region turns away don't count, since nothing could do that more cheaply.
   */
  public long excessProbes;

  public long excessEdges;

  public final Probe probe = new Probe();

  /** How many edges its relays have walked. */
  public long edgesWalked;

  private final Interest interest;
  private final int allowance;
  private final RelayWalk walk =
      new RelayWalk(
          new RelayWalk.Sink() {
            @Override
            public void add(long key, long mask, long detail, int vertex, int flags) {
              Router.this.add(key, mask, detail, vertex, flags);
            }

            @Override
            public boolean isFull() {
              return events.size() >= SLICE_EVENTS;
            }
          });

  /** Null once the stretch is done. */
  private @Nullable Batch batch;

  private int nextChange;
  private int endChange;
  private int nextEvent;

  /** A bit for each event of the present run that some watch may wait for. */
  private long watched;

  /** The revisions around the change whose events are being made. */
  private long before;

  private long after;

  /** The relays of that change. The first that is left may be under way. */
  private Interest.Running[] relays = NO_RELAYS;

  private int nextRelay;

  /** Hears of the watches that an event gets as far as, whatever their sieves would say. */
  public interface Surveyor {
    /** So many views, with this one, share the watch. */
    void reaches(int view, int sharers);
  }

  /** An event may reach {@code allowance} watches and views for free, and a relay so many edges. */
  public Router(Interest interest, int allowance) {
    this.interest = interest;
    this.allowance = allowance;
  }

  /** Takes the changes from one position in a batch up to but not including another. */
  public void begin(Batch piece, int from, int to) {
    batch = piece;
    nextChange = from;

    endChange = to;
    events.clear();
    nextEvent = 0;
    relays = NO_RELAYS;
    nextRelay = 0;
    walk.stop();
  }

  public boolean isDone() {
    return batch == null;
  }

  /** Whether the last slice was the last of its {@link #events}. */
  public boolean hasProbedAll() {
    return nextEvent == events.size();
  }

  /** Whether the last slice ended before an event that needs the router to work alone. */
  public boolean isHeldUp() {
    return probe.overflows;
  }

  /** Lets go of the last slice's hits. */
  public void dropHits() {
    hits.clear();
    hits.trim(4 * SLICE_PROBES);
    probe.trim(SLICE_PROBES);
  }

  /** Shows how far one of the last slice's events gets. */
  public void survey(ThinnedIndex index, int event, Snapshot newest, Surveyor surveyor) {
    var scout = new Probe();
    scout.surveyor = surveyor;
    index.collect(scout.open(events, event, newest, 0));
  }

  /** Routes a slice alone, through all the watches of an index. */
  public void proceed(WatchIndex index) {
    proceed(new ThinnedIndex(index, 0), true);
  }

  /**
   * Routes a slice.
   *
   * @param isAlone whether the slice will be taken before another router makes one
   * @throws AbreastException {@code compacted} if the batch's start has left history
   */
  public void proceed(ThinnedIndex index, boolean isAlone) {
    Batch piece = requireNonNull(batch);
    dropHits();
    probe.overflows = false;
    probe.budget = index.budget;
    costlyEvents.clear();
    excessProbes = 0;
    excessEdges = 0;
    if (hasProbedAll()) {
      makeEvents(piece);
    }
    probe(index, piece.upTo, isAlone ? Integer.MAX_VALUE : SLICE_PROBES);
    // The handle of what was deleted may stand for something else once its revision has left
    // history.
    var _ = piece.upTo.at(piece.after);
    batch = hasProbedAll() && !hasMoreEvents() ? null : piece;
  }

  private boolean hasMoreEvents() {
    return nextRelay < relays.length || nextChange < endChange;
  }

  private void makeEvents(Batch piece) {
    events.clear();
    nextEvent = 0;
    while (hasMoreEvents() && events.size() < SLICE_EVENTS) {
      if (nextRelay < relays.length) {
        nextRelay += relay(relays[nextRelay], piece, nextChange - 1) ? 1 : 0;
        continue;
      }

      Changes changes = piece.changes;
      int change = nextChange++;
      after = changes.revision(change);
      before = piece.isMerged ? piece.after : after - 1;
      long mask = changes.mask(change);
      int vertex = (int) changes.subject(change);
      switch (changes.kind(change)) {
        case VERTEX -> ofVertex(vertex, requireNonNull(changes.label(change)), mask);
        case EDGE -> ofEdge(changes.subject(change), mask, piece.upTo);
        case ID -> ofId(vertex, mask, piece.upTo);
      }
    }
  }

  private void probe(ThinnedIndex index, Snapshot newest, int mostViews) {
    for (long work = 0; !hasProbedAll() && work < SLICE_PROBES; nextEvent++) {
      if (nextEvent % RUN == 0) {
        readAhead(index.whole);
      }
      if ((watched & (1L << (nextEvent % RUN))) == 0) {
        continue;
      }
      index.collect(probe.open(events, nextEvent, newest, mostViews));
      if (isHeldUp()) {
        return;
      }
      work += takeViews();
    }
  }

  /** Finds which events of a run anybody watches. */
  private void readAhead(WatchIndex index) {
    int end = Math.min(nextEvent + RUN, events.size());
    long read = 0;
    for (int event = nextEvent; event < end; event++) {
      read += index.readAhead(events.key(event));
    }
    ReadAhead.keep(read);
    watched = 0;

    for (int event = nextEvent; event < end; event++) {
      if (index.mayHave(events.key(event), events.mask(event))) {
        watched |= 1L << (event % RUN);
      }
    }
  }

  /** Takes the views of the next event from the probe, and returns the work. */
  private long takeViews() {
    for (int i = 0; i < probe.views.size(); i++) {
      hits.add(probe.views.getInt(i));
      hits.add(nextEvent);
    }
    long work = Math.max(probe.reached, probe.views.size());
    if (work > allowance) {
      excessProbes += work - allowance;
      costlyEvents.add(nextEvent);
    }
    return work;
  }

  private void ofId(int vertex, long key, Snapshot graph) {
    add(key, Keys.EXISTENCE, vertex, vertex, Events.COMES_OR_GOES);
    if (interest.wants(SOME_ID_OF_ANY_LABEL, Keys.EXISTENCE)) {
      add(
          Keys.vertexId(null, graph.id(vertex)),
          Keys.EXISTENCE,
          vertex,
          vertex,
          Events.COMES_OR_GOES);
    }
  }

  private void ofVertex(int vertex, Name label, long mask) {
    int flags = flagsOf(mask);
    add(Keys.vertex(vertex), mask, vertex, vertex, flags);
    add(Keys.label(label), mask, vertex, vertex, flags);
    add(Keys.label(null), mask, vertex, vertex, flags);
    relays = interest.relaysOf(label);
    nextRelay = 0;
  }

  /** Returns whether it has come to the end. */
  private boolean relay(Interest.Running running, Batch piece, int change) {
    int walkedBefore = walk.isUnderWay() ? walk.walked : 0;
    if (!walk.isUnderWay()) {
      long mask = piece.changes.mask(change);
      if ((running.mask & mask) == 0) {
        return true;
      }
      long subject = piece.changes.subject(change);
      Snapshot graph = piece.upTo;
      switch (running.relay) {
        case Relay.ByValue relay -> {
          byValue(relay, (int) subject, mask, graph);
          return true;
        }
        case Relay.AlongEdges relay -> walk.begin(relay, (int) subject, mask, graph.at(after));
        case Relay.OfForeignKey(ForeignKey key, Relay.AlongEdges along) -> {
          int vertex = key.nearEnd(graph, subject);
          // The edges to a vertex that came or went have events of their own.
          if (!graph.label(vertex).equals(along.label())
              || !graph.at(before).hasVertex(vertex)
              || !graph.at(after).hasVertex(vertex)) {
            return true;
          }
          walk.begin(along, vertex, ForeignKey.MASK, graph.at(after));
        }
        case Relay.Back relay ->
            walk.begin(relay, subject, mask, graph.at(before), graph.at(after));
      }
    }
    boolean isDone = walk.proceed();
    edgesWalked += walk.walked - walkedBefore;
    excessEdges += Math.max(0, walk.walked - Math.max(walkedBefore, allowance));
    if (isDone) {
      running.noteWalk(walk.walked);
      if (walk.walked > allowance && piece.changes.kind(change) == Changes.Kind.VERTEX) {
        piece.changes.markAsOfHub(change);
      }
    }
    return isDone;
  }

  private void byValue(Relay.ByValue relay, int vertex, long mask, Snapshot graph) {
    Name property = relay.property();
    Set<Object> now = relay.terms().of(graph.at(after).vertexProperty(vertex, property));
    Set<Object> old =
        (mask & graph.mask(property)) == 0
            ? now
            : relay.terms().of(graph.at(before).vertexProperty(vertex, property));
    for (Object term : now) {
      boolean stays = old.contains(term);
      long key = Keys.indexValue(relay.label(), property, term);
      add(key, stays ? mask : mask | Keys.EXISTENCE, vertex, vertex, stays ? 0 : Events.ARRIVES);
    }
    for (Object term : old) {
      if (!now.contains(term)) {
        long key = Keys.indexValue(relay.label(), property, term);
        add(key, mask | Keys.EXISTENCE, vertex, vertex, Events.LEAVES);
      }
    }
  }

  private void ofEdge(long edge, long mask, Snapshot graph) {
    int from = graph.from(edge);
    int to = graph.to(edge);
    Name type = graph.type(edge);
    ofEdge(edge, mask, from, type, to);
    ofEdge(edge, mask, from, null, to);
    relays = interest.relaysOfType(type);
    nextRelay = 0;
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

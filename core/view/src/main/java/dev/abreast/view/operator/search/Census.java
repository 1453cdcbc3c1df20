package dev.abreast.view.operator.search;

import dev.abreast.graph.ChangeVisitor;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.walk.EdgeScan;
import dev.abreast.view.watch.Sieve;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain NegativeTerms suspects} of one cost in the whole graph, of which there are mostly
 * none. The first views and reads to ask scan the graph between them. After that it follows the
 * graph's changes. Any thread may call it.
 */
final class Census {
  /** Past this many it gives up, and is soon dropped. */
  private static final int MOST_SUSPECTS = Scale.of(1 << 16, 6);

  /**
   * Following changes is not sliced, and holds the lock. So it scans anew rather than visit more
   * edges around the changed vertices than this, and a few for each.
   */
  private static final int MOST_AROUND = Scale.of(1 << 16, 8);

  private static final int FEW_AROUND = Scale.of(32, 1);

  private static final long KEPT_REVISIONS = Scale.of(1 << 20, 4);
  private static final long STILL = Long.MAX_VALUE;

  private interface Changed {
    void accept(long edge, long revision);
  }

  /** The answer to {@link #suspects}. */
  sealed interface Answer {}

  /** At least the suspects at the asker's revision. Others may not even exist there. */
  record Known(LongList edges) implements Answer {}

  /** The answers that give no edges. */
  enum Other implements Answer {
    /** A slice of work was done. Ask again. */
    NOT_YET,
    /** Too many edges are suspects, or have changed since the asker's revision. It must scan. */
    TOO_MANY
  }

  private final NegativeTerms terms;
  private final Sieve bound;

  /** For the revisions from {@link #oldest} to {@link #newest}: each suspect, and its last. */
  private Long2LongOpenHashMap suspectUntil = new Long2LongOpenHashMap(0);

  private long oldest;

  /** It serves no revision before this one, at which it last gave up following the changes. */
  private long floor;

  /** Null if it has to start again. Both are the revision of the scan until that has ended. */
  private @Nullable Snapshot newest;

  private @Nullable EdgeScan scan;
  private volatile boolean hasTooMany;

  /** What the current asker owes. */
  private long work;

  Census(NegativeTerms terms, Sieve bound) {
    this.terms = terms;
    this.bound = bound;
  }

  boolean hasTooMany() {
    return hasTooMany;
  }

  /** A view that is behind costs it no more than any other, or a backlog would feed itself. */
  Answer suspects(Run run) {
    Answer answer;
    long units;
    synchronized (this) {
      work = 0;
      answer = suspects(run.graph(), run.sliceEnd() - run.work());
      units = work;
    }
    // A charge may wait for scratch memory, whose holder may be waiting for this lock.
    run.charge(units);
    return answer;
  }

  private Answer suspects(Snapshot graph, long slice) {
    if (hasTooMany) {
      return Other.TOO_MANY;
    }
    if (newest == null || !newest.isSameGraph(graph) || !newest.isReadable()) {
      startOver(graph, 0);
    }
    if (graph.revision() < floor) {
      return Other.TOO_MANY;
    }
    try {
      if (scan != null) {
        scanSome(slice, scan);
      }
      if (scan != null || hasTooMany) {
        return Other.NOT_YET;
      }
      if (!reachBackTo(graph)) {
        return Other.TOO_MANY;
      }
      if (!follow(graph)) {
        startOver(graph, graph.revision());
        return Other.NOT_YET;
      }
    } catch (AbreastException failure) {
      newest = null;
      if (failure.failure().code() != ErrorCode.COMPACTED || !graph.isReadable()) {
        throw failure;
      }
      return Other.NOT_YET;
    }
    work += suspectUntil.size();
    var found = new LongArrayList(0);
    suspectUntil.forEach((edge, until) -> {
      if (until >= graph.revision()) {
        found.add(edge);
      }
    });
    return new Known(found);
  }

  /** Moves on to a revision, and forgets the suspects of those long before it. */
  synchronized void tidy(Snapshot graph) {
    try {
      newest = follow(graph) ? newest : null;
    } catch (AbreastException compacted) {
      newest = null;
    }
    if (newest != null && scan == null) {
      oldest = Math.max(oldest, newest.revision() - KEPT_REVISIONS);
      suspectUntil.values().removeIf(until -> until < oldest);
    }
  }

  private void startOver(Snapshot graph, long leastServed) {
    suspectUntil = new Long2LongOpenHashMap(0);
    floor = leastServed;
    oldest = graph.revision();
    newest = graph;
    scan = new EdgeScan(terms.edges, graph);
  }

  private void scanSome(long slice, EdgeScan unfinished) {
    LongConsumer count =
        edge -> {
          if (isSuspect(edge, unfinished.graph)) {
            suspectUntil.put(edge, STILL);
          }
        };
    scan =
        unfinished.proceed(() -> work < slice, units -> work += units, count) ? null : unfinished;
    hasTooMany = suspectUntil.size() > MOST_SUSPECTS;
  }

  /** If it returns false, the changes were too many, and it has to start over. */
  private boolean follow(Snapshot graph) {
    Snapshot last = newest;
    if (last == null
        || scan != null
        || !last.isSameGraph(graph)
        || last.revision() >= graph.revision()) {
      return true;
    }
    Changed note =
        (edge, revision) -> {
          if (isSuspect(edge, graph.at(revision))) {
            suspectUntil.put(edge, STILL);
          } else {
            suspectUntil.replace(edge, STILL, revision - 1);
          }
        };
    if (!forEachChanged(last.revision(), graph, note)) {
      return false;
    }
    newest = graph;
    hasTooMany = suspectUntil.size() > MOST_SUSPECTS;
    return true;
  }

  /** If it returns false, the changes were too many, and it serves the revisions that it did. */
  private boolean reachBackTo(Snapshot graph) {
    Changed note =
        (edge, revision) -> {
          if (isSuspect(edge, graph.at(revision - 1))) {
            suspectUntil.mergeLong(edge, revision - 1, Math::max);
          }
        };
    if (graph.revision() < oldest && !forEachChanged(graph.revision(), graph.at(oldest), note)) {
      floor = graph.revision() + 1;
      return false;
    }
    oldest = Math.min(oldest, graph.revision());
    return true;
  }

  /**
   * Visits each edge that may have become or ceased to be a suspect, with that revision. It returns
   * false if they were too many, as when a hub changes, and it has left some out.
   */
  private boolean forEachChanged(long after, Snapshot upTo, Changed visitor) {
    long edgeMask = Keys.EXISTENCE | terms.mask(true, upTo);
    long vertexMask = terms.mask(false, upTo);
    var changes =
        new ChangeVisitor() {
          long left = MOST_AROUND;

          @Override
          public void vertex(int vertex, Name label, long mask, long revision) {
            if (left > 0 && (mask & vertexMask) != 0) {
              left += FEW_AROUND;
              var _ =
                  terms.edges.anyAround(
                      vertex,
                      upTo.at(revision),
                      edge -> {
                        visitor.accept(edge, revision);
                        return --left == 0;
                      });
            }
          }

          @Override
          public void edge(long edge, long mask, long revision) {
            if (left > 0 && (mask & edgeMask) != 0 && terms.edges.hasTypeOf(edge, upTo)) {
              visitor.accept(edge, revision);
            }
          }
        };
    upTo.changes(after, changes);
    return changes.left > 0;
  }

  private boolean isSuspect(long edge, Snapshot graph) {
    return graph.hasEdge(edge) && terms.isSuspect(bound, graph, edge);
  }
}

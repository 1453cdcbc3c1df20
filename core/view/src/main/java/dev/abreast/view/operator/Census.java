package dev.abreast.view.operator;

import dev.abreast.graph.ChangeVisitor;
import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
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
    TOO_MANY
  }

  private final NegativeTerms terms;
  private final Sieve bound;

  /** For the revisions from {@link #oldest} to {@link #newest}: each suspect, and its last. */
  private Long2LongOpenHashMap suspectUntil = new Long2LongOpenHashMap(0);

  private long oldest;

  /** Null if it has to start again. Both are the revision of the scan until that has ended. */
  private @Nullable Snapshot newest;

  private @Nullable EdgeScan scan;
  private volatile boolean hasTooMany;

  Census(NegativeTerms terms, Sieve bound) {
    this.terms = terms;
    this.bound = bound;
  }

  boolean hasTooMany() {
    return hasTooMany;
  }

  /** A view that is behind costs it no more than any other, or a backlog would feed itself. */
  synchronized Answer suspects(Run run) {
    Snapshot graph = run.graph();
    if (hasTooMany) {
      return Other.TOO_MANY;
    }
    if (newest == null || !newest.isSameGraph(graph) || !newest.isReadable()) {
      suspectUntil = new Long2LongOpenHashMap(0);
      oldest = graph.revision();
      newest = graph;
      scan = new EdgeScan(terms.edges, graph);
    }
    try {
      if (scan != null) {
        scanSome(run, scan);
        return Other.NOT_YET;
      }
      reachBackTo(graph);
      follow(graph);
    } catch (AbreastException failure) {
      newest = null;
      if (failure.failure().code() != ErrorCode.COMPACTED || !graph.isReadable()) {
        throw failure;
      }
      return Other.NOT_YET;
    }
    run.charge(suspectUntil.size());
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
      follow(graph);
    } catch (AbreastException compacted) {
      newest = null;
    }
    if (newest != null && scan == null) {
      oldest = Math.max(oldest, newest.revision() - KEPT_REVISIONS);
      suspectUntil.values().removeIf(until -> until < oldest);
    }
  }

  private void scanSome(Run run, EdgeScan unfinished) {
    LongConsumer count =
        edge -> {
          if (isSuspect(edge, unfinished.graph)) {
            suspectUntil.put(edge, STILL);
          }
        };
    scan = unfinished.proceed(run, count) ? null : unfinished;
    hasTooMany = suspectUntil.size() > MOST_SUSPECTS;
  }

  private void follow(Snapshot graph) {
    Snapshot last = newest;
    if (last == null
        || scan != null
        || !last.isSameGraph(graph)
        || last.revision() >= graph.revision()) {
      return;
    }
    forEachChanged(
        last.revision(),
        graph,
        (edge, revision) -> {
          if (isSuspect(edge, graph.at(revision))) {
            suspectUntil.put(edge, STILL);
          } else {
            suspectUntil.replace(edge, STILL, revision - 1);
          }
        });
    newest = graph;
    hasTooMany = suspectUntil.size() > MOST_SUSPECTS;
  }

  private void reachBackTo(Snapshot graph) {
    if (graph.revision() < oldest) {
      forEachChanged(
          graph.revision(),
          graph.at(oldest),
          (edge, revision) -> {
            if (isSuspect(edge, graph.at(revision - 1))) {
              suspectUntil.mergeLong(edge, revision - 1, Math::max);
            }
          });
      oldest = graph.revision();
    }
  }

  /** Visits each edge that may have become or ceased to be a suspect, with that revision. */
  private void forEachChanged(long after, Snapshot upTo, Changed visitor) {
    long edgeMask = Keys.EXISTENCE | terms.mask(true, upTo);
    long vertexMask = terms.mask(false, upTo);
    upTo.changes(
        after,
        new ChangeVisitor() {
          @Override
          public void vertex(int vertex, Name label, long mask, long revision) {
            if ((mask & vertexMask) != 0) {
              var _ =
                  terms.edges.anyAround(
                      vertex,
                      upTo.at(revision),
                      edge -> {
                        visitor.accept(edge, revision);
                        return false;
                      });
            }
          }

          @Override
          public void edge(long edge, long mask, long revision) {
            if ((mask & edgeMask) != 0 && terms.edges.hasTypeOf(edge, upTo)) {
              visitor.accept(edge, revision);
            }
          }
        });
  }

  private boolean isSuspect(long edge, Snapshot graph) {
    return graph.hasEdge(edge) && terms.isSuspect(bound, graph, edge);
  }
}

package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.RowQueue;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.nested.Yields;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.watch.Sieve;
import org.jspecify.annotations.Nullable;

/**
 * Binds the matches of one first element through the links of a chain, for the frame's row, and
 * emits them. Those of the old revision wait, so that one which has stayed as it was goes nowhere.
 */
final class Matches {
  /** A chain is worth following while a view's own tests reject up to so many for each match. */
  private static final int REJECTED_A_MATCH = 8;

  private final Lookup lookup;
  private final Chain chain;
  private final @Nullable Cutoff cutoff;

  /** The old revision's matches. One whose note is not 0 has stayed. */
  private @Nullable RowQueue old;

  // Of the first element that is being bound:
  private long element;
  private long weight;
  private int ways;
  private boolean isOld;
  private int edgesLeft;

  /** How many rows the subquery that is being bound has had. */
  private long nestedRows;

  /** A bit for each link that is known to lead only to its label, at the new revision. */
  private int admitsAll;

  /** How many matches it has bound, and how many rows it has emitted. */
  long bound;

  long emitted;

  /** How many more elements than that they have rejected. */
  private long surplus;

  Matches(Run run, Lookup lookup) {
    this.lookup = lookup;
    chain = lookup.chain;
    cutoff = lookup.cutoff(run);
  }

  /**
   * Emits the matches that an element has at the new revision, except those that wait.
   *
   * @param rowChange 1 if they are new to the lookup, -1 if they leave it, and else 0
   */
  void ofNew(Run run, Walk first, long copies, int rowChange) {
    bindAll(run, first, copies, rowChange, false);
  }

  /** Has the matches that an element had at the old revision wait. */
  void ofOld(Run run, Walk first, long copies) {
    bindAll(run, first, -copies, -1, true);
  }

  /** Takes back those that wait and have not stayed. */
  void retractOld(Run run, long copies) {
    for (RowQueue rows = old; rows != null && !rows.isEmpty(); rows.removeFirst(run)) {
      if (rows.note(0) == 0 && !run.mustStartOver) {
        rows.load(0, run, chain.output);
        emit(run, -copies);
      }
    }
  }

  private void bindAll(Run run, Walk first, long copies, int change, boolean ofOld) {
    if (run.mustStartOver) {
      return;
    }
    if (!chain.head.bind(run, first, cutoff == null ? Sieve.NO_BOUND : cutoff.bound)) {
      reject(0, run);
      return;
    }
    element = first.element();
    weight = copies;
    ways = change;
    isOld = ofOld;
    if (cutoff != null) {
      cutoff.admitted += Long.signum(copies);
    }
    edgesLeft = run.state.setting.tuning().chainEdges();
    if (chain.watchesFound(0) && !chain.links[0].watchesProperties()) {
      lookup.countFound(run, 0, first.vertex, element, ways);
    }
    bindFrom(1, run);
  }

  private void bindFrom(int link, Run run) {
    if (link == chain.links.length) {
      take(run);
      return;
    }
    Chain.Nest nest = chain.links[link].nest();
    if (nest != null && nest.first() == link) {
      bindNest(nest, run);
    } else {
      follow(link, run);
    }
  }

  /** Runs a subquery for the frame's row, and goes on with what it yields. */
  private void bindNest(Chain.Nest nest, Run run) {
    long ofEarlier = nestedRows;
    nestedRows = 0;
    follow(nest.first(), run);
    long rows = nestedRows;
    nestedRows = ofEarlier;
    Yields yields = nest.join().yields;
    if (yields instanceof Yields.Rows(boolean optional) && (rows > 0 || !optional)) {
      return;
    }
    for (int slot : nest.join().yielded) {
      if (!(yields instanceof Yields.Counted(boolean onlyExistence))) {
        run.setNull(slot);
      } else if (onlyExistence) {
        run.setBoolean(slot, rows > 0);
      } else {
        run.setInteger(slot, rows);
      }
    }
    bindFrom(nest.end(), run);
  }

  /** Goes on from a link that has bound an edge. */
  private void bindAfter(int link, Run run) {
    Chain.Nest nest = chain.links[link].nest();
    if (nest != null && nest.end() == link + 1) {
      nestedRows++;
      if (nest.join().yields instanceof Yields.Counted) {
        return;
      }
    }
    bindFrom(link + 1, run);
  }

  private boolean admits(int link, Snapshot graph, int vertex) {
    HopStep hop = chain.hop(link);
    if (isOld) {
      return hop.admitsAll(graph) || hop.admits(graph, vertex);
    }
    admitsAll |= (admitsAll & (1 << link)) == 0 && hop.admitsAll(graph) ? 1 << link : 0;
    return (admitsAll & (1 << link)) != 0 || hop.admits(graph, vertex);
  }

  private void follow(int link, Run run) {
    HopStep hop = chain.hop(link);
    int nearSlot = requireNonNull(hop.tie).nearSlot();
    if (run.isNull(nearSlot)) {
      return;
    }
    int near = run.handle(nearSlot);
    Snapshot graph = isOld ? run.before : run.graph();
    Walk walk = Walk.take();
    walk.graph = graph;
    while (!run.mustStartOver && hop.edges.advance(walk, near, Snapshot.NONE, graph)) {
      run.charge(1);
      if (--edgesLeft < 0) {
        lookup.breakAt(link, run);
      } else if (admits(link, graph, walk.vertex)) {
        if (chain.watchesFound(link)) {
          lookup.countFound(run, link, walk.vertex, element, ways);
        }
        if (hop.bind(run, walk, Sieve.NO_BOUND)) {
          bindAfter(link, run);
        } else {
          reject(link, run);
        }
      }
    }
    walk.giveBack();
  }

  /**
   * A change further on is walked back to every view with the same source, and each is asked about
   * it. A view that wants few of the source's elements does better to keep those and watch them.
   */
  private void reject(int link, Run run) {
    if (!run.fromScratch || !chain.links[link].step().hasPrivateTest(link == 0)) {
      return;
    }
    int routed = link + 1;
    while (routed < chain.links.length && chain.links[routed].isFromHub()) {
      routed++;
    }
    if (routed < chain.links.length && ++surplus > run.state.setting.tuning().chainEdges()) {
      lookup.breakAt(routed, run);
    }
  }

  /** Notes how a first element fared in the head's tests while a shortlist was being made. */
  void noteTested(Run run, boolean passed) {
    if (passed) {
      surplus -= REJECTED_A_MATCH;
    } else {
      reject(0, run);
    }
  }

  private void take(Run run) {
    bound++;
    surplus -= REJECTED_A_MATCH;
    if (isOld) {
      old = old == null ? run.newQueue(chain.output.length) : old;
      old.add(run, chain.output, 1);
    } else if (old == null || !hasStayed(run, old)) {
      emit(run, weight);
    }
  }

  private boolean hasStayed(Run run, RowQueue rows) {
    for (int row = 0; row < rows.size(); row++) {
      boolean isSame = rows.note(row) == 0;
      for (int i = 0; isSame && i < chain.output.length; i++) {
        isSame = run.same(chain.output[i], rows.cells(), rows.start(row) + i);
      }
      if (isSame) {
        rows.setNote(row, 1);
        return true;
      }
    }
    return false;
  }

  private void emit(Run run, long copies) {
    emitted++;
    chain.last.emit(run, copies);
  }
}

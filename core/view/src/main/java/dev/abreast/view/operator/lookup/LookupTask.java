package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.operator.PendingChanges;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.SparedTests;
import dev.abreast.view.operator.Surprise;
import dev.abreast.view.operator.Task;
import dev.abreast.view.operator.Waiting;
import dev.abreast.view.operator.walk.Walk;
import dev.abreast.view.row.Row;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The work of a {@link Lookup} in one advance: first the touches, then the input. When a view with
 * a {@link Screen} starts, the screened lookup waits for all its input, and goes through it twice:
 * to make a {@link Shortlist}, and to pass that on.
 */
final class LookupTask extends Task {
  private static final int EDGES_PER_UNIT = 8;
  private static final int WAITING_BYTES = 96;
  private static final int REVISIT_WORK = 2;

  private final Lookup lookup;
  private final LookupStep step;
  private @Nullable Suspects suspects;
  private @Nullable ArrayDeque<Input> queue;

  /** Vertices whose watch may have to begin or end when the advance does. */
  private @Nullable IntArrayList unsettled;

  private boolean shortlists;
  private @Nullable Shortlist shortlist;

  /** While the shortlist is being made: the input that has been through. */
  private @Nullable ArrayDeque<Input> ranked;

  private int inputs;
  private int needlessTouches;

  private static final class Input extends Waiting {
    final Object source;
    final int index;

    /** Once its turn has come: what is left of its walk. */
    @Nullable Walk walk;

    boolean isOpen;
    long walked;
    long surprisingAt;

    /** As {@link Lookup#keep} gave it. */
    int sourceChange;

    Input(Object source, int index, Run run, int[] slots, long weight) {
      super(run, slots, weight);
      this.source = source;
      this.index = index;
      surprisingAt = (long) Surprise.GROWTH * run.state.setting.tuning().hubEdges();
    }
  }

  LookupTask(Lookup lookup, LookupStep step) {
    this.lookup = lookup;
    this.step = step;
  }

  void suspect(PendingChanges touches) {
    suspects = new Suspects(touches);
    busy = true;
  }

  @Override
  public void accept(Run run, long weight) {
    Object source = Scalar.valueOf(step.source.scalar(), run);
    if (source != null) {
      if (queue == null) {
        queue = new ArrayDeque<>(4);
        shortlists = run.fromScratch && lookup.cutoff != null && lookup.cutoff.canShortlist(run);
      }
      queue.add(new Input(source, inputs++, run, step.input, weight));
      unflushed = shortlists;
      busy = !unflushed;
      run.hold(unflushed ? WAITING_BYTES : 0);
    } else if (step.keepsUnmatched()) {
      run.restore(step.output, new Object[step.output.length]);
      step.emit(run, weight);
    }
  }

  @Override
  public void work(Run run) {
    if (suspects != null) {
      followTouches(run, suspects);
      suspects = suspects.candidate() == null && !suspects.hasTouch() ? null : suspects;
    } else {
      expand(run, requireNonNull(queue));
    }
    busy = suspects != null || (queue != null && !queue.isEmpty());
  }

  /** Makes a slice of the shortlist. */
  @Override
  public void flush(Run run) {
    Cutoff cutoff = requireNonNull(lookup.cutoff);
    ArrayDeque<Input> waiting = requireNonNull(queue);
    if (shortlist == null || ranked == null) {
      shortlist = new Shortlist(cutoff.wanted(run));
      ranked = new ArrayDeque<>(waiting.size());
    }
    Input input = waiting.getFirst();
    run.restore(step.input, input.values);
    Walk walk = input.walk == null ? Walk.take() : input.walk;
    input.walk = walk;
    input.isOpen = input.isOpen || lookup.open(run, walk, input.source, shortlist);
    if (input.isOpen && rank(run, input, walk, shortlist, cutoff.screen)) {
      input.walk = null;
      input.isOpen = false;
      input.walked = 0;
      ranked.add(waiting.removeFirst());
    }
    if (waiting.isEmpty()) {
      shortlist.close(run);
      cutoff.bound = shortlist.bound();
      lookup.expect(inputs);
      run.hold((long) -WAITING_BYTES * inputs);
      queue = ranked;
      unflushed = false;
      busy = true;
    }
  }

  @Override
  public void end(Run run) {
    lookup.endAdvance(run, needlessTouches);
    if (lookup.found != null && unsettled != null) {
      lookup.found.settle(run, unsettled);
    }
  }

  private void followTouches(Run run, Suspects work) {
    if (work.candidate() == null) {
      PendingChanges touches = run.touches;
      int touch = work.takeTouch();
      if (lookup.mayConcern(touches.key(touch), touches.mask(touch), touches.detail(touch))) {
        lookup.follow(run, touches.key(touch), touches.detail(touch), work);
      }
    }
    Candidate candidate = work.candidate();
    if (candidate != null) {
      revisit(run, candidate, work);
    }
  }

  /** Joins a candidate with a slice of its source's rows, at both revisions. */
  private void revisit(Run run, Candidate candidate, Suspects work) {
    boolean existed = candidate.lasts() || lookup.exists(candidate, run.before);
    boolean exists = candidate.lasts() || lookup.exists(candidate, run.graph());
    if (work.nextRow == 0) {
      work.rows = lookup.rowsOf(candidate.source());
      countFound(run, candidate.source(), candidate.vertex(), Boolean.compare(exists, existed));
    }
    long bound = lookup.bound();
    for (long end = run.sliceEnd(); run.work() < end && work.nextRow < work.rows.size(); ) {
      Row row = work.rows.get(work.nextRow++);
      run.charge(REVISIT_WORK);
      run.restore(step.input, row.values());
      boolean matched = existed && step.bind(run, candidate.at(run.before), bound);
      @Nullable Object[] old = matched ? run.capture(step.output) : null;
      if (exists && step.bind(run, candidate.at(run.graph()), bound)) {
        if (old != null && run.holds(step.output, old)) {
          SparedTests.excusePairing(run, REVISIT_WORK);
          continue;
        }
        emit(run, row.weight());
      } else if (old == null) {
        SparedTests.excusePairing(run, REVISIT_WORK);
        needlessTouches++;
      }
      if (old != null) {
        run.restore(step.output, old);
        emit(run, -row.weight());
      }
    }
    if (work.nextRow == work.rows.size()) {
      work.nextCandidate();
    }
  }

  /** Joins the first input row with a slice of what its source leads to. */
  private void expand(Run run, ArrayDeque<Input> waiting) {
    Input input = waiting.getFirst();
    run.restore(step.input, input.values);
    Walk walk = input.walk;
    if (walk == null) {
      input.sourceChange = lookup.keep(run, input.source, input.values, input.weight);
      walk = Walk.take();
      input.walk = walk;
      // A vertex that needs a watch of its own needs it beyond the bound too.
      if (shortlist != null
          && shortlist.isWhole()
          && !(lookup.vertexMask != 0 && lookup.watchesFound(input.source))) {
        Shortlist list = shortlist;
        walk.listed = own -> list.advance(own, input.index);
        input.isOpen = true;
      }
    }
    input.isOpen = input.isOpen || lookup.open(run, walk, input.source, null);
    if (input.isOpen && walk(run, input, walk)) {
      waiting.removeFirst().leave(run);
    }
  }

  /** Returns whether it came to the end. */
  private boolean walk(Run run, Input input, Walk walk) {
    Snapshot graph = run.graph();
    long bound = lookup.bound();
    boolean admitsAll = lookup.admitsAll(walk, graph);
    boolean counts = admitsAll && step.isBlind() && walk.listed == null && lookup.canCount();
    walk.prefetches = step.prefetches() || !admitsAll;
    for (long end = run.sliceEnd(); run.work() < end; ) {
      if (step.isDecided(run) || !advance(run, walk, input)) {
        walk.giveBack();
        return true;
      }
      if (admitsAll || lookup.admits(input.source, walk, graph)) {
        countFound(run, input.source, walk.vertex, input.sourceChange);
        if (step.bind(run, walk, bound)) {
          long copies = counts ? 1 + walk.cursor.skipSome() : 1;
          run.charge(copies / EDGES_PER_UNIT);
          emit(run, Math.multiplyExact(input.weight, copies));
        } else {
          SparedTests.excusePairing(run, 1);
        }
      }
    }
    return false;
  }

  /** Returns whether it came to the end. */
  private boolean rank(Run run, Input input, Walk walk, Shortlist best, Screen screen) {
    Snapshot graph = run.graph();
    boolean admitsAll = lookup.admitsAll(walk, graph);
    walk.prefetches = screen.fetches || !admitsAll;
    for (long end = run.sliceEnd(); run.work() < end; ) {
      if (!advance(run, walk, input)) {
        walk.giveBack();
        return true;
      }
      if ((admitsAll || lookup.admits(input.source, walk, graph))
          && step.bindForRank(run, walk, best.bound())) {
        best.add(run, input.index, walk.vertex, walk.edge, screen.rank(run));
      } else {
        SparedTests.excusePairing(run, 1);
      }
    }
    return false;
  }

  private boolean advance(Run run, Walk walk, Input input) {
    // A scan for lack of an index says nothing about how much its row leads to.
    if (input.walked++ == input.surprisingAt
        && step.site != null
        && !(walk.scans && walk.listed == null && !lookup.admitsAll(walk, run.graph()))) {
      run.surprise = new Surprise(step.site, input.surprisingAt);
      input.surprisingAt *= Surprise.GROWTH;
    }
    walk.graph = run.graph();
    boolean moved =
        walk.listed != null
            ? walk.listed.advance(walk)
            : lookup.advance(walk, input.source, run.graph());
    run.charge(walk.passed + (moved ? 1L : 0L));
    walk.passed = 0;
    return moved;
  }

  private void emit(Run run, long weight) {
    if (lookup.cutoff != null) {
      lookup.cutoff.admitted += Long.signum(weight);
    }
    step.emit(run, weight);
  }

  private void countFound(Run run, Object source, int vertex, int change) {
    if (lookup.countFound(run, source, vertex, change)) {
      unsettled = unsettled == null ? new IntArrayList(4) : unsettled;
      unsettled.add(vertex);
    }
  }
}

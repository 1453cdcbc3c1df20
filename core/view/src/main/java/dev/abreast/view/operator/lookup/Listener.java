package dev.abreast.view.operator.lookup;

import static dev.abreast.view.row.FlatTable.NONE;
import static java.util.Objects.requireNonNull;

import dev.abreast.view.eval.Registers;
import dev.abreast.view.operator.Run;
import dev.abreast.view.operator.ViewState;
import dev.abreast.view.row.FlatTable;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import org.jspecify.annotations.Nullable;

/** Begins and ends the watches that one lookup holds on what its sources lead to. */
final class Listener {
  /** A sieve for one row, of which other views share some. */
  private static final int SIEVE_BYTES = 140;

  private static final int[] FIRST_SLOT = {0};

  final Hearing hearing;

  private final Lookup lookup;
  private final LookupStep step;
  private final ViewState state;
  private final Watches watches;

  /** The watches that several rows or sources may share: a key, a sieve's number and a count. */
  private @Nullable FlatTable shared;

  Listener(Lookup lookup, Hearing hearing) {
    this.lookup = lookup;
    this.hearing = hearing;
    step = lookup.chain.head;
    state = lookup.state;
    watches = requireNonNull(state.watches);
  }

  /** Has a lookup that holds no watch listen for what lies within a bound. */
  static Listener start(Run run, Lookup lookup, long bound) {
    LookupStep step = lookup.chain.head;
    Watches watches = requireNonNull(run.watches);
    Hearing hearing = Hearing.of(lookup, step.siftsByRow(bound), run.graph());
    boolean isPlain = hearing.isByRow || (step instanceof SeekStep && step.watchesFound());
    int sieve = isPlain ? Watches.NO_SIEVE : watches.hold(step.sifter(bound).sieve(run, bound));
    run.state.setInt(step.sieveAt, sieve);
    if (step.screen != null) {
      run.state.setLong(step.boundAt, bound);
    }
    run.state.put(step.hearingAt, hearing);
    hearing.setRelays(watches, true);
    return new Listener(lookup, hearing);
  }

  /** The source in a slot has come or gone, where watches follow sources. */
  void setSource(Run run, boolean on) {
    if (lookup.sharesKeys()) {
      count(run, state.intAt(step.sieveAt), null, on ? 1 : -1);
    } else {
      set(run, step.sourceSlot(), on);
    }
  }

  /** The frame's row has come, where watches follow rows. Returns the number of its sieve. */
  int addRow(Run run) {
    Sieve sieve = step.sifter(bound()).sieve(run, bound());
    int number = watches.hold(sieve);
    count(run, number, sieve, 1);
    return number;
  }

  /** A row of the frame's source has gone, which had this sieve. */
  void removeRow(Run run, int sieve) {
    count(run, sieve, null, -1);
  }

  /** Ends all its watches. */
  void stop() {
    SourceRows rows = lookup.rows();
    if (!hearing.isByRow && !lookup.sharesKeys()) {
      var source = new Registers(1);
      for (int each = rows.after(NONE); each != NONE; each = rows.after(each)) {
        rows.load(each, source, FIRST_SLOT);
        set(source, 0, false);
      }
    }
    FlatTable table = shared();
    for (int watch = table.after(NONE); watch != NONE; watch = table.after(watch)) {
      end(table.key(watch), (int) table.bits(watch, 0));
    }
    table.clear();
    if (state.intAt(step.sieveAt) != Watches.NO_SIEVE) {
      watches.release(state.intAt(step.sieveAt));
    }
    hearing.setRelays(watches, false);
    state.put(step.hearingAt, null);
  }

  /**
   * Counts a row or a source towards the watches on the frame's source. Each holds its sieve.
   *
   * @param ofRow the sieve of a row that has come, which the caller has held once for this
   */
  private void count(Run run, int sieve, @Nullable Sieve ofRow, int change) {
    FlatTable table = shared();
    int[] slots = {run.result()};
    boolean isHeld = ofRow != null;
    for (int i = 0; i < lookup.keyCount(); i++) {
      long key = lookup.key(run, step.sourceSlot(), i);
      run.setInteger(slots[0], sieve);
      int watch = table.findOrAdd(key, run, slots);
      long count = table.addToWord(watch, 0, change);
      if (count == 0) {
        table.remove(watch);
        end(key, sieve);
      } else if (count == change) {
        watches.watch(key, hearing.mask, ofRow == null || isHeld ? sieve : watches.hold(ofRow));
        state.count(hearing.isByRow ? SIEVE_BYTES : 0);
        isHeld = false;
      }
    }
    if (isHeld) {
      watches.release(sieve);
    }
  }

  private void end(long key, int sieve) {
    watches.unwatch(key, hearing.mask, sieve);
    if (hearing.isByRow) {
      watches.release(sieve);
      state.count(-SIEVE_BYTES);
    }
  }

  /** Begins or ends the watches for a source whose keys no other has. */
  private void set(Registers row, int slot, boolean on) {
    Chain chain = hearing.chain;
    int sieve = state.intAt(step.sieveAt);
    // To the head's sieve, a change further on is a first element that arrives.
    int ofRoutes = step.tests.isEmpty() && bound() == Sieve.NO_BOUND ? Watches.NO_SIEVE : sieve;
    for (int i = 0; i < lookup.keyCount(); i++) {
      long key = lookup.key(row, slot, i);
      set(watches, key, hearing.mask, sieve, on);
      for (int link = 1; link < chain.links.length; link++) {
        if (!chain.links[link].isFromHub()) {
          set(watches, chain.route(link).key(key), hearing.routeMask(link), ofRoutes, on);
        }
      }
    }
  }

  static void set(Watches watches, long key, long aspects, int sieve, boolean on) {
    if (on) {
      watches.watch(key, aspects, sieve);
    } else {
      watches.unwatch(key, aspects, sieve);
    }
  }

  private long bound() {
    return step.screen == null ? Sieve.NO_BOUND : state.longAt(step.boundAt);
  }

  private FlatTable shared() {
    shared = shared == null ? new FlatTable(state, step.sharedAt, 1, 1) : shared;
    return shared;
  }
}

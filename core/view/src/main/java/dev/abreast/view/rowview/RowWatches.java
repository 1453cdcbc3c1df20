package dev.abreast.view.rowview;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Direction;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.rowview.RowPlan.SourceWatch;
import dev.abreast.view.watch.Region;
import dev.abreast.view.watch.Route;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** All that a row view waits on, and the way from a touch to the units that it concerns. */
class RowWatches implements ReadSet.Listener {
  private static final long[] NO_KEYS = {};
  private static final int[] NO_SIEVES = {};
  private static final @Nullable Object[] NONE = {};

  final RowPlan plan;

  /** The array never changes, since sieves read it too. */
  @Nullable Object[] arguments;

  /** Null unless the view has sources, and is narrowed or has a plan that sifts units. */
  @Nullable UnitSieve unitSieve;

  private final Watches watches;
  private long[] reads = NO_KEYS;

  /** For each source vertex, each of its legs, and each of the plan's watches on those. */
  private long[] sourceKeys = NO_KEYS;

  private int unitSieveNumber = Watches.NO_SIEVE;

  /** By site, the number of its sieve, once that has been needed. */
  private int[] sieves = NO_SIEVES;

  RowWatches(RowPlan plan, @Nullable Object[] arguments, Watches watches) {
    this.plan = plan;
    this.arguments = arguments;
    this.watches = watches;
  }

  /** Adds the drivers that a touch concerns, and returns false if it concerns the whole view. */
  final boolean findUnits(long key, long mask, long detail, Snapshot graph, IntArrayList units) {
    for (int i = 0; i < sourceKeys.length; i++) {
      if (sourceKeys[i] == key) {
        Legs legs = requireNonNull(plan.driver).legs();
        boolean isOut =
            legs.direction(i / plan.sourceWatches.length % legs.size()) == Direction.OUT;
        units.add(isOut ? graph.to(detail) : graph.from(detail));
      }
    }
    for (int at = ReadSet.search(reads, key, 0); at < reads.length && reads[at] == key; at += 2) {
      if ((plan.sites[ReadSet.site(reads[at + 1])].mask & mask) != 0) {
        if (ReadSet.unit(reads[at + 1]) == ReadSet.FIXED) {
          return false;
        }
        units.add(ReadSet.unit(reads[at + 1]));
      }
    }
    return true;
  }

  /** Takes a frame's reads in the place of those of some units, or if that is null, of all. */
  @SuppressWarnings("ReferenceEquality") // A set that stays is the same array.
  final void replaceReads(@Nullable IntArrayList units, RowFrame frame) {
    LongArrayList fresh = frame.reads;
    fresh.addElements(fresh.size(), frame.fixedReads.elements(), 0, frame.fixedReads.size());
    long[] next = ReadSet.replace(reads, units, fresh, this);
    if (next != reads || units == null) {
      reads = next;
      if (unitSieve != null) {
        unitSieve.reads = next;
      }
    }
  }

  @Override
  public final void onWatch(long key, int site, boolean begins) {
    Site own = plan.sites[site];
    change(key, own.mask, sieveOf(own), begins);
  }

  /** Present if the view is narrowed. */
  final OptionalLong bound() {
    return unitSieve == null ? OptionalLong.empty() : unitSieve.bound;
  }

  /** Watches the lists of some source vertices, in the place of any others. */
  final void watchSources(RowList sources, IntArrayList vertices, OptionalLong bound, int credit) {
    unwatchSources();
    Legs legs = requireNonNull(plan.driver).legs();
    if (vertices.isEmpty()) {
      return;
    }
    SourceWatch[] each = plan.sourceWatches;
    long count = (long) vertices.size() * legs.size() * each.length;
    HandOver.unless(Long.BYTES * count <= plan.limits.bytes(), "much state");
    if (plan.siftsUnits || bound.isPresent()) {
      unitSieve = new UnitSieve(plan, arguments, sources, bound, credit);
      unitSieve.reads = reads;
      Region region =
          bound.isPresent()
              ? requireNonNull(plan.ranking).region(arguments, bound.getAsLong())
              : Region.All.EVERYWHERE;
      unitSieveNumber = watches.hold(new Sieve(unitSieve, NONE, NONE, Sieve.NO_BOUND, region));
    }
    sourceKeys = new long[(int) count];
    for (int i = 0; i < sourceKeys.length; i++) {
      int list = i / each.length;
      long key = legs.key(list % legs.size(), vertices.getInt(list / legs.size()));
      Route route = each[i % each.length].route();
      sourceKeys[i] = route == null ? key : route.key(key);
    }
    changeSources(true);
  }

  private void unwatchSources() {
    if (sourceKeys.length > 0) {
      changeSources(false);
      sourceKeys = NO_KEYS;
    }
    if (unitSieve != null) {
      watches.release(unitSieveNumber);
      unitSieveNumber = Watches.NO_SIEVE;
      unitSieve = null;
    }
  }

  private void changeSources(boolean begins) {
    for (int i = 0; i < sourceKeys.length; i++) {
      SourceWatch watch = plan.sourceWatches[i % plan.sourceWatches.length];
      Site site = bound().isPresent() ? null : watch.site();
      change(sourceKeys[i], watch.mask(), site == null ? unitSieveNumber : sieveOf(site), begins);
    }
    for (RowPlan.Relayed each : plan.relays) {
      watches.relay(each.relay(), each.mask(), begins);
    }
  }

  private void change(long key, long mask, int sieve, boolean begins) {
    if (begins) {
      watches.watch(key, mask, sieve);
    } else {
      watches.unwatch(key, mask, sieve);
    }
  }

  private int sieveOf(Site site) {
    VertexSieve sieve = site.sieve;
    if (sieve == null) {
      return Watches.NO_SIEVE;
    }
    sieves = sieves.length == 0 ? new int[plan.sites.length] : sieves;
    if (sieves[site.number] == Watches.NO_SIEVE) {
      sieves[site.number] = watches.hold(sieve.with(arguments));
    }
    return sieves[site.number];
  }

  final long bytesOfWatches() {
    return (long) Long.BYTES * (reads.length + sourceKeys.length)
        + (long) Integer.BYTES * sieves.length;
  }

  /** Ends every watch. */
  final void unwatchAll() {
    ReadSet.report(reads, NO_KEYS, this);
    reads = NO_KEYS;
    unwatchSources();
    for (int number : sieves) {
      if (number != Watches.NO_SIEVE) {
        watches.release(number);
      }
    }
    sieves = NO_SIEVES;
  }
}

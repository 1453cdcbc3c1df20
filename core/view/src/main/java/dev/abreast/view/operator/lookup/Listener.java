package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.view.operator.Run;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The watches that one lookup holds on what its sources lead to. */
final class Listener {
  private static final int SIEVE_BYTES = 160;

  private final Watches watches;
  private final long mask;

  /** The sieve of all its watches, unless each row has its own. */
  private final int sieve;

  private final @Nullable Sifter ofRows;
  private final long bound;
  private final List<Relay> relays;
  private final long relayedMask;

  /** The watches that several rows or sources may share, each with its sieve and their weight. */
  private @Nullable Map<Shared, Count> shared;

  private record Shared(long key, @Nullable Sieve sieve) {}

  private static final class Count {
    int sieve;
    long weight;
  }

  Listener(Run run, LookupStep step, long mask, long relayedMask, long bound) {
    this.watches = requireNonNull(run.watches);
    this.mask = mask;
    this.bound = bound;
    this.relayedMask = relayedMask;
    this.relays = relayedMask == 0 ? List.of() : step.relays();
    relays.forEach(relay -> watches.relay(relay, relayedMask, true));
    ofRows = step.siftsByRow(bound) ? step.sifter(bound) : null;
    boolean isPlain = ofRows != null || (step instanceof SeekStep && step.watchesFound());
    sieve = isPlain ? Watches.NO_SIEVE : watches.hold(step.sifter(bound).sieve(run, bound));
  }

  /** Whether watches follow rows, and not sources. */
  boolean isByRow() {
    return ofRows != null;
  }

  /** Begins or ends a watch that no other source has. */
  void set(long key, boolean on) {
    set(key, sieve, on);
  }

  /** Counts the frame's row, or a source, towards a watch that others may share. */
  void count(Run run, long key, long weight) {
    shared = shared == null ? new Object2ObjectOpenHashMap<>(2) : shared;
    var watch = new Shared(key, ofRows == null ? null : ofRows.sieve(run, bound));
    Count count = shared.get(watch);
    if (count == null) {
      count = new Count();
      count.sieve = watch.sieve == null ? sieve : watches.hold(watch.sieve);
      shared.put(watch, count);
      set(key, count.sieve, true);
      run.hold(SIEVE_BYTES);
    }
    count.weight = Math.addExact(count.weight, weight);
    if (count.weight == 0) {
      shared.remove(watch);
      end(watch, count);
      run.hold(-SIEVE_BYTES);
    }
  }

  /** Ends all but the watches of {@link #set}, which must have ended. */
  void release() {
    if (shared != null) {
      shared.forEach(this::end);
    }
    if (sieve != Watches.NO_SIEVE) {
      watches.release(sieve);
    }
    relays.forEach(relay -> watches.relay(relay, relayedMask, false));
  }

  private void end(Shared watch, Count count) {
    set(watch.key, count.sieve, false);
    if (watch.sieve != null) {
      watches.release(count.sieve);
    }
  }

  private void set(long key, int number, boolean on) {
    if (on) {
      watches.watch(key, mask, number);
    } else {
      watches.unwatch(key, mask, number);
    }
  }
}

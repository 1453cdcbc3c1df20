package dev.abreast.view.operator.lookup;

import static java.util.Objects.requireNonNull;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Snapshot;
import dev.abreast.view.operator.Run;
import dev.abreast.view.watch.Load;
import dev.abreast.view.watch.Relay;
import dev.abreast.view.watch.Sieve;
import dev.abreast.view.watch.Watches;
import it.unimi.dsi.fastutil.objects.Object2ObjectOpenHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The watches that one lookup holds on what its sources lead to, and the relays that they need. */
final class Listener {
  private static final int SIEVE_BYTES = 160;
  private static final long[] NO_MASKS = {};

  private final Chain chain;
  private final long mask;
  private final long relayedMask;

  /**
   * For each link after the head: the aspects that are relayed of its edges, and of its vertices.
   */
  private final long[] routeMasks;

  /** The sieve of all its watches, unless each row has its own. */
  private final int sieve;

  private final boolean isByRow;
  private final long bound;

  /** The watches that several rows or sources may share, each with its sieve and their weight. */
  private @Nullable Map<Shared, Count> shared;

  private record Shared(long key, @Nullable Sieve sieve) {}

  private static final class Count {
    int sieve;
    long weight;
  }

  Listener(Run run, Lookup lookup, long bound) {
    Watches watches = requireNonNull(run.watches);
    Snapshot graph = run.graph();
    this.bound = bound;
    chain = lookup.chain;
    mask = Keys.EXISTENCE | lookup.ownMask(graph);
    relayedMask = lookup.relayedMask(graph);
    routeMasks = chain.links.length == 1 ? NO_MASKS : new long[2 * (chain.links.length - 1)];
    for (int link = 1; link < chain.links.length; link++) {
      HopStep hop = chain.hop(link);
      routeMasks[2 * link - 2] = Keys.EXISTENCE | hop.mask(Load.Kind.EDGE_PROPERTY, graph);
      routeMasks[2 * link - 1] =
          chain.links[link].watchesFound() ? 0 : hop.mask(Load.Kind.VERTEX_PROPERTY, graph);
    }
    LookupStep step = chain.head;
    isByRow = step.siftsByRow(bound);
    boolean isPlain = isByRow || (step instanceof SeekStep && step.watchesFound());
    sieve = isPlain ? Watches.NO_SIEVE : watches.hold(step.sifter(bound).sieve(run, bound));
    setRelays(watches, true);
  }

  /** Whether watches follow rows, and not sources. */
  boolean isByRow() {
    return isByRow;
  }

  /** Whether any of its watches is for one of these aspects. */
  boolean hears(long aspects) {
    long heard = mask;
    for (long each : routeMasks) {
      heard |= each;
    }
    return (heard & aspects) != 0;
  }

  /** Begins or ends the watches for a key that no other source has. */
  void set(Watches watches, long key, boolean on) {
    set(watches, key, mask, sieve, on);
    // To the head's sieve, a change further on is a first element that arrives.
    int ofRoutes = chain.head.tests.isEmpty() && bound == Sieve.NO_BOUND ? Watches.NO_SIEVE : sieve;
    for (int link = 1; link < chain.links.length; link++) {
      long aspects = routeMasks[2 * link - 2] | routeMasks[2 * link - 1];
      set(watches, chain.route(link).key(key), aspects, ofRoutes, on);
    }
  }

  /** Counts the frame's row, or a source, towards a watch that others may share. */
  void count(Run run, long key, long weight) {
    Watches watches = requireNonNull(run.watches);
    shared = shared == null ? new Object2ObjectOpenHashMap<>(2) : shared;
    var watch = new Shared(key, isByRow ? chain.head.sifter(bound).sieve(run, bound) : null);
    Count count = shared.get(watch);
    if (count == null) {
      count = new Count();
      count.sieve = watch.sieve == null ? sieve : watches.hold(watch.sieve);
      shared.put(watch, count);
      watches.watch(key, mask, count.sieve);
      run.hold(SIEVE_BYTES);
    }
    count.weight = Math.addExact(count.weight, weight);
    if (count.weight == 0) {
      shared.remove(watch);
      end(watches, watch, count);
      run.hold(-SIEVE_BYTES);
    }
  }

  /** Ends all but the watches of {@link #set}, which must have ended. */
  void release(Watches watches) {
    if (shared != null) {
      shared.forEach((watch, count) -> end(watches, watch, count));
    }
    if (sieve != Watches.NO_SIEVE) {
      watches.release(sieve);
    }
    setRelays(watches, false);
  }

  private void setRelays(Watches watches, boolean on) {
    if (relayedMask != 0) {
      chain.head.relays().forEach(relay -> watches.relay(relay, relayedMask, on));
    }
    for (int i = 0; i < routeMasks.length; i++) {
      if (routeMasks[i] != 0) {
        watches.relay(new Relay.Back(chain.route(i / 2 + 1), i % 2 == 0), routeMasks[i], on);
      }
    }
  }

  private void end(Watches watches, Shared watch, Count count) {
    watches.unwatch(watch.key, mask, count.sieve);
    if (watch.sieve != null) {
      watches.release(count.sieve);
    }
  }

  private static void set(Watches watches, long key, long aspects, int number, boolean on) {
    if (on) {
      watches.watch(key, aspects, number);
    } else {
      watches.unwatch(key, aspects, number);
    }
  }
}

package dev.abreast.server.port;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.abreast.replication.feed.Outflow;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/**
 * Asks one socket thread's clients to move, at the rate and to the nodes that the cluster's
 * placement gives. A client that can't move stays, and is served as before. Its socket thread owns
 * it.
 */
final class Rebalancer {
  private static final long STEP_NANOS = MILLISECONDS.toNanos(100);

  /** A client is left alone for this long after it was asked, which lets it finish its move. */
  private static final long REST_NANOS = SECONDS.toNanos(30);

  private static final long URGENT_REST_NANOS = SECONDS.toNanos(5);

  /** Of so many clients, the one that likes the other node best is asked. */
  private static final int CANDIDATES = 16;

  static final double INDIFFERENT = 1;

  /** A client that can be handed over. */
  interface Client {
    /** Whether it has groups, and would get a message now. */
    boolean mayMove();

    /** How much it would rather be at that node than here, or {@link #INDIFFERENT}. */
    double preferenceFor(String url);

    void askToMove(String url);
  }

  private final LongSupplier nanoTime;
  private final RandomGenerator random;
  private final Pool ofZone;
  private final Pool ofCluster;
  private long steppedNanos;

  /** {@code outflow} is asked whether clients are to stay in this node's zone. */
  Rebalancer(Function<Boolean, Outflow> outflow, LongSupplier nanoTime, RandomGenerator random) {
    this.nanoTime = nanoTime;
    this.random = random;
    ofZone = new Pool(outflow, true);
    ofCluster = new Pool(outflow, false);
    steppedNanos = nanoTime.getAsLong();
  }

  void add(Client client, boolean isInItsZone) {
    (isInItsZone ? ofZone : ofCluster).askedNanos.put(client, nanoTime.getAsLong() - REST_NANOS);
  }

  void remove(Client client) {
    ofZone.askedNanos.remove(client);
    ofCluster.askedNanos.remove(client);
  }

  /** To be called often. Time in which it wasn't is not made up for. */
  void check() {
    long now = nanoTime.getAsLong();
    if (now - steppedNanos >= STEP_NANOS) {
      double seconds = Math.min(now - steppedNanos, 2 * STEP_NANOS) / 1e9;
      steppedNanos = now;
      ofZone.step(seconds, now);
      ofCluster.step(seconds, now);
    }
  }

  private final class Pool {
    private final Function<Boolean, Outflow> outflow;
    private final boolean isOfZone;

    /** When each client was last asked. They take turns from the end, where the newest is. */
    private final SequencedMap<Client, Long> askedNanos = new LinkedHashMap<>();

    Pool(Function<Boolean, Outflow> outflow, boolean isOfZone) {
      this.outflow = outflow;
      this.isOfZone = isOfZone;
    }

    void step(double seconds, long now) {
      Outflow due = askedNanos.isEmpty() ? Outflow.NONE : outflow.apply(isOfZone);
      if (due.targets().isEmpty()) {
        return;
      }
      // Rounded at random, since each of a thousand nodes may owe a fraction of one console.
      int moves = (int) (due.sharePerSecond() * seconds * askedNanos.size() + random.nextDouble());
      for (int i = 0; i < moves; i++) {
        askOne(due.draw(random), due.isUrgent() ? URGENT_REST_NANOS : REST_NANOS, now);
      }
    }

    private void askOne(String url, long restNanos, long now) {
      Client best = null;
      double bestPreference = 0;
      int candidates = Math.min(CANDIDATES, askedNanos.size());
      for (int i = 0; i < candidates && bestPreference != INDIFFERENT; i++) {
        Map.Entry<Client, Long> next = askedNanos.lastEntry();
        askedNanos.putFirst(next.getKey(), next.getValue());
        if (now - next.getValue() >= restNanos && next.getKey().mayMove()) {
          double preference = next.getKey().preferenceFor(url);
          if (best == null || preference > bestPreference) {
            best = next.getKey();
            bestPreference = preference;
          }
        }
      }
      if (best != null) {
        askedNanos.put(best, now);
        best.askToMove(url);
      }
    }
  }
}

package dev.abreast.protocol;

import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a client should leave a node that says it lags. A move costs a first evaluation of
 * every group, and is no use if the whole cluster is slow. So a scout, which is a connection with
 * no requests, first finds a node that is well. The thread that owns the connection owns its
 * lookout.
 */
public final class Lookout {
  /** A node that lags by this much says so, and its clients look for another. */
  public static final long LATE_MILLIS = 1500;

  private static final long TICK_MILLIS = 50;

  /** After an election, all nodes recover at about the same time, so none is better. */
  private static final long PROOF_MILLIS = 200;

  private static final long SCOUT_MILLIS = 1500;
  private static final long FIRST_REST_MILLIS = 1000;
  private static final int MOVE_REST_FACTOR = 16;
  private static final long LONGEST_REST_MILLIS = 32_000;

  /** What a lookout asks of its client. */
  public interface Client {
    long monotonicMillis();

    /** Calls {@link Lookout#review} after this long, in place of any call that is still to come. */
    void reviewIn(long millis);

    /** Dials another node, and passes on what it says. Returns null if no other is known. */
    @Nullable Scout scout();
  }

  /** A connection to another node. */
  public interface Scout {
    /** Hangs up. */
    void close();

    /** Has the client move to the scout's node. */
    void follow(String reason);
  }

  private final Client client;
  private final RandomGenerator random;
  private long lagMillis;
  private @Nullable Scout scout;
  private long scoutedAtMillis;
  private long wellSinceMillis = Long.MAX_VALUE;
  private long restMillis;
  private long restUntilMillis = Long.MIN_VALUE;

  public Lookout(Client client, RandomGenerator random) {
    this.client = client;
    this.random = random;
  }

  /** The client has left its node, and cancels the next review. */
  public void stop() {
    lagMillis = 0;
    recall();
  }

  /** The node in use has said how far it lags. */
  public void onLag(long millis) {
    lagMillis = millis;
    review();
  }

  /** The scout's node has greeted it, which counts as no lag, or has said how far it lags. */
  public void onScoutLag(long millis) {
    wellSinceMillis = millis == 0 ? client.monotonicMillis() : Long.MAX_VALUE;
  }

  /** The scout has been turned away, or its connection has ended. */
  public void onScoutLost() {
    recall();
  }

  /** Whether the node in use has said that it is late, and not yet that it has recovered. */
  public boolean isLate() {
    return lagMillis >= LATE_MILLIS;
  }

  /** Looks at the node in use, and at the scout's. */
  public void review() {
    long now = client.monotonicMillis();
    if (!isLate()) {
      recall();
      return;
    }
    Scout out = scout;
    if (out != null && now - PROOF_MILLIS >= wellSinceMillis) {
      recall();
      // If the load that made the node lag moves with its clients, they must not go round.
      rest(now, restMillis * MOVE_REST_FACTOR);
      out.follow("lagged by " + lagMillis + " ms, while another node was well");
      return;
    }
    if (now - scoutedAtMillis >= SCOUT_MILLIS) {
      recall();
    }
    if (scout == null && now >= restUntilMillis) {
      boolean isNewTrouble = now - LONGEST_REST_MILLIS >= restUntilMillis;
      rest(now, isNewTrouble ? FIRST_REST_MILLIS : restMillis * 2);
      scoutedAtMillis = now;
      scout = client.scout();
    }
    client.reviewIn(scout == null ? restUntilMillis - now : TICK_MILLIS);
  }

  private void rest(long now, long millis) {
    restMillis = Math.min(millis, LONGEST_REST_MILLIS);
    restUntilMillis = now + restMillis / 2 + random.nextLong(restMillis / 2);
  }

  private void recall() {
    if (scout != null) {
      scout.close();
      scout = null;
    }
    wellSinceMillis = Long.MAX_VALUE;
  }
}

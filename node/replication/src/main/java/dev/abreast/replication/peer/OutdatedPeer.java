package dev.abreast.replication.peer;

import dev.abreast.graph.FeatureLevel;

/** The refusal of a peer whose release is too old. A listener throws it to close a link. */
public final class OutdatedPeer extends RuntimeException {
  /** What ends a refusal. */
  public static final String ADVICE = "stop every node, and then start each on this release";

  /** Why a peer is refused. It follows that peer's address. */
  public static final String REASON =
      "it runs release 0.9.1 or earlier, which this release can't work with: " + ADVICE;

  private static final long serialVersionUID = 1;

  public OutdatedPeer() {
    super(REASON);
  }

  /** Whether a peer is refused that can follow feature levels up to this number. */
  public static boolean isAt(int level) {
    return level < FeatureLevel.OLDEST_SERVED.number();
  }
}

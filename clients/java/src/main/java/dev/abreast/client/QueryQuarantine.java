package dev.abreast.client;

import org.jspecify.annotations.Nullable;

/** Keeps a query that may have killed a node from being carried straight to the next. */
final class QueryQuarantine {
  /**
   * Exhausting a node takes time. A request that it had for less may merely have been in flight.
   */
  private static final long LONG_WORK_MILLIS = 500;

  /** Long enough for a supervisor to start a node again. */
  private static final long FIRST_HOLD_MILLIS = 10_000;

  private static final int MOST_DOUBLINGS = 5;

  private final Environment environment;
  private @Nullable Long workingSinceMillis;
  private int losses;

  /** The last node that was lost with the queries, since one answered them. */
  private @Nullable String lostNode;

  /** The last node that died or fell silent with the queries. */
  private @Nullable String failedNode;

  private long heldUntilMillis;

  QueryQuarantine(Environment environment) {
    this.environment = environment;
  }

  /** A node has been given queries to evaluate. */
  void onStarted() {
    workingSinceMillis = environment.monotonicMillis();
  }

  /** The node has answered, with rows or a refusal. */
  void onAnswered() {
    workingSinceMillis = null;
    losses = 0;
    lostNode = null;
    failedNode = null;
  }

  /** {@code loss} is null if the client chose to leave. */
  void onDisconnected(Link.@Nullable Loss loss) {
    if (loss != null && workingSinceMillis != null) {
      long workedMillis = loss.heardAtMillis() - workingSinceMillis;
      boolean isRepeat = !loss.isDraining() && noteLoss(loss.name());
      if (workedMillis >= LONG_WORK_MILLIS || isRepeat) {
        long holdMillis = FIRST_HOLD_MILLIS << Math.min(losses++, MOST_DOUBLINGS);
        heldUntilMillis = environment.monotonicMillis() + holdMillis;
      }
      lostNode = loss.name();
    }
    workingSinceMillis = null;
  }

  /** Says whether another node has failed with them too. */
  private boolean noteLoss(String node) {
    String before = failedNode;
    failedNode = node;
    return before != null && !before.equals(node);
  }

  /** How long the queries must wait before they go to the node of this name. */
  long holdMillis(String node) {
    return losses == 0 || node.equals(lostNode)
        ? 0
        : Math.max(0, heldUntilMillis - environment.monotonicMillis());
  }
}

package dev.abreast.faults.cluster;

import java.util.Locale;

/** What can go wrong in a run. {@link FaultInjector} says how each is made. */
public enum Fault {
  KILL_LEADER,
  KILL_ANY,
  KILL_MINORITY,
  KILL_ALL,
  KILL_IN_HOT_COMMIT,
  KILL_IN_CHECKPOINT,
  KILL_IN_CATCH_UP,
  PAUSE_LEADER,
  PAUSE_ANY,
  CUT_LEADER,
  CUT_ONE_WAY,
  CUT_ONE_LINK,
  CUT_REPLICA,
  SLOW_LINK,
  LOSSY_LINK,
  EMPTY_DISK,
  OLD_DISK,
  DAMAGED_DISK,
  OLD_MAJORITY,
  CLOCK_JUMP,
  ROLLING_RESTART,
  RESTART_BESIDE_DEAD,
  CHANGE_VOTERS,
  CHURN,
  CHAOS,
  STALL,
  SURGE;

  /** Whether it steers the suite's own writers or consoles. */
  public boolean needsOwnLoad() {
    return switch (this) {
      case KILL_IN_HOT_COMMIT, KILL_IN_CHECKPOINT, ROLLING_RESTART, STALL, SURGE -> true;
      default -> false;
    };
  }

  /** As the command line spells it. */
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }
}

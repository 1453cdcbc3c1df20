package dev.abreast.live.console;

import java.util.HashSet;
import java.util.Set;

/**
 * Rations a full outlet's notices, but for urgent ones, so that they never crowd out pushes.
 * Between two drains a group gets at most one. If the groups are many, only the first is free, and
 * pushes must earn the others. Its lane's thread owns it.
 */
final class NoticeQuota {
  private static final int FEW_GROUPS = 8;

  /** About six times the size of a notice. A shorter push earns nothing. */
  private static final int PUSHED_BYTES_A_NOTICE = 256;

  private final Set<Notices> told = new HashSet<>();
  private long earned;

  void onDrain() {
    told.clear();
    earned = 0;
  }

  void onPush(int bytes) {
    earned += bytes / PUSHED_BYTES_A_NOTICE;
  }

  /** Says whether one of so many groups may have a notice now, and if so counts it. */
  boolean take(Notices ofGroup, int groups) {
    return (groups <= FEW_GROUPS || told.size() <= earned) && told.add(ofGroup);
  }
}

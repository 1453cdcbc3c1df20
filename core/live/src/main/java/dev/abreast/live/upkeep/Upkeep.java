package dev.abreast.live.upkeep;

/**
 * Recent work, which halves with each period. It is kept as two plain fields of a view or a group,
 * since an object would cost each change a cache miss: the sum, and the period in which it last
 * grew.
 */
final class Upkeep {
  private static final long PERIOD_MILLIS = 2048;

  private Upkeep() {}

  static long periodAt(long nowMillis) {
    return nowMillis / PERIOD_MILLIS;
  }

  static long at(long nowMillis, long sum, long period) {
    return sum >> Math.clamp(periodAt(nowMillis) - period, 0, Long.SIZE - 1);
  }

  /** What a steady unit of work in each millisecond has come to at a time. */
  static long ofUnitRate(long nowMillis) {
    return PERIOD_MILLIS + Math.floorMod(nowMillis, PERIOD_MILLIS);
  }
}

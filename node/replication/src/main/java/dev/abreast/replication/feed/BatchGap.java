package dev.abreast.replication.feed;

/**
 * The least time between the batches of one stage. Each batch wakes threads and makes system calls,
 * however little it holds. While cores are idle that delays nothing, so batches are small. Once
 * threads wait for cores, a longer gap saves more time than it adds.
 *
 * @param idleNanos the gap while at most half of the cores are in use
 * @param crowdedNanos the gap once nearly all are
 */
public record BatchGap(long idleNanos, long crowdedNanos) {
  private static final double CROWDING_BEGINS = 0.5;
  private static final double CROWDING_IS_FULL = 0.8;

  /** The gap grows evenly with the share of the cores in use, so that the two settle together. */
  public long nanos(double coresInUse) {
    double crowding = (coresInUse - CROWDING_BEGINS) / (CROWDING_IS_FULL - CROWDING_BEGINS);
    return idleNanos + (long) (Math.clamp(crowding, 0, 1) * (crowdedNanos - idleNanos));
  }
}

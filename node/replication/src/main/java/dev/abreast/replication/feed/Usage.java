package dev.abreast.replication.feed;

/**
 * How a node has lately fared, by which consoles are placed. Each figure is from 0 to 100.
 *
 * @param busy the percentage of its cores that is in use now
 * @param lasting the same over some seconds, without work that comes to an end
 * @param lateness how often it has lately been so late that its consoles were stale. At {@link
 *     #TOO_LATE} more than the typical node's, it should serve none
 * @param taken the percentage of its cores that all programs together use now
 * @param wasStrained whether it has been {@link #STRAINED} with consoles in the last minutes
 */
public record Usage(int busy, int lasting, int lateness, int taken, boolean wasStrained) {
  public static final int TOO_LATE = 50;

  /** With this share of its cores in lasting use, a node would gain from having fewer consoles. */
  public static final double STRAINED = 0.85;

  /** That of a node of release 0.10.0 or earlier, or of one whose report such a node passed on. */
  public static final Usage UNKNOWN = new Usage(0xff, 0xff, 0);

  /** As release 0.11.0 reports it, or passes it on. */
  public Usage(int busy, int lasting, int lateness) {
    this(busy, lasting, lateness, 0, false);
  }

  boolean isKnown() {
    return !equals(UNKNOWN);
  }

  int packed() {
    return (wasStrained ? 1 << 31 : 0) | taken << 24 | busy << 16 | lasting << 8 | lateness;
  }

  static Usage unpack(int packed) {
    return new Usage(
        packed >> 16 & 0xff, packed >> 8 & 0xff, packed & 0xff, packed >> 24 & 0x7f, packed < 0);
  }
}

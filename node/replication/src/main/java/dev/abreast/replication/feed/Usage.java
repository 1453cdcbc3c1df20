package dev.abreast.replication.feed;

/**
 * How a node has lately fared, by which consoles are placed. Each figure is from 0 to 100.
 *
 * @param busy the percentage of its cores that is in use now
 * @param lasting the same over some seconds, without work that comes to an end
 * @param lateness how often it has lately been so late that its consoles were stale. At {@link
 *     #TOO_LATE} more than the typical node's, it should serve none
 */
public record Usage(int busy, int lasting, int lateness) {
  public static final int TOO_LATE = 50;

  /** That of a node of release 0.10.0 or earlier, or of one whose report such a node passed on. */
  public static final Usage UNKNOWN = new Usage(0xff, 0xff, 0);

  boolean isKnown() {
    return !equals(UNKNOWN);
  }

  int packed() {
    return busy << 16 | lasting << 8 | lateness;
  }

  static Usage unpack(int packed) {
    return new Usage(packed >> 16 & 0xff, packed >> 8 & 0xff, packed & 0xff);
  }
}

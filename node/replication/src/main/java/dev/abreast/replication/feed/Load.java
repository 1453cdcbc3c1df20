package dev.abreast.replication.feed;

/**
 * How busy a node is with its clients.
 *
 * @param full whether it would refuse another group, so that no client should be sent there
 */
public record Load(int consoles, int groups, boolean full) {
  public static final Load IDLE = new Load(0, 0, false);
}

package dev.abreast.replication.feed;

/**
 * How busy a node is with its clients.
 *
 * @param full whether it would refuse another group, so that no client should be sent there
 */
public record ClientLoad(int consoles, int groups, boolean full) {
  public static final ClientLoad IDLE = new ClientLoad(0, 0, false);
}

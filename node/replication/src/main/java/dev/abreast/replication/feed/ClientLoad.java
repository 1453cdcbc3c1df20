package dev.abreast.replication.feed;

/**
 * How busy a node is with its clients.
 *
 * @param full whether it would refuse another group, so that no client should be sent there
 * @param cores how many it has, or 0 if that is not known
 * @param watched the named queries in its groups
 */
public record ClientLoad(
    int consoles, int groups, boolean full, int cores, Usage usage, NameSet watched) {
  public static final ClientLoad IDLE = new ClientLoad(0, 0, false);

  public ClientLoad(int consoles, int groups, boolean full) {
    this(consoles, groups, full, 0, Usage.UNKNOWN, NameSet.NONE);
  }
}

package dev.abreast.graph.decide;

/**
 * How late the consoles of some nodes are.
 *
 * @param servingNodes those that have groups
 * @param lateNodes those whose groups are over {@link #LATE_MILLIS} late
 * @param worstMillis how late the groups of the worst node are
 */
public record ConsoleLag(
    int nodes, int servingNodes, int lateNodes, long groups, long worstMillis) {
  public static final long LATE_MILLIS = 250;

  public static final ConsoleLag NONE = new ConsoleLag(0, 0, 0, 0, 0);

  /** Of one node. */
  public static ConsoleLag of(long groups, long millis) {
    return groups == 0
        ? new ConsoleLag(1, 0, 0, 0, 0)
        : new ConsoleLag(1, 1, millis > LATE_MILLIS ? 1 : 0, groups, millis);
  }

  public ConsoleLag plus(ConsoleLag other) {
    return new ConsoleLag(
        nodes + other.nodes,
        servingNodes + other.servingNodes,
        lateNodes + other.lateNodes,
        groups + other.groups,
        Math.max(worstMillis, other.worstMillis));
  }

  /**
   * Leaves out late nodes that are under a tenth of all. Among hundreds some are always late, and
   * their consoles can move to the others.
   */
  ConsoleLag withoutStragglers() {
    return lateNodes > 0 && 10 * lateNodes < servingNodes
        ? new ConsoleLag(nodes, servingNodes, 0, groups, 0)
        : this;
  }

  /** Whether most nodes are late. One of several never counts as most. */
  boolean isWidespread() {
    return 2 * lateNodes > servingNodes && lateNodes >= Math.min(2, nodes);
  }
}

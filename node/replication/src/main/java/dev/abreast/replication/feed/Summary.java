package dev.abreast.replication.feed;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A set of nodes in a bounded number of bytes: a subtree on the way up, and the whole cluster on
 * the way down. A node that is down or cut off is in no summary.
 *
 * @param ready how many of the nodes, voters included, are ready
 * @param depth the greatest depth of any node
 * @param worstReplicas up to {@value #LISTED} replicas, those not ready or furthest behind first
 * @param offers a sample of the nodes that take consoles, weighted to those with few
 */
public record Summary(
    int replicas,
    int ready,
    int depth,
    long consoles,
    long groups,
    long maxLagMillis,
    List<NodeStatus> voters,
    List<NodeStatus> worstReplicas,
    List<Offer> offers) {
  public static final int LISTED = 16;

  private static final Comparator<NodeStatus> WORST_FIRST =
      Comparator.comparing(NodeStatus::ready)
          .thenComparing(Comparator.comparingLong(NodeStatus::lagMillis).reversed());

  /**
   * A node that takes more consoles.
   *
   * @param ticket a random draw that grows with the node's load. Keeping the lowest tickets at each
   *     hop gives a weighted sample of the whole cluster.
   */
  public record Offer(String url, int consoles, float ticket) {
    static Offer draw(String url, int consoles, RandomGenerator random) {
      return new Offer(url, consoles, (float) (random.nextExponential() * (consoles + 1)));
    }
  }

  static Summary of(NodeStatus node, RandomGenerator random) {
    boolean replica = node.role() == Role.REPLICA;
    ClientLoad load = node.load();
    return new Summary(
        replica ? 1 : 0,
        node.ready() ? 1 : 0,
        node.depth(),
        load.consoles(),
        load.groups(),
        node.lagMillis(),
        replica ? List.of() : List.of(node),
        replica ? List.of(node) : List.of(),
        node.ready() && !load.full()
            ? List.of(Offer.draw(node.url(), load.consoles(), random))
            : List.of());
  }

  /** Voters and replicas together. */
  public int nodes() {
    return voters.size() + replicas;
  }

  Summary plus(Summary other) {
    return new Summary(
        replicas + other.replicas,
        ready + other.ready,
        Math.max(depth, other.depth),
        consoles + other.consoles,
        groups + other.groups,
        Math.max(maxLagMillis, other.maxLagMillis),
        least(voters, other.voters, Comparator.comparing(NodeStatus::name)),
        least(worstReplicas, other.worstReplicas, WORST_FIRST),
        least(offers, other.offers, Comparator.comparingDouble(Offer::ticket)));
  }

  private static <T> List<T> least(List<T> some, List<T> others, Comparator<T> order) {
    List<T> all = new ArrayList<>(some);
    all.addAll(others);
    all.sort(order);
    return List.copyOf(all.subList(0, Math.min(LISTED, all.size())));
  }

  /** How many nodes serve clients at a URL. If several do, the unlisted replicas are taken to. */
  public int nodesAt(String url) {
    int listed =
        (int)
            Stream.concat(voters.stream(), worstReplicas.stream())
                .filter(node -> node.url().equals(url))
                .count();
    return listed > 1 ? listed + replicas - worstReplicas.size() : 1;
  }
}

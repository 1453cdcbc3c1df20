package dev.abreast.replication.feed;

import dev.abreast.replication.feed.Summary.Offer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Divides the consoles of a cluster, or of a zone, among its nodes by their spare CPU, and says how
 * they get there. Every node works this out alike from the leader's summary, so the moves of all
 * nodes together bring a node no more than it lacks or can take. It is immutable.
 */
final class Shares {
  /** Nodes that are less busy than this count as idle, so that noise moves nobody. */
  private static final double IDLE = 0.3;

  /** What a core with no time left counts for. If all are so, shares go by cores. */
  private static final double LEAST_SPARE = 0.1;

  /** Every commit waits for the leader, so its work counts this many times. */
  private static final double LEADER_FACTOR = 1.5;

  /** A leader with no more than this part of the cores takes no consoles. */
  private static final double SPARED_LEADER = 0.1;

  /** Consoles move only to or from a node that is off its share by this part and this many. */
  private static final double TOLERANCE = 0.2;

  private static final int TOLERATED_CONSOLES = 10;

  /** At first, consoles move at a rate that would even the nodes out in this time. */
  private static final double SETTLING_SECONDS = 8;

  private static final double URGENT_SECONDS = 1;

  /** No console moves to a node that is this busy, where it would be the first to be shed. */
  private static final double TOO_BUSY = 0.9;

  /** Moves a second to an idle core. At about 3 ms each, they take a third of its time. */
  private static final double INTAKE_A_CORE = 100;

  /**
   * One node.
   *
   * @param weight its spare cores, or 0 if it should have no consoles
   * @param share how many consoles that entitles it to
   * @param intake how many consoles a second it can take from other nodes
   * @param isLate whether it keeps making consoles stale, while the typical node doesn't
   */
  record Node(
      Offer offer, double cores, double weight, double share, double intake, boolean isLate) {
    double surplus() {
      return offer.consoles() - share;
    }

    private boolean isOffItsShare() {
      return isLate || Math.abs(surplus()) > Math.max(TOLERANCE * share, TOLERATED_CONSOLES);
    }

    private double givesPerSecond() {
      return Math.max(0, surplus()) / (isLate ? URGENT_SECONDS : SETTLING_SECONDS);
    }
  }

  final List<Node> nodes;

  /** {@code usualLateness} is that of the whole cluster's median node. */
  Shares(Collection<Offer> offers, String leaderUrl, int usualLateness) {
    double usualCores =
        offers.stream().mapToInt(Offer::cores).filter(cores -> cores > 0).average().orElse(1);
    boolean isMeasured = offers.stream().allMatch(offer -> offer.usage().isKnown());
    List<Node> weighed = new ArrayList<>();
    for (Offer offer : offers) {
      Usage usage = isMeasured ? offer.usage() : new Usage(0, 0, offer.usage().lateness());
      double cores = offer.cores() > 0 ? offer.cores() : usualCores;
      boolean leads = isMeasured && offer.url().equals(leaderUrl);
      double busy = usage.lasting() / 100.0 * (leads ? LEADER_FACTOR : 1);
      double spare = LEAST_SPARE + Math.clamp(1 - busy, 0, 1 - IDLE);
      // One stall costs a node nothing. Its share starts to fall halfway to being too late.
      double health =
          Math.clamp(2 - 2.0 * (usage.lateness() - usualLateness) / Usage.TOO_LATE, 0, 1);
      boolean isSpared = leads && cores <= SPARED_LEADER * usualCores * offers.size();
      double intake = INTAKE_A_CORE * cores * Math.max(0, TOO_BUSY - usage.busy() / 100.0);
      weighed.add(
          new Node(offer, cores, isSpared ? 0 : cores * spare * health, 0, intake, health == 0));
    }
    double weights = weighed.stream().mapToDouble(Node::weight).sum();
    double consolesAWeight =
        weights == 0 ? 0 : offers.stream().mapToDouble(Offer::consoles).sum() / weights;
    nodes =
        weighed.stream()
            .map(it ->
                new Node(
                    it.offer,
                    it.cores,
                    it.weight,
                    it.weight * consolesAWeight,
                    it.intake,
                    it.isLate))
            .toList();
  }

  /** Whether any of the nodes should have consoles. */
  boolean takesConsoles() {
    return nodes.stream().anyMatch(node -> node.weight > 0);
  }

  /** Each node with a surplus gives to each that lacks consoles, in proportion to both. */
  Outflow outflowOf(String url) {
    Node own = nodes.stream().filter(it -> it.offer.url().equals(url)).findAny().orElse(null);
    if (own == null || own.surplus() <= 0) {
      return Outflow.NONE;
    }
    double lacked = nodes.stream().mapToDouble(node -> Math.max(0, -node.surplus())).sum();
    double givenByAll = nodes.stream().mapToDouble(Node::givesPerSecond).sum();
    double givenByOutliers =
        nodes.stream().filter(Node::isOffItsShare).mapToDouble(Node::givesPerSecond).sum();
    List<Outflow.Target> flows = new ArrayList<>();
    for (Node node : nodes) {
      if (node.surplus() < 0 && node.intake > 0 && (own.isOffItsShare() || node.isOffItsShare())) {
        double given = node.isOffItsShare() ? givenByAll : givenByOutliers;
        double taken = Math.min(node.intake, given * -node.surplus() / lacked);
        flows.add(new Outflow.Target(node.offer.url(), taken * own.givesPerSecond() / given));
      }
    }
    double perSecond = flows.stream().mapToDouble(Outflow.Target::part).sum();
    return new Outflow(
        perSecond / own.offer.consoles(),
        flows.stream().map(it -> new Outflow.Target(it.url(), it.part() / perSecond)).toList(),
        own.isLate);
  }
}

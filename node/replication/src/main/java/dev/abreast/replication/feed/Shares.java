package dev.abreast.replication.feed;

import dev.abreast.replication.feed.Summary.Offer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;

/**
 * Divides the consoles of a cluster, or of a zone, among its nodes by their spare CPU, and says how
 * they get there. Every node works this out alike from the leader's summary, so the moves of all
 * nodes together bring a node no more than it lacks or can take. It is immutable.
 *
 * <p>Shares follow each change in a machine's speed, and a move costs a first evaluation. So being
 * off its share is not enough: a node must also need relief, or have never been filled.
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

  /** A strained node's consoles gain only on a node that is less busy by this much. */
  private static final double CLEAR_GAP = 0.25;

  /** Nodes whose use of their cores differs by less are equally busy. */
  private static final double NOISE = 0.05;

  /** No console moves to a node that is this busy, where it would be the first to be shed. */
  private static final double TOO_BUSY = 0.9;

  /** Moves a second to an idle core. At about 3 ms each, they take a third of its time. */
  private static final double INTAKE_A_CORE = 100;

  /**
   * Cores that others use never count as busier than this, so an empty node on a full machine still
   * fills, at two consoles a second for each core.
   */
  private static final double MOST_TAKEN = 0.88;

  /**
   * One node.
   *
   * @param weight its spare cores, or 0 if it should have no consoles
   * @param share how many consoles that entitles it to
   * @param shareByCores the same, if all nodes were equally busy
   * @param busy its lasting use of its cores, from 0 to 1
   * @param isLate whether it keeps making consoles stale, while the typical node doesn't
   */
  record Node(
      Offer offer,
      double cores,
      double weight,
      double share,
      double shareByCores,
      double busy,
      boolean leads,
      boolean isLate) {
    double surplus() {
      return offer.consoles() - share;
    }

    /** Whether its consoles, or the commits that wait for it, would gain if it had fewer. */
    private boolean needsRelief() {
      return isLate || (surplus() > tolerance() && (leads || busy >= Usage.STRAINED));
    }

    /**
     * Whether it is short of consoles, as after a start, and not because it had to give them up.
     */
    private boolean needsFilling() {
      return -surplus() > tolerance()
          && offer.consoles() < (1 - TOLERANCE) * shareByCores
          && !offer.usage().wasStrained();
    }

    private double tolerance() {
      return Math.max(TOLERANCE * share, TOLERATED_CONSOLES);
    }

    private boolean gainsByGivingTo(Node target) {
      return (needsRelief() && (isLate || leads || target.busy <= busy - CLEAR_GAP))
          || (target.needsFilling() && target.busy <= Math.max(IDLE, busy) + NOISE);
    }

    private double givesPerSecond() {
      return Math.max(0, surplus()) / (isLate ? URGENT_SECONDS : SETTLING_SECONDS);
    }

    /**
     * How many consoles a second it can take from other nodes. Only consoles that are stale may
     * take time from other programs on its cores, which may be nodes too.
     */
    private double intake(boolean isUrgent) {
      Usage usage = offer.usage();
      if (usage.lateness() > Usage.TOO_LATE / 2) {
        return 0;
      }
      double own = usage.isKnown() ? usage.busy() / 100.0 : 0;
      double used = isUrgent ? own : Math.max(own, Math.min(usage.taken() / 100.0, MOST_TAKEN));
      return INTAKE_A_CORE * cores * Math.max(0, TOO_BUSY - used);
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
      Usage usage = offer.usage();
      double cores = offer.cores() > 0 ? offer.cores() : usualCores;
      boolean leads = isMeasured && offer.url().equals(leaderUrl);
      double busy = isMeasured ? usage.lasting() / 100.0 : 0;
      double spare = LEAST_SPARE + Math.clamp(1 - busy * (leads ? LEADER_FACTOR : 1), 0, 1 - IDLE);
      // One stall costs a node nothing. Its share starts to fall halfway to being too late.
      double health =
          Math.clamp(2 - 2.0 * (usage.lateness() - usualLateness) / Usage.TOO_LATE, 0, 1);
      boolean isSpared = leads && cores <= SPARED_LEADER * usualCores * offers.size();
      double weight = isSpared ? 0 : cores * spare * health;
      weighed.add(new Node(offer, cores, weight, 0, 0, busy, leads, health == 0));
    }
    double weights = weighed.stream().mapToDouble(Node::weight).sum();
    double consoles = offers.stream().mapToDouble(Offer::consoles).sum();
    double consolesAWeight = weights == 0 ? 0 : consoles / weights;
    double consolesACore = consoles / weighed.stream().mapToDouble(Node::cores).sum();
    nodes =
        weighed.stream()
            .map(it ->
                new Node(
                    it.offer,
                    it.cores,
                    it.weight,
                    it.weight * consolesAWeight,
                    it.cores * consolesACore,
                    it.busy,
                    it.leads,
                    it.isLate))
            .toList();
  }

  /** Whether any of the nodes should have consoles. */
  boolean takesConsoles() {
    return nodes.stream().anyMatch(node -> node.weight > 0);
  }

  /** A node with a surplus gives to those that lack consoles, in proportion to both. */
  Outflow outflowOf(String url) {
    Node own = nodes.stream().filter(it -> it.offer.url().equals(url)).findAny().orElse(null);
    if (own == null || own.surplus() <= 0) {
      return Outflow.NONE;
    }
    double lacked = nodes.stream().mapToDouble(node -> Math.max(0, -node.surplus())).sum();
    double givenByAll = nodes.stream().mapToDouble(Node::givesPerSecond).sum();
    double givenForRelief =
        nodes.stream().filter(Node::needsRelief).mapToDouble(Node::givesPerSecond).sum();
    List<Outflow.Target> flows = new ArrayList<>();
    for (Node node : nodes) {
      double intake = node.intake(own.isLate);
      if (node.surplus() < 0 && intake > 0 && own.gainsByGivingTo(node)) {
        double given = node.needsFilling() ? givenByAll : givenForRelief;
        double taken = Math.min(intake, given * -node.surplus() / lacked);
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

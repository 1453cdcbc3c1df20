package dev.abreast.replication.feed;

import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The consoles that this node should now hand over to others.
 *
 * @param sharePerSecond the part of its consoles that should go in each second
 * @param isUrgent whether this node keeps making them stale
 */
public record Outflow(double sharePerSecond, List<Target> targets, boolean isUrgent) {
  public static final Outflow NONE = new Outflow(0, List.of(), false);

  /** A node that should get this part of them. The parts add up to 1. */
  public record Target(String url, double part) {}

  /** Draws a target's URL. There must be one. */
  public String draw(RandomGenerator random) {
    double left = random.nextDouble();
    for (Target target : targets) {
      left -= target.part;
      if (left < 0) {
        return target.url;
      }
    }
    return targets.getLast().url;
  }
}

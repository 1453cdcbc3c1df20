package dev.abreast.bench.consoles;

/**
 * What the users of some consoles do besides watching.
 *
 * @param changesPerSecond the panels that change their parameters
 * @param replacementsPerSecond the consoles that leave, each for a new one
 * @param idleShare the share of the untagged consoles that watch only what no commit changes
 * @param reconnectSecond when all of them lose their connections, counted from the first commit
 */
public record Habits(
    double changesPerSecond,
    double replacementsPerSecond,
    double idleShare,
    double reconnectSecond) {
  public static final Habits NONE = new Habits(0, 0, 0);

  public Habits(double changesPerSecond, double replacementsPerSecond, double idleShare) {
    this(changesPerSecond, replacementsPerSecond, idleShare, Double.POSITIVE_INFINITY);
  }

  public Habits {
    if (!(changesPerSecond >= 0 && replacementsPerSecond >= 0)) {
      throw new IllegalArgumentException("--change-panels and --replace can't be negative");
    }
    if (!(idleShare >= 0 && idleShare <= 1)) {
      throw new IllegalArgumentException("--idle is a share, from 0 to 1");
    }
  }

  /** The habits of one of this many equal parts. */
  public Habits part(int parts) {
    return new Habits(
        changesPerSecond / parts, replacementsPerSecond / parts, idleShare, reconnectSecond);
  }

  /** Multiples of the golden ratio spread the idle evenly over hosts, threads and nodes. */
  boolean isIdle(int console) {
    return (console * (Math.sqrt(5) - 1) / 2) % 1 < idleShare;
  }
}

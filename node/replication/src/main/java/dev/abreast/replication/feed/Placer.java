package dev.abreast.replication.feed;

import dev.abreast.replication.feed.Summary.Offer;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the nodes that take consoles, for one client. Each node draws a time, which is shorter the
 * more cores it has, and the shortest wins. A client's key seeds the draws, so every node ranks
 * that key alike, and a node that comes or goes moves no key between the others. It is immutable.
 */
final class Placer {
  private static final int HINTS = 8;

  /** A difference of so few consoles is chance. */
  private static final int FEW_CONSOLES = 50;

  /** Counts are a second old, so an empty node must not draw a whole crowd. */
  private static final double MOST_PULL = 4;

  /**
   * Keys pass over a node that is this far above its share, and favour one that is as far below.
   */
  private static final double SLACK = 0.02;

  private static final Comparator<Draw> BEST_FIRST =
      Comparator.comparing(Draw::isPassedOver)
          .thenComparingDouble(Draw::time)
          .thenComparing(Draw::url);

  /** {@code share} is how many of all consoles its cores entitle it to. */
  private record Node(String url, double cores, int consoles, double share) {
    Draw draw(RandomGenerator random) {
      double pull = Math.min(MOST_PULL, (share + FEW_CONSOLES) / (consoles + FEW_CONSOLES));
      return new Draw(url, false, random.nextExponential() / cores / pull);
    }

    Draw draw(String key) {
      var random = new SplittableRandom(((long) key.hashCode() << Integer.SIZE) + url.hashCode());
      double slack = SLACK * share + FEW_CONSOLES;
      double pull = consoles < share - slack ? MOST_PULL : 1;
      return new Draw(url, consoles > share + slack, random.nextExponential() / cores / pull);
    }
  }

  private record Draw(String url, boolean isPassedOver, double time) {}

  private final String ownUrl;
  private final List<Node> nodes;

  Placer(String ownUrl, Collection<Offer> offers) {
    this.ownUrl = ownUrl;
    double usualCores =
        offers.stream().mapToInt(Offer::cores).filter(cores -> cores > 0).average().orElse(1);
    double consolesACore =
        offers.stream().mapToInt(Offer::consoles).average().orElse(0) / usualCores;
    nodes =
        offers.stream()
            .map(offer -> {
              double cores = offer.cores() > 0 ? offer.cores() : usualCores;
              return new Node(offer.url(), cores, offer.consoles(), cores * consolesACore);
            })
            .toList();
  }

  /**
   * Places a client. One without a key stays while this node has less than its share, which spares
   * it a second connection.
   *
   * @param key is the same for clients that should meet
   */
  Placement place(@Nullable String key, int consolesHere, RandomGenerator random) {
    var best = new TreeSet<>(BEST_FIRST);
    boolean lacksConsoles = false;
    for (Node node : nodes) {
      lacksConsoles |= key == null && consolesHere < node.share && node.url.equals(ownUrl);
      best.add(key == null ? node.draw(random) : node.draw(key));
      if (best.size() > HINTS + 1) {
        best.removeLast();
      }
    }
    return new Placement(
        lacksConsoles || best.isEmpty() || best.first().url.equals(ownUrl),
        best.stream().map(Draw::url).filter(url -> !url.equals(ownUrl)).limit(HINTS).toList());
  }
}

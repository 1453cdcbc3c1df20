package dev.abreast.replication.feed;

import dev.abreast.replication.feed.Message.Overview;
import dev.abreast.replication.feed.Summary.Offer;
import dev.abreast.replication.peer.Address;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What this node has heard of the whole cluster: the leader's summary, and where to send clients.
 */
final class ClusterNews {
  /** How often each node reports, and the leader sums up. */
  static final long PERIOD = 500 * Timing.MILLISECOND;

  /** Offers are pooled over this many summaries, so that a crowd is not sent to the same few. */
  private static final int POOLED_SUMMARIES = 6;

  private static final int HINTS = 8;

  private final Environment environment;
  private final String ownUrl;
  private final ArrayDeque<List<Offer>> recentOffers = new ArrayDeque<>();
  private volatile List<Offer> pool = List.of();
  private volatile @Nullable Overview overview;
  private volatile long clusterNanos;
  private volatile List<Address> voters;

  ClusterNews(Environment environment, FeedOptions options) {
    this.environment = environment;
    ownUrl = options.url();
    voters = options.voters();
  }

  void onOverview(Overview overview) {
    clusterNanos = environment.nanoTime();
    this.overview = overview;
    voters = overview.voters();
    recentOffers.add(overview.summary().offers());
    if (recentOffers.size() > POOLED_SUMMARIES) {
      recentOffers.remove();
    }
    Map<String, Offer> newest = new LinkedHashMap<>();
    recentOffers.forEach(offers -> offers.forEach(offer -> newest.put(offer.url(), offer)));
    newest.remove(ownUrl);
    pool = List.copyOf(newest.values());
  }

  /** The leader's summary, unless it is out of date. Any thread may ask. */
  @Nullable Summary cluster() {
    Overview newest = recent();
    return newest == null ? null : newest.summary();
  }

  /** The leader has just changed the voters, which its next summary will say too. */
  void onVoters(List<Address> changed) {
    voters = changed;
  }

  /** The leader, unless it has not been heard of lately. */
  @Nullable Address leader() {
    Overview newest = recent();
    return newest == null ? null : newest.leader();
  }

  /** The leader, if it feeds fewer replicas than this. */
  @Nullable Address leaderWithFewerChildrenThan(int fanOut) {
    Overview newest = recent();
    return newest != null
            && newest.summary().voters().stream()
                .anyMatch(voter -> voter.role() == Role.LEADER && voter.children() < fanOut)
        ? newest.leader()
        : null;
  }

  /** Any thread may ask. */
  List<Address> voters() {
    return voters;
  }

  /** A draw from the pool, weighted to nodes with few consoles. Any thread may ask. */
  List<String> hints(RandomGenerator random) {
    return pool.stream()
        .map(offer -> Offer.draw(offer.url(), offer.consoles(), random))
        .sorted(Comparator.comparingDouble(Offer::ticket))
        .limit(HINTS)
        .map(Offer::url)
        .toList();
  }

  private @Nullable Overview recent() {
    Overview newest = overview;
    return environment.nanoTime() - clusterNanos < Timing.LOST ? newest : null;
  }
}

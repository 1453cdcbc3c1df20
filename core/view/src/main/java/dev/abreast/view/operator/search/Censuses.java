package dev.abreast.view.operator.search;

import dev.abreast.graph.Snapshot;
import dev.abreast.graph.memory.Scale;
import dev.abreast.view.watch.Sieve;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/** The {@link Census} of each cost that a node has searched by lately. Any thread may call it. */
public final class Censuses {
  private static final int MOST = Scale.of(32, 2);
  private static final long KEEP_MILLIS = 600_000;

  private record Kept(Census census, long usedMillis) {}

  /** The least lately used comes first. */
  private final SequencedMap<Sieve, Kept> kept = new LinkedHashMap<>();

  private long nowMillis;

  synchronized Census of(NegativeTerms terms, Sieve bound) {
    Kept known = kept.get(bound);
    Census census = known == null ? new Census(terms, bound) : known.census;
    kept.putLast(bound, new Kept(census, nowMillis));
    if (kept.size() > MOST) {
      kept.pollFirstEntry();
    }
    return census;
  }

  /** Follows the graph, so that no asker has to, and drops those that are of no use. */
  public void tidy(Snapshot newest, long millis) {
    keepUseful(millis).forEach(each -> each.census.tidy(newest));
  }

  private synchronized List<Kept> keepUseful(long millis) {
    nowMillis = millis;
    kept.values()
        .removeIf(each -> each.census.hasTooMany() || millis - each.usedMillis > KEEP_MILLIS);
    return List.copyOf(kept.values());
  }
}

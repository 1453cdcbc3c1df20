package dev.abreast.live.route;

import dev.abreast.graph.Graph;
import dev.abreast.graph.KeyVisitor;
import dev.abreast.live.upkeep.Advance;
import dev.abreast.model.AbreastException;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Matches new watches against the graph's own history, for advances that took longer than {@link
 * RecentChanges} remembers. One pass serves any number of them.
 */
final class HistoryScan implements KeyVisitor {
  private record Watch(Advance advance, long mask, @Nullable Watch next) {}

  private final Long2ObjectOpenHashMap<Watch> watches = new Long2ObjectOpenHashMap<>();
  private final int limit;

  private HistoryScan(int limit) {
    this.limit = limit;
  }

  /** Fills in what each advance missed up to a revision. */
  static void run(Graph graph, List<Advance> ended, long upTo, int limit) {
    var scan = new HistoryScan(limit);
    long oldest = upTo;
    for (Advance advance : ended) {
      scan.add(advance);
      oldest = Math.min(oldest, advance.checkedThrough);
    }
    try {
      graph.changes(oldest, upTo, scan);
    } catch (AbreastException compacted) {
      ended.forEach(advance -> advance.lostTrack = true);
    }
    ended.forEach(advance -> advance.checkedThrough = upTo);
  }

  private void add(Advance advance) {
    LongArrayList made = advance.newWatches();
    for (int i = 0; made != null && i < made.size(); i += 2) {
      long key = made.getLong(i);
      watches.put(key, new Watch(advance, made.getLong(i + 1), watches.get(key)));
    }
  }

  @Override
  public void touched(long key, long mask, long detail, long revision) {
    for (Watch watch = watches.get(key); watch != null; watch = watch.next) {
      if ((watch.mask & mask) != 0 && revision > watch.advance.checkedThrough) {
        watch.advance.miss(key, mask, detail, revision, limit);
      }
    }
  }
}

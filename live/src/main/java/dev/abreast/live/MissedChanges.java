package dev.abreast.live;

import dev.abreast.graph.Graph;
import dev.abreast.graph.KeyVisitor;
import dev.abreast.model.AbreastException;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Settles the race between a new watch and the changes that are routed meanwhile.
 *
 * <p>A view that reads revision T may watch a key after a later change to that key was routed. So
 * when its advance ends, the changes from T to the graph's newest revision are matched against its
 * new watches. That leaves no gap: the coordinator routes only revisions that the graph has
 * published, so it routes any later one after the watch was made. A change may arrive both ways,
 * which is harmless.
 */
final class MissedChanges implements KeyVisitor {
  private record Watch(Advance advance, long mask, @Nullable Watch next) {}

  private final Long2ObjectOpenHashMap<Watch> watches = new Long2ObjectOpenHashMap<>();
  private final int limit;

  private MissedChanges(int limit) {
    this.limit = limit;
  }

  /** Fills in {@link Advance#missed} for advances that have ended, in one pass over the changes. */
  static void find(Context context, List<Advance> ended) {
    Graph graph = context.graph;
    long newest = graph.revision();
    long oldest = newest;
    var finder = new MissedChanges(context.options.pacing().inboxChanges());
    for (Advance advance : ended) {
      LongArrayList made = advance.takeNewWatches();
      if (made != null && !made.isEmpty() && advance.to.revision() < newest) {
        finder.add(advance, made);
        oldest = Math.min(oldest, advance.to.revision());
      }
    }
    if (oldest < newest) {
      try {
        graph.changes(oldest, newest, finder);
      } catch (AbreastException compacted) {
        ended.forEach(advance -> advance.lostTrack = true);
      }
    }
  }

  private void add(Advance advance, LongArrayList made) {
    watches.ensureCapacity(watches.size() + made.size() / 2);
    for (int i = 0; i < made.size(); i += 2) {
      long key = made.getLong(i);
      watches.put(key, new Watch(advance, made.getLong(i + 1), watches.get(key)));
    }
  }

  @Override
  public void touched(long key, long mask, long detail, long revision) {
    for (Watch watch = watches.get(key); watch != null; watch = watch.next) {
      Advance advance = watch.advance;
      if ((watch.mask & mask) != 0 && revision > advance.to.revision()) {
        if (advance.missed == null) {
          advance.missed = new Touches();
        }
        if (advance.missed.size() < limit) {
          advance.missed.add(key, mask, detail, revision);
        } else {
          advance.lostTrack = true;
        }
      }
    }
  }
}

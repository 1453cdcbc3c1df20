package dev.abreast.live.route;

import dev.abreast.graph.Graph;
import dev.abreast.graph.KeyVisitor;
import dev.abreast.live.upkeep.SharedView;
import dev.abreast.live.upkeep.Views;
import dev.abreast.model.AbreastException;
import it.unimi.dsi.fastutil.ints.IntArrayList;

/**
 * Takes each change of a batch to the views that watch it. Coordinator only.
 *
 * <p>Nearly every probe of the watch index misses the processor's cache. So changes are taken in
 * runs, and a first pass only reads what the second will need: its loads depend on nothing, and the
 * processor overlaps them.
 */
public final class Router implements KeyVisitor {
  /** Hears of a change that concerns a view. */
  public interface Listener {
    void touch(SharedView view, long key, long mask, long detail, long revision);
  }

  private static final int RUN = 64;

  private final WatchIndex watches;
  private final Views views;
  private final RecentChanges recent;
  private final Listener listener;
  private final long[] keys = new long[RUN];
  private final long[] masks = new long[RUN];
  private final long[] details = new long[RUN];
  private final long[] revisions = new long[RUN];
  private int count;

  /** The watchers of a run's changes, and where those of each change end. */
  private final IntArrayList watchers = new IntArrayList();

  private final int[] ends = new int[RUN];

  @SuppressWarnings(
      "UnusedVariable") // Storing what was read ahead keeps the compiler from skipping it.
  private long readAhead;

  public Router(WatchIndex watches, Views views, RecentChanges recent, Listener listener) {
    this.watches = watches;
    this.views = views;
    this.recent = recent;
    this.listener = listener;
  }

  /** Routes some revisions, or returns false if they have left history. */
  public boolean route(Graph graph, long after, long upTo) {
    try {
      graph.changes(after, upTo, this);
      flush();
      return true;
    } catch (AbreastException compacted) {
      count = 0;
      return false;
    }
  }

  @Override
  public void touched(long key, long mask, long detail, long revision) {
    keys[count] = key;
    masks[count] = mask;
    details[count] = detail;
    revisions[count] = revision;
    if (++count == RUN) {
      flush();
    }
  }

  private void flush() {
    long read = 0;
    for (int i = 0; i < count; i++) {
      read += watches.readAhead(keys[i]) + recent.readAhead(keys[i]);
    }
    watchers.clear();
    for (int i = 0; i < count; i++) {
      watches.collect(keys[i], masks[i], watchers);
      ends[i] = watchers.size();
    }
    for (int w = 0; w < watchers.size(); w++) {
      SharedView view = views.byId(watchers.getInt(w));
      read += view == null ? 0 : view.readAhead();
    }
    readAhead = read;
    for (int i = 0, w = 0; i < count; i++) {
      recent.add(keys[i], masks[i], details[i], revisions[i]);
      for (; w < ends[i]; w++) {
        SharedView view = views.byId(watchers.getInt(w));
        if (view != null) {
          listener.touch(view, keys[i], masks[i], details[i], revisions[i]);
        }
      }
    }
    count = 0;
  }
}

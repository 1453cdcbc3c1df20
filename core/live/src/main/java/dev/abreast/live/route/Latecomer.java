package dev.abreast.live.route;

import dev.abreast.graph.Snapshot;
import dev.abreast.view.watch.Events;
import dev.abreast.view.watch.WatchIndex;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/** An advance of a view, which may make watches after later revisions have been routed. */
public abstract class Latecomer {
  /** The revision that it reads. */
  public final Snapshot to;

  /** Changes after {@link #to} that a new watch came too late for. See {@link Reconciler}. */
  public @Nullable Inbox missed;

  /** The revision up to which those have been looked for. */
  public long checkedThrough;

  /** The last revision at which they are looked for, or -1 until the advance has ended. */
  long missedThrough = -1;

  /** Whether those changes had left history, or were too many to keep. */
  public boolean lostTrack;

  /** Whether it lost track only because the search for them was given up. */
  public boolean wasGivenUp;

  protected Latecomer(Snapshot to) {
    this.to = to;
    checkedThrough = to.revision();
  }

  /** The watches that were recorded, as {@link WatchIndex#addAll} takes them. */
  protected abstract @Nullable LongArrayList newWatches();

  /** The last revision that those watches may have come too late for. */
  protected abstract long lateThrough();

  protected abstract void forgetNewWatches();

  /** The id of the view in the watch index. */
  protected abstract int viewId();

  protected abstract boolean hasFailed();

  /** How many of its view's advances in a row, just before this one, were given up. */
  protected abstract int giveUps();

  /** As {@link Watchers#workToStartOver}, once this has ended. */
  protected abstract long workToStartOver(Snapshot graph, long graphSize);

  /** Has the view start over, in place of a search for what it has missed. */
  void giveUp() {
    wasGivenUp |= !lostTrack;
    lostTrack = true;
  }

  /** Adds to {@link #missed}, or gives up if that holds {@code limit} changes already. */
  void miss(Events events, int event, int limit) {
    if (lostTrack) {
      return;
    }
    if (missed == null) {
      missed = new Inbox();
    }
    if (missed.size() < limit) {
      missed.add(
          events.key(event), events.mask(event), events.detail(event), events.before(event) + 1);
    } else {
      lostTrack = true;
      missed = null;
    }
  }
}

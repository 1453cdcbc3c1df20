package dev.abreast.live.upkeep;

import dev.abreast.graph.Snapshot;
import dev.abreast.live.route.Frontier;
import dev.abreast.live.route.Watchers;
import dev.abreast.view.watch.ReadAhead;
import it.unimi.dsi.fastutil.ints.IntList;

/** Puts views behind for what routing finds. Coordinator only. */
final class Touches implements Watchers {
  private final Views views;
  private final Backlog backlog;
  private final Deferrals deferrals;
  private final Frontier frontier;
  private final Polling polling;

  Touches(Views views, Backlog backlog, Deferrals deferrals, Frontier frontier, Polling polling) {
    this.polling = polling;
    this.views = views;
    this.backlog = backlog;
    this.deferrals = deferrals;
    this.frontier = frontier;
  }

  @Override
  public void touch(int id, long key, long mask, long detail, long revision) {
    SharedView view = views.byId(id);
    if (view != null && view.keepsChanges()) {
      backlog.touch(view, revision);
      backlog.addChange(view, key, mask, detail, revision);
      if (view.isParked) {
        polling.afterChange(view);
      }
    }
  }

  @Override
  public void touchInTime(int id, long key, long mask, long detail, long revision) {
    if (!deferrals.defer(id, key, mask, detail, revision)) {
      touch(id, key, mask, detail, revision);
    }
  }

  @Override
  public void lose(int id) {
    SharedView view = views.byId(id);
    if (view != null) {
      startOver(view);
    }
  }

  /** Has a view evaluated from nothing, since it is not told of all that this batch does to it. */
  void startOver(SharedView view) {
    view.savesRouting |= view.keepsChanges();
    backlog.putBehind(view, frontier.previous.revision());
    backlog.loseTrack(view);
  }

  @Override
  public void pace(int id) {
    SharedView view = views.byId(id);
    if (view != null) {
      polling.afterFlood(view);
    }
  }

  @Override
  public void burden(int id) {
    SharedView view = views.byId(id);
    if (view != null) {
      view.savesRouting |= view.keepsChanges();
    }
  }

  @Override
  public boolean listens(int id) {
    SharedView view = views.byId(id);
    return view != null && view.keepsChanges();
  }

  @Override
  public int groupsOf(int id) {
    SharedView view = views.byId(id);
    return view == null ? 0 : view.groups.size();
  }

  @Override
  public long workToStartOver(int id, Snapshot graph, long graphSize) {
    SharedView view = views.byId(id);
    return view != null && view.keepsChanges() ? view.workToStartOver(graph, graphSize) : 0;
  }

  @Override
  public void readAhead(IntList hits, int from, int to, long revision) {
    if (backlog.hasWokenMany(revision) && views.deferrable.get(hits.getInt(from))) {
      return;
    }
    long read = 0;
    for (int i = from; i < to; i += 2) {
      SharedView view = views.byId(hits.getInt(i));
      read += view == null ? 0 : view.readAllAhead();
    }
    for (int i = from; i < to; i += 2) {
      SharedView view = views.byId(hits.getInt(i));
      read += view == null ? 0 : view.groups.size() + view.client.readAhead();
    }
    ReadAhead.keep(read);
  }
}

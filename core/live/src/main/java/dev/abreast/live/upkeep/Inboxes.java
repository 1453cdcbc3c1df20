package dev.abreast.live.upkeep;

import dev.abreast.live.route.Inbox;
import dev.abreast.live.terms.LiveOptions;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the changes that views have yet to take, within bounds. A view whose inbox would pass them
 * loses it, and is evaluated from nothing instead. Coordinator only.
 */
final class Inboxes {
  /** An inbox this small is always kept. It is less than its view. */
  private static final int TINY = 8;

  private final int limitEach;
  private final long limitInAll;

  /** Those in inboxes, and those that advances have taken to other threads. */
  private long inAll;

  Inboxes(LiveOptions options) {
    limitEach = options.pacing().inboxChanges();
    limitInAll = options.memoryBytes() / 16 / Inbox.BYTES_EACH;
  }

  /** Adds a change, or returns false if there is no room for it. */
  boolean add(SharedView view, long key, long mask, long detail, long revision) {
    if (view.inbox == null) {
      view.inbox = new Inbox();
    }
    int size = view.inbox.size();
    if (!hasRoomBeyond(size)) {
      return false;
    }
    view.inbox.add(key, mask, detail, revision);
    inAll++;
    return true;
  }

  /** Adds changes, and returns whether the view had room for them. */
  boolean addAll(SharedView view, Inbox changes) {
    Inbox inbox = takeAll(view);
    Inbox all = inbox == null ? changes : inbox.addBetween(changes, -1, Long.MAX_VALUE);
    put(view, all);
    return hasRoomBeyond(all.size() - 1);
  }

  /** Counts the changes of an advance that goes to another thread. */
  void lend(Advance advance) {
    inAll += advance.touchCount();
  }

  void takeBack(Advance advance) {
    inAll -= advance.touchCount();
  }

  private boolean hasRoomBeyond(int size) {
    return size < limitEach && (size < TINY || inAll < (size < Inbox.SMALL ? 2 : 1) * limitInAll);
  }

  /** Takes out the changes up to a revision, if there are any. */
  @Nullable Inbox takeUpTo(SharedView view, long revision) {
    if (view.inbox != null && view.inbox.oldestRevision() > revision) {
      return null;
    }
    Inbox all = takeAll(view);
    if (all == null || all.newestRevision() <= revision) {
      return all;
    }
    put(view, new Inbox().addBetween(all, revision, Long.MAX_VALUE));
    return new Inbox().addBetween(all, -1, revision);
  }

  void clear(SharedView view) {
    var _ = takeAll(view);
  }

  private @Nullable Inbox takeAll(SharedView view) {
    Inbox all = view.inbox;
    view.inbox = null;
    inAll -= all == null ? 0 : all.size();
    return all;
  }

  private void put(SharedView view, Inbox inbox) {
    view.inbox = inbox;
    inAll += inbox.size();
  }
}

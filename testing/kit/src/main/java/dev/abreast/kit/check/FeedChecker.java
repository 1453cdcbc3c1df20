package dev.abreast.kit.check;

import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;

/** Follows one attempt at a change feed. */
final class FeedChecker {
  private final Verdict verdict;
  private final Replay replay;
  private final long id;
  private long revision;

  FeedChecker(Replay replay, Request.Changes request) {
    verdict = replay.verdict;
    this.replay = replay;
    id = request.id();
    revision = request.after();
  }

  void onChanged(Response.Changed changed, Seen seen) {
    if (changed.id() != id) {
      return;
    }
    for (Response.Revision next : changed.revisions()) {
      long before = revision;
      revision = next.revision();
      verdict.check(
          Promise.FEED_COMPLETE, revision == before + 1, seen, () -> next + " follows " + before);
      replay.checkTime(revision, next.timeMillis(), seen);
      replay.at(revision, () -> checkChanges(next, seen));
    }
  }

  private void checkChanges(Response.Revision told, Seen seen) {
    verdict.check(
        Promise.FEED_COMPLETE,
        replay.model.agreesWith(told),
        seen,
        () -> "this is not what happened: " + told);
  }
}

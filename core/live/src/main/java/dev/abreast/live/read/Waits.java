package dev.abreast.live.read;

import dev.abreast.live.context.Context;
import dev.abreast.live.terms.Refusals;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Requests that wait for the graph to reach a revision. Any thread may call it. */
public final class Waits {
  private record Wait(long revision, long serial, long deadlineMillis, Call call, Runnable next) {}

  private final Context context;
  private final TreeSet<Wait> byRevision =
      new TreeSet<>(Comparator.comparingLong(Wait::revision).thenComparingLong(Wait::serial));
  private long serials;

  public Waits(Context context) {
    this.context = context;
  }

  /** Runs {@code next}, on any thread, once the graph is there, or fails the call as behind. */
  void until(long revision, long waitMillis, Call call, Runnable next) {
    long deadlineMillis = context.nowMillis() + Math.min(waitMillis, Long.MAX_VALUE / 2);
    Runnable later = call.later(next);
    Wait wait;
    synchronized (this) {
      wait = new Wait(revision, serials++, deadlineMillis, call, later);
      // Inside the lock, so that the release of this revision cannot slip in between.
      if (context.graph.revision() < revision && waitMillis > 0) {
        byRevision.add(wait);
        return;
      }
    }
    end(wait);
  }

  public void release(long revision) {
    for (Wait wait; (wait = takeReached(revision)) != null; ) {
      end(wait);
    }
  }

  /** Ends the waits whose time is up, and forgets those whose call has ended. */
  public void expire() {
    takeExpired(context.nowMillis()).forEach(this::end);
  }

  private void end(Wait wait) {
    long revision = context.graph.revision();
    if (revision < wait.revision) {
      wait.call.fail(Refusals.behind(revision, wait.revision));
    } else {
      wait.next.run();
    }
  }

  private synchronized @Nullable Wait takeReached(long revision) {
    boolean any = !byRevision.isEmpty() && byRevision.first().revision <= revision;
    return any ? byRevision.removeFirst() : null;
  }

  private synchronized List<Wait> takeExpired(long nowMillis) {
    var taken = new ArrayList<Wait>();
    byRevision.removeIf(
        wait -> (wait.deadlineMillis <= nowMillis || wait.call.hasEnded()) && taken.add(wait));
    return taken;
  }
}

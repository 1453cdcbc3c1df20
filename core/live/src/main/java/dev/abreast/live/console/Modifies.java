package dev.abreast.live.console;

import dev.abreast.live.budget.RequestMemory;
import dev.abreast.live.context.Context;
import dev.abreast.live.cut.Cut;
import dev.abreast.live.cut.Mailbox;
import dev.abreast.live.read.Call;
import dev.abreast.live.terms.Refusals;
import dev.abreast.live.terms.Roster;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.ArrayDeque;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/**
 * The modifies of one subscription, which are answered in order. Its lane's thread owns it.
 *
 * <p>A group on the coordinator never changes its members, so a modify is tried as a second group
 * beside the one that the console has. It is accepted once that group has a cut whose new members
 * fit a push. Until then the old group goes on, and any failure is the modify's alone.
 */
final class Modifies {
  /** Modifies past this many unanswered ones end the group as overloaded. */
  private static final int MOST = 1024;

  /** A modify that has had to queue, and is still unanswered after this long, counts as lag. */
  private static final long PATIENCE_MILLIS = 2500;

  private static final long NOT_QUEUED = Long.MAX_VALUE;

  /**
   * A {@link Request.Modify}, or a {@link Request.Invalid} that was meant as one.
   *
   * @param queuedMillis when it came, if another was unanswered then
   */
  private record Asked(Request request, long queuedMillis) {}

  /**
   * The group that a modify would make.
   *
   * @param growthBytes how much more its queries and parameters take than the old group's
   */
  record Trial(
      Roster roster, String fingerprint, long growthBytes, Mailbox<Subscription> mailbox) {}

  private final Subscription subscription;
  private final Lane lane;
  private final Context context;

  private final ArrayDeque<Asked> waiting = new ArrayDeque<>(1);

  /** The modify in progress, and the memory that its members hold. */
  private @Nullable Call call;

  private long setBytes;
  private long queuedMillis = NOT_QUEUED;
  private @Nullable Trial trial;
  private boolean measuring;

  Modifies(Subscription subscription, Lane lane) {
    this.subscription = subscription;
    this.lane = lane;
    context = lane.services.context;
  }

  void add(Request request) {
    if (waiting.size() == MOST) {
      subscription.fail(Refusals.overloaded("this group has too many modifies in progress"));
      return;
    }
    boolean fits = !(request instanceof Request.Modify m) || subscription.reserve(weigh(m));
    waiting.add(
        new Asked(
            fits ? request : new Request.Invalid(request.id(), "modify", Refusals.outOfMemory()),
            call == null && waiting.isEmpty() ? NOT_QUEUED : lane.nowMillis()));
    startNext();
  }

  /**
   * How far the group is behind what its console has asked for, or 0 if that is not worth a notice.
   * Each modify waits for the group's slowest member, so they can come faster than they are served.
   */
  long lagMillis() {
    long sinceMillis = queuedMillis;
    for (Iterator<Asked> rest = waiting.iterator(); sinceMillis == NOT_QUEUED && rest.hasNext(); ) {
      sinceMillis = rest.next().queuedMillis;
    }
    long waitedMillis = lane.nowMillis() - Math.min(sinceMillis, lane.nowMillis());
    return waitedMillis > PATIENCE_MILLIS ? waitedMillis : 0;
  }

  /**
   * Starts the next modify, if the group has opened and the one before has had its push or its
   * refusal. A refusal doesn't say which modify it means, so the order must.
   */
  void startNext() {
    Cursor at;
    while (call == null
        && !waiting.isEmpty()
        && (at = subscription.cursor()) != null
        && !at.isModified()) {
      Asked next = waiting.remove();
      if (next.request instanceof Request.Modify modify) {
        queuedMillis = next.queuedMillis;
        plan(modify, at.roster());
      } else if (next.request instanceof Request.Invalid invalid) {
        subscription.console.send(invalid.answer());
      }
    }
  }

  private static long weigh(Request.Modify modify) {
    return RequestMemory.weigh(modify.set())
        + RequestMemory.weigh(modify.skipped())
        + RequestMemory.weighValue(modify.drop());
  }

  private void plan(Request.Modify modify, Roster old) {
    setBytes = weigh(modify);
    call = new Call(failure -> subscription.onLane(() -> refuse(failure)), () -> {});
    lane.services.reads.plan(
        modify.set(),
        modify.skipped(),
        subscription.console.caller(),
        subscription.console.account,
        call,
        set -> {
          Roster next = old.modified(set, modify.drop());
          String fingerprint = next.fingerprint(context.cluster.clusterId());
          long growthBytes = RequestMemory.weigh(next.asked()) - RequestMemory.weigh(old.asked());
          subscription.onLane(() -> tryOut(next, fingerprint, growthBytes));
        });
  }

  private void tryOut(Roster next, String fingerprint, long growthBytes) {
    trial =
        new Trial(
            next,
            fingerprint,
            growthBytes,
            new Mailbox<>(lane.post, subscription, context.nowMillis()));
    lane.services.coordinator.open(next, subscription.console.account, trial.mailbox);
  }

  /** Looks whether the next may start, or the group on trial has failed or has its first cut. */
  void poll(Cursor at) {
    startNext();
    Trial tried = trial;
    Call running = call;
    if (tried == null || running == null || measuring) {
      return;
    }
    Failure failure = tried.mailbox.failure();
    if (failure != null) {
      refuse(failure);
      return;
    }
    Cut cut = tried.mailbox.take();
    if (cut == null) {
      return;
    }
    measuring = true;
    Runnable check = at.sizeCheck(tried.roster, cut);
    if (rowsToEncode(at, tried.roster, cut) > context.options.pacing().sliceWork()) {
      Runnable measure =
          () -> {
            check.run();
            subscription.onLane(() -> accept(tried, cut));
          };
      context.slowLane.execute(() -> running.step(measure));
    } else {
      running.step(check);
      if (!running.hasEnded()) {
        accept(tried, cut);
      }
    }
  }

  /** Of the members that would go whole. A first evaluation has usually encoded them already. */
  private static long rowsToEncode(Cursor at, Roster next, Cut cut) {
    long rows = 0;
    for (int slot = 0; slot < next.size(); slot++) {
      if (at.needsSnapshot() || at.roster().slotOf(next.panel(slot)) < 0) {
        rows += cut.versions()[slot].encodings.rowsToEncode(null);
      }
    }
    return rows;
  }

  private void accept(Trial tried, Cut cut) {
    Failure failure = tried.mailbox.failure();
    if (failure != null) {
      refuse(failure);
      return;
    }
    finish(setBytes - tried.growthBytes);
    subscription.moveTo(tried, cut);
  }

  private void refuse(Failure failure) {
    close();
    finish(setBytes);
    subscription.console.send(
        Response.Refused.modify(subscription.id, Refusals.unlessCompacted(failure)));
    startNext();
  }

  private void finish(long freedBytes) {
    subscription.release(freedBytes);
    call = null;
    queuedMillis = NOT_QUEUED;
    trial = null;
    measuring = false;
  }

  /** Stops the modify in progress, with no answer. */
  void close() {
    if (call != null) {
      var _ = call.end();
    }
    if (trial != null) {
      lane.services.coordinator.close(trial.mailbox);
    }
  }
}

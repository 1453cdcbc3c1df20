package dev.abreast.live.console;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.abreast.live.budget.RequestMemory;
import dev.abreast.live.context.Context;
import dev.abreast.live.cut.Cut;
import dev.abreast.live.cut.Mailbox;
import dev.abreast.live.cut.Version;
import dev.abreast.live.read.Call;
import dev.abreast.live.terms.Refusals;
import dev.abreast.live.terms.Roster;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The modifies of one subscription, which are answered in order. Its lane's thread owns it.
 *
 * <p>The members that a modify sets are first tried as a group of their own, beside the one that
 * the console has. It is accepted once that has a cut which fits a push. Until then the old group
 * goes on, and any failure is the modify's alone. The other members are tried too only if the next
 * push is a snapshot, which must hold them all.
 */
final class Modifies {
  /** Modifies past this many unanswered ones end the group as overloaded. */
  private static final int MOST = 1024;

  /** The same for a modify that finds no room, since its refusal waits its turn uncounted. */
  private static final int MOST_WITHOUT_ROOM = 16;

  /** A modify that has had to queue, and is still unanswered after this long, counts as lag. */
  private static final long PATIENCE_MILLIS = 2500;

  private static final long NOT_QUEUED = Long.MAX_VALUE;

  /**
   * A {@link Request.Modify}, or a {@link Request.Invalid} that was meant as one.
   *
   * @param queuedMillis when it came, if another was unanswered then
   * @param bytes the room that it has taken
   */
  private record Asked(Request request, long queuedMillis, long bytes) {}

  /**
   * What a modify would make of a group.
   *
   * @param binding what the members that it sets were resolved by
   * @param growthBytes how much more the queries and parameters take than before
   */
  record Proposal(
      Roster old,
      Roster set,
      List<String> drop,
      Roster gone,
      Roster next,
      String fingerprint,
      Binding binding,
      long growthBytes) {}

  /** The members that are being tried for a proposal. */
  private record Trial(Proposal proposal, Roster members, Mailbox<Subscription> mailbox) {}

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
    long bytes = RequestMemory.weigh(request);
    boolean fits = subscription.reserve(bytes);
    if (waiting.size() >= (fits ? MOST : MOST_WITHOUT_ROOM)) {
      subscription.fail(Refusals.overloaded("this group has too many modifies in progress"));
      return;
    }
    waiting.add(
        new Asked(
            fits ? request : new Request.Invalid(request.id(), "modify", Refusals.outOfMemory()),
            call == null && waiting.isEmpty() ? NOT_QUEUED : lane.nowMillis(),
            fits ? bytes : 0));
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
        setBytes = next.bytes;
        plan(modify, at.roster());
      } else if (next.request instanceof Request.Invalid invalid) {
        subscription.release(next.bytes);
        subscription.console.send(invalid.answer());
      }
    }
  }

  boolean isIdle() {
    return call == null && waiting.isEmpty();
  }

  private void plan(Request.Modify modify, Roster old) {
    call = new Call(failure -> subscription.onLane(() -> refuse(failure)), () -> {});
    call.takesMemberErrors = subscription.console.takesMemberErrors;
    var binding = new Binding(subscription.console.caller(), context.graph.definitions());
    lane.services.reads.planPromptly(
        modify.set(),
        modify.skipped(),
        binding.caller(),
        subscription.console.account,
        call,
        set -> {
          Proposal proposal = propose(old, set, modify.drop(), binding);
          subscription.onLane(() -> tryOut(proposal));
        });
  }

  private Proposal propose(Roster old, Roster set, List<String> drop, Binding binding) {
    Roster.Change change = old.modified(set, drop);
    return new Proposal(
        old,
        set,
        drop,
        change.gone(),
        change.next(),
        change.next().fingerprint(context.cluster.clusterId()),
        binding,
        RequestMemory.weigh(set.asked()) - RequestMemory.weigh(change.gone().asked()));
  }

  /** A member whose definition fails is tried again as its error. Other failures are refusals. */
  private void onFailure(Trial tried, Failure failure) {
    Proposal was = tried.proposal;
    Roster set = subscription.afterFailure(was.set, tried.mailbox, failure);
    Roster old = set != null ? was.old : subscription.afterFailure(was.old, tried.mailbox, failure);
    if (old == null) {
      refuse(failure);
    } else {
      measuring = false;
      tryOut(propose(old, requireNonNullElse(set, was.set), was.drop, was.binding));
    }
  }

  private void tryOut(Proposal proposal) {
    Roster members =
        requireNonNull(subscription.cursor()).needsSnapshot() ? proposal.next : proposal.set;
    trial =
        new Trial(
            proposal, members, new Mailbox<>(lane.post, subscription, context.nowMillis(), 0));
    lane.services.coordinator.open(members, subscription.console.account, trial.mailbox);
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
      onFailure(tried, failure);
      return;
    }
    Cut cut = tried.mailbox.take();
    if (cut == null) {
      return;
    }
    measuring = true;
    Runnable check = at.sizeCheck(tried.members, cut);
    if (rowsToEncode(cut) > context.options.pacing().sliceWork()) {
      Runnable measure =
          () -> {
            check.run();
            subscription.onLane(() -> accept(tried));
          };
      context.slowLane.execute(() -> running.step(measure));
    } else {
      running.step(check);
      if (!running.hasEnded()) {
        accept(tried);
      }
    }
  }

  /** A first evaluation has usually encoded them already. */
  private static long rowsToEncode(Cut cut) {
    long rows = 0;
    for (Version version : cut.versions()) {
      rows += version.encodings.rowsToEncode(null);
    }
    return rows;
  }

  private void accept(Trial tried) {
    Failure failure = tried.mailbox.failure();
    if (failure != null) {
      onFailure(tried, failure);
      return;
    }
    finish(setBytes - tried.proposal.growthBytes);
    subscription.carryOut(tried.proposal);
    // Only now, so that the new views never lack a user.
    lane.services.coordinator.close(tried.mailbox);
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

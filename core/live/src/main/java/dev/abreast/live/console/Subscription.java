package dev.abreast.live.console;

import dev.abreast.live.Console;
import dev.abreast.live.Context;
import dev.abreast.live.Lane;
import dev.abreast.live.LiveEngine;
import dev.abreast.live.Refusals;
import dev.abreast.live.budget.RequestMemory;
import dev.abreast.live.cut.Cut;
import dev.abreast.live.cut.Mailbox;
import dev.abreast.live.read.Call;
import dev.abreast.live.upkeep.Coordinator;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import it.unimi.dsi.fastutil.longs.LongAVLTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One group as its console sees it, from {@code subscribe} to its end. Its lane's thread owns it.
 *
 * <p>A group on the coordinator never changes its members. A modify opens a new one, with a new
 * mailbox, and the cursor bridges the two.
 */
public final class Subscription {
  private static final long LAGGING_MILLIS = 1000;

  /** With the lane's sweep, this keeps the pushes of an untouched group under 5 s apart. */
  private static final long HEARTBEAT_MILLIS = 4000;

  /** Modifies past this many unanswered ones end the group as overloaded. */
  private static final int MOST_MODIFIES = 1024;

  /** Of more pending syncs than this, the latest two are served as one. */
  private static final int MOST_SYNCS = 1024;

  public final long id;
  public final Console console;
  private final Lane lane;
  private final Context context;
  private final Coordinator coordinator;

  /** Null until the group has opened. */
  private @Nullable Cursor cursor;

  private @Nullable Mailbox mailbox;
  private @Nullable LongPush longPush;

  /** The opening or the modify that is on another thread. */
  private @Nullable Call call;

  /** Modifies, valid or not, which are answered in order. */
  private final ArrayDeque<Request> modifies = new ArrayDeque<>(0);

  private final LongSortedSet syncs = new LongAVLTreeSet();
  private long reservedBytes;
  private long pushedMillis;
  private long lagNoticeMillis;
  private boolean starting = true;
  private boolean behind;
  private boolean ended;

  /** From a modify until the next cut goes out: since when the console has been out of date. */
  private @Nullable Long owedSinceMillis;

  /** Whether it is on its console's list of groups that wait for the socket. */
  public boolean blocked;

  public Subscription(long id, Console console, Lane lane) {
    this.id = id;
    this.console = console;
    this.lane = lane;
    context = lane.engine.context;
    coordinator = lane.engine.coordinator;
    context.counters.groups.incrementAndGet();
    context.counters.groupsStarting.incrementAndGet();
    pushedMillis = context.nowMillis();
    lagNoticeMillis = pushedMillis - LAGGING_MILLIS;
  }

  /** Takes room for the members of a request, or ends the group. */
  private boolean reserve(Map<String, Member> members) {
    long bytes = RequestMemory.weigh(members.values());
    boolean fits = context.requests.reserve(bytes);
    if (fits) {
      reservedBytes += bytes;
    } else {
      fail(Refusals.outOfMemory());
    }
    return fits;
  }

  private void release(long bytes) {
    reservedBytes -= bytes;
    context.requests.release(bytes);
  }

  public void open(Request.Subscribe request) {
    if (!reserve(request.members())) {
      return;
    }
    Call opening = newCall(failure -> fail(Refusals.unlessCompacted(failure)));
    new Opening(context, lane.engine.reads, request, opening, c -> onLane(() -> opened(c))).start();
  }

  private void opened(Cursor start) {
    call = null;
    cursor = start;
    console.send(new Response.Subscribed(id));
    tellOfLag(lane.engine.lagMillis());
    openGroup(start);
    nextModify();
  }

  /**
   * Opens the new group before it closes the old one, so that no shared view loses its user. Its
   * lag counts from the {@code subscribe}, or goes on from the old group's.
   */
  private void openGroup(Cursor at) {
    Mailbox old = mailbox;
    long nowMillis = context.nowMillis();
    long behindMillis = old == null ? nowMillis - pushedMillis : old.behindMillis(nowMillis);
    owedSinceMillis = old == null ? null : nowMillis - ownLagMillis(old, nowMillis);
    mailbox = new Mailbox(lane, this, nowMillis - behindMillis);
    longPush = null;
    coordinator.open(at.roster(), mailbox);
    if (old != null) {
      coordinator.close(old);
    }
  }

  public void sync(long min) {
    if (cursor != null && min <= cursor.revision()) {
      return;
    }
    if (syncs.size() == MOST_SYNCS && !syncs.contains(min)) {
      long latest = syncs.lastLong();
      syncs.remove(latest);
      syncs.add(Math.max(latest, min));
    } else if (syncs.add(min) && syncs.firstLong() == min && mailbox != null) {
      coordinator.want(mailbox, min);
    }
  }

  /** Takes a {@link Request.Modify}, or a {@link Request.Invalid} that was meant as one. */
  public void modify(Request request) {
    if (modifies.size() == MOST_MODIFIES) {
      fail(Refusals.overloaded("this group has too many modifies in progress"));
    } else if (!(request instanceof Request.Modify modify) || reserve(modify.set())) {
      modifies.add(request);
      nextModify();
    }
  }

  private void nextModify() {
    while (call == null && cursor != null && !modifies.isEmpty()) {
      Cursor at = cursor;
      Request request = modifies.remove();
      if (request instanceof Request.Modify modify) {
        Roster old = at.roster();
        long setBytes = RequestMemory.weigh(modify.set().values());
        lane.engine.reads.plan(
            modify.set(),
            newCall(failure -> refuseModify(failure, setBytes)),
            set -> {
              Roster next = old.modified(set, modify.drop());
              String fingerprint = next.fingerprint(context.cluster.clusterId());
              long freedBytes = old.bytes() + setBytes - next.bytes();
              onLane(() -> acceptModify(at, next, fingerprint, freedBytes));
            });
      } else if (request instanceof Request.Invalid invalid) {
        console.send(invalid.answer());
      }
    }
  }

  private void acceptModify(Cursor at, Roster next, String fingerprint, long freedBytes) {
    release(freedBytes);
    call = null;
    at.modify(next, fingerprint);
    openGroup(at);
    nextModify();
  }

  private void refuseModify(Failure failure, long freedBytes) {
    release(freedBytes);
    call = null;
    console.send(Response.Refused.modify(id, Refusals.unlessCompacted(failure)));
    nextModify();
  }

  /** Reads from the objects that a push will use. The result means nothing. */
  public long readAhead() {
    return (cursor == null ? 0 : cursor.readAhead()) + (syncs.isEmpty() ? 0 : 1);
  }

  /** Sends what the mailbox holds, if the socket can take it. */
  public void deliver() {
    if (ended || mailbox == null || cursor == null) {
      return;
    }
    Failure failure = mailbox.failure();
    if (failure != null) {
      fail(failure);
    } else if (!console.isWritable()) {
      console.block(this);
    } else if (longPush == null) {
      takeCut(cursor, mailbox);
    } else if (longPush.encoded) {
      Cut cut = longPush.cut;
      longPush = null;
      deliver(cut, cursor, mailbox);
      deliver();
    }
  }

  private void takeCut(Cursor at, Mailbox from) {
    Cut cut = from.take();
    if (cut != null && at.rowsToEncode(cut) > context.options.pacing().sliceWork()) {
      encodeAside(new LongPush(cut, from.takenSinceMillis()), at.encoder(cut), from);
    } else if (cut != null) {
      lane.sampleFreshness(from);
      deliver(cut, at, from);
    }
  }

  private void encodeAside(LongPush push, Runnable encoder, Mailbox from) {
    longPush = push;
    context.slowLane.execute(() -> {
      try {
        encoder.run();
      } catch (AbreastException tooLarge) {
        from.fail(tooLarge.failure());
      }
      onLane(() -> {
        push.encoded = true;
        deliver();
      });
    });
  }

  private void deliver(Cut cut, Cursor at, Mailbox from) {
    // On a busy lane the sweep is late, and an old push must not arrive before its notice.
    tellOfLag(Math.max(lane.engine.lagMillis(), from.behindMillis(lane.nowMillis())));
    owedSinceMillis = null;
    if (starting) {
      starting = false;
      context.counters.groupsStarting.decrementAndGet();
    }
    if (cut.revision() <= at.revision()) {
      at.recognize(cut);
      if (at.isOwedPush()) {
        coordinator.want(from, at.revision() + 1);
        context.requestRevision(at.revision() + 1);
      }
    } else if (!push(cut, at)) {
      return;
    }
    while (!syncs.isEmpty() && syncs.firstLong() <= at.revision()) {
      syncs.remove(syncs.firstLong());
    }
    if (!syncs.isEmpty()) {
      coordinator.want(from, syncs.firstLong());
    }
  }

  private boolean push(Cut cut, Cursor at) {
    (at.needsSnapshot() ? context.counters.snapshots : context.counters.deltas).increment();
    int length;
    try {
      length = at.advance(cut, lane.writer, lane.bodies);
    } catch (AbreastException tooLarge) {
      fail(tooLarge.failure());
      return false;
    }
    context.counters.pushedBytes.add(length);
    pushedMillis = lane.nowMillis();
    console.send(lane.writer.bytes(), length);
    return !ended;
  }

  /**
   * Does what is due with time: a notice of lag, or a push that nothing else would cause.
   *
   * @param nodeLagMillis how far the whole node is behind the cluster
   */
  public void sweep(long nowMillis, long nodeLagMillis, long nodeRevision) {
    checkLag(nodeLagMillis);
    if (cursor == null || mailbox == null || cursor.revision() == Protocol.NONE) {
      return;
    }
    long ownLagMillis = mailbox.behindMillis(nowMillis);
    noteBehind(!starting && ownLagMillis > LAGGING_MILLIS);
    if (nodeRevision == cursor.revision() && cursor.isOwedPush()) {
      context.requestRevision(nodeRevision + 1);
    } else if (!blocked
        && nodeRevision > cursor.revision()
        && nowMillis - pushedMillis >= HEARTBEAT_MILLIS) {
      coordinator.want(mailbox, cursor.revision() + 1);
    }
  }

  /** Sends a notice if the node, the group's views or its next push are late, and one is due. */
  public void checkLag(long nodeLagMillis) {
    if (mailbox != null) {
      tellOfLag(Math.max(nodeLagMillis, ownLagMillis(mailbox, lane.nowMillis())));
    }
  }

  private long ownLagMillis(Mailbox from, long nowMillis) {
    long encodingMillis = longPush == null ? 0 : nowMillis - longPush.dueSinceMillis;
    long owedMillis = owedSinceMillis == null ? 0 : nowMillis - owedSinceMillis;
    return Math.max(
        Math.max(from.behindMillis(nowMillis), from.waitingMillis(nowMillis)),
        Math.max(encodingMillis, owedMillis));
  }

  private void tellOfLag(long lagMillis) {
    long sinceNotice = lane.nowMillis() - lagNoticeMillis;
    if (lagMillis > LAGGING_MILLIS
        && sinceNotice >= LAGGING_MILLIS - LiveEngine.TIMER_MILLIS
        && console.takeRoomForNotice()) {
      lagNoticeMillis = lane.nowMillis();
      context.counters.laggingNotices.increment();
      console.send(new Response.Lagging(id, lagMillis));
    }
  }

  private void noteBehind(boolean now) {
    if (now != behind) {
      behind = now;
      context.counters.groupsBehind.addAndGet(now ? 1 : -1);
    }
  }

  public void fail(Failure failure) {
    if (!ended) {
      end();
      console.send(Refusals.answer(context, id, failure));
    }
  }

  /** Ends the group with no message. */
  public void end() {
    if (ended) {
      return;
    }
    ended = true;
    console.forget(this);
    context.counters.groups.decrementAndGet();
    context.counters.groupsStarting.addAndGet(starting ? -1 : 0);
    noteBehind(false);
    release(reservedBytes);
    if (call != null) {
      var _ = call.end();
    }
    if (mailbox != null) {
      coordinator.close(mailbox);
    }
    cursor = null;
    mailbox = null;
    longPush = null;
  }

  private Call newCall(Consumer<Failure> refuse) {
    call = new Call(failure -> onLane(() -> refuse.accept(failure)), () -> {});
    return call;
  }

  private void onLane(Runnable step) {
    lane.execute(() -> {
      if (!ended) {
        step.run();
      }
    });
  }
}

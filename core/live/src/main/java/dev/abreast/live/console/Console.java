package dev.abreast.live.console;

import dev.abreast.live.budget.Account;
import dev.abreast.live.read.Reads;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The groups and reads of one connection. Only its lane's thread may call it.
 *
 * <p>Pushes and the results of reads wait until the outlet is writable. The short answers to
 * requests do not, so the caller should stop taking requests while it isn't.
 */
public final class Console {
  private static final byte[] ALIVE = ResponseJson.encode(new Response.Alive());

  /** This much of a node's lag is only the age of its last question to the leader. */
  private static final long HEALTHY_LAG_MILLIS = 300;

  /**
   * A slow outlet gets a reminder of lag only this often, which is about a kilobyte a second. More
   * could keep it slow, and so keep every group lagging.
   */
  private static final long SLOW_REMINDER_GAP_MILLIS = 30;

  private static final long LONG_PROMPT_MILLIS = 5000;

  /** What its groups and reads are charged to. Connections of one client may be given the same. */
  public volatile Account account = new Account();

  /**
   * The members of which its groups ask only whether they have a row. Their pushes have one
   * constant row or none, so no value in the real ones can end a group. Set it before subscribing.
   */
  public Set<String> rowlessMembers = Set.of();

  /**
   * Whether a member whose definition is missing or fails shows that error, and waits for another.
   * If not, its group ends. Set it before subscribing.
   */
  public boolean takesMemberErrors;

  private final Lane lane;
  private final Outlet outlet;
  private final Long2ObjectMap<Subscription> groups = new Long2ObjectLinkedOpenHashMap<>(1);

  /** Groups with a cut that waits for the socket. They take turns, so that none starves. */
  private final ArrayDeque<Subscription> blocked = new ArrayDeque<>(0);

  /** Groups whose encoded push was given up, and which have sent none since. Oldest first. */
  private final ArrayDeque<Subscription> passedOver = new ArrayDeque<>(0);

  private volatile Caller caller = Caller.ANONYMOUS;
  private @Nullable ReadGate reads;
  private @Nullable AllClear allClear;
  private @Nullable NoticeQuota noticeQuota;
  private long warnedMillis = Long.MIN_VALUE;
  private long pushedMillis = Long.MIN_VALUE;
  private long promptSinceMillis;
  private boolean unflushed;
  private boolean closed;

  Console(Lane lane, Outlet outlet) {
    this.lane = lane;
    this.outlet = outlet;
    promptSinceMillis = lane.services.context.nowMillis();
  }

  /**
   * Answers a request about groups or reads, or one that the decoder refused. Commits, tokens and
   * change feeds are the caller's.
   */
  public void handle(Request request) {
    if (!closed) {
      lane.run(() -> dispatch(request));
    }
  }

  /** Who asks now. Any thread may call it. */
  public Caller caller() {
    return caller;
  }

  /**
   * Takes a new token's rights and claims. No push is made, and no read starts, by the old ones
   * after this.
   */
  public void setCaller(Caller next) {
    caller = next;
    if (!closed && !groups.isEmpty()) {
      lane.run(() -> List.copyOf(groups.values()).forEach(Subscription::checkBinding));
    }
  }

  /** Tells that the outlet has room again. */
  public void onWritable() {
    if (noticeQuota != null) {
      noticeQuota.onDrain();
    }
    if (!closed && (!blocked.isEmpty() || reads != null)) {
      lane.execute(this::unblock);
    }
  }

  /**
   * Tells each group that lags so, now. While the lane's own sweep is late, call it every second,
   * or other messages would make old data look live.
   */
  public void checkLag() {
    if (!closed && !groups.isEmpty()) {
      // A copy, since a send that fails may close the console.
      lane.run(() -> List.copyOf(groups.values()).forEach(Subscription::checkLag));
    }
  }

  /**
   * Tells each group that lags so, however full the outlet is. Call it before a rare message on
   * which the client may take its groups for live.
   */
  public void renewNotices() {
    if (!closed && !groups.isEmpty()) {
      lane.run(this::renewEachNotice);
    }
  }

  private void renewEachNotice() {
    List.copyOf(groups.values()).forEach(Subscription::renewNotice);
  }

  /**
   * A client that doubts its groups ends one that doesn't exist. At the answer it trusts those of
   * whose lag it has not heard. Notices for the rest would only make it late, and bring a new
   * probe.
   */
  private void answerProbe(long id) {
    if (lane.nowMillis() >= warnedMillis + Notices.CLOSE_GAP_MILLIS) {
      warnedMillis = lane.nowMillis();
      List.copyOf(groups.values()).forEach(Subscription::warnIfUnaware);
    }
    send(new Response.Unsubscribed(id));
  }

  /**
   * Breaks a silence. While pushes wait for the outlet, most notices do too, and {@code alive}
   * would tell the client that its groups have caught up. So then one notice goes in its place.
   */
  public void keepAlive() {
    lane.run(() -> {
      List<Subscription> all = List.copyOf(groups.values());
      for (int i = 0; i < all.size() && hasRoomForNotices(Notices.LAGGING_MILLIS); i++) {
        all.get(i).renewNotice();
      }
      if (hasRoomForNotices(Notices.LAGGING_MILLIS)
          || all.stream().noneMatch(Subscription::repeatNotice)) {
        renewEachNotice();
        send(ALIVE, ALIVE.length);
      }
    });
  }

  /**
   * How late a group reaches this console. A commit comes to the node, to the group and through the
   * connection in turn, so their lags add up.
   */
  long lagMillis(long groupMillis) {
    long nodeMillis = lane.clusterLagMillis();
    // A stalled coordinator is also why its groups are behind.
    long sinceMillis = Math.max(groupMillis, lane.stalledMillis()) + outlet.delayMillis();
    return Math.max(nodeMillis, Math.max(0, nodeMillis - HEALTHY_LAG_MILLIS) + sinceMillis);
  }

  /** One of its groups has been told that it lags. */
  void onNotice() {
    // One that is always slow would be so on any node, and says nothing about this one.
    if (lane.nowMillis() - promptSinceMillis >= LONG_PROMPT_MILLIS
        && outlet.delayMillis() > Notices.LAGGING_MILLIS / 2) {
      lane.services.context.counters.slowedConnections.increment();
    }
    promptSinceMillis = lane.nowMillis();
    allClear = allClear == null ? new AllClear() : allClear;
    allClear.onNotice(lane.nowMillis());
  }

  /** Lets the client take groups that have caught up for live, though nothing is pushed to them. */
  void endLagIfDue() {
    if (allClear != null && isWritable() && allClear.takeTurn(lane.nowMillis())) {
      checkLag();
      keepAlive();
    }
  }

  /** Ends every group and read with no message, since the connection is gone. */
  public void close() {
    closed = true;
    List.copyOf(groups.values()).forEach(Subscription::end);
    if (reads != null) {
      reads.cancelAll();
    }
  }

  public boolean hasGroups() {
    return !groups.isEmpty();
  }

  /** Whether a group has this id, which the caller must then not give to a change feed. */
  public boolean hasGroup(long id) {
    return groups.containsKey(id);
  }

  private void dispatch(Request request) {
    long id = request.id();
    Subscription group = groups.get(id);
    Reads node = lane.services.reads;
    switch (request) {
      case Request.Modify _ when group != null -> group.modify(request);
      case Request.Invalid invalid when group != null && invalid.isModify() ->
          group.modify(request);
      case Request.Sync sync when group != null -> group.sync(sync.min());
      case Request.Modify _ -> send(Response.Refused.modify(id, noSuchGroup(id)));
      case Request.Sync _ -> send(new Response.Refused(id, noSuchGroup(id)));
      case Request.Invalid invalid -> sendLast(invalid.answer());
      case Request.Unsubscribe _ when group == null -> answerProbe(id);
      case Request.Unsubscribe _ -> sendLast(new Response.Unsubscribed(id));
      case Request.Subscribe _ when group != null ->
          group.fail(
              new Failure(
                  ErrorCode.BAD_REQUEST,
                  "id: %d was another group's, which has now ended; give each its own"
                      .formatted(id)));
      case Request.Subscribe subscribe -> subscribe(subscribe);
      case Request.Query query ->
          reads().start(id, (gate, to) -> node.query(query, this::caller, account, gate, to));
      case Request.Explain ask ->
          reads().start(id, (gate, to) -> node.explain(ask, caller, account, gate, to));
      case Request.Auth _, Request.Leave _, Request.Commit _, Request.Changes _ ->
          throw new IllegalArgumentException("not a console's request: " + request);
    }
  }

  private void subscribe(Request.Subscribe request) {
    Failure refusal = account.isForGuards ? null : lane.services.reasonToRefuseGroups(account);
    if (refusal != null) {
      send(lane.services.context.refusal(request.id(), refusal));
      return;
    }
    var group = new Subscription(request.id(), this, lane);
    groups.put(request.id(), group);
    lane.add(group);
    group.open(request);
  }

  private static Failure noSuchGroup(long id) {
    return new Failure(ErrorCode.BAD_REQUEST, "id: no group on this connection has the id " + id);
  }

  private ReadGate reads() {
    if (reads == null) {
      reads = new ReadGate(this, lane);
    }
    return reads;
  }

  private void unblock() {
    if (reads != null) {
      reads.admit();
    }
    while (!blocked.isEmpty() && isWritable()) {
      Subscription group = blocked.remove();
      group.blocked = false;
      group.deliver();
    }
  }

  /** Sends an answer that ends the group with its id, if there is one. */
  void sendLast(Response answer) {
    Subscription group = groups.get(answer.id());
    if (group != null) {
      group.end();
    }
    send(answer);
  }

  void block(Subscription group) {
    if (!group.blocked) {
      group.blocked = true;
      blocked.add(group);
    }
  }

  /** A group's push was encoded, but given up before the outlet had room for it. */
  void notePassedOver(Subscription group) {
    if (!passedOver.contains(group)) {
      passedOver.add(group);
    }
  }

  void noteServed(Subscription group) {
    passedOver.remove(group);
  }

  /**
   * Whether a group that now finds the outlet writable may send its push once that is encoded,
   * though others have filled the outlet by then. One at a time may, so little is ever queued.
   */
  boolean keepsTurnFor(Subscription group) {
    return group.equals(passedOver.peek());
  }

  void forget(Subscription group) {
    passedOver.remove(group);
    groups.remove(group.id);
    lane.remove(group);
    if (group.blocked) {
      blocked.remove(group);
    }
  }

  boolean takeRoomForNotice(Notices ofGroup, long gapMillis) {
    return hasRoomForNotices(gapMillis) || noticeQuota().take(ofGroup, groups.size());
  }

  /** Whether the outlet can carry notices for every group with this gap between them. */
  private boolean hasRoomForNotices(long gapMillis) {
    return isWritable()
        && (groups.size() * SLOW_REMINDER_GAP_MILLIS <= Math.max(gapMillis, Notices.LAGGING_MILLIS)
            || outlet.delayMillis() <= Notices.LAGGING_MILLIS);
  }

  private NoticeQuota noticeQuota() {
    noticeQuota = noticeQuota == null ? new NoticeQuota() : noticeQuota;
    return noticeQuota;
  }

  boolean isWritable() {
    return !closed && outlet.isWritable();
  }

  /** Whether a push has gone out lately, so that the groups that wait are getting their turns. */
  boolean isMoving() {
    return lane.nowMillis() < pushedMillis + Notices.LAGGING_MILLIS;
  }

  void sendPush(byte[] json, int length) {
    pushedMillis = lane.nowMillis();
    boolean hasLagged = allClear != null;
    if (hasLagged) {
      noticeQuota().onPush(length);
    }
    send(json, length);
  }

  void send(Response response) {
    byte[] json = ResponseJson.encode(response);
    send(json, json.length);
  }

  /** Sends a message, which the lane flushes when its task ends. */
  void send(byte[] json, int length) {
    if (!closed) {
      if (!unflushed) {
        unflushed = true;
        lane.flushLater(this);
      }
      outlet.send(json, 0, length);
    }
  }

  void flush() {
    unflushed = false;
    if (!closed) {
      outlet.flush();
    }
  }
}

package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.kit.check.GroupChecker;
import dev.abreast.kit.check.GroupChecker.State;
import dev.abreast.kit.check.Replay;
import dev.abreast.kit.check.Seen;
import dev.abreast.kit.check.Verdict;
import dev.abreast.live.budget.Account;
import dev.abreast.live.console.Console;
import dev.abreast.live.console.Lane;
import dev.abreast.live.console.Outlet;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** A client of one console, whose pushes and results go to the kit's checks. */
final class Screen implements Outlet {
  private final Console console;
  private final Executor laneThread;
  private final Map<Long, GroupChecker> groups = new HashMap<>();
  private final Map<Long, Request.Query> queries = new HashMap<>();
  private final List<Response> unflushed = new ArrayList<>();
  private final List<Response> unread = new ArrayList<>();
  private final Verdict verdict = new Verdict(_ -> {});
  private final Replay replay;
  private volatile boolean writable = true;
  volatile long delayMillis;

  /** So many messages fill the socket until it is flushed. */
  volatile int capacity = Integer.MAX_VALUE;

  Screen(Lane lane, Executor laneThread, History history) {
    replay = Replay.deferred(verdict, history.model);
    console = lane.open(this);
    this.laneThread = laneThread;
  }

  void send(Request request) {
    send(request, null);
  }

  synchronized void send(Request request, State held) {
    switch (request) {
      case Request.Subscribe subscribe when !groups.containsKey(subscribe.id()) -> {
        groups.put(subscribe.id(), new GroupChecker(replay, held));
        groups.get(subscribe.id()).onSubscribe(subscribe, 0);
      }
      case Request.Modify modify when groups.containsKey(modify.id()) ->
          groups.get(modify.id()).onModify(modify);
      case Request.Query query -> queries.put(query.id(), query);
      default -> {}
    }
    laneThread.execute(() -> console.handle(request));
  }

  void subscribe(long id, Map<String, Member> members) {
    send(new Request.Subscribe(id, members));
  }

  void subscribe(long id, Map<String, Member> members, long gapMillis) {
    long none = Protocol.NONE;
    send(
        new Request.Subscribe(
            id, members, none, none, none, null, Freshness.DEFAULT_WAIT_MILLIS, gapMillis));
  }

  void resume(long id, State held) {
    send(
        new Request.Subscribe(
            id, held.members(), Protocol.NONE, held.revision(), held.fingerprint(), 2000),
        held);
  }

  void chargeTo(Account account) {
    console.account = account;
  }

  void setWritable(boolean now) {
    writable = now;
    laneThread.execute(console::onWritable);
  }

  /** The socket has no more room, and has not drained first. */
  void fill() {
    writable = false;
  }

  /** What the connection's own timer does, whatever the lane has queued. */
  void onTimer() {
    laneThread.execute(console::checkLag);
  }

  void onSilence() {
    laneThread.execute(console::keepAlive);
  }

  void close() {
    laneThread.execute(console::close);
  }

  /** The messages that were flushed since the last call. */
  synchronized List<Response> read() {
    var all = List.copyOf(unread);
    unread.clear();
    return all;
  }

  /** The one message since the last read. */
  <T extends Response> T readOnly(Class<T> type) {
    List<Response> all = read();
    assertThat(all).singleElement().isInstanceOf(type);
    return type.cast(all.getFirst());
  }

  synchronized boolean isWatching(long id) {
    return groups.containsKey(id);
  }

  synchronized boolean hasModifyPending(long id) {
    return groups.get(id).openModify() != null;
  }

  /** What the group shows, or null before its first push. */
  synchronized State state(long id) {
    return groups.containsKey(id) ? groups.get(id).state() : null;
  }

  /** The same, but null too while a modify may still change its members. */
  synchronized State settledState(long id) {
    return isWatching(id) && !hasModifyPending(id) ? state(id) : null;
  }

  List<List<Object>> rows(long id, String member) {
    return ((Rows) state(id).results().get(member)).rows();
  }

  @Override
  public long delayMillis() {
    return delayMillis;
  }

  @Override
  public boolean isWritable() {
    return writable && unflushed.size() < capacity;
  }

  @Override
  public synchronized void send(byte[] bytes, int offset, int length) {
    unflushed.add(ResponseJson.decode(bytes, offset, length));
  }

  @Override
  public synchronized void flush() {
    unflushed.forEach(this::receive);
    unread.addAll(unflushed);
    unflushed.clear();
  }

  private void receive(Response response) {
    GroupChecker group = groups.get(response.id());
    switch (response) {
      case Response.Push push -> group.onPush(push, Seen.UNRECORDED);
      case Response.Result result -> {
        Request.Query query = queries.remove(result.id());
        var state =
            new State(
                result.revision(), result.timeMillis(), "", query.members(), result.members());
        replay.checkRead(query.freshness(), 0, state, Seen.UNRECORDED);
      }
      case Response.Refused refused when refused.isModify() -> {
        if (group != null) {
          boolean isFaulty = isFaulty(group.openModify());
          group.onModifyRefused();
          assertThat(isFaulty || refused.failure().code() == ErrorCode.OVERLOADED)
              .as("%s refuses a sound modify", refused)
              .isTrue();
        }
      }
      case Response.Refused _, Response.Unsubscribed _ -> groups.remove(response.id());
      default -> {}
    }
  }

  /** Tests mark a modify that must be refused by the member name {@code faulty}. */
  private static boolean isFaulty(Request.Modify modify) {
    return modify.set().containsKey("faulty") || modify.drop().contains("faulty");
  }

  /** Checks each push and result against a fresh evaluation, and each {@code first} too. */
  synchronized void verify() {
    assertThat(unflushed).isEmpty();
    replay.finish();
    assertThat(verdict.breaches().values()).isEmpty();
  }
}

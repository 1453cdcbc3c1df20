package dev.abreast.live;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;

/** A client of one console, which applies its pushes and keeps them for checking. */
final class Screen implements Outlet {
  /** A whole group as a client holds it. */
  record State(
      long revision,
      long timeMillis,
      String fingerprint,
      Map<String, Member> members,
      Map<String, MemberResult> results) {}

  private record Step(State before, long first, State after) {}

  private static final class Watched {
    /** The members after each count of modifies, as far as none was refused. */
    final List<Map<String, Member>> versions = new ArrayList<>();

    final ArrayDeque<Request.Modify> unanswered = new ArrayDeque<>();
    long min;
    State state;
  }

  private final Console console;
  private final Executor laneThread;
  private final Map<Long, Watched> groups = new HashMap<>();
  private final Map<Long, Request.Query> queries = new HashMap<>();
  private final List<Response> unflushed = new ArrayList<>();
  private final List<Response> unread = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private volatile boolean writable = true;
  volatile long delayMillis;

  Screen(Lane lane, Executor laneThread) {
    console = lane.open(this);
    this.laneThread = laneThread;
  }

  synchronized void send(Request request) {
    switch (request) {
      case Request.Subscribe subscribe -> {
        var group = new Watched();
        group.versions.add(subscribe.members());
        group.min = subscribe.min();
        groups.putIfAbsent(subscribe.id(), group);
      }
      case Request.Modify modify when groups.containsKey(modify.id()) ->
          groups.get(modify.id()).unanswered.add(modify);
      case Request.Query query -> queries.put(query.id(), query);
      default -> {}
    }
    laneThread.execute(() -> console.handle(request));
  }

  void subscribe(long id, Map<String, Member> members) {
    send(new Request.Subscribe(id, members));
  }

  synchronized void resume(long id, State held) {
    send(
        new Request.Subscribe(
            id, held.members(), Protocol.NONE, held.revision(), held.fingerprint(), 2000));
    if (isWatching(id)) {
      groups.get(id).state = held;
    }
  }

  void setWritable(boolean now) {
    writable = now;
    laneThread.execute(console::onWritable);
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
    return !groups.get(id).unanswered.isEmpty();
  }

  /** What the group shows, or null before its first push. */
  synchronized State state(long id) {
    return groups.containsKey(id) ? groups.get(id).state : null;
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
    return writable;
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
    Watched group = groups.get(response.id());
    switch (response) {
      case Response.Push push -> apply(group, push);
      case Response.Result result -> {
        var members = queries.remove(result.id()).members();
        var state =
            new State(result.revision(), result.timeMillis(), "", members, result.members());
        steps.add(new Step(null, Protocol.NONE, state));
      }
      case Response.Refused refused when refused.isModify() -> {
        if (group != null) {
          boolean isFaulty = isFaulty(group.unanswered.remove());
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

  private void apply(Watched group, Response.Push push) {
    State before = group.state;
    var results = new HashMap<String, MemberResult>();
    boolean modified = push.version() != Protocol.NONE;
    assertThat(modified && push.version() < group.versions.size()).as("version repeats").isFalse();
    List<String> mustBeWhole = takeModifies(group, push.version());
    Map<String, Member> members = group.versions.getLast();
    String fingerprint;
    boolean hasFirst = before != null;
    switch (push) {
      case Response.Snapshot snapshot -> {
        results.putAll(snapshot.members());
        fingerprint = snapshot.fingerprint();
      }
      case Response.Delta delta -> {
        assertThat(delta.base()).isEqualTo(before.revision());
        assertThat(delta.fingerprint() != null).isEqualTo(modified);
        results.putAll(before.results());
        results.keySet().retainAll(members.keySet());
        mustBeWhole.forEach(results::remove);
        delta.members().forEach((name, to) -> results.put(name, to.applyTo(results.get(name))));
        fingerprint = modified ? delta.fingerprint() : before.fingerprint();
        hasFirst = modified || !delta.members().isEmpty();
      }
    }
    assertThat(push.revision()).isGreaterThanOrEqualTo(group.min);
    if (hasFirst) {
      assertThat(push.first()).isBetween(before.revision() + 1, push.revision());
    }
    if (before != null) {
      assertThat(push.revision()).isGreaterThan(before.revision());
    }
    group.state = new State(push.revision(), push.timeMillis(), fingerprint, members, results);
    steps.add(new Step(before, push.first(), group.state));
  }

  private static List<String> takeModifies(Watched group, long version) {
    var set = new ArrayList<String>();
    while (group.versions.size() <= version) {
      Request.Modify modify = group.unanswered.remove();
      var members = new LinkedHashMap<>(group.versions.getLast());
      modify.drop().forEach(members::remove);
      members.putAll(modify.set());
      set.addAll(modify.set().keySet());
      group.versions.add(members);
    }
    return set;
  }

  /** Checks each push and result against a fresh evaluation, and each {@code first} too. */
  synchronized void verify(History history) {
    assertThat(unflushed).isEmpty();
    for (Step step : steps) {
      history.check(step.after);
      if (step.before != null && step.first > step.before.revision() + 1) {
        history.checkUnchangedAt(step.first - 1, step.before);
      }
    }
  }
}

package dev.abreast.client;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state behind a {@link Group}.
 *
 * <p>{@link #members}, {@link #fingerprint} and the mark always describe {@link #state}, so a
 * resume names exactly what the client holds. A modify joins them only with the push in which it
 * takes effect.
 */
final class Watch extends Subscription {
  /** A lagging group is told so each second, and never that it has caught up. */
  private static final long LAG_OVER_MILLIS = 1500;

  private record Sync(long min, CompletableFuture<GroupState> done, Environment.Timer timeout) {}

  private final long everyMillis;
  private final Consumer<GroupState> listener;
  private final Modifies modifies = new Modifies();
  private final List<Sync> syncs = new ArrayList<>();
  private Map<String, Member> members;
  private @Nullable String fingerprint;
  private long revisionMark = Protocol.NONE;
  private volatile @Nullable GroupState state;
  private @Nullable Failure failure;

  /** The modifies that have taken effect in the current attempt. */
  private long version;

  /** Whether the current attempt has brought the state up to date, lag aside. */
  private boolean caughtUp;

  /** At least what the members take as JSON, with the modify that is on its way. */
  private long mostBytes = Integer.MAX_VALUE;

  private Response.@Nullable Lagging lag;
  private long lagHeardAtMillis;

  Watch(
      Session session,
      Map<String, Member> members,
      long everyMillis,
      Consumer<GroupState> listener) {
    super(session, true);
    this.members = members;
    this.everyMillis = everyMillis;
    this.listener = listener;
  }

  /** Any thread may ask. */
  @Nullable GroupState state() {
    return state;
  }

  @Override
  Request request(long id) {
    GroupState held = state;
    long after = held == null ? Protocol.NONE : held.revision();
    return subscribe(id, after, revisionMark, fingerprint);
  }

  /** A request for the same members that resumes nothing. */
  Request requestAnew(long id) {
    return subscribe(id, Protocol.NONE, Protocol.NONE, null);
  }

  private Request subscribe(long id, long after, long mark, @Nullable String heldFingerprint) {
    return new Request.Subscribe(
        id,
        members,
        Protocol.NONE,
        after,
        mark,
        heldFingerprint,
        Freshness.DEFAULT_WAIT_MILLIS,
        everyMillis);
  }

  @Override
  void receive(Response response) {
    if (response instanceof Response.Push push) {
      onPush(push);
    } else if (response instanceof Response.Subscribed subscribed) {
      onSubscribed(Math.max(subscribed.revision(), session.newestRevision()));
    } else if (response instanceof Response.Lagging lagging) {
      lag = lagging;
      lagHeardAtMillis = session.environment.monotonicMillis();
      session.trackLag(this);
      mark(staleReason());
    } else if (response instanceof Response.Refused refused && !modifies.isEmpty()) {
      markAnswered();
      if (refused.failure().code() == ErrorCode.OVERLOADED) {
        session.link.report(refused.failure());
      }
      modifies.onRefused(new AbreastException(refused.failure()));
      sendModify();
    }
  }

  private void onSubscribed(long newestRevision) {
    markServed();
    // With nothing newer, no push follows. With something newer, only the push makes it live.
    GroupState held = state;
    caughtUp = held != null && fingerprint != null && held.revision() >= newestRevision;
    if (caughtUp) {
      markAnswered();
    }
    sendModify();
    syncs.forEach(sync -> session.send(new Request.Sync(id, sync.min())));
    review();
  }

  private void onPush(Response.Push push) {
    // If the push proves faulty, the next attempt must start from a snapshot.
    String heldFingerprint = fingerprint;
    fingerprint = null;
    Modifies.Change modify = takingEffect(push);
    Map<String, Member> next = modify == null ? members : modified(modify);
    Set<String> replaced = modify == null ? Set.of() : modify.set().keySet();
    var results = Pushes.apply(state, push, next.keySet(), replaced);
    members = next;
    revisionMark = push.mark();
    boolean hasChanges = true;
    if (push instanceof Response.Snapshot snapshot) {
      fingerprint = snapshot.fingerprint();
    } else if (push instanceof Response.Delta delta) {
      fingerprint = modify == null ? heldFingerprint : delta.fingerprint();
      hasChanges = !delta.members().isEmpty();
    }
    boolean isNews = caughtUp && modify == null && hasChanges;
    boolean turnsLate = session.delay.onPush(push, isNews, lag != null, everyMillis);
    if (modify != null || modifies.isEmpty()) {
      markAnswered();
    }
    caughtUp = true;
    var now = new GroupState(push.revision(), push.timeMillis(), results, staleReason(), members);
    publish(now);
    if (turnsLate) {
      session.reviewGroups();
    }
    if (modify != null) {
      version++;
      modifies.onTookEffect(now);
      sendModify();
    }
    if (!syncs.isEmpty()) {
      syncs.removeIf(sync -> reaches(sync, now));
    }
  }

  private Modifies.@Nullable Change takingEffect(Response.Push push) {
    if (push.version() <= version) {
      return null;
    }
    if (push.version() != version + 1 || modifies.underWay() == null) {
      throw new ProtocolViolation("no modify was sent for version " + push.version());
    }
    return modifies.underWay();
  }

  private Map<String, Member> modified(Modifies.Change modify) {
    var next = new LinkedHashMap<>(members);
    modify.drop().forEach(next::remove);
    next.putAll(modify.set());
    return Collections.unmodifiableMap(next);
  }

  private static boolean reaches(Sync sync, GroupState state) {
    if (state.revision() < sync.min()) {
      return false;
    }
    sync.timeout().cancel();
    sync.done().complete(state);
    return true;
  }

  void modify(Map<String, Member> set, List<String> drop, CompletableFuture<GroupState> done) {
    if (failure != null) {
      done.completeExceptionally(new AbreastException(failure));
      return;
    }
    modifies.add(set, drop, done);
    sendModify();
  }

  /**
   * A resume sends all the members in one request. Says whether a modify keeps that possible, and
   * refuses it if not.
   */
  private boolean admit(Modifies.Change modify) {
    long added = RequestJson.encode(requestFor(modify)).length;
    if (mostBytes + added > Client.MOST_GIVEN_BYTES) {
      mostBytes = bytesOf(members);
    }
    mostBytes += added;
    long bytes =
        mostBytes > Client.MOST_GIVEN_BYTES
            ? Math.max(added, bytesOf(modified(modify)))
            : mostBytes;
    if (bytes <= Client.MOST_GIVEN_BYTES) {
      return true;
    }
    String message =
        "the group's members would have %d bytes, past the limit of %d"
            .formatted(bytes, Client.MOST_GIVEN_BYTES);
    modifies.onRefused(new AbreastException(ErrorCode.TOO_LARGE, message));
    return false;
  }

  private static long bytesOf(Map<String, Member> set) {
    return RequestJson.encode(new Request.Modify(0, set, List.of())).length;
  }

  private Request requestFor(Modifies.Change change) {
    return new Request.Modify(id, change.set(), change.drop(), change.skipped());
  }

  private void sendModify() {
    Modifies.Change next = isServed() ? modifies.begin() : null;
    while (next != null && !admit(next)) {
      next = modifies.begin();
    }
    if (next != null) {
      markWorking();
      session.send(requestFor(next));
    }
  }

  void sync(long min, CompletableFuture<GroupState> done) {
    GroupState held = state;
    if (held != null && held.revision() >= min) {
      done.complete(held);
    } else if (failure != null) {
      done.completeExceptionally(new AbreastException(failure));
    } else {
      var timeout = session.environment.schedule(session.timeoutMillis, () -> giveUp(min, done));
      syncs.add(new Sync(min, done, timeout));
      if (isServed()) {
        session.send(new Request.Sync(id, min));
      }
    }
  }

  private void giveUp(long min, CompletableFuture<GroupState> done) {
    String message = "no push at revision " + min + " or later in " + session.timeoutMillis + " ms";
    done.completeExceptionally(
        isServed()
            ? new AbreastException(ErrorCode.BEHIND, message)
            : new AbreastException(
                ErrorCode.UNAVAILABLE, message + ": " + session.link.lastProblem()));
    syncs.removeIf(sync -> sync.done().isDone());
  }

  /** Called on a message, not by a timer: silence must not look like the end of a lag. */
  boolean endLagIfOver(long cameAtMillis) {
    if (lag != null && cameAtMillis - lagHeardAtMillis >= LAG_OVER_MILLIS) {
      lag = null;
      review();
    }
    return lag == null;
  }

  /** Looks again at whether it is live. */
  void review() {
    if (caughtUp) {
      mark(staleReason());
    }
  }

  private @Nullable String staleReason() {
    return lag == null
        ? session.delay.reason()
        : "the group is " + lag.millis() + " ms behind the cluster" + causeOf(lag);
  }

  private static String causeOf(Response.Lagging lag) {
    String why = lag.isPaced() ? "is paced for the cost of" : "waits for";
    return lag.member() == null ? "" : ", and %s \"%s\"".formatted(why, lag.member());
  }

  @Override
  void onInterrupted(String reason) {
    version = 0;
    modifies.onInterrupted();
    caughtUp = false;
    lag = null;
    mark(reason);
  }

  /** A group that was stale already must show that it no longer merely lags. */
  @Override
  void onRefused(Failure refusal) {
    super.onRefused(refusal);
    GroupState held = state;
    if (held != null
        && refusal.code() == ErrorCode.OVERLOADED
        && !refusal.message().equals(held.staleReason())) {
      publish(held.withStaleReason(refusal.message()));
    }
  }

  @Override
  void onFailed(Failure reason) {
    failure = reason;
    super.onFailed(reason);
    var error = new AbreastException(reason);
    modifies.failAll(error);
    for (Sync sync : syncs) {
      sync.timeout().cancel();
      sync.done().completeExceptionally(error);
    }
    syncs.clear();
  }

  /** Publishes the same revision again, if it has turned live or stale. */
  private void mark(@Nullable String staleReason) {
    GroupState held = state;
    if (held != null && held.isLive() != (staleReason == null)) {
      publish(held.withStaleReason(staleReason));
    }
  }

  private void publish(GroupState next) {
    state = next;
    if (!isClosing()) {
      Session.tell(listener, next);
    }
  }
}

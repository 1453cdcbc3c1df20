package dev.abreast.bench.consoles;

import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.measure.Sample;
import dev.abreast.bench.net.Link;
import dev.abreast.bench.net.LinkOwner;
import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.bench.workload.Workload.Tag;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One connection that watches one group, and resumes it elsewhere. Its {@link ConsoleThread} owns
 * it.
 */
final class Console implements Link.Owner {
  private static final long GROUP_ID = 1;

  private final int number;
  private final Group group;
  private final LinkOwner linkOwner;
  private final Auditor auditor;
  private final Consumer<Sample> samples;
  private final boolean isTimed;
  private int place;
  private Link link;
  private Panels panels;
  private GroupState state;

  /** The change of a panel that has had neither its push nor its refusal. */
  private Panels.@Nullable Change change;

  private long changeNanos;
  private long changesSinceSubscribing;
  private boolean auditsChange;

  /** When the last user left, or 0 while the first is still there. */
  private long replacedNanos;

  private long leastFirstRevision;
  private long finalRevision = Protocol.NONE;
  private long subscribedNanos;
  private boolean started;
  private boolean lost;
  private boolean subscribed;

  /** Its group has ended, so a sync or a modify that was on its way finds none. */
  private boolean awaitsRetry;

  private boolean throttled;
  private boolean auditNext;
  private boolean hasMoved;

  Console(
      int number,
      int place,
      Group group,
      Panels panels,
      LinkOwner linkOwner,
      Auditor auditor,
      boolean isTimed,
      Consumer<Sample> samples) {
    this.isTimed = isTimed;
    this.number = number;
    this.group = group;
    this.place = place;
    this.panels = panels;
    this.linkOwner = linkOwner;
    this.auditor = auditor;
    this.samples = samples;
    state = new GroupState(group.members().keySet());
    link = new Link(linkOwner, place, group.tag() == Tag.SLOW, this);
  }

  /**
   * Connects, unless it has already.
   *
   * @param acknowledged a revision that the first snapshot must not be older than
   */
  void start(long acknowledged) {
    if (!started && !lost) {
      started = true;
      leastFirstRevision = acknowledged;
      link.open();
    }
  }

  boolean isJoining() {
    return !lost && state.isEmpty();
  }

  private boolean isSettled() {
    return !lost && subscribed && !hasMoved && !state.isEmpty() && change == null;
  }

  /**
   * Asks for other parameters in one panel, and says whether it could.
   *
   * @param audits whether the push that brings them is compared with a read
   */
  boolean changePanel(Choices choices, boolean audits) {
    Panels.Change drawn = isSettled() ? panels.draw(choices) : null;
    if (drawn != null) {
      change = drawn;
      changeNanos = Clock.nanos();
      auditsChange = audits;
      askForChange();
    }
    return drawn != null;
  }

  /** Leaves, and comes to the next node as a new user of the same group. Says whether it could. */
  boolean replace() {
    if (!isSettled()) {
      return false;
    }
    link.close();
    subscribed = false;
    panels = panels.anew(number);
    state = new GroupState(group.members().keySet());
    link = new Link(linkOwner, ++place, false, this);
    replacedNanos = Clock.nanos();
    link.open();
    return true;
  }

  /** Loses its connection, and resumes its group on another. */
  void reconnect() {
    if (!lost && link.isUp()) {
      link.leave("all consoles reconnect");
    }
  }

  /** Has the next push compared with reads. */
  void auditNextPush() {
    auditNext = true;
  }

  /** Compares what it holds now with a read. */
  void auditNow() {
    if (!lost && !state.isEmpty()) {
      auditor.checkPush(number, panels, state.revision(), state.copy());
    }
  }

  /** Reads at full speed from now on, and asks to be brought to the last revision. */
  void finishAt(long revision) {
    finalRevision = revision;
    start(revision);
    if (throttled) {
      link.readSlowly(false);
    }
    askForFinalRevision();
  }

  boolean isBehind() {
    return !lost && (state.revision() < finalRevision || change != null);
  }

  void giveUp(String reason) {
    lose(reason + (link.isUp() && !hasMoved ? "" : ": " + link.lastProblem()));
  }

  void close() {
    link.close();
  }

  @Override
  public void onUp() {
    if (subscribedNanos == 0) {
      subscribedNanos = Clock.nanos();
    }
    changesSinceSubscribing = 0;
    awaitsRetry = false;
    requestsToOpen(GROUP_ID, state.revision(), state.fingerprint()).forEach(link::write);
    link.flush();
  }

  @Override
  public List<byte[]> groupAnew(long id) {
    return subscribed ? requestsToOpen(id, Protocol.NONE, null) : List.of();
  }

  private List<byte[]> requestsToOpen(long id, long after, @Nullable String fingerprint) {
    byte[] subscribe =
        RequestJson.encode(
            new Request.Subscribe(
                id,
                panels.sent(),
                Protocol.NONE,
                after,
                fingerprint,
                Freshness.DEFAULT_WAIT_MILLIS));
    String token = panels.token();
    return token == null
        ? List.of(subscribe)
        : List.of(RequestJson.encode(new Request.Auth(Protocol.NO_ID, token)), subscribe);
  }

  @Override
  public void onDown(long nanos) {
    subscribed = false;
    throttled = false;
    hasMoved = true;
    samples.accept(
        state.isEmpty()
            ? new Sample.TurnedAway(number, link.lastProblem())
            : new Sample.Dropped(number, nanos, link.lastProblem()));
  }

  @Override
  public void onViolation(String problem) {
    samples.accept(new Sample.Violation("console " + number + ": " + problem));
    lose("it ended on a violation");
  }

  @Override
  public void onResponse(Response response, int bytes, long readNanos) {
    if (response instanceof Response.Push push) {
      onPush(push, bytes, readNanos);
    } else if (response instanceof Response.Subscribed) {
      subscribed = true;
      askForChange();
      askForFinalRevision();
    } else if (response instanceof Response.Refused refused) {
      Failure failure = refused.failure();
      String reason = failure.code().wireName() + ": " + failure.message();
      if (awaitsRetry && failure.code() == ErrorCode.BAD_REQUEST) {
        return;
      }
      if (refused.isModify()) {
        change = null;
        samples.accept(new Sample.ChangeRefused(number, reason));
      } else if (failure.code().isTransient()) {
        awaitsRetry = link.retryHere(refused, this::onUp);
        if (!awaitsRetry) {
          link.leave(reason);
        } else if (subscribed || state.isEmpty()) {
          onDown(readNanos);
        }
      } else {
        lose(reason);
      }
    }
  }

  private void onPush(Response.Push push, int bytes, long readNanos) {
    boolean isFirst = state.isEmpty();
    if (isFirst && push.revision() < leastFirstRevision) {
      throw new ProtocolViolation(
          "its first snapshot is at revision %d, though %d was acknowledged before it subscribed"
              .formatted(push.revision(), leastFirstRevision));
    }
    long previous = state.revision();
    Map<String, HeldMember> before = auditNext && !isFirst ? state.copy() : null;
    state.apply(push);
    if (push.version() != Protocol.NONE) {
      onChanged(push, readNanos);
      return;
    }
    if (isFirst) {
      samples.accept(
          replacedNanos == 0
              ? new Sample.Joined(number, readNanos, readNanos - subscribedNanos)
              : new Sample.Replaced(number, readNanos, readNanos - replacedNanos));
    } else if (isTimed || hasMoved) {
      // The push that ends an outage is always reported.
      samples.accept(
          new Sample.Pushed(
              number,
              readNanos,
              push.first(),
              push.revision(),
              bytes,
              push instanceof Response.Snapshot));
    }
    hasMoved = false;
    if (auditNext) {
      auditNext = false;
      auditNow();
    }
    if (before != null && push.first() > previous + 1) {
      auditor.checkFirst(number, panels, push.first(), before);
    }
    if (group.tag() == Tag.SLOW && !throttled && finalRevision == Protocol.NONE) {
      throttled = true;
      link.readSlowly(true);
    }
  }

  /** The {@code first} of such a push says nothing of the commits, so only the change is timed. */
  private void onChanged(Response.Push push, long readNanos) {
    Panels.Change done = change;
    if (done == null || push.version() != ++changesSinceSubscribing) {
      throw new ProtocolViolation(
          "the push at %d has version %d, which no change of a panel accounts for"
              .formatted(push.revision(), push.version()));
    }
    if (push instanceof Response.Delta delta
        && !(delta.members().get(done.name()) instanceof MemberUpdate.Whole)) {
      throw new ProtocolViolation(
          "the push at %d lacks the whole of the changed member \"%s\""
              .formatted(push.revision(), done.name()));
    }
    change = null;
    hasMoved = false;
    panels.apply(done);
    samples.accept(new Sample.Changed(number, readNanos, readNanos - changeNanos));
    if (auditsChange) {
      auditNow();
    }
  }

  private void askForChange() {
    if (change != null) {
      link.send(
          RequestJson.encode(
              new Request.Modify(GROUP_ID, Map.of(change.name(), change.sent()), List.of())));
    }
  }

  private void askForFinalRevision() {
    if (subscribed && state.revision() < finalRevision) {
      link.send(RequestJson.encode(new Request.Sync(GROUP_ID, finalRevision)));
    }
  }

  private void lose(String reason) {
    lost = true;
    link.close();
    samples.accept(new Sample.Lost(number, Clock.nanos(), reason));
  }
}

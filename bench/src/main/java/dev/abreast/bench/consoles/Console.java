package dev.abreast.bench.consoles;

import dev.abreast.bench.measure.Clock;
import dev.abreast.bench.measure.Sample;
import dev.abreast.bench.net.Link;
import dev.abreast.bench.net.LinkOwner;
import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.bench.workload.Workload.Tag;
import dev.abreast.model.Failure;
import dev.abreast.model.Freshness;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import java.util.Map;
import java.util.function.Consumer;

/**
 * One connection that watches one group, and resumes it elsewhere. Its {@link ConsoleThread} owns
 * it.
 */
final class Console implements Link.Owner {
  private static final long GROUP_ID = 1;

  private final int number;
  private final Group group;
  private final Naming.Login login;
  private final Link link;
  private final Auditor auditor;
  private final Consumer<Sample> samples;
  private final GroupState state;
  private final boolean isTimed;
  private long leastFirstRevision;
  private long finalRevision = Protocol.NONE;
  private long subscribedNanos;
  private boolean started;
  private boolean lost;
  private boolean subscribed;
  private boolean throttled;
  private boolean auditNext;
  private boolean hasMoved;

  Console(
      int number,
      int place,
      Group group,
      Naming.Login login,
      LinkOwner linkOwner,
      Auditor auditor,
      boolean isTimed,
      Consumer<Sample> samples) {
    this.isTimed = isTimed;
    this.number = number;
    this.group = group;
    this.login = login;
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

  /** Has the next push compared with reads. */
  void auditNextPush() {
    auditNext = true;
  }

  /** Compares what it holds now with a read. */
  void auditNow() {
    if (!lost && !state.isEmpty()) {
      auditor.checkPush(number, group.members(), state.revision(), state.copy());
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
    return !lost && state.revision() < finalRevision;
  }

  void giveUp(String reason) {
    lose(reason + (link.isUp() ? "" : ": " + link.lastProblem()));
  }

  void close() {
    link.close();
  }

  @Override
  public void onUp() {
    if (subscribedNanos == 0) {
      subscribedNanos = Clock.nanos();
    }
    if (login.token() != null) {
      link.write(RequestJson.encode(new Request.Auth(Protocol.NO_ID, login.token())));
    }
    link.send(
        RequestJson.encode(
            new Request.Subscribe(
                GROUP_ID,
                login.members(),
                Protocol.NONE,
                state.revision(),
                state.fingerprint(),
                Freshness.DEFAULT_WAIT_MILLIS)));
  }

  @Override
  public void onDown(long nanos) {
    subscribed = false;
    throttled = false;
    hasMoved = true;
    if (!state.isEmpty()) {
      samples.accept(new Sample.Dropped(number, nanos, link.lastProblem()));
    }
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
      askForFinalRevision();
    } else if (response instanceof Response.Refused refused) {
      Failure failure = refused.failure();
      String reason = failure.code().wireName() + ": " + failure.message();
      if (failure.code().isTransient()) {
        link.leave(reason);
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
    // The push that ends an outage is always reported.
    if (isTimed || isFirst || hasMoved) {
      samples.accept(
          isFirst
              ? new Sample.Joined(number, readNanos, readNanos - subscribedNanos)
              : new Sample.Pushed(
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
      auditor.checkFirst(number, group.members(), push.first(), before);
    }
    if (group.tag() == Tag.SLOW && !throttled && finalRevision == Protocol.NONE) {
      throttled = true;
      link.readSlowly(true);
    }
  }

  private void askForFinalRevision() {
    if (subscribed && isBehind()) {
      link.send(RequestJson.encode(new Request.Sync(GROUP_ID, finalRevision)));
    }
  }

  private void lose(String reason) {
    lost = true;
    link.close();
    samples.accept(new Sample.Lost(number, Clock.nanos(), reason));
  }
}

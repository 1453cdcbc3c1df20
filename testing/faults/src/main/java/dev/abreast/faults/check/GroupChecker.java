package dev.abreast.faults.check;

import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;

/** Follows one console's group across its connections, as the wire shows it. */
final class GroupChecker {
  /** The promise is a second. The rest allows for the way to the recorder on a busy machine. */
  private static final long CHANGE_DUE_MILLIS = 3000;

  /** The promise is five seconds, with the same allowance. */
  private static final long HEARTBEAT_DUE_MILLIS = 8000;

  private final Verdict verdict;
  private final Replay replay;
  private final LongUnaryOperator acknowledgedByMillis;
  private final ArrayDeque<Request.Modify> modifies = new ArrayDeque<>();
  private long id = Protocol.NO_ID;
  private Map<String, Member> members = Map.of();
  private Map<String, MemberResult> results = Map.of();
  private long revision = Protocol.NONE;
  private long version;

  /** The least revision that the next push may have, to be fresh. */
  private long floor;

  /** When the node accepted the group or last said that it lags; far ahead while there is none. */
  private long excusedAtMillis = Long.MAX_VALUE;

  GroupChecker(Verdict verdict, Replay replay, LongUnaryOperator acknowledgedByMillis) {
    this.verdict = verdict;
    this.replay = replay;
    this.acknowledgedByMillis = acknowledgedByMillis;
  }

  void onSubscribe(Request.Subscribe request, Seen seen) {
    id = request.id();
    members = request.members();
    version = 0;
    modifies.clear();
    excusedAtMillis = Long.MAX_VALUE;
    if (request.after() == Protocol.NONE) {
      floor = seen.acknowledgedRevision();
    } else {
      replay.allowEmptyCommit();
    }
  }

  void onModify(Request.Modify request) {
    modifies.add(request);
    replay.allowEmptyCommit();
  }

  void onOpened() {
    excusedAtMillis = Long.MAX_VALUE;
  }

  void onResponse(Response response, Seen seen) {
    if (response.id() != id) {
      return;
    }
    switch (response) {
      case Response.Subscribed _, Response.Lagging _ -> excusedAtMillis = seen.millis();
      case Response.Refused refused when refused.isModify() -> modifies.poll();
      case Response.Refused _ -> excusedAtMillis = Long.MAX_VALUE;
      case Response.Push push -> onPush(push, seen);
      default -> {}
    }
  }

  private void onPush(Response.Push push, Seen seen) {
    long before = revision;
    boolean inOrder =
        push.revision() > before && !(push instanceof Response.Delta it && it.base() != before);
    if (!verdict.check(Promise.PUSHES_IN_ORDER, inOrder, seen, () -> "it follows " + before)) {
      return;
    }
    if (before == Protocol.NONE) {
      boolean fresh = push.revision() >= floor;
      verdict.check(Promise.READS_FRESH, fresh, seen, () -> floor + " was acknowledged before");
    } else if (!(push instanceof Response.Delta delta && delta.members().isEmpty())) {
      checkFirst(push, seen);
    }
    try {
      apply(push);
    } catch (ProtocolViolation e) {
      verdict.check(Promise.PUSHES_EXACT, false, seen, e::toString);
      return;
    }
    revision = push.revision();
    replay.compare(members, results, revision, _ -> Promise.PUSHES_EXACT, seen);
    replay.checkTime(revision, push.timeMillis(), seen);
  }

  private void checkFirst(Response.Push push, Seen seen) {
    long before = revision;
    boolean inSpan = push.first() > before && push.first() <= push.revision();
    if (verdict.check(Promise.FIRST_IS_TRUE, inSpan, seen, () -> "it follows " + before)
        && push.first() - 1 > before) {
      replay.compare(members, results, push.first() - 1, _ -> Promise.FIRST_IS_TRUE, seen);
    }
  }

  private void apply(Response.Push push) {
    var next = new HashMap<>(results);
    Map<String, Member> nextMembers = members;
    for (; version < push.version(); version++) {
      Request.Modify modify = modifies.poll();
      if (modify == null) {
        throw new ProtocolViolation("no modify was sent for version " + push.version());
      }
      nextMembers = new HashMap<>(nextMembers);
      nextMembers.keySet().removeAll(modify.drop());
      nextMembers.putAll(modify.set());
      next.keySet().removeAll(modify.drop());
      next.keySet().removeAll(modify.set().keySet());
    }
    switch (push) {
      case Response.Snapshot snapshot -> {
        next.clear();
        next.putAll(snapshot.members());
      }
      case Response.Delta delta ->
          delta.members().forEach((name, it) -> next.put(name, it.applyTo(next.get(name))));
    }
    if (!next.keySet().equals(nextMembers.keySet())) {
      throw new ProtocolViolation("the members must be " + nextMembers.keySet());
    }
    members = nextMembers;
    results = next;
  }

  /** A message has come, which makes the group look live. Checks that it has the right to. */
  void checkLive(Seen seen, long arrivedMillis) {
    long dueMillis = arrivedMillis - CHANGE_DUE_MILLIS;
    if (revision == Protocol.NONE || dueMillis < excusedAtMillis) {
      return;
    }
    long held = revision;
    long heartbeatDue = acknowledgedByMillis.applyAsLong(arrivedMillis - HEARTBEAT_DUE_MILLIS);
    verdict.check(
        Promise.OLD_DATA_NEVER_LOOKS_LIVE,
        held >= heartbeatDue,
        seen,
        () -> "the group is at " + held + ", 8 s after " + heartbeatDue + " was acknowledged");
    long due = acknowledgedByMillis.applyAsLong(dueMillis);
    if (held < due) {
      checkUnchangedSince(due, seen);
    }
  }

  /** A change that has since been undone need never be pushed, even if another has followed. */
  private void checkUnchangedSince(long due, Seen seen) {
    Map<String, Member> watched = members;
    long held = revision;
    long now = seen.acknowledgedRevision();
    replay.at(
        now,
        () ->
            verdict.check(
                Promise.OLD_DATA_NEVER_LOOKS_LIVE,
                wasTrueBetween(watched.values(), held, due, now),
                seen,
                () -> "the group is at " + held + ", and had changed by " + due + ", 3 s ago"));
  }

  /** Whether the whole group, at some one revision of this span, was as it is held. */
  private boolean wasTrueBetween(Collection<Member> group, long held, long from, long to) {
    return LongStream.concat(LongStream.of(from, to), LongStream.range(from + 1, to))
        .anyMatch(at -> group.stream().allMatch(it -> isSame(it, held, at)));
  }

  private boolean isSame(Member member, long one, long other) {
    return replay.ledger.rows(member, one).equals(replay.ledger.rows(member, other));
  }

  void onSettled(int client, Seen seen) {
    verdict.check(
        Promise.EVERYTHING_SETTLES,
        revision >= seen.acknowledgedRevision(),
        seen,
        () ->
            "client %d ended at %d of %d".formatted(client, revision, seen.acknowledgedRevision()));
  }
}

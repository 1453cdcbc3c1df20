package dev.abreast.kit.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.Response;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Follows one group across its connections, as the wire shows it, and checks each push. */
public final class GroupChecker {
  /** What a load sets in a modify that must be refused. */
  public static final Member FAULTY = new Member("MATCH (");

  /** A whole group as a client holds it. */
  public record State(
      long revision,
      long timeMillis,
      String fingerprint,
      Map<String, Member> members,
      Map<String, MemberResult> results) {}

  private final Verdict verdict;
  private final Replay replay;
  private final ArrayDeque<Request.Modify> modifies = new ArrayDeque<>();
  private @Nullable State state;
  private Map<String, Member> members = Map.of();
  private long version;
  private int snapshots;

  /** The least revision that the next push may have, to be fresh. */
  private long floor;

  /** A group of which the client holds this, or nothing yet. */
  public GroupChecker(Replay replay, @Nullable State held) {
    this.replay = replay;
    verdict = replay.verdict;
    state = held;
  }

  /** Null before the first push. */
  public @Nullable State state() {
    return state;
  }

  /** How many pushes replaced everything. */
  public int snapshots() {
    return snapshots;
  }

  /** The oldest modify that has neither taken effect nor been refused. */
  public Request.@Nullable Modify openModify() {
    return modifies.peek();
  }

  boolean hasMembers(Set<String> names) {
    return members.keySet().equals(names);
  }

  /** Begins an attempt, which is sent after this revision has been acknowledged. */
  public void onSubscribe(Request.Subscribe request, long acknowledged) {
    members = request.members();
    version = 0;
    modifies.clear();
    if (request.after() == Protocol.NONE) {
      floor = Math.max(request.min(), acknowledged);
    } else {
      floor = request.min();
      replay.allowEmptyCommit();
    }
  }

  public void onModify(Request.Modify request) {
    modifies.add(request);
    replay.allowEmptyCommit();
  }

  public void onModifyRefused() {
    modifies.poll();
  }

  public void onPush(Response.Push push, Seen seen) {
    State held = state;
    long before = held == null ? Protocol.NONE : held.revision();
    Supplier<String> follows = () -> push + " follows " + before;
    boolean inOrder =
        push.revision() > before && !(push instanceof Response.Delta it && it.base() != before);
    if (!verdict.check(Promise.PUSHES_IN_ORDER, inOrder, seen, follows)) {
      return;
    }
    if (floor != Protocol.NONE) {
      long least = floor;
      floor = Protocol.NONE;
      verdict.check(
          Promise.READS_FRESH, push.revision() >= least, seen, () -> "it must reach " + least);
    }
    boolean isEmpty =
        push instanceof Response.Delta delta
            && delta.members().isEmpty()
            && delta.version() == Protocol.NONE;
    if (held != null && !isEmpty) {
      boolean inSpan = push.first() > before && push.first() <= push.revision();
      if (verdict.check(Promise.FIRST_IS_TRUE, inSpan, seen, follows)
          && push.first() - 1 > before) {
        replay.checkAllUnchanged(Promise.FIRST_IS_TRUE, held, push.first() - 1, seen);
      }
    }
    try {
      state = apply(push, held);
      replay.checkExact(_ -> Promise.PUSHES_EXACT, state, seen);
    } catch (ProtocolViolation e) {
      verdict.check(Promise.PUSHES_EXACT, false, seen, e::toString);
    }
  }

  private State apply(Response.Push push, @Nullable State held) {
    var results = new HashMap<String, MemberResult>(held == null ? Map.of() : held.results());
    boolean isModified = push.version() != Protocol.NONE;
    if (isModified && push.version() <= version) {
      throw new ProtocolViolation("version " + push.version() + " follows " + version);
    }
    for (; version < push.version(); version++) {
      Request.Modify modify = modifies.poll();
      if (modify == null) {
        throw new ProtocolViolation("no modify was sent for version " + push.version());
      }
      members = new LinkedHashMap<>(members);
      modify.drop().forEach(members::remove);
      members.putAll(modify.set());
      modify.drop().forEach(results::remove);
      results.keySet().removeAll(modify.set().keySet());
    }
    String fingerprint;
    switch (push) {
      case Response.Snapshot snapshot -> {
        snapshots++;
        results.clear();
        results.putAll(snapshot.members());
        fingerprint = snapshot.fingerprint();
      }
      case Response.Delta delta -> {
        if (isModified != (delta.fingerprint() != null)) {
          throw new ProtocolViolation("a delta has a fingerprint exactly when it has a version");
        }
        delta.members().forEach((name, it) -> results.put(name, it.applyTo(results.get(name))));
        fingerprint =
            Objects.requireNonNullElse(delta.fingerprint(), requireNonNull(held).fingerprint());
      }
    }
    if (!results.keySet().equals(members.keySet())) {
      throw new ProtocolViolation("the members must be " + members.keySet());
    }
    return new State(push.revision(), push.timeMillis(), fingerprint, members, results);
  }
}

package dev.abreast.bench.consoles;

import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a console holds, and the rules that each push must obey. */
public final class GroupState {
  private final Set<String> names;
  private final Map<String, HeldMember> members = new HashMap<>();
  private long revision = Protocol.NONE;
  private long timeMillis = Long.MIN_VALUE;
  private @Nullable String fingerprint;

  public GroupState(Set<String> names) {
    this.names = names;
  }

  public boolean isEmpty() {
    return revision == Protocol.NONE;
  }

  long revision() {
    return revision;
  }

  @Nullable String fingerprint() {
    return fingerprint;
  }

  public Map<String, HeldMember> copy() {
    return Map.copyOf(members);
  }

  /**
   * Moves to the revision of a push.
   *
   * @throws ProtocolViolation if the push can't follow the previous one
   */
  public void apply(Response.Push push) {
    if (push.revision() <= revision) {
      throw violation(push, "is not later");
    }
    if (push.timeMillis() < timeMillis) {
      throw violation(push, "has an earlier time");
    }
    switch (push) {
      case Response.Snapshot snapshot -> {
        if (!snapshot.members().keySet().equals(names)) {
          throw violation(push, "has the members " + snapshot.members().keySet());
        }
        if (!isEmpty()) {
          checkFirst(push);
        }
        snapshot.members().forEach((name, result) -> members.put(name, HeldMember.of(result)));
        fingerprint = snapshot.fingerprint();
      }
      case Response.Delta delta -> {
        if (isEmpty() || delta.base() != revision) {
          throw violation(push, "has base " + delta.base());
        }
        if (!delta.members().isEmpty()) {
          checkFirst(push);
        }
        if (delta.fingerprint() != null) {
          fingerprint = delta.fingerprint();
        }
        for (var update : delta.members().entrySet()) {
          if (members.computeIfPresent(update.getKey(), (_, old) -> old.after(update.getValue()))
              == null) {
            throw violation(push, "has the unknown member " + update.getKey());
          }
        }
      }
    }
    revision = push.revision();
    timeMillis = push.timeMillis();
  }

  private void checkFirst(Response.Push push) {
    if (push.first() <= revision || push.first() > push.revision()) {
      throw violation(
          push, push.first() == Protocol.NONE ? "has no first" : "has first " + push.first());
    }
  }

  private ProtocolViolation violation(Response.Push push, String fault) {
    return new ProtocolViolation(
        "after revision %d, the push at %d %s".formatted(revision, push.revision(), fault));
  }
}

package dev.abreast.client;

import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.protocol.MemberUpdate;
import dev.abreast.protocol.ProtocolViolation;
import dev.abreast.protocol.Response;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks a push against the state before it, and works out the members after it. */
final class Pushes {
  private Pushes() {}

  /**
   * The members at the push's revision.
   *
   * @param names the members that the group has at that revision
   * @param replaced those of them that have a new query, and so must come whole
   * @throws ProtocolViolation if the push cannot follow {@code before}
   */
  static Map<String, MemberResult> apply(
      @Nullable GroupState before, Response.Push push, Set<String> names, Set<String> replaced) {
    if (before != null && push.revision() <= before.revision()) {
      throw new ProtocolViolation(
          "revision " + push.revision() + " came after revision " + before.revision());
    }
    Map<String, MemberResult> old = before == null ? Map.of() : before.members();
    var members = new LinkedHashMap<String, MemberResult>();
    if (push instanceof Response.Snapshot snapshot) {
      snapshot.members().forEach((name, now) -> members.put(name, reuse(old.get(name), now)));
    } else if (push instanceof Response.Delta delta) {
      if (before == null || delta.base() != before.revision()) {
        String held = before == null ? "nothing" : "revision " + before.revision();
        throw new ProtocolViolation("a delta on base " + delta.base() + " came after " + held);
      }
      if (delta.members().isEmpty() && replaced.isEmpty() && names.equals(old.keySet())) {
        return old;
      }
      members.putAll(old);
      members.keySet().removeIf(name -> !names.contains(name) || replaced.contains(name));
      delta
          .members()
          .forEach((name, update) ->
              members.put(
                  name,
                  update instanceof MemberUpdate.Whole whole
                      ? reuse(old.get(name), whole.result())
                      : update.applyTo(members.get(name))));
    }
    if (!members.keySet().equals(names)) {
      throw new ProtocolViolation("a push gave the members " + members.keySet() + ", not " + names);
    }
    return Collections.unmodifiableMap(members);
  }

  /** A member that came whole, made of the objects already held wherever they are equal. */
  private static MemberResult reuse(@Nullable MemberResult before, MemberResult now) {
    if (before != null && before.equals(now)) {
      return before;
    }
    if (!(before instanceof Rows old && now instanceof Rows next)) {
      return now;
    }
    var held = new HashMap<List<@Nullable Object>, List<@Nullable Object>>();
    old.rows().forEach(row -> held.put(row, row));
    return new Rows(
        next.columns(), next.rows().stream().map(row -> held.getOrDefault(row, row)).toList());
  }
}

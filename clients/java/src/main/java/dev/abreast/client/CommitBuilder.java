package dev.abreast.client;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.CompoundType;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Target;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.RowDigest;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Builds a commit. This one moves a load to a truck, if the truck is still free:
 *
 * <pre>{@code
 * new CommitBuilder()
 *     .ifAbsent(null, "ON", truck)
 *     .unlink(load, "ON", null)
 *     .link(load, "ON", truck, on -> on.set("since", now))
 *     .put(truck, t -> t.set("status", "busy").remove("note").add("trips", 1))
 *     .build();
 * }</pre>
 */
public final class CommitBuilder {
  private final List<Guard> guards = new ArrayList<>();
  private final List<Change> changes = new ArrayList<>();
  private @Nullable RetryKey retryKey;
  private long deadlineMillis = Commit.NO_DEADLINE;
  private String user = "";

  /** Requires that a vertex, or an edge that matches a pattern, exists. */
  public CommitBuilder ifExists(Target target) {
    return ifExists(target, Map.of());
  }

  /** Requires that it exists with these values. A null value requires an absent property. */
  public CommitBuilder ifExists(Target target, Map<String, ? extends @Nullable Object> with) {
    var values = new LinkedHashMap<String, @Nullable Object>();
    with.forEach((name, value) -> values.put(name, value == null ? null : property(value)));
    guards.add(new Guard.Exists(target, values));
    return this;
  }

  /** Requires such an edge. One end may be null, for any vertex. */
  public CommitBuilder ifExists(@Nullable VertexId from, String type, @Nullable VertexId to) {
    return ifExists(new EdgePattern(from, type, to));
  }

  public CommitBuilder ifAbsent(Target target) {
    guards.add(new Guard.Absent(target));
    return this;
  }

  /** Requires that there is no such edge. One end may be null, for any vertex. */
  public CommitBuilder ifAbsent(@Nullable VertexId from, String type, @Nullable VertexId to) {
    return ifAbsent(new EdgePattern(from, type, to));
  }

  /** Requires that a query gives no row. */
  public CommitBuilder ifNone(String query, Map<String, ? extends @Nullable Object> params) {
    guards.add(new Guard.None(member(query, params)));
    return this;
  }

  /** Requires that a query gives at least one row. */
  public CommitBuilder ifSome(String query, Map<String, ? extends @Nullable Object> params) {
    guards.add(new Guard.Some(member(query, params)));
    return this;
  }

  /**
   * Requires that some members, or all if none is named, still have the rows that they have in a
   * state. Each is one guard, and a refusal names the first that has changed.
   *
   * @throws dev.abreast.model.AbreastException if one has an error in place of rows
   */
  public CommitBuilder ifUnchanged(GroupState shown, String... members) {
    for (String name : members.length == 0 ? shown.members().keySet() : List.of(members)) {
      String digest = RowDigest.of(shown.rows(name));
      Member query = shown.queries().get(name);
      if (query == null) {
        throw new IllegalArgumentException(
            "this state did not come from a client, so it has no queries");
      }
      guards.add(new Guard.Unchanged(name, query, digest));
    }
    return this;
  }

  /** Runs a Cypher statement that writes. What it returns is in the commit's results. */
  public CommitBuilder cypher(String statement, Map<String, ? extends @Nullable Object> params) {
    return then(new Change.Cypher(member(statement, params)));
  }

  /** Calls a named write, which must be the commit's only change. Guards may go with it. */
  public CommitBuilder named(String name, Map<String, ? extends @Nullable Object> params) {
    return then(new Change.Cypher(Member.named(name, member("", params).params())));
  }

  /** Creates a vertex if it is absent. */
  public CommitBuilder put(VertexId vertex) {
    return put(vertex, UnaryOperator.identity());
  }

  /** Creates a vertex if it is absent, and updates its properties. */
  public CommitBuilder put(VertexId vertex, UnaryOperator<UpdateBuilder> update) {
    return then(new Change.Put(vertex, update.apply(new UpdateBuilder()).build()));
  }

  /** Removes a vertex and its edges. */
  public CommitBuilder delete(VertexId vertex) {
    return then(new Change.Delete(vertex));
  }

  /** Creates an edge if it is absent. */
  public CommitBuilder link(VertexId from, String type, VertexId to) {
    return link(from, type, to, UnaryOperator.identity());
  }

  /** Creates an edge if it is absent, and updates its properties. */
  public CommitBuilder link(
      VertexId from, String type, VertexId to, UnaryOperator<UpdateBuilder> update) {
    return link(new EdgeId(from, type, to), update);
  }

  /** The same for an edge that may have a key. */
  public CommitBuilder link(EdgeId edge, UnaryOperator<UpdateBuilder> update) {
    return then(new Change.Link(edge, update.apply(new UpdateBuilder()).build()));
  }

  /** Removes every such edge. One end may be null, for any vertex. */
  public CommitBuilder unlink(@Nullable VertexId from, String type, @Nullable VertexId to) {
    return unlink(new EdgePattern(from, type, to));
  }

  public CommitBuilder unlink(EdgePattern edges) {
    return then(new Change.Unlink(edges));
  }

  /** Names the commit, so that even another process can send it again safely. */
  public CommitBuilder retryKey(String writer, long seq) {
    retryKey = new RetryKey(writer, seq);
    return this;
  }

  /** Has the commit refused with {@code expired} after this time on the cluster's clock. */
  public CommitBuilder deadline(Instant deadline) {
    deadlineMillis = deadline.toEpochMilli();
    return this;
  }

  /** Records, beside the token's subject, the user for whom a back end makes this commit. */
  public CommitBuilder actingFor(String user) {
    this.user = user;
    return this;
  }

  public Commit build() {
    return new Commit(List.copyOf(guards), List.copyOf(changes), retryKey, deadlineMillis)
        .actingFor(user);
  }

  private CommitBuilder then(Change change) {
    changes.add(change);
    return this;
  }

  private static Member member(String query, Map<String, ? extends @Nullable Object> params) {
    return Parameters.detach(
        new Member(query, Collections.<String, @Nullable Object>unmodifiableMap(params)));
  }

  private static Object property(Object value) {
    return value instanceof List<?> list
        ? list.stream().map(CommitBuilder::scalar).toList()
        : scalar(value);
  }

  private static Object scalar(@Nullable Object value) {
    if (value instanceof Integer number) {
      return number.longValue();
    }
    if (value instanceof Float number) {
      return number.doubleValue();
    }
    if (value instanceof Long
        || value instanceof Double
        || value instanceof String
        || value instanceof Boolean) {
      return value;
    }
    Object adapted = value == null ? null : CompoundType.adapt(value);
    if (adapted != null && CompoundType.of(adapted) != null) {
      return adapted;
    }
    throw new IllegalArgumentException(
        "a property is a boolean, a number, a string, a time, a point or a list of those, not "
            + value);
  }

  /** What a put or a link does to properties: first replace, then set and remove, then add. */
  public static final class UpdateBuilder {
    private final Map<String, @Nullable Object> set = new LinkedHashMap<>();
    private final Map<String, Number> add = new LinkedHashMap<>();
    private final Map<String, Boolean> labels = new LinkedHashMap<>();
    private boolean replace;
    private boolean ifExists;

    private UpdateBuilder() {}

    /**
     * Sets a boolean, a number, a string, a value of {@code java.time}, a point or a list of those.
     */
    public UpdateBuilder set(String name, Object value) {
      set.put(name, property(value));
      return this;
    }

    public UpdateBuilder remove(String name) {
      set.put(name, null);
      return this;
    }

    /** Adds to a number. An absent one counts as 0. */
    public UpdateBuilder add(String name, Number amount) {
      if (add.putIfAbsent(name, (Number) scalar(amount)) != null) {
        throw new IllegalArgumentException("one change can add to \"" + name + "\" only once");
      }
      return this;
    }

    /** Gives a vertex a label besides the one that names it. */
    public UpdateBuilder addLabel(String label) {
      labels.put(label, true);
      return this;
    }

    public UpdateBuilder removeLabel(String label) {
      labels.put(label, false);
      return this;
    }

    /** Drops all other properties. */
    public UpdateBuilder replace() {
      replace = true;
      return this;
    }

    /** Skips the change where the vertex or edge is absent, instead of creating it. */
    public UpdateBuilder ifExists() {
      ifExists = true;
      return this;
    }

    private Update build() {
      return new Update(set, add, replace, ifExists, labels);
    }
  }
}

package dev.abreast.oracle;

import dev.abreast.cypher.value.Equality;
import dev.abreast.cypher.value.Logic;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Rows;
import dev.abreast.model.Target;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.RowDigest;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies commits to plain maps, and keeps a full copy of every revision. It never forgets a retry
 * key, and has no size limits. A failure's message is not the real store's.
 */
public final class NaiveStore {
  private final List<NaiveGraph> revisions =
      new ArrayList<>(List.of(new NaiveGraph(0, 0, Map.of(), Map.of())));
  private final Map<RetryKey, Attempt> attempts = new HashMap<>();

  private record Attempt(Commit commit, Outcome outcome) {}

  public NaiveGraph newest() {
    return revisions.getLast();
  }

  public NaiveGraph at(long revision) {
    return revisions.get(Math.toIntExact(revision));
  }

  /** A store that goes its own way from this revision, and knows no retry key. */
  public NaiveStore forkAt(long revision) {
    var fork = new NaiveStore();
    fork.revisions.addAll(revisions.subList(1, Math.toIntExact(revision) + 1));
    return fork;
  }

  /** Applies a commit at this time, or at the last revision's if that is later. */
  public Outcome apply(long timeMillis, Commit commit) {
    RetryKey key = commit.retryKey();
    Attempt earlier = key == null ? null : attempts.get(key);
    if (earlier != null) {
      return earlier.commit().equals(commit)
          ? earlier.outcome()
          : new Failure(ErrorCode.SEQ_REUSED, "another commit had this key");
    }
    long time = Math.max(timeMillis, newest().timeMillis());
    if (time > commit.deadlineMillis()) {
      return new Failure(ErrorCode.EXPIRED, "the deadline has passed");
    }
    Outcome outcome = attempt(time, commit);
    if (key != null) {
      attempts.put(key, new Attempt(commit, outcome));
    }
    return outcome;
  }

  private Outcome attempt(long time, Commit commit) {
    NaiveGraph old = newest();
    for (int i = 0; i < commit.guards().size(); i++) {
      try {
        if (!holds(commit.guards().get(i), old.atTime(time))) {
          return refusal(ErrorCode.GUARD_FAILED, i);
        }
      } catch (AbreastException e) {
        return refusal(e.code(), i);
      }
    }
    NaiveGraph next =
        new NaiveGraph(
            old.revision() + 1,
            time,
            new LinkedHashMap<>(old.vertices()),
            new LinkedHashMap<>(old.edges()),
            new LinkedHashMap<>(old.otherLabels()));
    for (int i = 0; i < commit.changes().size(); i++) {
      try {
        change(commit.changes().get(i), next);
      } catch (AbreastException e) {
        return refusal(e.code(), i);
      }
    }
    revisions.add(next);
    return new Committed(next.revision(), time);
  }

  private Failure refusal(ErrorCode code, int index) {
    return new Failure(code, code.wireName(), index, newest().revision(), Failure.NONE);
  }

  private static boolean holds(Guard guard, NaiveGraph graph) {
    return switch (guard) {
      case Guard.Absent(var target) -> find(target, graph).isEmpty();
      case Guard.Exists(var target, var with) ->
          find(target, graph).stream().anyMatch(properties -> has(properties, with));
      case Guard.None(var query) -> rows(query, graph).isEmpty();
      case Guard.Some(var query) -> !rows(query, graph).isEmpty();
      case Guard.Unchanged(var _, var query, var digest) ->
          RowDigest.of(rows(query, graph)).equals(digest);
    };
  }

  private static List<List<@Nullable Object>> rows(Member query, NaiveGraph graph) {
    return switch (NaiveEvaluator.evaluate(query, graph)) {
      case Rows found -> found.rows();
      case Failure failure -> throw new AbreastException(failure);
    };
  }

  private static boolean has(Map<String, Object> properties, Map<String, @Nullable Object> wanted) {
    for (Map.Entry<String, @Nullable Object> entry : wanted.entrySet()) {
      Object actual = properties.get(entry.getKey());
      if (entry.getValue() == null
          ? actual != null
          : !Logic.accepts(Equality.equal(actual, entry.getValue()))) {
        return false;
      }
    }
    return true;
  }

  private static List<Map<String, Object>> find(Target target, NaiveGraph graph) {
    return switch (target) {
      case VertexId vertex -> Stream.ofNullable(graph.vertices().get(vertex)).toList();
      case EdgePattern pattern ->
          graph.edges().entrySet().stream()
              .filter(edge -> matches(pattern, edge.getKey()))
              .map(Map.Entry::getValue)
              .toList();
    };
  }

  private static boolean matches(EdgePattern pattern, EdgeId edge) {
    return pattern.type().equals(edge.type())
        && (pattern.from() == null || pattern.from().equals(edge.from()))
        && (pattern.to() == null || pattern.to().equals(edge.to()))
        && (pattern.key() == null || pattern.key().equals(edge.key()));
  }

  private static void change(Change change, NaiveGraph graph) {
    switch (change) {
      case Change.Put(var vertex, var update) -> {
        update(graph.vertices(), vertex, update);
        relabel(graph, vertex, update.labels());
      }
      case Change.Delete(var vertex) -> {
        graph.vertices().remove(vertex);
        graph.otherLabels().remove(vertex);
        graph
            .edges()
            .keySet()
            .removeIf(edge -> edge.from().equals(vertex) || edge.to().equals(vertex));
      }
      case Change.Link(var edge, var update) -> {
        if (graph.vertices().containsKey(edge.from()) && graph.vertices().containsKey(edge.to())) {
          update(graph.edges(), edge, update);
        } else if (!update.ifExists()) {
          throw new AbreastException(ErrorCode.MISSING_VERTEX, "an end is missing");
        }
      }
      case Change.Unlink(var pattern) ->
          graph.edges().keySet().removeIf(edge -> matches(pattern, edge));
      case Change.Cypher _ ->
          throw new IllegalArgumentException("give the plain changes that it comes to");
    }
  }

  private static void relabel(NaiveGraph graph, VertexId vertex, Map<String, Boolean> changes) {
    Set<String> labels = new TreeSet<>(graph.otherLabels().getOrDefault(vertex, List.of()));
    labels.addAll(changes.keySet());
    labels.removeIf(label -> label.equals(vertex.label()) || !changes.getOrDefault(label, true));
    if (labels.isEmpty() || !graph.vertices().containsKey(vertex)) {
      graph.otherLabels().remove(vertex);
    } else {
      graph.otherLabels().put(vertex, List.copyOf(labels));
    }
  }

  private static <K> void update(Map<K, Map<String, Object>> entities, K id, Update update) {
    Map<String, Object> old = entities.get(id);
    if (old == null && update.ifExists()) {
      return;
    }
    Map<String, Object> properties =
        new TreeMap<>(old == null || update.replace() ? Map.of() : old);
    update.set().forEach((name, value) -> properties.compute(name, (_, _) -> value));
    update
        .add()
        .forEach(
            (name, amount) -> properties.put(name, add(properties.getOrDefault(name, 0L), amount)));
    entities.put(id, Collections.unmodifiableMap(properties));
  }

  /** Overflow is also two finite floats whose sum is not. */
  private static Object add(Object value, Number amount) {
    if (value instanceof Long a && amount instanceof Long b) {
      BigInteger sum = BigInteger.valueOf(a).add(BigInteger.valueOf(b));
      if (sum.bitLength() < Long.SIZE) {
        return sum.longValue();
      }
    } else if (value instanceof Number number) {
      double a = number.doubleValue();
      double b = amount.doubleValue();
      if (Double.isFinite(a + b) || !Double.isFinite(a) || !Double.isFinite(b)) {
        return a + b;
      }
    }
    throw new AbreastException(ErrorCode.BAD_VALUE, "not a number, or overflow");
  }
}

package dev.abreast.transaction;

import dev.abreast.cypher.value.Entity;
import dev.abreast.model.Cache;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Tests one statement's policies in the graph that its commit began on. A commit may change what a
 * policy reads, and then undo that or be refused, so it must see no more by its own changes.
 */
final class EarlierPolicies {
  private static final int CACHED_CHARS = 1 << 19;

  private record Policy(String condition, boolean isOfEdges) {}

  private static final Cache<Policy, Program> recent = new Cache<>(CACHED_CHARS);

  private final Transaction transaction;
  private final Map<String, @Nullable Object> claims;
  private final Map<Policy, Run> runs = new HashMap<>();

  EarlierPolicies(Transaction transaction, Map<String, @Nullable Object> claims) {
    this.transaction = transaction;
    this.claims = claims;
  }

  /** As {@link dev.abreast.cypher.value.ScalarFunction#HELD_BEFORE}. */
  boolean held(Entity element, String name, String condition) {
    return transaction.readEarlier(before -> {
      Entity stored = storedAs(element, name, before.reader);
      if (stored == null) {
        return true;
      }
      var policy = new Policy(condition, element instanceof Edge);
      Run run = runs.computeIfAbsent(policy, _ -> start(policy, before));
      return run.program.accepts(run, stored);
    });
  }

  private static @Nullable Entity storedAs(Entity element, String name, Reader reader) {
    if (element instanceof Vertex vertex) {
      Vertex stored = reader.find(vertex.id().label(), vertex.id().id());
      return stored != null && reader.hasLabel(stored, name) ? stored : null;
    }
    Edge edge = (Edge) element;
    return edge.type().equals(name) ? reader.find(edge.id()) : null;
  }

  private Run start(Policy policy, Transaction before) {
    Program program = recent.get(policy);
    if (program == null) {
      program = Program.ofCondition(policy.condition, policy.isOfEdges);
      recent.put(policy, program, policy.condition.length());
    }
    before.followIndexes(program, before.reader.onWanted);
    return new Run(program, claims, before);
  }
}

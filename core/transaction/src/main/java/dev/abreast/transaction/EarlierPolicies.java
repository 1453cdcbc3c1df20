package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.value.Entity;
import dev.abreast.model.Cache;
import dev.abreast.model.Definition;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Edge;
import dev.abreast.transaction.Data.Vertex;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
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
  private final Policies policies;

  EarlierPolicies(Transaction transaction, Map<String, @Nullable Object> claims) {
    this.transaction = transaction;
    this.claims = claims;
    policies = Policies.decode((String) requireNonNull(claims.get(Policies.PARAMETER))).policies();
  }

  /** As {@link dev.abreast.cypher.value.ScalarFunction#HELD_BEFORE}. */
  boolean held(Entity element) {
    return transaction.readEarlier(before -> {
      if (element instanceof Edge edge) {
        Edge stored = before.reader.find(edge.id());
        return stored == null || holds(policies.types().get(edge.type()), stored, before);
      }
      VertexId id = ((Vertex) element).id();
      Vertex stored = before.reader.find(id.label(), id.id());
      return stored == null
          || Stream.concat(Stream.of(id.label()), before.reader.otherLabels(stored).stream())
              .allMatch(label -> holds(policies.labels().get(label), stored, before));
    });
  }

  private boolean holds(@Nullable String condition, Entity stored, Transaction before) {
    if (condition == null || condition.equals(Definition.Policy.PUBLIC)) {
      return true;
    }
    var policy = new Policy(condition, stored instanceof Edge);
    Run run = runs.computeIfAbsent(policy, _ -> start(policy, before));
    return run.program.accepts(run, stored);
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

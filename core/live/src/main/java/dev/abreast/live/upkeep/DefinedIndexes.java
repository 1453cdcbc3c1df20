package dev.abreast.live.upkeep;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Policies;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.IndexDefinition;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import dev.abreast.view.Planner;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the large indexes that newly defined queries will start from, so that the node can build
 * them before the first console waits for them. One thread uses it at a time.
 */
final class DefinedIndexes {
  /** An index of fewer vertices or edges is built in a moment. */
  private static final int LARGE = 20_000;

  private final Planner planner;

  /** The names that have changed, and are still to be planned. */
  private final SequencedSet<String> waiting = new LinkedHashSet<>();

  /** Null at first. A node that starts builds the indexes that it had, and no others. */
  private @Nullable Long seenRevision;

  DefinedIndexes(Planner planner) {
    this.planner = planner;
  }

  /** Plans up to so many of the queries that have changed, and returns their large indexes. */
  List<IndexDefinition> next(Definitions definitions, Snapshot graph, int most) {
    if (seenRevision != null && seenRevision < definitions.revision()) {
      long seen = seenRevision;
      definitions
          .byName()
          .forEach((name, entry) -> {
            if (Math.max(entry.revision(), definitions.policiesRevision()) > seen) {
              waiting.add(name);
            }
          });
    }
    seenRevision = definitions.revision();
    waiting.retainAll(definitions.byName().keySet());
    Set<IndexDefinition> wanted = new LinkedHashSet<>();
    for (int planned = 0; planned < most && !waiting.isEmpty(); planned++) {
      if (definitions.find(waiting.removeFirst()) instanceof Definition.Query query) {
        wanted.addAll(indexesOf(query, definitions.policies(), graph));
      }
    }
    return wanted.stream().filter(index -> index.sizeIn(graph.estimates()) >= LARGE).toList();
  }

  /**
   * A plan seldom depends on the values of parameters. One that is missed is built on first use.
   */
  private List<IndexDefinition> indexesOf(
      Definition.Query query, Policies policies, Snapshot graph) {
    try {
      Member member =
          query.allowsConsoles() && !query.seesAll()
              ? policies.applyTo(query.member(), Policies.Use.NAMED)
              : query.member();
      Map<String, @Nullable Object> params = new HashMap<>(member.params());
      Cypher.parse(member).parameterNames().forEach(name -> params.putIfAbsent(name, 1L));
      return planner.indexes(planner.key(member.withParams(params)), graph);
    } catch (AbreastException refused) {
      return List.of();
    }
  }
}

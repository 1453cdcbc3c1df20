package dev.abreast.server.upgrade;

import dev.abreast.cypher.ClaimEqualities;
import dev.abreast.cypher.Policies;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.Graph;
import dev.abreast.model.Cache;
import dev.abreast.model.Definition;
import dev.abreast.protocol.DefinitionJson;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Spares a leader of release 0.9.3 those of an upgrade file's new policies that hide nothing from a
 * definition. That release uses no index under a policy, so it would refuse a large tenant's writes
 * by key. A leader of this release applies all the policies.
 */
public final class OldLeader {
  private static final Cache<Definition, Uses> USES = new Cache<>(4 << 20);
  private static final int BYTES_PER_JSON_BYTE = 8;

  /** What a definition may come to, and by label the equalities that its text always tests. */
  private record Uses(Reach reach, Map<String, String> equalities) {
    boolean repeats(String label, String condition) {
      String tested = equalities.get(label);
      return tested != null && conjunctsOf(tested).containsAll(conjunctsOf(condition));
    }

    boolean names(String label) {
      return reach.named().labels().contains(label) || reach.named().tested().contains(label);
    }
  }

  private final Definitions stored;
  private final Definitions overlaid;

  private OldLeader(Definitions stored, Definitions overlaid) {
    this.stored = stored;
    this.overlaid = overlaid;
  }

  /** Null if no old leader can get a commit that is made from these definitions of the graph. */
  public static @Nullable OldLeader ifPossible(Graph graph, Definitions overlaid) {
    if (graph.level().marksDefinitions()) {
      return null;
    }
    Definitions stored = graph.storedDefinitions();
    return stored.revision() == overlaid.revision() ? new OldLeader(stored, overlaid) : null;
  }

  /** The policies to put into a commit that uses a name. */
  public Policies policiesFor(String name) {
    Policies all = overlaid.policies();
    Definition definition = overlaid.find(name);
    Map<String, String> needed = new TreeMap<>(all.labels());
    // A text that the file has changed may count on the new policies in ways that no old node did.
    if (definition != null && definition.equals(stored.find(name))) {
      needed
          .keySet()
          .removeIf(label ->
              !stored.policies().labels().containsKey(label)
                  && hidesNothing(all, label, usesOf(definition)));
    }
    return needed.equals(all.labels()) ? all.forAnyGraph() : all.withOldLeadersLabels(needed);
  }

  private static boolean hidesNothing(Policies policies, String label, Uses uses) {
    Set<String> mixed = policies.mixed();
    if (mixed == null || uses.reach.hasAnyLabel()) {
      return false;
    }
    boolean mayBeFurtherLabel =
        mixed.contains(label)
            && mixed.stream().anyMatch(other -> !other.equals(label) && uses.names(other));
    return !mayBeFurtherLabel
        && (!uses.names(label) || uses.repeats(label, policies.labels().getOrDefault(label, "")));
  }

  private static Uses usesOf(Definition definition) {
    Uses uses = USES.get(definition);
    if (uses == null) {
      uses = new Uses(Reach.of(definition), ClaimEqualities.sharedBy(List.of(definition)));
      int bytes = DefinitionJson.encode(Map.of("it", definition)).length;
      USES.put(definition, uses, BYTES_PER_JSON_BYTE * bytes);
    }
    return uses;
  }

  private static List<String> conjunctsOf(String condition) {
    return List.of(condition.split(" AND ", -1));
  }
}

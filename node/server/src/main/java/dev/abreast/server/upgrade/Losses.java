package dev.abreast.server.upgrade;

import dev.abreast.cypher.Coverage;
import dev.abreast.cypher.Policies;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.graph.Graph;
import dev.abreast.graph.Name;
import dev.abreast.graph.Snapshot;
import dev.abreast.live.terms.Fitness;
import dev.abreast.model.Definition;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the definitions that consoles would lose in an upgrade with no file. One that names a label
 * or a type with no policy is forbidden. One that comes to such without naming it loses those rows,
 * and is forbidden too if a guard could then hold.
 */
public final class Losses {
  private Losses() {}

  /** False if there are none at this level, whatever the graph holds. */
  public static boolean arePossible(Definitions stored, FeatureLevel level) {
    return stored.awaitUpgrade() && !(named(stored).isEmpty() && open(stored, level).isEmpty());
  }

  private static SortedMap<String, String> named(Definitions stored) {
    SortedMap<String, String> losses = new TreeMap<>();
    Coverage.uncovered(stored.all()).forEach((name, gaps) -> losses.put(name, gaps.message()));
    return losses;
  }

  /** By name, the cause of each loss. */
  public static SortedMap<String, String> in(Graph graph) {
    Definitions stored = graph.storedDefinitions();
    if (!arePossible(stored, graph.level())) {
      return new TreeMap<>();
    }
    Snapshot data = graph.pinNewest();
    SortedSet<String> labels =
        lacking(
            data.labels().stream().filter(label -> data.estimates().vertices(label) > 0),
            stored.policies().labels());
    SortedSet<String> types =
        lacking(
            data.types().filter(type -> data.estimates().edges(type) > 0),
            stored.policies().types());
    SortedMap<String, String> losses = named(stored);
    Policies policies = Fitness.soundPolicies(stored.all().values());
    open(stored, graph.level())
        .forEach((name, definition) -> {
          Reach reach = Reach.of(definition);
          var gaps =
              new Coverage.Gaps(
                  reach.hasAnyLabel() ? labels : new TreeSet<>(),
                  reach.hasAnyType() ? types : new TreeSet<>(),
                  false,
                  false);
          if (!gaps.isEmpty()) {
            losses.putIfAbsent(name, "it may come to anything, and " + gaps.message());
          }
          Fitness.faults(definition, policies).forEach(fault -> losses.putIfAbsent(name, fault));
        });
    return losses;
  }

  /** Once the level has risen these lose nothing more, and a new label must keep no node down. */
  private static Map<String, Definition> open(Definitions stored, FeatureLevel level) {
    Map<String, Definition> open = level.marksDefinitions() ? new TreeMap<>() : stored.all();
    open.values().removeIf(it -> !it.allowsConsoles() || it.seesAll() || !Reach.of(it).isOpen());
    return open;
  }

  private static SortedSet<String> lacking(Stream<Name> names, Map<String, String> policies) {
    return names
        .map(Name::text)
        .filter(name -> !policies.containsKey(name))
        .collect(Collectors.toCollection(TreeSet::new));
  }
}

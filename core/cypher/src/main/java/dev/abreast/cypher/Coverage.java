package dev.abreast.cypher;

import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Subjects;
import dev.abreast.model.Definition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Finds the labels and edge types that a console's definition names, and that have no policy. No
 * node serves such a definition to a console. It depends on the definitions alone, and not on data.
 */
public final class Coverage {
  private Coverage() {}

  /**
   * What one definition lacks a policy for.
   *
   * @param lacksAnyLabel whether it has a vertex with no label, while no label has a policy
   * @param lacksAnyType the same for an edge with no type
   */
  public record Gaps(
      SortedSet<String> labels,
      SortedSet<String> types,
      boolean lacksAnyLabel,
      boolean lacksAnyType) {
    public boolean isEmpty() {
      return labels.isEmpty() && types.isEmpty() && !lacksAnyLabel && !lacksAnyType;
    }

    /** Such as: there is no policy for the label `Load`, or for the edge type `AT`. */
    public String message() {
      List<String> parts = new ArrayList<>();
      if (!labels.isEmpty() || lacksAnyLabel) {
        parts.add(listed("label", labels));
      }
      if (!types.isEmpty() || lacksAnyType) {
        parts.add(listed("edge type", types));
      }
      return "there is no policy for " + String.join(", or for ", parts);
    }

    private static String listed(String kind, Collection<String> names) {
      String all = names.stream().map(Literals::quote).collect(Collectors.joining(", "));
      return names.isEmpty()
          ? "any " + kind
          : "the " + kind + (names.size() == 1 ? " " : "s ") + all;
    }
  }

  /** By name, the definitions that consoles can't use under the policies among them. */
  public static SortedMap<String, Gaps> uncovered(Map<String, Definition> all) {
    Policies policies = Policies.among(all.values());
    SortedMap<String, Gaps> uncovered = new TreeMap<>();
    all.forEach((name, definition) -> uncovered.put(name, gapsOf(definition, policies)));
    uncovered.values().removeIf(Gaps::isEmpty);
    return uncovered;
  }

  /** One that is not for consoles has none, and neither has one that sees all. */
  public static Gaps gapsOf(Definition definition, Policies policies) {
    Subjects used =
        definition.allowsConsoles() && !definition.seesAll()
            ? Subjects.of(definition)
            : Subjects.NONE;
    SortedSet<String> labels = missing(used.labels(), policies.labels());
    for (String tested : used.tested()) {
      if (!policies.labels().containsKey(tested)
          && !policies.types().containsKey(tested)
          && !used.types().contains(tested)) {
        labels.add(tested);
      }
    }
    return new Gaps(
        labels,
        missing(used.types(), policies.types()),
        used.hasAnyLabel() && policies.labels().isEmpty(),
        used.hasAnyType() && policies.types().isEmpty());
  }

  private static SortedSet<String> missing(Collection<String> names, Map<String, ?> declared) {
    SortedSet<String> missing = new TreeSet<>();
    for (String name : names) {
      if (!declared.containsKey(name)) {
        missing.add(name);
      }
    }
    return missing;
  }
}

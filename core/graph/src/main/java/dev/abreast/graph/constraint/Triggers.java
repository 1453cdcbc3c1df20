package dev.abreast.graph.constraint;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.constraint.Rule.Home;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.store.Store;
import dev.abreast.model.Constraint;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Which rules a touch may break, by the numbers that the writer's dictionaries give their names.
 */
final class Triggers {
  /**
   * A rule is checked where a touch has an aspect of this mask.
   *
   * @param number the place of its constraint in the list
   */
  record Trigger(int number, Rule rule, Home home, long mask) {}

  private final Store store;
  private final long namesVersion;
  private final Int2ObjectMap<List<Trigger>> byLabel = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<List<Trigger>> byType = new Int2ObjectOpenHashMap<>();

  Triggers(Store store, List<Constraint> constraints) {
    this.store = store;
    namesVersion = namesVersion();
    for (int number = 0; number < constraints.size(); number++) {
      Rule rule = new Rule(constraints.get(number), store.otherLabels);
      for (Home home : rule.homes) {
        add(number, rule, home);
      }
    }
  }

  private void add(int number, Rule rule, Home home) {
    long mask = Keys.EXISTENCE | bitOf(home.mark());
    for (Name property : rule.properties) {
      mask |= bitOf(property);
    }
    add(rule.constraint.isOfEdges(), home.name(), new Trigger(number, rule, home, mask));
    if (rule.constraint.demand() instanceof Constraint.FewEdges few) {
      add(true, Name.of(few.type()), new Trigger(number, rule, home, Keys.EXISTENCE));
    }
  }

  private void add(boolean isType, Name name, Trigger trigger) {
    Names.Entry known = (isType ? store.types : store.labels).find(name);
    if (known != null) {
      (isType ? byType : byLabel)
          .computeIfAbsent(known.number, _ -> new ArrayList<>())
          .add(trigger);
    }
  }

  private long bitOf(@Nullable Name property) {
    Names.Entry known = property == null ? null : store.propertyNames.find(property);
    return known == null ? 0 : known.bit;
  }

  /** Whether no name has come or gone since it was made. */
  boolean isCurrent() {
    return namesVersion == namesVersion();
  }

  private long namesVersion() {
    return versionOf(store.labels) + versionOf(store.types) + versionOf(store.propertyNames);
  }

  /** It rises even when a name is taken back, which lowers the size by one. */
  private static long versionOf(Names names) {
    return names.size() + 2L * names.epoch();
  }

  @Nullable List<Trigger> ofLabel(int number) {
    return byLabel.get(number);
  }

  @Nullable List<Trigger> ofType(int number) {
    return byType.get(number);
  }

  boolean concernEdges() {
    return !byType.isEmpty();
  }
}

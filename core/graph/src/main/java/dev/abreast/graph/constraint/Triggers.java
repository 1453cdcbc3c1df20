package dev.abreast.graph.constraint;

import dev.abreast.graph.Keys;
import dev.abreast.graph.Name;
import dev.abreast.graph.OtherLabels;
import dev.abreast.graph.constraint.Rule.Home;
import dev.abreast.graph.layout.Names;
import dev.abreast.graph.memory.Scale;
import dev.abreast.graph.store.Store;
import dev.abreast.model.Constraint;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** So many triggers are kept at a time. There may be one for each rule and first label. */
  private static final int MOST_KEPT = Scale.of(1 << 15, 8);

  /** A rule, with the bits of its properties. */
  private record Masked(int number, Rule rule, long mask) {}

  /** The rules of one label or type, with their homes and the bit of each home's mark. */
  private record Subject(List<Masked> rules, List<Home> homes, LongList markBits) {}

  /** Stands for a trigger of each of some rules, in each of the homes {@code [from, to)}. */
  private record Batch(List<Masked> rules, LongList markBits, int from, int to) {}

  private final Store store;
  private final OtherLabels labels;
  private final long namesVersion;
  private final List<Rule> rules = new ArrayList<>();

  // These two go by a label's number, or by the complement of a type's.
  private final Int2ObjectMap<List<Batch>> batches = new Int2ObjectOpenHashMap<>();
  private final Int2ObjectMap<List<Trigger>> kept = new Int2ObjectOpenHashMap<>();

  private int keptCount;
  private boolean concernEdges;

  Triggers(Store store, OtherLabels labels, List<Constraint> constraints) {
    this.store = store;
    this.labels = labels;
    namesVersion = namesVersion();
    Map<List<Object>, Subject> subjects = new HashMap<>();
    for (Constraint constraint : constraints) {
      List<Object> key = List.of(constraint.isOfEdges(), constraint.subject());
      add(constraint, subjects.computeIfAbsent(key, _ -> subjectOf(constraint)));
    }
  }

  private Subject subjectOf(Constraint constraint) {
    var subject =
        new Subject(new ArrayList<>(), Rule.homesOf(constraint, labels), new LongArrayList());
    for (Home home : subject.homes) {
      int at = subject.markBits.size();
      subject.markBits.add(bitOf(home.mark()));
      add(
          constraint.isOfEdges(),
          home.name(),
          new Batch(subject.rules, subject.markBits, at, at + 1));
    }
    return subject;
  }

  private void add(Constraint constraint, Subject subject) {
    Rule rule = new Rule(constraint, subject.homes);
    long mask = rule.testsLabels() ? -1L : Keys.EXISTENCE;
    for (Name property : rule.properties) {
      mask |= bitOf(property);
    }
    Masked masked = new Masked(rules.size(), rule, mask);
    rules.add(rule);
    subject.rules.add(masked);
    if (constraint.demand() instanceof Constraint.FewEdges few) {
      add(
          true,
          Name.of(few.type()),
          new Batch(List.of(masked), LongList.of(), 0, rule.homes.size()));
    }
  }

  private void add(boolean isType, Name name, Batch batch) {
    Names.Entry known = (isType ? store.types : store.labels).find(name);
    if (known != null) {
      concernEdges |= isType;
      batches
          .computeIfAbsent(isType ? ~known.number : known.number, _ -> new ArrayList<>(1))
          .add(batch);
    }
  }

  /** That of the constraint with this place in the list. */
  Rule rule(int number) {
    return rules.get(number);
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
    return versionOf(store.labels)
        + versionOf(store.types)
        + versionOf(store.propertyNames)
        + labels.version();
  }

  /** It rises even when a name is taken back, which lowers the size by one. */
  private static long versionOf(Names names) {
    return names.size() + 2L * names.epoch();
  }

  @Nullable List<Trigger> ofLabel(int number) {
    return of(number);
  }

  @Nullable List<Trigger> ofType(int number) {
    return of(~number);
  }

  private @Nullable List<Trigger> of(int key) {
    List<Trigger> due = kept.get(key);
    if (due != null || !batches.containsKey(key)) {
      return due;
    }
    if (keptCount > MOST_KEPT) {
      kept.clear();
      keptCount = 0;
    }
    due = spellOut(batches.get(key));
    kept.put(key, due);
    keptCount += due.size();
    return due;
  }

  private static List<Trigger> spellOut(List<Batch> some) {
    List<Trigger> all = new ArrayList<>();
    for (Batch batch : some) {
      for (Masked each : batch.rules) {
        for (int at = batch.from; at < batch.to; at++) {
          long markBit = batch.markBits.isEmpty() ? 0 : batch.markBits.getLong(at);
          all.add(
              new Trigger(each.number, each.rule, each.rule.homes.get(at), each.mask | markBit));
        }
      }
    }
    all.sort(Comparator.comparingInt(Trigger::number));
    return all;
  }

  boolean concernEdges() {
    return concernEdges;
  }
}

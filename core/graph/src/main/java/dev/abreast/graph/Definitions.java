package dev.abreast.graph;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Constraint;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The named queries, writes, policies and constraints in force from one revision on. Nobody changes
 * the maps.
 *
 * @param revision the one that last changed any of them, or 0
 * @param policiesRevision one from which the policies have stayed the same
 * @param awaitUpgrade whether the names were last stored at a level that has no {@linkplain
 *     FeatureLevel#marksDefinitions marks}. An upgrade file applies only to such names
 */
public record Definitions(
    long revision,
    SortedMap<String, Entry> byName,
    Policies policies,
    long policiesRevision,
    SortedMap<String, Constraint> constraints,
    boolean awaitUpgrade) {
  public static final Definitions NONE = new Definitions(0, Collections.emptySortedMap());

  /** The outcome of a commit that a node made from definitions that have since changed. */
  public static final Failure OUTDATED =
      new Failure(
          ErrorCode.BEHIND,
          "this node has yet to see a change to the definitions; nothing was applied");

  public Definitions(long revision, SortedMap<String, Entry> byName) {
    this(revision, byName, false);
  }

  public Definitions(long revision, SortedMap<String, Entry> byName, boolean awaitUpgrade) {
    this(
        revision,
        byName,
        Policies.among(byName.values().stream().map(Entry::definition).toList()),
        revision,
        Collections.emptySortedMap(),
        awaitUpgrade && !byName.isEmpty());
  }

  /** Those that follow these at a revision, which was made at this level. */
  public Definitions next(
      long nextRevision, SortedMap<String, Entry> nextByName, FeatureLevel level) {
    var next = new Definitions(nextRevision, nextByName, !level.marksDefinitions());
    return next.policies.equals(policies)
        ? new Definitions(
            nextRevision, nextByName, policies, policiesRevision, constraints, next.awaitUpgrade)
        : next.constrained(nextRevision, constraints);
  }

  /** The same for a revision that leaves these constraints. */
  public Definitions constrained(long nextRevision, SortedMap<String, Constraint> nextConstraints) {
    return new Definitions(
        nextRevision, byName, policies, policiesRevision, nextConstraints, awaitUpgrade);
  }

  /** The same, with its policies in another form. */
  public Definitions with(Policies form) {
    return new Definitions(revision, byName, form, policiesRevision, constraints, awaitUpgrade);
  }

  /** The same, with some names added or replaced on this node alone. */
  public Definitions overlaid(Map<String, Definition> replacements) {
    var entries = new TreeMap<>(byName);
    replacements.forEach((name, definition) -> {
      Entry stored = byName.get(name);
      entries.put(name, new Entry(definition, stored == null ? revision : stored.revision, true));
    });
    return new Definitions(revision, entries, awaitUpgrade).constrained(revision, constraints);
  }

  /** Whether an outcome is {@link #OUTDATED}, on whichever node it was made. */
  public static boolean isOutdated(Outcome outcome) {
    return outcome instanceof Failure failure && failure.is(OUTDATED);
  }

  /** A definition, the revision that last changed it, and whether this node has replaced it. */
  public record Entry(Definition definition, long revision, boolean isOverlaid) {
    public Entry(Definition definition, long revision) {
      this(definition, revision, false);
    }
  }

  public @Nullable Definition find(String name) {
    Entry entry = byName.get(name);
    return entry == null ? null : entry.definition;
  }

  /**
   * The revision that last changed a name, or 0 if there is no such name. It is negated while the
   * name is overlaid, so that it also changes when that ends.
   */
  public long revisionOf(@Nullable String name) {
    Entry entry = name == null ? null : byName.get(name);
    return entry == null ? 0 : entry.isOverlaid ? -entry.revision : entry.revision;
  }

  /** As a file of definitions has them. */
  public Map<String, Definition> all() {
    var all = new LinkedHashMap<String, Definition>();
    byName.forEach((name, entry) -> all.put(name, entry.definition));
    return all;
  }
}

package dev.abreast.server;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.syntax.NewForms;
import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Definitions;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.live.terms.Fitness;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.protocol.DefinitionJson;
import dev.abreast.server.DefinitionEndpoints.Mode;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A file of definitions, and what it does to those that are there.
 *
 * @param isInUse tells the named queries that it may not remove
 */
record DefinitionChange(
    Map<String, @Nullable Definition> given, Mode mode, Predicate<String> isInUse) {
  private static final int MOST_NAMED = 10;

  DefinitionChange(Map<String, @Nullable Definition> given, Mode mode) {
    this(given, mode, _ -> false);
  }

  /** The commit, with no condition yet. */
  byte[] encode() {
    return CommitCodec.defining(given, mode == Mode.REPLACE);
  }

  /**
   * The same with policies by which every release checks writes. A restore keeps each as its backup
   * has it.
   */
  DefinitionChange restated() {
    Map<String, @Nullable Definition> restated = new LinkedHashMap<>(given);
    restated.replaceAll((_, definition) ->
        definition instanceof Definition.Policy policy ? policy.restated() : definition);
    return mode == Mode.RESTORE ? this : new DefinitionChange(restated, mode, isInUse);
  }

  /** The lowest served level at which every node can read and obey these definitions. */
  FeatureLevel levelNeeded() {
    if (given.values().stream().anyMatch(it -> it != null && it.writesAll())) {
      return FeatureLevel.THIRTEEN;
    }
    if (given.values().stream().filter(Objects::nonNull).anyMatch(NewForms::areIn)) {
      return FeatureLevel.TWELVE;
    }
    boolean isNew =
        given.values().stream()
            .filter(Objects::nonNull)
            .anyMatch(DefinitionChange::needsLevelEleven);
    return isNew ? FeatureLevel.ELEVEN : FeatureLevel.OLDEST_SERVED;
  }

  /** Whether any definition has a field that releases before 0.10.0 can't read. */
  boolean hasMarkOrWritable() {
    return given.values().stream()
        .filter(Objects::nonNull)
        .anyMatch(DefinitionChange::hasMarkOrWritable);
  }

  private static boolean hasMarkOrWritable(Definition definition) {
    return definition.seesAll()
        || (definition instanceof Definition.Policy policy && policy.writable() != null);
  }

  /** Throws unless the file fits these definitions. */
  void check(Definitions old) {
    Map<String, Definition> all = new TreeMap<>(mode == Mode.REPLACE ? Map.of() : old.all());
    given.forEach((name, definition) -> all.compute(name, (_, _) -> definition));
    if (mode != Mode.RESTORE) {
      DefinitionRules.requireInOrder(all);
      requireFit(old, all);
      requireUnused(old, all);
    }
  }

  private void requireUnused(Definitions old, Map<String, Definition> all) {
    List<String> used =
        old.all().entrySet().stream()
            .filter(each -> each.getValue() instanceof Definition.Query)
            .map(Map.Entry::getKey)
            .filter(name -> !(all.get(name) instanceof Definition.Query) && isInUse.test(name))
            .sorted()
            .toList();
    if (!used.isEmpty()) {
      throw new AbreastException(
          ErrorCode.BAD_REQUEST,
          "this would remove \"%s\"%s, which open groups use; nothing was applied. To go ahead, give --force, or add ?force=true to the URL"
              .formatted(
                  String.join("\", \"", used.subList(0, Math.min(used.size(), MOST_NAMED))),
                  used.size() > MOST_NAMED ? " and others" : ""));
    }
  }

  private static boolean needsLevelEleven(Definition definition) {
    // A mention that is no call only has to wait for the end of an upgrade.
    String text = new String(DefinitionJson.encode(Map.of("", definition)), StandardCharsets.UTF_8);
    return hasMarkOrWritable(definition) || text.toLowerCase(Locale.ROOT).contains("sortsafter");
  }

  /** One that was unfit before may stay as it is. */
  private static void requireFit(Definitions old, Map<String, Definition> all) {
    Policies before = old.policies().forAnyGraph();
    Policies after = Policies.among(all.values());
    boolean keepsPolicies = after.equals(before);
    all.forEach((name, definition) -> {
      boolean isKept = definition.equals(old.find(name));
      if (!isKept) {
        DefinitionRules.requireOnePageKey(name, definition);
      }
      List<String> faults =
          (isKept && keepsPolicies) ? List.of() : Fitness.faults(definition, after);
      if (!faults.isEmpty() && (!isKept || Fitness.faults(definition, before).isEmpty())) {
        throw DefinitionRules.refusal(blamed(name, faults.getFirst(), all), faults.getFirst());
      }
    });
  }

  /** A fault may come from a policy that an earlier release stored, and this one refuses. */
  private static String blamed(String name, String fault, Map<String, Definition> all) {
    return all.entrySet().stream()
        .filter(each ->
            each.getValue() instanceof Definition.Policy policy
                && Fitness.faults(policy, Policies.NONE).stream().anyMatch(fault::endsWith))
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(name);
  }
}

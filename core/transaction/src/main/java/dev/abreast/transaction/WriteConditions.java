package dev.abreast.transaction;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.WriteRules;
import dev.abreast.model.Cache;
import dev.abreast.model.Definition;
import dev.abreast.model.Member;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The compiled {@link WriteRules}. Immutable; any thread may use it. */
final class WriteConditions {
  private static final int CACHED_CHARS = 1 << 19;

  private static final Cache<WriteRules.Sent, WriteConditions> recent = new Cache<>(CACHED_CHARS);

  /** The conditions, without those that are {@code true}. */
  final Map<String, Rule> labels = new TreeMap<>();

  final Map<String, Rule> types = new TreeMap<>();

  /** Each label that has a policy. */
  final Set<String> declared;

  /** Whether any label's condition has patterns. */
  final boolean hasLabelWithPatterns;

  /** The conditions with patterns by which a vertex is a console's, to write or to see. */
  final List<Rule> owning = new ArrayList<>();

  /** The edge types that one of those follows, though nothing says who may write them. */
  final Set<String> openTypes = new HashSet<>();

  /** The conditions that would use an index. */
  final List<Program> indexed;

  static WriteConditions of(Member statement) {
    WriteRules.Sent sent = WriteRules.Sent.in(statement);
    WriteConditions conditions = recent.get(sent);
    if (conditions == null) {
      conditions = new WriteConditions(sent.writable(), sent.visible());
      recent.put(sent, conditions, sent.length());
    }
    return conditions;
  }

  private WriteConditions(Policies writable, Policies visible) {
    declared = writable.labels().keySet();
    writable.labels().forEach((name, text) -> add(name, false, text));
    writable.types().forEach((name, text) -> add(name, true, text));
    labels.values().stream().filter(rule -> rule.patterns.hasAny()).forEach(owning::add);
    hasLabelWithPatterns = !owning.isEmpty();
    visible.labels().forEach((name, text) -> owning.add(new Rule(name, false, text)));
    for (String type : writable.types().keySet()) {
      Rule own = types.get(type);
      if ((own == null || own.patterns.isConstant())
          && owning.stream().anyMatch(rule -> rule.patterns.follows(type))) {
        openTypes.add(type);
      }
    }
    indexed =
        all()
            .map(rule -> rule.condition)
            .filter(program -> !program.indexes.isEmpty() || !program.rivalIndexes.isEmpty())
            .distinct()
            .toList();
  }

  Stream<Rule> all() {
    return Stream.of(labels.values(), types.values(), owning).flatMap(Collection::stream);
  }

  private void add(String name, boolean isOfEdges, String text) {
    if (!text.equals(Definition.Policy.PUBLIC)) {
      (isOfEdges ? types : labels).put(name, new Rule(name, isOfEdges, text));
    }
  }
}

package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Policies;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.check.PolicyPatterns;
import dev.abreast.cypher.value.Edition;
import dev.abreast.model.Cache;
import dev.abreast.model.Definition;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The compiled {@link dev.abreast.cypher.WriteRules}. Immutable; any thread may use it. */
final class WriteConditions {
  private static final int CACHED_CHARS = 1 << 19;

  private static final Cache<String, WriteConditions> recent = new Cache<>(CACHED_CHARS);

  /** A label, or an edge type. */
  private record Subject(String name, boolean isOfEdges) {}

  /** The conditions, without those that are {@code true}. */
  final Map<String, Program> labels = new TreeMap<>();

  final Map<String, Program> types = new TreeMap<>();

  /** Each label that has a policy. */
  final Set<String> declared;

  /** The labels whose conditions have patterns. */
  final Map<String, PolicyPatterns> withPatterns = new HashMap<>();

  /** The same for edge types. */
  final Map<String, PolicyPatterns> typesWithPatterns = new HashMap<>();

  /** The edge types that any console may write, though a label's condition follows them. */
  final Set<String> openTypes = new HashSet<>();

  /** The conditions that would use an index. */
  final List<Program> indexed = new ArrayList<>();

  private final Map<Subject, Program> grounded = new HashMap<>();

  static WriteConditions of(String parameter) {
    WriteConditions conditions = recent.get(parameter);
    if (conditions == null) {
      conditions = new WriteConditions(Policies.decode(parameter).policies());
      recent.put(parameter, conditions, parameter.length());
    }
    return conditions;
  }

  private WriteConditions(Policies conditions) {
    declared = conditions.labels().keySet();
    Map<Subject, PolicyPatterns> patterns = new HashMap<>();
    conditions.labels().forEach((name, text) -> add(new Subject(name, false), text, patterns));
    conditions.types().forEach((name, text) -> add(new Subject(name, true), text, patterns));
    patterns.forEach((subject, own) -> {
      if (isCircular(subject, patterns)) {
        grounded.put(subject, compile(own.grounded()));
      }
    });
    for (String type : conditions.types().keySet()) {
      if (!types.containsKey(type)
          && withPatterns.values().stream().anyMatch(each -> each.follows(type))) {
        openTypes.add(type);
      }
    }
  }

  /**
   * The {@linkplain PolicyPatterns#grounded grounded form} of a circular condition, and else null.
   * Any other finds only what has to pass without the tested element's help.
   */
  @Nullable Program grounded(String name, boolean isOfEdges) {
    return grounded.get(new Subject(name, isOfEdges));
  }

  private void add(Subject subject, String text, Map<Subject, PolicyPatterns> patterns) {
    if (text.equals(Definition.Policy.PUBLIC)) {
      return;
    }
    Query condition = Policies.parse(text, subject.isOfEdges);
    (subject.isOfEdges ? types : labels).put(subject.name, compile(condition));
    if (Parts.of(condition.shape()).anyMatch(Expr.Subquery.class::isInstance)) {
      var own = new PolicyPatterns(condition, subject.isOfEdges ? null : subject.name);
      patterns.put(subject, own);
      (subject.isOfEdges ? typesWithPatterns : withPatterns).put(subject.name, own);
    }
  }

  private Program compile(Query condition) {
    var program = new Program(new WritingQuery(condition, List.of()), Edition.NEWEST);
    if (!program.indexes.isEmpty() || !program.rivalIndexes.isEmpty()) {
      indexed.add(program);
    }
    return program;
  }

  /** Whether a condition finds its own label or type, or one whose condition does so in turn. */
  private static boolean isCircular(Subject subject, Map<Subject, PolicyPatterns> patterns) {
    Set<Subject> found = new HashSet<>();
    Deque<PolicyPatterns> waiting =
        new ArrayDeque<>(List.of(requireNonNull(patterns.get(subject))));
    while (!waiting.isEmpty() && !found.contains(subject)) {
      PolicyPatterns next = waiting.remove();
      patterns.forEach((other, its) -> {
        if ((other.isOfEdges ? next.follows(other.name) : next.finds(other.name))
            && found.add(other)) {
          waiting.add(its);
        }
      });
    }
    return found.contains(subject);
  }
}

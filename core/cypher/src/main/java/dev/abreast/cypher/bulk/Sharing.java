package dev.abreast.cypher.bulk;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.bulk.ElementFacts.Edge;
import dev.abreast.cypher.bulk.ElementFacts.Tie;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a variable in one row and a variable in another may hold the same element. Where
 * the text leaves that open, it asks the graph. It asks only about labels and edges that the
 * statement gives to no stored vertex, so the statement can't make an answer untrue.
 */
final class Sharing {
  private final ElementFacts facts;
  private final @Nullable Variable leader;
  private final boolean asksAboutEdges;
  private final Predicate<Question> holds;
  private final Map<List<Variable>, Boolean> known = new HashMap<>();

  /**
   * Prepares to compare the variables of a statement.
   *
   * @param leader a vertex in which the two rows differ, or null if they may be any two
   * @param asksAboutEdges if not, it asks the graph only about labels
   * @param holds whether a question's answer is known to be yes
   */
  Sharing(
      ElementFacts facts,
      @Nullable Variable leader,
      boolean asksAboutEdges,
      Predicate<Question> holds) {
    this.leader = leader;
    this.asksAboutEdges = asksAboutEdges;
    this.holds = holds;
    this.facts = facts;
  }

  boolean mayShare(Variable one, Variable other) {
    if (facts.isEdge(one) != facts.isEdge(other)
        || (facts.isAlwaysNew(one) && facts.isAlwaysNew(other))) {
      return false;
    }
    return facts.isEdge(one)
        ? mayShare(facts.edge(one), facts.edge(other))
        : known.computeIfAbsent(List.of(one, other), _ -> mayShareVertex(one, other));
  }

  private boolean mayShare(Edge one, Edge other) {
    boolean typesAgree =
        one.types().isEmpty()
            || other.types().isEmpty()
            || !Collections.disjoint(one.types(), other.types());
    boolean mayTurn = !one.isDirected() || !other.isDirected();
    return typesAgree
        && ((mayShare(one.from(), other.from()) && mayShare(one.to(), other.to()))
            || (mayTurn && mayShare(one.from(), other.to()) && mayShare(one.to(), other.from())));
  }

  private boolean mayShare(Set<Variable> some, Set<Variable> others) {
    return some.stream()
        .filter(one -> !facts.isEdge(one))
        .anyMatch(one -> others.stream().anyMatch(other -> mayShare(one, other)));
  }

  /** Whether an element may be an edge of a vertex. */
  boolean mayTouch(Variable element, Variable vertex) {
    return mayShare(facts.ends(Set.of(element)), Set.of(vertex));
  }

  /** Whether a search for one element may find what is created for another. */
  boolean mayFind(Variable sought, Variable created) {
    return (facts.isEdge(sought) || facts.isEdge(created))
        ? mayShare(sought, created)
        : fits(requireNonNull(facts.newVertices().get(created)), sought);
  }

  private boolean mayShareVertex(Variable one, Variable other) {
    if (facts.isAlwaysNew(one)) {
      return mayFind(other, one);
    }
    if (facts.isAlwaysNew(other)) {
      return mayFind(one, other);
    }
    if (one.equals(other)) {
      return !hasOneLeader(one, new HashSet<>());
    }
    return facts.newVertices().values().stream()
            .anyMatch(labels -> fits(labels, one) && fits(labels, other))
        || mayBeStoredAsBoth(one, other);
  }

  private boolean fits(List<String> labels, Variable vertex) {
    return facts.oldLabels(vertex).stream().noneMatch(some -> Collections.disjoint(some, labels));
  }

  private boolean mayBeStoredAsBoth(Variable one, Variable other) {
    List<List<String>> labels = labels(one, other);
    if (!labels.equals(labels(one)) && !labels.equals(labels(other)) && noneHas(labels, "true")) {
      return false;
    }
    String edges =
        Stream.of(one, other)
            .flatMap(vertex -> facts.oldTies(vertex).stream())
            .map(tie -> "EXISTS " + subquery(tie))
            .sorted()
            .distinct()
            .collect(joining(" AND "));
    return !asksAboutEdges || edges.isEmpty() || !noneHas(labels, edges);
  }

  /**
   * Whether a vertex is the leading one, has an id that only that has, or hangs from such a vertex
   * by its only edge of a kind.
   */
  private boolean hasOneLeader(Variable vertex, Set<Variable> passed) {
    if (vertex.equals(leader)) {
      return true;
    }
    if (leader != null
        && facts.hasIdOf(vertex, leader)
        && holds.test(Question.shareFirstLabel(labels(leader)))) {
      return true;
    }
    return asksAboutEdges
        && passed.add(vertex)
        && facts.unrepeatedTies(vertex).stream()
            .anyMatch(tie ->
                tie.far().size() == 1
                    && hasOneLeader(tie.far().iterator().next(), passed)
                    && noneHas(labels(vertex), "COUNT " + subquery(tie) + " > 1"));
  }

  private String subquery(Tie tie) {
    String far =
        tie.far().size() == 1
            ? labels(tie.far().iterator().next()).stream()
                .map(ElementFacts::anyOf)
                .collect(joining())
            : "";
    return "{ (v)" + tie.arrow() + "(" + far + ") }";
  }

  /** The labels that a vertex needs to be all of these. */
  private List<List<String>> labels(Variable... vertices) {
    return Stream.of(vertices)
        .flatMap(vertex -> facts.oldLabels(vertex).stream())
        .sorted(Comparator.comparing(ElementFacts::anyOf))
        .distinct()
        .toList();
  }

  private boolean noneHas(List<List<String>> labels, String condition) {
    return holds.test(Question.noneHas(labels, "v", condition));
  }
}

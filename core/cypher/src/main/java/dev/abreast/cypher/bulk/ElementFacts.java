package dev.abreast.cypher.bulk;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** What a statement's patterns say about the vertices and edges of each of their variables. */
final class ElementFacts {
  /** Stands for every vertex of a chain. Nothing is known about it. */
  static final Variable WITHIN_CHAIN = Variable.unnamed(-1);

  /** An edge with one of these types, or with any if there are none. */
  record Edge(List<String> types, Set<Variable> from, Set<Variable> to, boolean isDirected) {}

  /**
   * An edge that a vertex must have.
   *
   * @param direction with the vertex on the left
   * @param far what its other end may be
   */
  record Tie(List<String> types, Hop.Direction direction, Set<Variable> far) {
    /** The edge as Cypher. */
    String arrow() {
      String line = "-[" + anyOf(types) + "]-";
      return switch (direction) {
        case LEFT_TO_RIGHT -> line + ">";
        case RIGHT_TO_LEFT -> "<" + line;
        case EITHER -> line;
      };
    }
  }

  /** A vertex has a label from each of its lists. */
  private final Map<Variable, List<List<String>>> labels = new HashMap<>();

  /** A pattern in a loop comes several times, and only the last has all that its ends may be. */
  private final Map<Variable, Map<Hop, Tie>> ties = new HashMap<>();

  private final Map<Variable, Variable> idSources = new HashMap<>();
  private final Map<Variable, Edge> edges = new HashMap<>();
  private final Map<Variable, List<String>> newVertices = new HashMap<>();
  private final Set<String> setLabels = new HashSet<>();
  private final Set<Variable> alwaysNew = new HashSet<>();

  /** Each edge that may be created, and all that is created with it. */
  private final Map<Write.NewEdge, List<Variable>> newEdges = new HashMap<>();

  /** {@code elements} tells what a variable of the pattern may be. */
  void addFound(
      PatternVertex node, Clause.Match match, Function<Variable, Set<Variable>> elements) {
    Variable vertex = node.variable();
    List<List<String>> required = labels.computeIfAbsent(vertex, _ -> new ArrayList<>());
    if (node.label() != null) {
      required.add(List.of(node.label()));
    }
    match.conditions().forEach(condition -> required.add(labelsIn(condition, vertex)));
    required.removeIf(List::isEmpty);
    for (Expr condition : match.conditions()) {
      if (condition
              instanceof
              Expr.Binary(var operator, var left, Expr.Property(Variable other, var name))
          && operator == BinaryOperator.EQUAL
          && name.equals(Entities.ID)
          && left.equals(new Expr.Property(vertex, name))) {
        idSources.put(vertex, other);
      }
    }
    for (Hop hop : match.hops()) {
      if (hop.length() == null && hop.variables().contains(vertex)) {
        boolean isLeft = hop.left().equals(vertex);
        Set<Variable> far = elements.apply(isLeft ? hop.right() : hop.left());
        ties.computeIfAbsent(vertex, _ -> new LinkedHashMap<>())
            .put(hop, new Tie(hop.types(), directionOf(hop, isLeft), far));
      }
    }
  }

  void addFound(Hop hop, Set<Variable> left, Set<Variable> right) {
    boolean isReversed = hop.direction() == Hop.Direction.RIGHT_TO_LEFT;
    boolean isDirected = hop.direction() != Hop.Direction.EITHER;
    edges.put(
        hop.edge(),
        hop.length() == null
            ? new Edge(
                hop.types(), isReversed ? right : left, isReversed ? left : right, isDirected)
            : new Edge(hop.types(), Set.of(WITHIN_CHAIN), Set.of(WITHIN_CHAIN), isDirected));
  }

  /** Adds that an element which has been found may be new instead. */
  void addMerged(Write.Element element, Write.Create clause) {
    switch (element) {
      case Write.NewVertex vertex -> newVertices.put(vertex.variable(), namesOf(vertex));
      case Write.NewEdge edge ->
          newEdges.put(edge, clause.elements().stream().map(Write.Element::variable).toList());
    }
  }

  void addCreated(
      Write.Element element, Write.Create clause, Function<Variable, Set<Variable>> elements) {
    addMerged(element, clause);
    alwaysNew.add(element.variable());
    if (element instanceof Write.NewEdge(var edge, var from, var type, var to, _)) {
      edges.put(edge, new Edge(List.of(type), elements.apply(from), elements.apply(to), true));
    }
  }

  void addSetLabel(String label) {
    setLabels.add(label);
  }

  /** The labels of a new vertex, or the type of a new edge. */
  static List<String> namesOf(Write.Element element) {
    return switch (element) {
      case Write.NewVertex vertex ->
          Stream.concat(Stream.of(vertex.label()), vertex.otherLabels().stream()).toList();
      case Write.NewEdge edge -> List.of(edge.type());
    };
  }

  boolean isEdge(Variable element) {
    return edges.containsKey(element);
  }

  Edge edge(Variable element) {
    return requireNonNull(edges.get(element));
  }

  boolean isAlwaysNew(Variable element) {
    return alwaysNew.contains(element);
  }

  /** The labels with which CREATE and MERGE make each vertex. */
  Map<Variable, List<String>> newVertices() {
    return newVertices;
  }

  /** A vertex has a label from each of these lists, and no SET can have given it that. */
  List<List<String>> oldLabels(Variable vertex) {
    return labels.getOrDefault(vertex, List.of()).stream()
        .filter(choices -> Collections.disjoint(choices, setLabels))
        .toList();
  }

  /** Whether a vertex must have the same id as another. */
  boolean hasIdOf(Variable vertex, Variable other) {
    return other.equals(idSources.get(vertex));
  }

  /** The edges that a vertex must have, and that the statement can't have given it. */
  List<Tie> oldTies(Variable vertex) {
    return ties.getOrDefault(vertex, Map.of()).values().stream()
        .filter(tie -> newEdgesLike(tie).isEmpty())
        .toList();
  }

  /**
   * The edges that a vertex must have, and of which the statement gives a stored vertex none, and a
   * new vertex at most one.
   */
  List<Tie> unrepeatedTies(Variable vertex) {
    return ties.getOrDefault(vertex, Map.of()).values().stream()
        .filter(this::isUnrepeated)
        .toList();
  }

  private boolean isUnrepeated(Tie tie) {
    Set<Variable> served = new HashSet<>();
    for (Write.NewEdge edge : newEdgesLike(tie)) {
      Variable end = tie.direction == Hop.Direction.LEFT_TO_RIGHT ? edge.from() : edge.to();
      if (tie.direction == Hop.Direction.EITHER
          || !requireNonNull(newEdges.get(edge)).contains(end)
          || !served.add(end)) {
        return false;
      }
    }
    return true;
  }

  private List<Write.NewEdge> newEdgesLike(Tie tie) {
    return newEdges.keySet().stream()
        .filter(edge -> tie.types.isEmpty() || tie.types.contains(edge.type()))
        .toList();
  }

  /** Where the edges among some elements may start. */
  Set<Variable> starts(Set<Variable> elements) {
    return ends(elements, Edge::from);
  }

  Set<Variable> goals(Set<Variable> elements) {
    return ends(elements, Edge::to);
  }

  Set<Variable> ends(Set<Variable> elements) {
    return Held.union(starts(elements), goals(elements));
  }

  private Set<Variable> ends(Set<Variable> elements, Function<Edge, Set<Variable>> end) {
    Set<Variable> found = new LinkedHashSet<>();
    for (Variable element : elements) {
      Edge edge = edges.get(element);
      if (edge != null) {
        found.addAll(edge.isDirected ? end.apply(edge) : Held.union(edge.from, edge.to));
      }
    }
    return found;
  }

  /** A choice of labels or types as Cypher, or nothing if there are none. */
  static String anyOf(List<String> names) {
    return names.isEmpty()
        ? ""
        : names.stream().map(Literals::backquote).collect(joining("|", ":", ""));
  }

  private static Hop.Direction directionOf(Hop hop, boolean isFromLeft) {
    if (hop.direction() == Hop.Direction.EITHER) {
      return Hop.Direction.EITHER;
    }
    return isFromLeft == (hop.direction() == Hop.Direction.LEFT_TO_RIGHT)
        ? Hop.Direction.LEFT_TO_RIGHT
        : Hop.Direction.RIGHT_TO_LEFT;
  }

  /** The labels of which a condition requires a vertex to have one. */
  private static List<String> labelsIn(Expr condition, Variable vertex) {
    List<String> choices = new ArrayList<>();
    for (Expr each : condition instanceof Expr.Or or ? or.operands() : List.of(condition)) {
      if (!(each instanceof Expr.HasLabel test && test.subject().equals(vertex))) {
        return List.of();
      }
      choices.add(test.label());
    }
    return choices;
  }
}

package dev.abreast.cypher.check;

import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Cuts the patterns of a policy's condition at each vertex that lies between the tested one and a
 * test of a claim. The part on the caller's side is a tail. Rows that follow such a vertex are the
 * caller's for as long as a tail holds for it.
 */
public final class PolicyTails extends Traversal {
  /**
   * A condition on the vertex at a cut.
   *
   * @param label the one that the vertex must have, or null for any
   * @param types those of its first edge, or empty for any
   * @param direction that edge's, where the vertex is on the left
   * @param isWithinChain whether the cut is between two steps, so that a like edge must lead to it
   * @param readsId whether it ends at a test of an id
   */
  public record Tail(
      Query condition,
      @Nullable String label,
      List<String> types,
      Hop.Direction direction,
      boolean isWithinChain,
      boolean readsId) {}

  /** A test of one vertex against a claim, with its label, as a condition on that vertex. */
  public record Sign(Query condition, String claim, boolean readsId) {}

  /** Some hops from a vertex to the caller, and the test of the claim there. */
  private record Way(Variable from, List<Hop> hops, Expr claim) {}

  private final CheckedQuery condition;
  private final Map<Variable, String> labels = new HashMap<>();
  private final List<Clause.Match> matches = new ArrayList<>();
  private final Set<Expr> claimTests = new LinkedHashSet<>();

  /** The value that a variable has been given, and the list whose elements it takes. */
  private final Map<Variable, Expr> values = new HashMap<>();

  private final Map<Variable, Expr> lists = new HashMap<>();
  private boolean isNegated;
  private final List<Tail> tails = new ArrayList<>();

  private PolicyTails(CheckedQuery condition) {
    this.condition = condition;
  }

  /** Those of a condition, as {@link Checker#checkPolicy} gives it. */
  public static List<Tail> of(Query condition) {
    var finder = new PolicyTails((CheckedQuery) condition);
    var _ = finder.block(condition.shape());
    finder.claimTests.forEach(finder::follow);
    return List.copyOf(finder.tails);
  }

  /** The tests at which the tails of any condition end. */
  public static List<Sign> signsOf(Query condition, boolean isOfEdges) {
    var finder = new PolicyTails((CheckedQuery) condition);
    var _ = finder.block(condition.shape());
    return finder.claimTests.stream().flatMap(test -> finder.signsOf(test, isOfEdges)).toList();
  }

  private Stream<Sign> signsOf(Expr test, boolean isOfEdges) {
    Variable tested = Parts.freeVariables(test).iterator().next();
    if (PolicyPatterns.isSubject(tested) ? isOfEdges : !isVertex(tested)) {
      return Stream.empty();
    }
    int stage = condition.shape().clauses().getFirst().stage();
    var node = new PatternVertex(tested, true, labels.get(tested));
    Query alone = about(tested, new Clause.Match(stage, List.of(node), List.of(), List.of(test)));
    return Parts.of(test)
        .flatMap(it ->
            Stream.ofNullable(it instanceof Expr.Parameter given ? condition.nameOf(given) : null))
        .distinct()
        .map(claim -> new Sign(alone, claim, readsId(test)));
  }

  static boolean readsId(Expr test) {
    return Parts.of(test)
        .anyMatch(part -> part instanceof Expr.Property read && read.name().equals(Entities.ID));
  }

  private boolean isVertex(Variable variable) {
    return matches.stream()
        .flatMap(match -> match.nodes().stream())
        .anyMatch(node -> node.variable().equals(variable));
  }

  @Override
  Clause clause(Clause clause) {
    if (clause instanceof Clause.Let let) {
      let.bindings().forEach(each -> values.put(each.variable(), each.value()));
    } else if (clause instanceof Clause.Unwind unwind) {
      lists.put(unwind.element(), unwind.list());
    }
    return super.clause(clause);
  }

  @Override
  Clause.Match match(Clause.Match match) {
    matches.add(match);
    for (PatternVertex node : match.nodes()) {
      if (node.label() != null) {
        labels.putIfAbsent(node.variable(), node.label());
      }
    }
    return super.match(match);
  }

  /** It leaves out what is negated, since no right is lost with an edge there. */
  @Override
  Expr value(Expr value) {
    switch (value) {
      case Expr.Unary(var operator, _) when operator == UnaryOperator.NOT -> negated(value);
      case Expr.Call call when call.function() == ScalarFunction.IS_EMPTY -> negated(value);
      case Expr.Subquery subquery -> {
        var _ = block(subquery.body());
      }
      case Expr.Binary(var operator, Expr claim, Expr.Collect(Block list))
          when operator == BinaryOperator.IN && Parts.freeVariables(claim).isEmpty() -> {
        var _ = block(list);
        noteClaimTest(new Expr.Binary(BinaryOperator.EQUAL, list.columns().getFirst(), claim));
      }
      case Expr.Quantified(_, Variable element, Expr.Collect(Block list), Expr test) -> {
        var _ = block(list);
        values.put(element, list.columns().getFirst());
        var _ = value(test);
      }
      default -> {
        if (!noteClaimTest(value)) {
          value.children().forEach(this::value);
        }
      }
    }
    return value;
  }

  private void negated(Expr test) {
    isNegated = !isNegated;
    test.children().forEach(this::value);
    isNegated = !isNegated;
  }

  /** The same value, in the variables of the patterns. */
  private Expr resolved(Expr value) {
    if (value instanceof Variable variable) {
      Expr given = values.get(variable);
      return given == null || isVertex(variable) ? value : resolved(given);
    }
    return value instanceof Expr.Subquery ? value : value.mapOperands(this::resolved);
  }

  private boolean noteClaimTest(Expr written) {
    Expr test = resolved(written);
    for (Variable each : Parts.freeVariables(test)) {
      Expr list = lists.get(each);
      if (list != null && !isVertex(each)) {
        test = new Expr.Quantified(Quantifier.ANY, each, resolved(list), test);
      }
    }
    boolean isOne =
        !isNegated
            && !(written instanceof Expr.And)
            && Parts.freeVariables(test).size() == 1
            && Parts.of(test).noneMatch(Expr.Subquery.class::isInstance)
            && Parts.of(test)
                .anyMatch(
                    it -> it instanceof Expr.Parameter given && condition.nameOf(given) != null);
    if (isOne) {
      claimTests.add(test);
    }
    return isOne;
  }

  private void follow(Expr claim) {
    Variable tested = Parts.freeVariables(claim).iterator().next();
    List<Hop> all = matches.stream().flatMap(match -> match.hops().stream()).toList();
    Deque<Way> ways = new ArrayDeque<>();
    for (Hop hop : all) {
      if (hop.edge().equals(tested)) {
        ways.add(new Way(hop.left(), List.of(hop), claim));
        ways.add(new Way(hop.right(), List.of(hop), claim));
      }
    }
    ways.add(new Way(tested, List.of(), claim));
    Set<Variable> reached = new HashSet<>();
    while (!ways.isEmpty()) {
      Way way = ways.remove();
      addTail(way, false);
      addTail(way, true);
      if (PolicyPatterns.isSubject(way.from) || !reached.add(way.from)) {
        continue;
      }
      for (Hop hop : all) {
        if (!way.hops.contains(hop) && hop.variables().contains(way.from)) {
          List<Hop> longer = new ArrayList<>(way.hops);
          longer.addFirst(hop);
          ways.add(new Way(hop.left().equals(way.from) ? hop.right() : hop.left(), longer, claim));
        }
      }
    }
  }

  /** A chain may be cut at any of its steps, where nothing is known of the vertex. */
  private void addTail(Way way, boolean isWithinChain) {
    Hop first = way.hops.isEmpty() ? null : way.hops.getFirst();
    if (first == null || (isWithinChain && (first.length() == null || first.length().max() < 2))) {
      return;
    }
    Set<Variable> variables = new LinkedHashSet<>();
    way.hops.forEach(hop -> variables.addAll(hop.variables()));
    if (variables.stream()
        .anyMatch(
            each -> PolicyPatterns.isSubject(each) && !(isWithinChain && each.equals(way.from)))) {
      return;
    }
    List<Hop> hops = new ArrayList<>();
    Set<Variable> vertices = new LinkedHashSet<>();
    for (Hop hop : way.hops) {
      vertices.addAll(List.of(hop.left(), hop.right()));
      hops.add(loosened(hop, isWithinChain && hops.isEmpty()));
    }
    List<PatternVertex> nodes = new ArrayList<>();
    for (Variable each : vertices) {
      boolean isCut = each.equals(way.from);
      nodes.add(new PatternVertex(each, isCut, isCut && isWithinChain ? null : labels.get(each)));
    }
    if (isWithinChain) {
      variables.remove(way.from);
    }
    int stage = condition.shape().clauses().getFirst().stage();
    var match = new Clause.Match(stage, nodes, hops, testsOf(way, variables));
    tails.add(
        new Tail(
            about(way.from, match),
            isWithinChain ? null : labels.get(way.from),
            first.types(),
            directionFrom(way.from, first),
            isWithinChain,
            readsId(way.claim)));
  }

  private static Hop loosened(Hop hop, boolean isCut) {
    Hop.Length length = hop.length();
    return new Hop(
        hop.left(),
        hop.edge(),
        hop.right(),
        false,
        hop.types(),
        hop.direction(),
        isCut && length != null
            ? new Hop.Length(Math.max(0, length.min() - 1), length.max() - 1)
            : length,
        null);
  }

  private List<Expr> testsOf(Way way, Set<Variable> variables) {
    Set<Expr> tests = new LinkedHashSet<>(List.of(way.claim));
    matches.stream()
        .filter(match -> match.hops().stream().anyMatch(way.hops::contains))
        .flatMap(match -> match.conditions().stream())
        .filter(each -> variables.containsAll(Parts.freeVariables(each)))
        .filter(each -> Parts.of(each).noneMatch(Expr.Subquery.class::isInstance))
        .forEach(tests::add);
    return List.copyOf(tests);
  }

  private Query about(Variable vertex, Clause.Match match) {
    List<Clause> clauses = new ArrayList<>();
    if (!PolicyPatterns.isSubject(vertex)) {
      Variable subject =
          (Variable)
              Parts.of(condition.shape())
                  .filter(PolicyPatterns::isSubject)
                  .findFirst()
                  .orElse(Variable.unnamed(0));
      clauses.add(new Clause.Let(match.stage(), List.of(new Clause.Binding(vertex, subject))));
    }
    var holds = new Expr.Exists(new Block(List.of(vertex), List.of(match), List.of(), List.of()));
    clauses.add(new Clause.Filter(match.stage(), List.of(holds), Barrier.NONE));
    Block shape = condition.shape();
    return condition.with(new Block(shape.imports(), clauses, shape.columns(), shape.order()));
  }

  private static Hop.Direction directionFrom(Variable end, Hop hop) {
    if (hop.direction() == Hop.Direction.EITHER || hop.left().equals(end)) {
      return hop.direction();
    }
    return hop.direction() == Hop.Direction.LEFT_TO_RIGHT
        ? Hop.Direction.RIGHT_TO_LEFT
        : Hop.Direction.LEFT_TO_RIGHT;
  }
}

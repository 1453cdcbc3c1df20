package dev.abreast.cypher.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.UnaryOperator;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What the patterns of one policy's condition can find. A pattern starts at its anchors: the
 * vertices that the tested element determines, directly or in an earlier clause.
 */
public final class PolicyPatterns {
  /** The functions that come to an edge's vertices with no pattern. */
  private static final Set<ScalarFunction> ENDS =
      EnumSet.of(ScalarFunction.START_NODE, ScalarFunction.END_NODE, ScalarFunction.NODES);

  /** Those that read properties which the text doesn't name. */
  private static final Set<ScalarFunction> WHOLE_READS =
      EnumSet.of(
          ScalarFunction.INDEX,
          ScalarFunction.KEYS,
          ScalarFunction.PROPERTIES,
          ScalarFunction.MERGE);

  private final Set<String> labels = new HashSet<>();
  private final Set<String> types = new HashSet<>();
  private boolean findsAnyLabel;
  private boolean followsAnyType;

  private final Set<String> properties = new HashSet<>();
  private boolean readsAnyProperty;
  private boolean hasAny;

  /** The anchors that an IN determines, as {@code t} in {@code this IN [(u)-->(t) | t]}. */
  private final Set<Variable> sought = new HashSet<>();

  /** The vertices that a pattern searches for, which a later one may start from. */
  private final Set<Variable> searched = new HashSet<>();

  /** Those of them that it tests against a claim. */
  private final Set<Variable> callers = new HashSet<>();

  /** The variables that {@code this} doesn't determine, or only by way of the caller. */
  private final Set<Variable> loose = new HashSet<>();

  private final CheckedQuery condition;
  private final boolean isOfEdges;
  private final Query grounded;

  /** Takes a condition as {@link Checker#checkPolicy} gives it. */
  public PolicyPatterns(Query condition, boolean isOfEdges) {
    this.isOfEdges = isOfEdges;
    this.condition = (CheckedQuery) condition;
    var traversal =
        new Traversal() {
          @Override
          Clause.Match match(Clause.Match match) {
            return grounded(super.match(match));
          }
        };
    Parts.of(condition.shape()).forEach(this::note);
    noteSearches();
    findsAnyLabel = readsEnds(condition.shape());
    grounded = this.condition.with(traversal.block(condition.shape()));
  }

  private void note(Expr part) {
    switch (part) {
      case Expr.Subquery _ -> hasAny = true;
      case Expr.HasLabel(Expr subject, String label) when !isSubject(subject) -> labels.add(label);
      case Expr.Property(_, String name) -> properties.add(name);
      case Expr.Call(var function, _) -> readsAnyProperty |= WHOLE_READS.contains(function);
      case Expr.Binary(var operator, Expr value, Expr.Collect(Block list))
          when operator == BinaryOperator.IN ->
          noteSought(value, list);
      default -> {}
    }
  }

  private void noteSearches() {
    var traversal =
        new Traversal() {
          @Override
          Clause clause(Clause clause) {
            switch (clause) {
              case Clause.Match match -> noteSearch(match);
              case Clause.Let let ->
                  let.bindings().forEach(it -> noteSource(it.variable(), it.value()));
              case Clause.Unwind unwind -> noteSource(unwind.element(), unwind.list());
              case Clause.Aggregate total ->
                  total.aggregations().forEach(it -> loose.add(it.result()));
              case Clause.Union union -> loose.addAll(union.columns());
              case Clause.Filter _, Clause.Slice _, Clause.Apply _ -> {}
            }
            return super.clause(clause);
          }
        };
    // A value's own patterns come after the variable that takes it.
    for (int known = -1; known != loose.size(); ) {
      known = loose.size();
      var _ = traversal.block(condition.shape());
      Parts.of(condition.shape()).forEach(this::noteLoop);
    }
  }

  private void noteLoop(Expr part) {
    switch (part) {
      case Expr.Comprehension loop -> noteSource(loop.element(), loop.list());
      case Expr.Quantified loop -> noteSource(loop.element(), loop.list());
      case Expr.Reduce loop -> loose.addAll(List.of(loop.element(), loop.accumulator()));
      default -> {}
    }
  }

  private void noteSource(Variable variable, Expr source) {
    if (Parts.of(source).anyMatch(part -> part instanceof Variable read && loose.contains(read))) {
      loose.add(variable);
    }
  }

  private void noteSearch(Clause.Match match) {
    Set<Variable> reached = anchorsOf(match);
    List<PatternVertex> found =
        match.nodes().stream()
            .filter(node -> !node.bound() && !reached.contains(node.variable()))
            .toList();
    for (PatternVertex node : found) {
      searched.add(node.variable());
      if (claimTestsOf(node.variable(), match).findAny().isPresent()) {
        callers.add(node.variable());
      }
    }
    for (int known = -1; known != reached.size(); ) {
      known = reached.size();
      for (Hop hop : match.hops()) {
        if (Stream.of(hop.left(), hop.right())
            .anyMatch(end -> reached.contains(end) && !callers.contains(end))) {
          reached.addAll(List.of(hop.left(), hop.edge(), hop.right()));
        }
      }
    }
    Stream.concat(
            found.stream().map(PatternVertex::variable),
            match.hops().stream().filter(hop -> !hop.bound()).map(Hop::edge))
        .filter(each -> !reached.contains(each))
        .forEach(loose::add);
  }

  private Stream<Expr> claimTestsOf(Variable vertex, Clause.Match match) {
    return match.conditions().stream()
        .filter(test -> Parts.freeVariables(test).equals(Set.of(vertex)))
        .filter(test -> Parts.of(test).noneMatch(Expr.Subquery.class::isInstance))
        .filter(test ->
            Parts.of(test)
                .anyMatch(
                    it -> it instanceof Expr.Parameter given && condition.nameOf(given) != null));
  }

  /** Whether it may read more of an edge's end than which vertex that is. */
  private static boolean readsEnds(Block shape) {
    Stream<Expr> onlyNamed =
        Parts.of(shape)
            .filter(part ->
                (part instanceof Expr.Binary test && test.operator() == BinaryOperator.EQUAL)
                    || (part instanceof Expr.Property read && read.name().equals(Entities.ID)))
            .flatMap(part -> part.children().stream());
    Predicate<Expr> isEnd =
        part -> part instanceof Expr.Call call && ENDS.contains(call.function());
    return Parts.of(shape).filter(isEnd).count() > onlyNamed.filter(isEnd).count();
  }

  /** Only the rows that yield the value count, so it determines a vertex as an equality does. */
  private void noteSought(Expr value, Block list) {
    Clause last =
        list.clauses().reversed().stream()
            .dropWhile(Clause.Let.class::isInstance)
            .findFirst()
            .orElse(null);
    if (last instanceof Clause.Match match) {
      for (PatternVertex node : match.nodes()) {
        if (!node.bound() && names(yieldOf(list), value, node, match)) {
          sought.add(node.variable());
        }
      }
    }
  }

  /** What a list's elements are, in the variables of its last pattern. */
  private static Expr yieldOf(Block list) {
    Expr yielded = list.columns().getFirst();
    for (Clause clause : list.clauses().reversed()) {
      if (!(clause instanceof Clause.Let let)) {
        break;
      }
      for (Clause.Binding binding : let.bindings()) {
        yielded = yielded.equals(binding.variable()) ? binding.value() : yielded;
      }
    }
    return yielded;
  }

  /** Whether it is {@code this}. */
  static boolean isSubject(Expr part) {
    return part instanceof Variable variable && variable.slot() == 0;
  }

  /** Whether the condition has a pattern. */
  public boolean hasAny() {
    return hasAny;
  }

  /** Whether it reads any vertex or edge besides the tested one. */
  public boolean readsOthers() {
    return hasAny || findsAnyLabel;
  }

  /** Whether it is the same for every element and caller, however it is spelled. */
  public boolean isConstant() {
    return !hasAny
        && condition.parameterNames().isEmpty()
        && Parts.of(condition.shape()).noneMatch(PolicyPatterns::isSubject);
  }

  /** Whether it may read a property of this name, of any element. */
  public boolean reads(String property) {
    return readsAnyProperty || properties.contains(property);
  }

  /**
   * For each OR, CASE and UNION, the whole condition with each of its alternatives alone in its
   * place.
   */
  public List<List<Query>> choices() {
    return Parts.of(condition.shape())
        .distinct()
        .map(part -> alternativesOf(part).stream().map(each -> replacing(part, each)).toList())
        .filter(alternatives -> !alternatives.isEmpty())
        .toList();
  }

  private static List<Expr> alternativesOf(Expr part) {
    return switch (part) {
      case Expr.Or(var operands) when !isList(operands) -> operands;
      case Expr.Unary(var operator, Expr.And(var all)) when operator == UnaryOperator.NOT ->
          all.stream().<Expr>map(each -> new Expr.Unary(operator, each)).toList();
      case Expr.Case(Expr subject, var branches, Expr otherwise) ->
          branchesOf(subject, branches, otherwise);
      case Expr.Subquery subquery ->
          subquery.body().clauses().stream()
              .flatMap(clause ->
                  clause instanceof Clause.Union union
                      ? branchesOf(subquery, union)
                      : Stream.empty())
              .toList();
      default -> List.of();
    };
  }

  /** Whether they equate one value with constants, as an IN would. That is a single reason. */
  private static boolean isList(List<Expr> operands) {
    return operands.stream()
        .allMatch(each ->
            each instanceof Expr.Binary(var operator, Expr value, Expr constant)
                && operator == BinaryOperator.EQUAL
                && value.equals(operands.getFirst().children().getFirst())
                && (constant instanceof Expr.Literal || constant instanceof Expr.Parameter));
  }

  private static Stream<Expr> branchesOf(Expr.Subquery subquery, Clause.Union union) {
    Block body = subquery.body();
    return union.branches().stream()
        .map(branch -> {
          List<Clause> clauses = new ArrayList<>(body.clauses());
          clauses.set(
              clauses.indexOf(union),
              new Clause.Union(union.stage(), List.of(branch), union.columns()));
          return subquery.with(new Block(body.imports(), clauses, body.columns(), body.order()));
        });
  }

  private static List<Expr> branchesOf(
      @Nullable Expr subject, List<Expr.When> branches, Expr otherwise) {
    var nothing = new Expr.Literal(null);
    List<Expr> alternatives = new ArrayList<>();
    List<Expr.When> earlier = new ArrayList<>();
    for (Expr.When branch : branches) {
      alternatives.add(
          new Expr.Case(
              subject, Stream.concat(earlier.stream(), Stream.of(branch)).toList(), nothing));
      earlier.add(new Expr.When(branch.test(), nothing));
    }
    alternatives.add(new Expr.Case(subject, earlier, otherwise));
    return alternatives;
  }

  private Query replacing(Expr part, Expr other) {
    var traversal =
        new Traversal() {
          @Override
          Expr value(Expr value) {
            if (value.equals(part)) {
              return other;
            }
            return value instanceof Expr.Subquery
                ? withSubqueries(value)
                : value.mapOperands(this::value);
          }
        };
    return condition.with(traversal.block(condition.shape()));
  }

  public boolean finds(String label) {
    return findsAnyLabel || labels.contains(label);
  }

  public boolean follows(String type) {
    return followsAnyType || types.contains(type);
  }

  /**
   * The same condition, whose patterns come to what is new and has yet to pass only from a new
   * anchor, and only through new vertices. So a new vertex may be linked to its first owner, but is
   * found by no search for others like it.
   */
  public Query grounded() {
    return grounded;
  }

  private Clause.Match grounded(Clause.Match match) {
    Set<Variable> anchors = anchorsOf(match);
    for (PatternVertex node : match.nodes()) {
      findsAnyLabel |= !node.bound() && node.label() == null;
      if (node.label() != null && !isSubject(node.variable())) {
        labels.add(node.label());
      }
    }
    for (Hop hop : match.hops()) {
      types.addAll(hop.types());
      findsAnyLabel |= hop.length() != null && hop.length().max() > 1;
      followsAnyType |= hop.types().isEmpty() && !hop.bound();
    }
    if (isOfEdges && !searched.containsAll(anchors)) {
      // Read backwards, from a search to an end, a pattern would let a new vertex vouch for that
      // end.
      anchors.removeAll(searched);
    }
    List<Expr> conditions = new ArrayList<>(match.conditions());
    Set<Variable> reached = new HashSet<>(anchors);
    List<Expr> tests = testsOfHops(match, reached);
    if (isOfEdges && anchors.size() > 1 && !tests.isEmpty()) {
      // A pattern between an edge's two ends may be read from the new one.
      List<Expr> readings = new ArrayList<>(List.of(Expressions.and(tests)));
      anchors.forEach(
          each -> readings.add(Expressions.and(testsOfHops(match, new HashSet<>(Set.of(each))))));
      conditions.add(new Expr.Or(readings));
    } else {
      conditions.addAll(tests);
    }
    match.nodes().stream()
        .filter(node -> !reached.contains(node.variable()))
        .forEach(node -> conditions.add(hasPassed(node.variable())));
    if (!isOfEdges) {
      // A new vertex is not the caller that it needs an edge to. Any other that leads on has no
      // claim.
      match.nodes().stream()
          .map(PatternVertex::variable)
          .filter(each -> searched.contains(each) && isCallerBeyondAnEdge(each, match))
          .forEach(each ->
              conditions.add(
                  new Expr.Or(
                      List.of(hasPassed(each), new Expr.Unary(UnaryOperator.NOT, leadsOn(each))))));
    }
    return match.with(match.nodes(), match.hops(), List.copyOf(conditions));
  }

  private boolean isCallerBeyondAnEdge(Variable vertex, Clause.Match match) {
    return claimTestsOf(vertex, match).anyMatch(PolicyTails::readsId)
        && match.hops().stream()
            .filter(hop -> hop.variables().contains(vertex))
            .noneMatch(hop -> hop.length() != null && hop.length().min() == 0);
  }

  private Set<Variable> anchorsOf(Clause.Match match) {
    Set<Variable> anchors = new LinkedHashSet<>();
    for (PatternVertex node : match.nodes()) {
      if ((node.bound() && !loose.contains(node.variable()))
          || sought.contains(node.variable())
          || isAnchored(node, match)) {
        anchors.add(node.variable());
      }
    }
    for (Hop hop : match.hops()) {
      if (hop.bound() && !loose.contains(hop.edge())) {
        anchors.addAll(List.of(hop.left(), hop.right()));
      }
    }
    return anchors;
  }

  /** Goes outwards from some vertices of a pattern, and adds to them those that it comes to. */
  private static List<Expr> testsOfHops(Clause.Match match, Set<Variable> reached) {
    List<Expr> tests = new ArrayList<>();
    List<Hop> left = new ArrayList<>(match.hops());
    left.removeIf(Hop::bound);
    Map<Variable, List<Expr>> ways = new HashMap<>();
    reached.forEach(anchor -> ways.put(anchor, List.of(leadsOn(anchor))));
    for (int before = -1; before != left.size(); ) {
      before = left.size();
      Set<Variable> near = Set.copyOf(reached);
      for (Hop hop : List.copyOf(left)) {
        if (near.contains(hop.left()) || near.contains(hop.right())) {
          tests.addAll(testsOf(hop, near, ways));
          boolean isFromLeft = near.contains(hop.left());
          Variable far = isFromLeft ? hop.right() : hop.left();
          List<Expr> way =
              new ArrayList<>(requireNonNull(ways.get(isFromLeft ? hop.left() : hop.right())));
          way.add(leadsOn(far));
          ways.putIfAbsent(far, way);
          reached.addAll(List.of(hop.left(), hop.right()));
          left.remove(hop);
        }
      }
    }
    left.forEach(hop -> tests.add(hasPassed(hop.edge())));
    return tests;
  }

  /** {@code fromAnchor} tests each vertex on the way from an anchor to a near one. */
  private static List<Expr> testsOf(
      Hop hop, Set<Variable> near, Map<Variable, List<Expr>> fromAnchor) {
    List<Expr> tests = new ArrayList<>();
    List<Expr> ways = new ArrayList<>();
    for (Variable end : List.of(hop.left(), hop.right())) {
      if (near.contains(end)) {
        ways.add(Expressions.and(requireNonNull(fromAnchor.get(end))));
      } else if (hop.length() != null) {
        tests.add(new Expr.Or(List.of(hasPassed(end), leadsOn(hop.edge()))));
      }
    }
    ways.add(hasPassed(hop.edge()));
    tests.add(new Expr.Or(ways));
    return tests;
  }

  /** Whether a condition equates it with an outer vertex, or its id with that of the tested one. */
  private boolean isAnchored(PatternVertex node, Clause.Match match) {
    return match.conditions().stream()
        .anyMatch(each ->
            each instanceof Expr.Binary(var operator, Expr left, Expr right)
                && operator == BinaryOperator.EQUAL
                && (names(left, right, node, match) || names(right, left, node, match)));
  }

  private boolean names(Expr side, Expr value, PatternVertex node, Clause.Match match) {
    if (side instanceof Expr.Call(var function, var own)
        && value instanceof Expr.Call(var other, var outer)
        && function == other
        && (function == ScalarFunction.ID || function == ScalarFunction.ELEMENT_ID)) {
      return names(own.getFirst(), outer.getFirst(), node, match);
    }
    if (side.equals(new Expr.Property(node.variable(), Entities.ID))) {
      // Any other property could name a vertex that vouches in return, and so could another's id.
      return value instanceof Expr.Property(Expr owner, String name)
          && name.equals(Entities.ID)
          && isOuter(owner, match)
          && Parts.freeVariables(owner).stream().allMatch(PolicyPatterns::isSubject);
    }
    return side.equals(node.variable()) && isOuter(value, match);
  }

  private boolean isOuter(Expr element, Clause.Match match) {
    return switch (element) {
      case Variable variable ->
          !loose.contains(variable)
              && match.nodes().stream()
                  .noneMatch(node -> !node.bound() && node.variable().equals(variable))
              && match.hops().stream()
                  .noneMatch(hop -> !hop.bound() && hop.edge().equals(variable));
      case Expr.Call(var function, var arguments) ->
          (function == ScalarFunction.START_NODE || function == ScalarFunction.END_NODE)
              && isOuter(arguments.getFirst(), match);
      default -> false;
    };
  }

  private static Expr leadsOn(Variable part) {
    return new Expr.Call(ScalarFunction.LEADS_ON, List.of(part));
  }

  private static Expr hasPassed(Variable part) {
    return new Expr.Unary(
        UnaryOperator.NOT, new Expr.Call(ScalarFunction.HAS_PENDING, List.of(part)));
  }
}

package dev.abreast.cypher.check;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.grammar.CypherParser.DetailContext;
import dev.abreast.cypher.grammar.CypherParser.EntryContext;
import dev.abreast.cypher.grammar.CypherParser.FillerContext;
import dev.abreast.cypher.grammar.CypherParser.LengthContext;
import dev.abreast.cypher.grammar.CypherParser.MapContext;
import dev.abreast.cypher.grammar.CypherParser.NodeContext;
import dev.abreast.cypher.grammar.CypherParser.PathContext;
import dev.abreast.cypher.grammar.CypherParser.PatternPredicateContext;
import dev.abreast.cypher.grammar.CypherParser.RelationshipContext;
import dev.abreast.cypher.grammar.CypherParser.RepeatContext;
import dev.abreast.cypher.grammar.CypherParser.ShortestAtomContext;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.grammar.CypherParser.WhereContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.syntax.QueryLimits;
import dev.abreast.cypher.syntax.UnsupportedCypher;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.Quantifier;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import dev.abreast.model.AbreastException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Checks patterns, and writes each as one MATCH, and a LET for its named paths. */
final class Patterns {
  /** Where a chain is written, and a spare variable for the edge of one step. */
  record LongChain(Position position, Variable step) {}

  /** The chains that are too long to be written out as hops. */
  final Map<Variable, LongChain> longChains = new HashMap<>();

  /** Where the chains are written whose bounds let their paths be listed. */
  final Map<Variable, Position> shortChains = new HashMap<>();

  /** Whether any pattern has a long chain, or a shortest or cheapest path. */
  boolean searches;

  private final Checker checker;
  private int edges;

  Patterns(Checker checker) {
    this.checker = checker;
  }

  /** Adds the clauses for a pattern and its WHERE, and returns the scope after them. */
  Scope match(
      List<PathContext> paths, @Nullable WhereContext where, Scope scope, List<Clause> clauses) {
    Builder builder = new Builder(scope, true);
    for (PathContext path : paths) {
      Token keyword = path.choice() == null ? path.function : path.choice().getStart();
      ChosenPath chosen =
          keyword == null
              ? null
              : new ChosenPath(checker, keyword, path.choice(), path.relationship());
      builder.addPath(path.variable(), fillers(path.node()), path.relationship(), chosen);
    }
    return builder.finish(where, clauses, paths.getFirst());
  }

  /** A pattern used as a condition. */
  Expr predicate(PatternPredicateContext syntax, Scope scope) {
    syntax.filler().forEach(node -> requireDefined(node.variable(), scope));
    for (RelationshipContext edge : syntax.relationship()) {
      requireDefined(edge.detail() == null ? null : edge.detail().variable(), scope);
    }
    int firstSlot = checker.nextSlot();
    List<Clause> clauses = new ArrayList<>();
    Builder builder = new Builder(scope, false);
    builder.addPath(null, syntax.filler(), syntax.relationship(), null);
    builder.finish(null, clauses, syntax);
    Expr exists = new Expr.Exists(Body.of(clauses, List.of()).counted(firstSlot));
    checker.typing.noteBarePattern(exists, Position.of(syntax));
    return exists;
  }

  /**
   * {@code shortestPath()} as a value, which is a path or null, or the list of the other function.
   */
  Expr shortest(ShortestAtomContext syntax, Scope scope) {
    for (FillerContext end : fillers(syntax.node())) {
      requireDefined(end.variable(), scope);
      if (end.variable() == null && !isNamedById(end) && checker.edition.atLeast(Edition.SIXTH)) {
        throw Position.of(end)
            .bad("as a value, a shortest path needs both ends known; bind this one in a MATCH");
      }
    }
    int firstSlot = checker.nextSlot();
    List<Clause> clauses = new ArrayList<>();
    Builder builder = new Builder(scope, false);
    builder.addPath(
        null,
        fillers(syntax.node()),
        syntax.relationship(),
        new ChosenPath(checker, syntax.getStart(), null, syntax.relationship()));
    Variable path = checker.variable(null, Types.PATH, syntax);
    builder.paths.put(path, StepTests.pathOf(builder.hops.getFirst()));
    builder.finish(null, clauses, syntax);
    Expr all = new Expr.Collect(Body.of(clauses, List.of(path)).ordered(firstSlot));
    return syntax.SHORTEST_PATH() == null ? all : new Expr.Call(ScalarFunction.HEAD, List.of(all));
  }

  private static boolean isNamedById(FillerContext node) {
    return node.labels() != null
        && Labels.alternatives(node.labels()).size() == 1
        && node.map() != null
        && node.map().entry().stream()
            .anyMatch(each -> Literals.name(each.name()).equals(Entities.ID));
  }

  private static List<FillerContext> fillers(List<NodeContext> nodes) {
    return nodes.stream().map(NodeContext::filler).toList();
  }

  /** The edge that a link repeats, which is the link itself unless it is in parentheses. */
  static RelationshipContext arrow(RelationshipContext link) {
    if (link.group() == null) {
      return link;
    }
    if (link.group().relationship().size() > 1 || length(link.group().relationship(0)) != null) {
      throw UnsupportedCypher.quantifiedPattern(Position.of(link));
    }
    return link.group().relationship(0);
  }

  static AbreastException misplacedCost(Position position) {
    return position.bad(
        "CHEAPEST and one COST go together, as in ANY CHEAPEST (a)-[r:ROAD COST r.km]->+(b)");
  }

  /** The conditions on one edge, other than a choice of types. */
  List<Expr> testsOf(Variable edge, DetailContext syntax, Scope visible) {
    List<Expr> tests = inline(edge, syntax.map(), syntax.where(), visible);
    if (syntax.labels() != null && Labels.alternatives(syntax.labels()).isEmpty()) {
      tests.add(Labels.test(edge, syntax.labels()));
    }
    return tests;
  }

  List<Expr> inline(
      Variable subject, @Nullable MapContext map, @Nullable WhereContext where, Scope visible) {
    List<Expr> conditions = new ArrayList<>();
    for (EntryContext entry : map == null ? List.<EntryContext>of() : map.entry()) {
      Expr property = new Expr.Property(subject, Literals.name(entry.name()));
      Expr value = checker.expressions.value(entry.expression(), visible);
      conditions.add(new Expr.Binary(BinaryOperator.EQUAL, property, value));
    }
    conditions.addAll(checker.expressions.conditions(where, visible));
    return conditions;
  }

  static void refuseParameter(@Nullable TerminalNode parameter) {
    if (parameter != null) {
      throw Position.of(parameter.getSymbol())
          .bad("a parameter cannot stand for a pattern's properties; write {name: $map.name}");
    }
  }

  private static void requireDefined(@Nullable VariableContext name, Scope scope) {
    if (name != null && scope.find(Literals.name(name)) == null) {
      throw Position.of(name)
          .bad(
              Literals.quote(Literals.name(name))
                  + " is not defined; to bring in a variable, write EXISTS { pattern }");
    }
  }

  static Hop.@Nullable Length length(RelationshipContext syntax) {
    LengthContext star = syntax.detail() == null ? null : syntax.detail().length();
    RepeatContext repeat = syntax.repeat();
    if (star != null && repeat != null) {
      throw Position.of(repeat).bad("this edge has a length already");
    }
    if (star != null) {
      return length(star.min, star.DOTS() == null ? star.min : star.max, 1, star);
    }
    return repeat == null
        ? null
        : length(
            repeat.min,
            repeat.COMMA() == null ? repeat.min : repeat.max,
            repeat.PLUS() == null ? 0 : 1,
            repeat);
  }

  private static Hop.Length length(
      @Nullable Token min, @Nullable Token max, int defaultMin, ParserRuleContext syntax) {
    int most = QueryLimits.PATH_LENGTH;
    long least = min == null ? defaultMin : Literals.integer(min, false);
    long greatest =
        max == null
            ? Hop.Length.UNBOUNDED
            : Math.min(Literals.integer(max, false), Hop.Length.UNBOUNDED);
    if (least > most && greatest > most) {
      throw Position.of(syntax)
          .unsupported("a path cannot be required to have more than " + most + " edges");
    }
    return new Hop.Length((int) Math.min(least, most + 1), (int) greatest);
  }

  /** One pattern. Its conditions are checked last, since they may name any of its variables. */
  private final class Builder {
    private final int firstSlot = checker.nextSlot();
    private final Map<Variable, PatternVertex> nodes = new LinkedHashMap<>();
    private final List<Hop> hops = new ArrayList<>();
    private final Map<Variable, Expr> paths = new LinkedHashMap<>();
    private final List<Supplier<List<Expr>>> deferred = new ArrayList<>();

    /** By their positions among the hops. */
    private final Map<Integer, ChosenPath> chosenPaths = new LinkedHashMap<>();

    private final boolean definesNames;
    private Scope scope;

    Builder(Scope scope, boolean definesNames) {
      this.definesNames = definesNames;
      this.scope = scope;
    }

    void addPath(
        @Nullable VariableContext name,
        List<FillerContext> fillers,
        List<RelationshipContext> links,
        @Nullable ChosenPath chosen) {
      Variable start = addNode(fillers.getFirst(), chosen);
      Variable left = start;
      List<Expr> steps = new ArrayList<>();
      for (int i = 0; i < links.size(); i++) {
        Hop hop = addHop(left, links.get(i), fillers.get(i + 1), chosen);
        steps.add(hop.edge());
        left = hop.right();
      }
      if (name != null) {
        Variable path = checker.variable(Literals.name(name), Types.PATH, name);
        scope = scope.declare(Literals.name(name), path, name);
        Expr hopList = new Expr.ListOf(List.copyOf(steps));
        paths.put(path, new Expr.Call(ScalarFunction.PATH_OF, List.of(start, hopList)));
      }
    }

    Scope finish(@Nullable WhereContext where, List<Clause> clauses, ParserRuleContext syntax) {
      checker.expressions.beginInlining(paths);
      List<Expr> conditions = new ArrayList<>();
      deferred.forEach(more -> conditions.addAll(more.get()));
      conditions.addAll(checker.expressions.conditions(where, scope));
      chosenPaths.forEach(
          (i, chosen) -> hops.set(i, chosen.resolve(hops.get(i), hops, scope, conditions)));
      checker.expressions.endInlining(paths);
      clauses.add(checker.trust.tie(syntax, nodes.values(), hops, conditions, firstSlot));
      if (!paths.isEmpty()) {
        List<Binding> bindings = new ArrayList<>();
        paths.forEach((path, value) -> bindings.add(new Binding(path, value)));
        clauses.add(new Clause.Let(checker.stage(syntax), List.copyOf(bindings)));
      }
      return scope;
    }

    private Variable addNode(FillerContext syntax, @Nullable ChosenPath chosen) {
      Variable vertex = element(syntax.variable(), Types.VERTEX, syntax);
      PatternVertex known = nodes.get(vertex);
      String label = known == null ? null : known.label();
      if (syntax.labels() != null) {
        for (Expr test : Expressions.conjuncts(Labels.test(vertex, syntax.labels()))) {
          if (test instanceof Expr.HasLabel has && (label == null || label.equals(has.label()))) {
            label = has.label();
          } else {
            deferred.add(() -> List.of(test));
          }
        }
      }
      nodes.put(vertex, new PatternVertex(vertex, vertex.slot() < firstSlot, label));
      refuseParameter(syntax.PARAMETER());
      deferred.add(() -> {
        List<Expr> conditions = inline(vertex, syntax.map(), syntax.where(), scope);
        if (vertex.slot() >= firstSlot) {
          // For the subqueries of the clause's own WHERE.
          conditions.forEach(condition -> checker.trust.derive(vertex, condition));
        }
        if (chosen != null) {
          chosen.noteOfEnd(conditions);
        }
        return conditions;
      });
      return vertex;
    }

    private Hop addHop(
        Variable left,
        RelationshipContext link,
        FillerContext rightSyntax,
        @Nullable ChosenPath chosen) {
      RelationshipContext syntax = arrow(link);
      DetailContext detail = syntax.detail();
      Hop.Length length = length(link);
      if (chosen == null && link.group() != null && !checker.edition.atLeast(Edition.SIXTH)) {
        throw UnsupportedCypher.quantifiedPattern(Position.of(link));
      }
      if (chosen == null && detail != null && detail.cost() != null) {
        throw misplacedCost(Position.of(detail.cost()));
      }
      boolean isLong = length != null && length.max() > QueryLimits.PATH_LENGTH;
      searches |= isLong || chosen != null;
      edges += length == null || isLong || chosen != null ? 1 : Math.max(1, length.max());
      if (edges > checker.most(QueryLimits.EDGES)) {
        throw Position.of(syntax).tooMany(QueryLimits.EDGES, "edges in its patterns");
      }
      Variable edge = edgeVariable(syntax, length != null);
      List<String> types =
          detail == null || detail.labels() == null
              ? List.of()
              : Labels.alternatives(detail.labels());
      refuseParameter(detail == null ? null : detail.PARAMETER());
      if (chosen != null) {
        chosenPaths.put(hops.size(), chosen);
      } else if (link.group() != null) {
        addRepeatedStep(link, hops.size());
      } else if (detail != null) {
        addDetail(detail, edge, length != null);
      }
      if (chosen == null && length != null && !isLong) {
        shortChains.put(edge, Position.of(link));
      }
      if (chosen == null && isLong) {
        longChains.put(
            edge, new LongChain(Position.of(link), checker.variable(null, Types.EDGE, link)));
      }
      Hop.Direction direction = Hop.Direction.EITHER;
      if ((syntax.LT() == null) != (syntax.GT() == null)) {
        direction = syntax.LT() == null ? Hop.Direction.LEFT_TO_RIGHT : Hop.Direction.RIGHT_TO_LEFT;
      }
      Variable right = addNode(rightSyntax, chosen);
      hops.add(new Hop(left, edge, right, edge.slot() < firstSlot, types, direction, length, null));
      if (link.group() != null) {
        addList(link.group().node(0), RepeatedStep.listOf(Search.Role.LEFT, hops.getLast()));
        addList(link.group().node(1), RepeatedStep.listOf(Search.Role.RIGHT, hops.getLast()));
      }
      return hops.getLast();
    }

    private void addRepeatedStep(RelationshipContext link, int hop) {
      deferred.add(() -> {
        var step = new RepeatedStep(checker, link, scope);
        if (!step.costs.isEmpty()) {
          throw misplacedCost(Position.of(step.costs.getFirst()));
        }
        return step.conditionsOn(hops.get(hop));
      });
    }

    /** Outside its parentheses, the name of a repeated vertex lists those of every step. */
    private void addList(NodeContext node, Expr vertices) {
      VariableContext name = node.filler().variable();
      if (name != null) {
        Variable list = checker.variable(Literals.name(name), Types.LIST, name);
        scope = scope.declare(Literals.name(name), list, name);
        paths.put(list, vertices);
      }
    }

    private Variable edgeVariable(RelationshipContext syntax, boolean isChain) {
      VariableContext name = syntax.detail() == null ? null : syntax.detail().variable();
      Variable edge = element(name, isChain ? Types.LIST : Types.EDGE, syntax);
      if (hops.stream().anyMatch(hop -> hop.edge().equals(edge))) {
        throw Position.of(syntax)
            .bad(Literals.quote(edge.name()) + " names two edges, but a match uses no edge twice");
      }
      if (!isChain || edge.slot() >= firstSlot) {
        return edge;
      }
      Variable chain = checker.variable(null, Types.LIST, syntax);
      deferred.add(() -> List.of(new Expr.Binary(BinaryOperator.EQUAL, chain, edge)));
      return chain;
    }

    /** Defers the conditions on an edge, or on each edge of a chain. */
    private void addDetail(DetailContext syntax, Variable edge, boolean isChain) {
      boolean testsType = syntax.labels() != null && Labels.alternatives(syntax.labels()).isEmpty();
      if (!testsType && syntax.map() == null && syntax.where() == null) {
        return;
      }
      deferred.add(() -> {
        Variable one = isChain ? checker.variable(null, Types.EDGE, syntax) : edge;
        Scope inner =
            syntax.variable() == null ? scope : scope.with(Literals.name(syntax.variable()), one);
        List<Expr> tests = testsOf(one, syntax, inner);
        return isChain && !tests.isEmpty()
            ? List.of(new Expr.Quantified(Quantifier.ALL, one, edge, Expressions.and(tests)))
            : tests;
      });
    }

    /** The variable that a node or an edge names, which is declared if it is new. */
    private Variable element(@Nullable VariableContext syntax, Types types, ParserRuleContext at) {
      if (syntax == null) {
        return checker.variable(null, types, at);
      }
      String name = Literals.name(syntax);
      Variable variable = definesNames ? scope.useOrDefine(syntax) : scope.use(syntax);
      if (variable == null) {
        variable = checker.variable(name, types, at);
        scope = scope.with(name, variable);
      }
      checker.typing.expect(variable, types, "this use of " + Literals.quote(name), syntax);
      if (checker.typing.isPlain(variable) && checker.edition.atLeast(Edition.SIXTH)) {
        throw Position.of(syntax)
            .bad(
                Literals.quote(name)
                    + " holds a plain value, which is no vertex or edge; to find a vertex by it, write (:Label {id: ...})");
      }
      return variable;
    }
  }
}

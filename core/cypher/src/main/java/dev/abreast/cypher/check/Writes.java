package dev.abreast.cypher.check;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Clause.Binding;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Forms;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.grammar.CypherParser.ActionContext;
import dev.abreast.cypher.grammar.CypherParser.AssignmentContext;
import dev.abreast.cypher.grammar.CypherParser.DeleteContext;
import dev.abreast.cypher.grammar.CypherParser.DetailContext;
import dev.abreast.cypher.grammar.CypherParser.EntryContext;
import dev.abreast.cypher.grammar.CypherParser.ExpressionContext;
import dev.abreast.cypher.grammar.CypherParser.FillerContext;
import dev.abreast.cypher.grammar.CypherParser.ForEachContext;
import dev.abreast.cypher.grammar.CypherParser.LabelsContext;
import dev.abreast.cypher.grammar.CypherParser.MapContext;
import dev.abreast.cypher.grammar.CypherParser.MergeActionContext;
import dev.abreast.cypher.grammar.CypherParser.MergeContext;
import dev.abreast.cypher.grammar.CypherParser.PathContext;
import dev.abreast.cypher.grammar.CypherParser.RelationshipContext;
import dev.abreast.cypher.grammar.CypherParser.SetContext;
import dev.abreast.cypher.grammar.CypherParser.SignedContext;
import dev.abreast.cypher.grammar.CypherParser.StatementContext;
import dev.abreast.cypher.grammar.CypherParser.VariableAtomContext;
import dev.abreast.cypher.grammar.CypherParser.VariableContext;
import dev.abreast.cypher.grammar.CypherParser.WhereContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Position;
import dev.abreast.cypher.syntax.QueryLimits;
import dev.abreast.cypher.value.BinaryOperator;
import dev.abreast.cypher.value.Edition;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.jspecify.annotations.Nullable;

/** Checks one CREATE, MERGE, SET, REMOVE, DELETE or FOREACH. */
final class Writes {
  /** What names mean after it. */
  Scope scope;

  /** The vertices and edges that it binds. */
  final List<Variable> added = new ArrayList<>();

  /** Its named paths, which a clause after it must bind. */
  final List<Binding> paths = new ArrayList<>();

  /** The random values that a MERGE both looks for and stores. They must be bound before it. */
  final Draws draws;

  private final Checker checker;
  private final ActionContext action;
  private final List<Write.Element> elements = new ArrayList<>();
  private final Map<Variable, PatternVertex> nodes = new LinkedHashMap<>();
  private final List<Hop> hops = new ArrayList<>();
  private boolean isMerge;

  /** The first new vertex that lacks a label. Faults of the Cypher itself are told first. */
  private @Nullable FillerContext unlabelled;

  Writes(Checker checker, Scope scope, ActionContext action) {
    this.action = action;
    draws = new Draws(checker, action);
    this.checker = checker;
    this.scope = scope;
  }

  /** Whether a clause is a write, or a CALL with one. */
  static boolean areIn(ActionContext action) {
    return action.clause() == null
        || (action.clause().call() != null && areIn(action.clause().call().statement()));
  }

  static boolean areIn(StatementContext statement) {
    return statement.branch().stream()
        .flatMap(branch -> branch.action().stream())
        .anyMatch(Writes::areIn);
  }

  Write write() {
    Write write;
    if (action.create() != null) {
      action.create().pattern().path().forEach(this::addPath);
      write = new Write.Create(List.copyOf(elements));
    } else if (action.merge() != null) {
      write = merge(action.merge());
    } else if (action.forEach() != null) {
      write = forEach(action.forEach());
    } else if (action.set() != null) {
      write = assign(List.of(action.set()));
    } else if (action.remove() != null) {
      write = new Write.Assign(action.remove().signed().stream().map(this::removal).toList());
    } else {
      DeleteContext delete = action.delete();
      write =
          new Write.Delete(
              delete.expression().stream().map(this::deleted).toList(),
              delete.DETACH() != null,
              null);
    }
    if (unlabelled != null) {
      throw Position.of(unlabelled)
          .unsupported("a new vertex needs a label, as in (t:Truck {id: 17})");
    }
    namePaths();
    return write;
  }

  /** Whether it gives one row for each as a rule, as a MATCH by id does. */
  boolean givesOneRow() {
    return !isMerge
        || elements.stream()
            .filter(Write.NewVertex.class::isInstance)
            .allMatch(each -> ((Expr.MapOf) each.properties()).keys().contains(Entities.ID));
  }

  private void namePaths() {
    for (Binding path : paths) {
      scope = scope.with(path.variable().name(), path.variable());
    }
  }

  private Write forEach(ForEachContext syntax) {
    Expr list = checker.expressions.value(syntax.expression(), scope);
    String name = Literals.name(syntax.variable());
    Variable element = checker.variable(name, Types.ANY, syntax);
    var loop = new Clause.Unwind(checker.stage(syntax), list, element, null);
    Scope inside = scope.with(name, element);
    List<Write> body = new ArrayList<>();
    List<Draws> drawn = new ArrayList<>();
    for (ActionContext step : syntax.action()) {
      if (step.clause() != null) {
        throw Position.of(step).bad("FOREACH only writes; to read for each element, use UNWIND");
      }
      Writes check = new Writes(checker, inside, step);
      body.add(check.write());
      drawn.add(check.draws);
      if (!check.paths.isEmpty()) {
        throw Position.of(step).unsupported("a path inside FOREACH cannot have a name");
      }
      inside = check.scope;
    }
    List<Write> rest = List.of();
    for (int i = body.size() - 1; i >= 0; i--) {
      rest = drawn.get(i).around(RowSequence.concat(List.of(body.get(i)), rest));
    }
    return new Write.ForEach(loop, rest);
  }

  private Write merge(MergeContext syntax) {
    isMerge = true;
    int firstSlot = checker.nextSlot();
    addPath(syntax.path());
    List<Expr> conditions = new ArrayList<>();
    for (Write.Element element : elements) {
      if (element instanceof Write.NewVertex vertex) {
        vertex
            .otherLabels()
            .forEach(label -> conditions.add(new Expr.HasLabel(vertex.variable(), label)));
      }
      Expr.MapOf map = (Expr.MapOf) element.properties();
      for (int i = 0; i < map.keys().size(); i++) {
        Expr property = new Expr.Property(element.variable(), map.keys().get(i));
        conditions.add(new Expr.Binary(BinaryOperator.EQUAL, property, map.values().get(i)));
      }
    }
    Clause.Match match = checker.trust.tie(syntax, nodes.values(), hops, conditions, firstSlot);
    Map<Variable, Expr> unbound = new LinkedHashMap<>();
    if (checker.edition.atLeast(Edition.FOURTH)) {
      namePaths();
      paths.forEach(path -> unbound.put(path.variable(), path.value()));
    }
    checker.expressions.beginInlining(unbound);
    Write.Assign onCreate = actions(syntax, on -> on.CREATE() != null);
    Write.Assign onMatch = actions(syntax, on -> on.MATCH() != null);
    checker.expressions.endInlining(unbound);
    return new Write.Merge(match, new Write.Create(List.copyOf(elements)), onCreate, onMatch);
  }

  private Write.Assign actions(MergeContext syntax, Predicate<MergeActionContext> isWanted) {
    return assign(
        syntax.mergeAction().stream().filter(isWanted).map(MergeActionContext::set).toList());
  }

  private void addPath(PathContext syntax) {
    if (syntax.choice() != null || syntax.function != null) {
      throw Position.of(syntax).bad("a shortest or cheapest path cannot be written");
    }
    Variable start = vertex(syntax.node(0).filler(), syntax.relationship().isEmpty());
    Variable left = start;
    List<Expr> edges = new ArrayList<>();
    for (int i = 0; i < syntax.relationship().size(); i++) {
      Variable right = vertex(syntax.node(i + 1).filler(), false);
      edges.add(edge(left, syntax.relationship(i), right));
      left = right;
    }
    if (syntax.variable() != null) {
      String name = Literals.name(syntax.variable());
      Variable path = checker.variable(name, Types.PATH, syntax);
      if (scope.find(name) != null || isPath(name)) {
        throw Position.of(syntax).bad(Literals.quote(name) + " is already defined");
      }
      paths.add(
          new Binding(
              path,
              new Expr.Call(
                  ScalarFunction.PATH_OF, List.of(start, new Expr.ListOf(List.copyOf(edges))))));
    }
  }

  /** Whether a path of this clause has a name, which the scope gets only at its end. */
  private boolean isPath(String name) {
    return paths.stream().anyMatch(path -> path.variable().name().equals(name));
  }

  private Variable vertex(FillerContext syntax, boolean standsAlone) {
    Variable known =
        syntax.variable() == null ? null : scope.find(Literals.name(syntax.variable()));
    if (known != null) {
      if (standsAlone || syntax.getChildCount() > 1) {
        throw Position.of(syntax)
            .bad(
                Literals.quote(syntax.variable().getText())
                    + " is already defined; change it with SET");
      }
      checker.typing.expect(known, Types.VERTEX, "the end of an edge", syntax);
      nodes.putIfAbsent(known, new PatternVertex(known, true, null));
      return known;
    }
    if (syntax.labels() == null) {
      unlabelled = unlabelled == null ? syntax : unlabelled;
    }
    List<String> labels = syntax.labels() == null ? List.of("") : names(syntax.labels());
    String label = labels.getFirst();
    Expr properties = properties(syntax.map(), syntax.PARAMETER(), syntax.where());
    Variable vertex = declare(syntax.variable(), Types.VERTEX, syntax);
    nodes.put(vertex, new PatternVertex(vertex, false, label));
    elements.add(new Write.NewVertex(vertex, label, labels.subList(1, labels.size()), properties));
    return vertex;
  }

  private Variable edge(Variable left, RelationshipContext syntax, Variable right) {
    DetailContext detail = syntax.detail();
    if (detail == null || detail.labels() == null) {
      throw Position.of(syntax).bad("a new edge needs a type, as in -[:ON]->");
    }
    if (detail.cost() != null) {
      throw Patterns.misplacedCost(Position.of(syntax));
    }
    if (detail.length() != null || syntax.repeat() != null) {
      throw Position.of(syntax).bad("a new edge cannot have a length");
    }
    boolean isDirected = (syntax.LT() == null) != (syntax.GT() == null);
    if (!isDirected && (!isMerge || syntax.LT() != null)) {
      throw Position.of(syntax).bad("a new edge needs one direction");
    }
    if (hops.size() == QueryLimits.EDGES && isMerge) {
      throw Position.of(syntax).tooMany(QueryLimits.EDGES, "edges in its patterns");
    }
    String type = onlyName(detail.labels(), "a new edge needs exactly one type");
    Expr properties = properties(detail.map(), detail.PARAMETER(), detail.where());
    Variable edge = declare(detail.variable(), Types.EDGE, syntax);
    Variable from = syntax.LT() == null ? left : right;
    Variable to = syntax.LT() == null ? right : left;
    hops.add(
        new Hop(
            from,
            edge,
            to,
            false,
            List.of(type),
            isDirected ? Hop.Direction.LEFT_TO_RIGHT : Hop.Direction.EITHER,
            null,
            null));
    elements.add(new Write.NewEdge(edge, from, type, to, properties));
    return edge;
  }

  /** The labels that are written, as in {@code :Ferry:Boat} or {@code :Ferry&Boat}. */
  private static List<String> names(LabelsContext syntax) {
    List<String> names = new ArrayList<>();
    for (Expr test : Expressions.conjuncts(Labels.test(new Expr.Literal(null), syntax))) {
      if (!(test instanceof Expr.HasLabel has)) {
        throw Position.of(syntax).bad("labels that are written cannot have | or !");
      }
      names.add(has.label());
    }
    return List.copyOf(names);
  }

  private static String onlyName(LabelsContext syntax, String otherwise) {
    List<String> names = Labels.alternatives(syntax);
    if (names.size() != 1) {
      throw Position.of(syntax).bad(otherwise);
    }
    return names.getFirst();
  }

  private Variable declare(@Nullable VariableContext name, Types types, ParserRuleContext at) {
    Variable variable = checker.variable(name == null ? null : Literals.name(name), types, at);
    if (name != null && checker.edition.atLeast(Edition.SIXTH) && isPath(variable.name())) {
      throw Position.of(name).bad(Literals.quote(variable.name()) + " is already defined");
    }
    scope = name == null ? scope : scope.declare(variable.name(), variable, name);
    added.add(variable);
    return variable;
  }

  private Expr properties(
      @Nullable MapContext map, @Nullable TerminalNode parameter, @Nullable WhereContext where) {
    if (where != null) {
      throw Position.of(where).bad("a pattern that is written cannot have a WHERE");
    }
    if (parameter != null) {
      Position position = Position.of(parameter.getSymbol());
      if (isMerge) {
        throw position.bad("MERGE needs its properties spelled out; write {name: $map.name}");
      }
      return checker.parameters.named(Literals.name(parameter.getText().substring(1)), position);
    }
    Map<String, Expr> entries = new LinkedHashMap<>();
    for (EntryContext entry : map == null ? List.<EntryContext>of() : map.entry()) {
      Expr value = checker.expressions.value(entry.expression(), scope);
      if (isMerge
          && Forms.drawsUuid(value)
          && !Collections.disjoint(added, Parts.freeVariables(value))) {
        throw Position.of(entry)
            .unsupported("a random value in a MERGE cannot read its pattern; draw it in a WITH");
      }
      entries.put(Literals.name(entry.name()), isMerge ? draws.once(value) : value);
    }
    return new Expr.MapOf(List.copyOf(entries.keySet()), List.copyOf(entries.values()));
  }

  private Write.Assign assign(List<SetContext> sets) {
    List<Write.Assignment> all = new ArrayList<>();
    for (SetContext set : sets) {
      List<Item> run = new ArrayList<>();
      for (AssignmentContext syntax : set.assignment()) {
        Item item = item(syntax);
        if (!run.isEmpty() && !run.getLast().joins(item)) {
          all.add(joined(run));
          run.clear();
        }
        run.add(item);
      }
      all.add(joined(run));
    }
    return new Write.Assign(List.copyOf(all));
  }

  /**
   * One item of a SET.
   *
   * @param subject as it is written, so that an alias is another
   * @param name the property, if the text spells it out and the item may be joined with others
   */
  private record Item(Write.Assignment assignment, Phrase subject, @Nullable String name) {
    boolean joins(Item next) {
      return name != null && next.name != null && subject.equals(next.subject);
    }
  }

  private Item item(AssignmentContext syntax) {
    Write.Assignment assignment = assignment(syntax);
    List<ParseTree> target = syntax.signed().children;
    Phrase subject = Phrase.of(target.subList(0, Math.max(1, target.size() - 1)));
    Expr name = assignment.name();
    return checker.edition.atLeast(Edition.SECOND)
            && name != null
            && checker.parameters.isConstant(name)
            && checker.parameters.valueOf(name) instanceof String text
        ? new Item(assignment, subject, text)
        : new Item(assignment, subject, null);
  }

  /**
   * Neighbouring items that set named properties of one subject become one {@code +=}. So all their
   * values are computed before any is written, and two properties can be swapped.
   */
  private static Write.Assignment joined(List<Item> run) {
    if (run.size() == 1) {
      return run.getFirst().assignment;
    }
    Map<String, List<Expr>> byName = new LinkedHashMap<>();
    for (Item item : run) {
      byName
          .computeIfAbsent(requireNonNull(item.name), _ -> new ArrayList<>())
          .add(item.assignment.value());
    }
    // The last value for a name is kept, but the others may fail.
    List<Expr> values =
        byName.values().stream()
            .map(all ->
                all.size() == 1
                    ? all.getFirst()
                    : new Expr.Call(
                        ScalarFunction.LAST, List.of(new Expr.ListOf(List.copyOf(all)))))
            .toList();
    Expr map = new Expr.MapOf(List.copyOf(byName.keySet()), values);
    return new Write.Assignment(run.getFirst().assignment.subject(), null, map, false);
  }

  private Write.Assignment assignment(AssignmentContext syntax) {
    if (syntax.signed().labels() != null && syntax.expression() == null) {
      return ofLabels(syntax.signed(), true);
    }
    Expr target = checker.expressions.signed(syntax.signed(), scope);
    if (syntax.expression() == null) {
      throw Position.of(syntax).bad("SET needs a value, as in SET t.status = 'busy'");
    }
    Expr value = checker.expressions.value(syntax.expression(), scope);
    if (target instanceof Variable) {
      checker.typing.expect(target, Types.ENTITY, "SET", syntax);
      checker.typing.expect(value, Types.KEYED, "setting all properties", syntax.expression());
      return new Write.Assignment(target, null, value, syntax.PLUS() == null);
    }
    if (syntax.PLUS() != null) {
      throw Position.of(syntax).bad("+= adds a map to a vertex or an edge; write n.x = n.x + 1");
    }
    return ofProperty(target, value, syntax.signed());
  }

  private Write.Assignment removal(SignedContext syntax) {
    return syntax.labels() != null
        ? ofLabels(syntax, false)
        : ofProperty(checker.expressions.signed(syntax, scope), new Expr.Literal(null), syntax);
  }

  private Write.Assignment ofLabels(SignedContext syntax, boolean areAdded) {
    if (!(syntax.atom() instanceof VariableAtomContext atom) || syntax.getChildCount() != 2) {
      throw Position.of(syntax).bad("expected a variable and its labels, such as t:Cooled");
    }
    Expr vertex = checker.expressions.variable(atom.variable(), scope);
    checker.typing.expect(vertex, Types.VERTEX, "changing a label", syntax);
    Map<String, Boolean> labels = new TreeMap<>();
    names(syntax.labels()).forEach(label -> labels.put(label, areAdded));
    return new Write.Assignment(vertex, null, new Expr.Literal(null), false, labels);
  }

  private Write.Assignment ofProperty(Expr target, Expr value, SignedContext syntax) {
    List<Expr> parts =
        switch (target) {
          case Expr.Property(var subject, var name) -> List.of(subject, new Expr.Literal(name));
          case Expr.Call(var function, var arguments) when function == ScalarFunction.INDEX ->
              arguments;
          default -> throw Position.of(syntax).bad("expected a property, such as t.status");
        };
    checker.typing.expect(parts.getFirst(), Types.ENTITY, "writing a property", syntax);
    return new Write.Assignment(parts.getFirst(), parts.getLast(), value, false);
  }

  private Expr deleted(ExpressionContext syntax) {
    return checker.typing.expect(
        checker.expressions.value(syntax, scope), Types.ENTITY.or(Types.PATH), "DELETE", syntax);
  }
}

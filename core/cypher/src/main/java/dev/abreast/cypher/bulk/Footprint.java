package dev.abreast.cypher.bulk;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toMap;

import dev.abreast.cypher.Query;
import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.Entities;
import dev.abreast.cypher.value.ScalarFunction;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** All that a checked {@link BulkStatement} may read from the graph or write to it, and when. */
final class Footprint {
  /** The parts of a statement, in order. */
  enum Section {
    /** Its first MATCH clauses. */
    MATCH,
    /** The other clauses outside a {@code CALL { } IN TRANSACTIONS}. */
    OUTER,
    /** Those inside it. */
    BODY
  }

  enum Action {
    /** Searches for the element, and so would find a new one. */
    FIND(false),
    /** Needs the element to be there. */
    USE(false),
    READ_LABEL(false),
    READ_PROPERTY(false),
    /** Fails if the vertex has an edge. */
    REQUIRE_NO_EDGE(false),
    CREATE(true),
    DELETE(true),
    /** Deletes all the edges of a vertex. */
    DETACH(true),
    WRITE_LABEL(true),
    WRITE_PROPERTY(true);

    final boolean writes;

    Action(boolean writes) {
      this.writes = writes;
    }
  }

  /**
   * One thing that is done to the elements of one variable.
   *
   * @param name the label or the property, or null for any
   * @param phase all rows go through one phase, a row at a time, before any starts the next
   * @param routine accesses that have the same one give the same graph in any order of rows
   */
  record Access(
      Action action,
      Variable element,
      @Nullable String name,
      Section section,
      int phase,
      @Nullable Routine routine,
      Role role) {}

  /** What an access has to do with the MERGE of its element. */
  enum Role {
    NONE,
    /** It is done only to an element that the MERGE has just created. */
    AT_BIRTH,
    /** The MERGE compares a key. */
    SEEKS_KEY,
    /** It sets a key to the expression that the MERGE sought. */
    RESTATES_KEY
  }

  /** Something that every row does alike. */
  sealed interface Routine {}

  /**
   * A clause's assignments that compute an element from itself alone.
   *
   * @param isOnCreate whether a MERGE makes them on creating another element. Other rows run its ON
   *     MATCH instead, before or after
   */
  private record Recomputing(int phase, Expr subject, boolean isOnCreate) implements Routine {}

  /**
   * Merges of one vertex or one directed edge, by the same labels or type and the same keys.
   *
   * @param formulas what ON CREATE computes from the keys
   * @param phase null unless it matters which clause creates the element
   */
  private record Merging(
      List<String> names, Set<String> keys, Map<String, ?> formulas, @Nullable Integer phase)
      implements Routine {}

  /** A value that a MERGE seeks. */
  record SoughtKey(Expr value, int phase) {}

  private static final int LAST_PHASE = Integer.MAX_VALUE;

  final Set<Access> accesses = new LinkedHashSet<>();
  final ElementFacts facts = new ElementFacts();

  final Query query;

  /** What each variable is given, or is given an element of. */
  final Map<Variable, Expr> sources = new HashMap<>();

  /** For the MERGEs of each routine, what they seek under each name, if its type matters. */
  final Map<Routine, Map<String, List<SoughtKey>>> sought = new HashMap<>();

  private final Map<Variable, Held> held = new HashMap<>();
  private final Map<Variable, Integer> phases = new HashMap<>();
  private final Map<Variable, MergeKeys> merged = new HashMap<>();
  private Section section = Section.MATCH;
  private int phase;
  private @Nullable Routine routine;
  private Map<Variable, Role> roles = Map.of();

  Footprint(Query query) {
    this.query = query;
  }

  void begin(Section next) {
    section = next;
  }

  /** Adds the statement's next clause. */
  void add(Clause clause) {
    phase++;
    if (section == Section.MATCH && clause instanceof Clause.Match match) {
      match(match, true);
    } else {
      clause(clause);
    }
  }

  /** Adds the statement's next write. */
  void add(Write write) {
    phase++;
    write(write, false);
  }

  private void clause(Clause clause) {
    switch (clause) {
      case Clause.Match match -> match(match, false);
      case Clause.Filter filter -> filter.conditions().forEach(this::value);
      case Clause.Let let ->
          let.bindings().forEach(each -> derive(each.variable(), each.value(), whole -> whole));
      case Clause.Unwind unwind -> derive(unwind.element(), unwind.list(), Held::unwound);
      case Clause.Apply apply -> apply.body().clauses().forEach(this::clause);
      case Clause.Union union -> {
        for (Block branch : union.branches()) {
          branch.clauses().forEach(this::clause);
          for (int i = 0; i < union.columns().size(); i++) {
            bind(union.columns().get(i), value(branch.columns().get(i)));
          }
        }
      }
      case Clause.Aggregate aggregate -> {
        for (Aggregation each : aggregate.aggregations()) {
          Held argument = each.argument() == null ? Held.NOTHING : value(each.argument());
          bind(
              each.result(),
              each.kind() == Aggregation.Kind.COLLECT ? argument.inList() : argument);
        }
      }
      case Clause.Slice _ -> {}
    }
  }

  /**
   * {@code narrows} says whether what it asks of bound variables is true wherever they are used.
   */
  private void match(Clause.Match match, boolean narrows) {
    pattern(match, narrows);
    for (Hop hop : match.hops()) {
      Search search = hop.search();
      if (search != null) {
        search
            .roles()
            .forEach((variable, role) ->
                bind(variable, role == Search.Role.EDGE ? hop.edge() : ElementFacts.WITHIN_CHAIN));
        search.expressions().forEach(this::value);
      }
    }
    match.conditions().forEach(this::value);
  }

  private void pattern(Clause.Match match, boolean narrows) {
    List<Variable> reached = new ArrayList<>();
    match.nodes().stream().filter(PatternVertex::bound).forEach(n -> reached.add(n.variable()));
    for (PatternVertex node : match.nodes()) {
      Variable vertex = node.variable();
      if (node.bound()) {
        note(Action.USE, value(vertex), null);
      } else {
        bind(vertex, vertex);
        if (match.hops().stream().noneMatch(hop -> leadsTo(vertex, hop, reached))) {
          note(Action.FIND, value(vertex), null);
        }
        reached.add(vertex);
      }
      if (node.label() != null) {
        note(Action.READ_LABEL, value(vertex), node.label());
      }
    }
    for (PatternVertex node : match.nodes()) {
      if (narrows || !node.bound()) {
        facts.addFound(node, match, end -> value(end).itself());
      }
    }
    for (Hop hop : match.hops()) {
      if (!hop.bound()) {
        facts.addFound(hop, value(hop.left()).itself(), value(hop.right()).itself());
        Held edge = Held.oneOf(Set.of(hop.edge()));
        bind(hop.edge(), hop.length() == null ? edge : edge.inList());
      }
      note(Action.FIND, value(hop.edge()).unwound(), null);
    }
  }

  /** Whether a vertex is the end of an edge, or else one of those that are already reached. */
  private static boolean leadsTo(Variable vertex, Hop hop, List<Variable> reached) {
    return hop.variables().contains(vertex)
        && (hop.length() == null
            || hop.length().min() > 0
            || hop.variables().stream().anyMatch(reached::contains));
  }

  /** Notes what an expression reads, and returns what it may hold. */
  private Held value(Expr expr) {
    return switch (expr) {
      case Variable variable -> held.getOrDefault(variable, Held.NOTHING);
      case Expr.Literal _, Expr.Parameter _, Expr.Timestamp _ -> Held.NOTHING;
      case Expr.Property(var subject, var name) -> {
        Held owner = value(subject);
        note(Action.READ_PROPERTY, owner, name);
        yield owner.field();
      }
      case Expr.HasLabel(var subject, var label) -> {
        note(Action.READ_LABEL, value(subject), label);
        yield Held.NOTHING;
      }
      case Expr.Unary _, Expr.And _, Expr.Or _, Expr.Tentative _ -> {
        expr.children().forEach(this::value);
        yield Held.NOTHING;
      }
      case Expr.Coalesce _, Expr.Case _ -> anyOf(expr.children());
      case Expr.Binary _, Expr.ListOf _ -> anyOf(expr.children()).inList();
      case Expr.MapOf map -> anyOf(map.values()).inMap();
      case Expr.Call(var function, var arguments) ->
          arguments.isEmpty() ? Held.NOTHING : call(function, arguments);
      case Expr.Comprehension(var element, var list, var filter, var result) -> {
        derive(element, list, Held::item);
        var _ = value(filter);
        yield value(result).inList();
      }
      case Expr.Quantified(_, var element, var list, var test) -> {
        bind(element, value(list).item());
        var _ = value(test);
        yield Held.NOTHING;
      }
      case Expr.Reduce loop -> reduce(loop);
      case Expr.Subquery subquery -> {
        subquery.body().clauses().forEach(this::clause);
        yield anyOf(subquery.body().columns()).inList();
      }
    };
  }

  private Held anyOf(List<? extends Expr> values) {
    return values.stream().map(this::value).reduce(Held.NOTHING, Held::or);
  }

  private Held call(ScalarFunction function, List<Expr> arguments) {
    Held first = value(arguments.getFirst());
    Held rest = anyOf(arguments.subList(1, arguments.size()));
    if (function.readsProperties()) {
      note(Action.READ_PROPERTY, first, null);
    } else if (function == ScalarFunction.LABELS) {
      note(Action.READ_LABEL, first, null);
    }
    return switch (function) {
      case KEYS, LABELS -> Held.NOTHING;
      case PROPERTIES, MERGE -> first.or(rest).field().inMap();
      case INDEX -> first.item().or(first.field());
      case HEAD, LAST -> first.item();
      case TAIL, REVERSE, SLICE -> first;
      case START_NODE -> Held.oneOf(facts.starts(first.itself()));
      case END_NODE -> Held.oneOf(facts.goals(first.itself()));
      case PATH_OF -> first.or(rest).or(Held.oneOf(facts.ends(rest.items()))).inList();
      case NODES -> first.onlyItems(each -> !facts.isEdge(each));
      case RELATIONSHIPS -> first.onlyItems(facts::isEdge);
      default ->
          function.result().isAmong(Types.SCALAR.or(Types.COMPOUND))
              ? Held.NOTHING
              : first.or(rest).inMap().field();
    };
  }

  private Held reduce(Expr.Reduce loop) {
    bind(loop.element(), value(loop.list()).item());
    bind(loop.accumulator(), value(loop.initial()));
    Held before;
    do {
      before = value(loop.accumulator());
      bind(loop.accumulator(), value(loop.step()));
    } while (!before.equals(value(loop.accumulator())));
    return before;
  }

  private void write(Write write, boolean isInLoop) {
    switch (write) {
      case Write.Create create -> create.elements().forEach(each -> create(each, create));
      case Write.Merge merge -> merge(merge, isInLoop);
      case Write.Assign assign -> assign.assignments().forEach(each -> assign(each, isInLoop));
      case Write.Delete delete -> delete(delete, isInLoop);
      case Write.Call _ ->
          throw BulkStatement.refusal(
              "only its last CALL may write, with IN TRANSACTIONS after it");
      case Write.ForEach loop -> {
        clause(loop.loop());
        phase += loop.listsMatches() && !isInLoop ? 1 : 0;
        loop.body().forEach(each -> write(each, true));
      }
    }
  }

  private void create(Write.Element element, Write.Create clause) {
    var _ = value(element.properties());
    bind(element.variable(), element.variable());
    facts.addCreated(element, clause, end -> value(end).itself());
    note(Action.CREATE, value(element.variable()), null);
  }

  private void merge(Write.Merge merge, boolean isInLoop) {
    Merging merging = routineOf(merge, isInLoop);
    routine = merging;
    pattern(merge.match(), false);
    for (Write.Element element : merge.create().elements()) {
      facts.addMerged(element, merge.create());
      merged.put(element.variable(), new MergeKeys(element, query));
      note(Action.CREATE, value(element.variable()), null);
    }
    routine = null;
    if (merging != null) {
      addKeys(merging, merge.create().elements().getFirst());
    }
    roles = rolesIn(merge, Role.SEEKS_KEY);
    merge.match().conditions().forEach(this::value);
    roles = rolesIn(merge, Role.AT_BIRTH);
    if (merging != null && merging.phase() == null) {
      routine = merging;
      Held newborn = Held.oneOf(roles.keySet());
      merging.formulas().keySet().forEach(name -> note(Action.WRITE_PROPERTY, newborn, name));
      routine = null;
    } else {
      write(merge.onCreate(), isInLoop);
    }
    roles = Map.of();
    write(merge.onMatch(), isInLoop);
  }

  private void addKeys(Merging merging, Write.Element element) {
    Map<String, List<SoughtKey>> byName = sought.computeIfAbsent(merging, _ -> new TreeMap<>());
    Expr.MapOf given = (Expr.MapOf) element.properties();
    for (int i = 0; i < given.keys().size(); i++) {
      String name = given.keys().get(i);
      // A vertex's id is made an integer in any case, but a copy of that key is not.
      if (element instanceof Write.NewEdge
          || !name.equals(Entities.ID)
          || merging.formulas().containsValue(name)) {
        byName
            .computeIfAbsent(name, _ -> new ArrayList<>())
            .add(new SoughtKey(given.values().get(i), phase));
      }
    }
  }

  private static Map<Variable, Role> rolesIn(Write.Merge merge, Role role) {
    return merge.create().elements().stream().collect(toMap(Write.Element::variable, _ -> role));
  }

  private @Nullable Merging routineOf(Write.Merge merge, boolean isInLoop) {
    Write.Element element = merge.create().elements().getFirst();
    List<Write.Assignment> actions = new ArrayList<>(merge.onCreate().assignments());
    actions.addAll(merge.onMatch().assignments());
    if (merge.create().elements().size() > 1
        || merge.match().hops().stream().anyMatch(hop -> hop.direction() == Hop.Direction.EITHER)
        || !actions.stream().allMatch(each -> each.subject().equals(element.variable()))) {
      return null;
    }
    List<String> names = ElementFacts.namesOf(element);
    Set<String> keys = Set.copyOf(((Expr.MapOf) element.properties()).keys());
    Map<String, ?> formulas = new MergeKeys(element, query).formulasOf(merge.onCreate());
    if (formulas != null
        && Collections.disjoint(formulas.keySet(), keys)
        && merge.onMatch().assignments().isEmpty()) {
      return new Merging(names, keys, formulas, null);
    }
    // The clauses of a loop share a phase, which then doesn't tell them apart.
    return isInLoop ? null : new Merging(names, keys, Map.of(), phase);
  }

  private void assign(Write.Assignment assignment, boolean isInLoop) {
    routine =
        !isInLoop && readsOnlyItsSubject(assignment)
            ? new Recomputing(
                phase,
                assignment.subject(),
                roles.containsValue(Role.AT_BIRTH) && !roles.containsKey(assignment.subject()))
            : null;
    Held subject = value(assignment.subject());
    Held given = value(assignment.value());
    if (!assignment.labels().isEmpty()) {
      assignment
          .labels()
          .forEach((label, isAdded) -> {
            note(Action.WRITE_LABEL, subject, label);
            if (isAdded) {
              facts.addSetLabel(label);
            }
          });
    } else if (assignment.name() instanceof Expr.Literal(String name)) {
      setProperty(assignment.subject(), name, assignment.value());
    } else if (assignment.name() != null) {
      var _ = value(assignment.name());
      note(Action.WRITE_PROPERTY, subject, null);
    } else if (!assignment.replaces() && spelledOut(assignment.value()) instanceof Expr.MapOf map) {
      for (int i = 0; i < map.keys().size(); i++) {
        setProperty(assignment.subject(), map.keys().get(i), map.values().get(i));
      }
    } else {
      note(Action.READ_PROPERTY, given, null);
      note(Action.WRITE_PROPERTY, subject, null);
    }
    routine = null;
  }

  private void setProperty(Expr subject, String name, Expr given) {
    Map<Variable, Role> outer = roles;
    if (subject instanceof Variable element
        && !roles.containsKey(element)
        && merged.containsKey(element)
        && merged.get(element).has(name, given)) {
      roles = Map.of(element, Role.RESTATES_KEY);
    }
    note(Action.WRITE_PROPERTY, value(subject), name);
    roles = outer;
  }

  /**
   * Whether each key that is restated keeps its value, since no write that may come before changes
   * it or what it is computed from.
   */
  boolean keepsRestatedKeys() {
    return accesses.stream()
        .filter(each -> each.role() == Role.RESTATES_KEY)
        .allMatch(this::keepsKey);
  }

  private boolean keepsKey(Access restating) {
    MergeKeys keys = requireNonNull(merged.get(restating.element()));
    return accesses.stream()
        .filter(each -> each.action() == Action.WRITE_PROPERTY && each.role() != Role.RESTATES_KEY)
        .filter(write -> write.phase() <= restating.phase() || restating.section() == Section.BODY)
        .noneMatch(write -> write.name() == null || keys.dependsOn(write.name()));
  }

  /** What a value is unless it is null. A map projection is null if its subject is. */
  private static Expr spelledOut(Expr value) {
    return value instanceof Expr.Case(_, var branches, Expr.Literal _) && branches.size() == 1
        ? branches.getFirst().result()
        : value;
  }

  private static boolean readsOnlyItsSubject(Write.Assignment assignment) {
    Expr all =
        assignment.name() == null
            ? assignment.value()
            : new Expr.ListOf(List.of(assignment.name(), assignment.value()));
    return assignment.subject() instanceof Variable subject
        && Set.of(subject).containsAll(Parts.freeVariables(all))
        && Parts.of(all).noneMatch(Expr.Subquery.class::isInstance);
  }

  /** A DELETE finds the targets of all rows first, and what it leaves may go in a later one. */
  private void delete(Write.Delete delete, boolean isInLoop) {
    Held targets = anyOf(delete.targets()).unwound();
    phase += isInLoop ? 0 : 1;
    note(Action.DELETE, targets, null);
    for (Variable target : targets.itself()) {
      if (!facts.isEdge(target)) {
        accesses.add(
            delete.detach()
                ? new Access(Action.DETACH, target, null, section, phase, null, Role.NONE)
                : new Access(
                    Action.REQUIRE_NO_EDGE, target, null, section, LAST_PHASE, null, Role.NONE));
      }
    }
  }

  private void derive(Variable variable, Expr source, UnaryOperator<Held> part) {
    sources.put(variable, source);
    bind(variable, part.apply(value(source)));
  }

  /** The vertices and edges that an expression stands for, if it can be nothing else. */
  Set<Variable> elementsIn(Expr expr) {
    Expr source = sources.get(expr);
    if (source != null) {
      return elementsIn(source);
    }
    return expr instanceof Variable variable && value(variable).itself().contains(variable)
        ? Set.of(variable)
        : Set.of();
  }

  /** That in which the element of a pattern is found. */
  int phaseOf(Variable element) {
    return phases.getOrDefault(element, LAST_PHASE);
  }

  private void bind(Variable variable, Variable element) {
    phases.put(variable, phase);
    bind(variable, Held.oneOf(Set.of(element)));
  }

  private void bind(Variable variable, Held value) {
    held.merge(variable, value, Held::or);
  }

  private void note(Action action, Held subject, @Nullable String name) {
    for (Variable element : subject.itself()) {
      // Neither a vertex's id nor an edge's type ever changes.
      boolean isFixed =
          facts.isEdge(element)
              ? action == Action.READ_LABEL
              : action == Action.READ_PROPERTY && Entities.ID.equals(name);
      accesses.add(
          new Access(
              isFixed ? Action.USE : action,
              element,
              name,
              section,
              phase,
              routine,
              roles.getOrDefault(element, Role.NONE)));
    }
  }
}

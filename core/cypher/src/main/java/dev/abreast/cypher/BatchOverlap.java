package dev.abreast.cypher;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.Entities;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Tells from a {@link BulkStatement}'s text whether its writes for one leading vertex may change
 * what its match finds for another. A later batch would then skip rows, or come to new ones.
 * Vertices that the text gives different labels are taken to differ.
 */
final class BatchOverlap {
  /** Stands for a vertex within a chain, or for any element that no variable names. */
  private static final Variable ANY = Variable.unnamed(-1);

  private enum Aspect {
    EXISTENCE,
    /** Of a vertex: all its edges at once. */
    EDGES,
    LABEL,
    PROPERTY
  }

  /** Something that is read or written. With no name, it is every label or property. */
  private record Access(Variable element, Aspect aspect, @Nullable String name) {}

  /** An edge of a pattern, with one of these types, or with any if there are none. */
  private record Edge(List<String> types, Variable from, Variable to, boolean isDirected) {}

  private final Map<Variable, Variable> aliases = new HashMap<>();

  /** Each vertex has one of these, or any if there are none. */
  private final Map<Variable, List<String>> labels = new HashMap<>();

  private final Map<Variable, Edge> edges = new HashMap<>();
  private final List<Access> reads = new ArrayList<>();
  private final List<Access> writes = new ArrayList<>();
  private final Variable leader;

  private BatchOverlap(Variable leader) {
    this.leader = leader;
  }

  /** Takes the first MATCH clauses, their leading variable, and the clauses after them. */
  static boolean isIn(String match, String variable, String rest) {
    // A write in between shows where the match's clauses end, and which variable leads.
    WritingQuery marked =
        Cypher.parseWriting("%s\nSET %s.mark = 1 WITH *\n%s".formatted(match, variable, rest));
    WritingQuery.Step mark = marked.writes().getFirst();
    List<Write> steps = marked.writes().stream().skip(1).map(WritingQuery.Step::write).toList();
    List<Clause> clauses = marked.reads().shape().clauses();
    Expr leader = ((Write.Assign) mark.write()).assignments().getFirst().subject();

    var overlap = new BatchOverlap((Variable) leader);
    clauses.subList(0, mark.position()).forEach(overlap::clause);
    List<Access> matched = new ArrayList<>(overlap.reads);
    clauses.subList(mark.position(), clauses.size()).forEach(overlap::clause);
    steps.forEach(overlap::write);
    if (steps.size() == 1
        && steps.getFirst() instanceof Write.Delete only
        && only.targets().size() == 1) {
      // A row that goes with the deleted element would only have deleted it again.
      Variable deleted = overlap.elementIn(only.targets().getFirst());
      matched.removeIf(read -> !deleted.equals(ANY) && read.element.equals(deleted));
    }
    return overlap.writes.stream()
        .anyMatch(written -> matched.stream().anyMatch(read -> overlap.meet(written, read)));
  }

  private boolean meet(Access written, Access read) {
    if (written.aspect != read.aspect
        || (written.name != null && read.name != null && !written.name.equals(read.name))) {
      return false;
    }
    Edge one = edges.get(written.element);
    Edge other = edges.get(read.element);
    if (one != null && other != null) {
      return mayBeShared(one, other);
    }
    if (one != null || other != null) {
      return !labels.containsKey(written.element) && !labels.containsKey(read.element);
    }
    return written.aspect == Aspect.LABEL
        ? !bothLead(written.element, read.element)
        : mayBeShared(written.element, read.element);
  }

  /** Whether two variables may hold the same vertex, in the rows of different leading ones. */
  private boolean mayBeShared(Variable one, Variable other) {
    return !bothLead(one, other)
        && mayAgree(labels.getOrDefault(one, List.of()), labels.getOrDefault(other, List.of()));
  }

  private boolean mayBeShared(Edge one, Edge other) {
    boolean mayTurn = !one.isDirected || !other.isDirected;
    return mayAgree(one.types, other.types)
        && ((mayBeShared(one.from, other.from) && mayBeShared(one.to, other.to))
            || (mayTurn && mayBeShared(one.from, other.to) && mayBeShared(one.to, other.from)));
  }

  private boolean bothLead(Variable one, Variable other) {
    return one.equals(leader) && other.equals(leader);
  }

  private static boolean mayAgree(List<String> some, List<String> others) {
    return some.isEmpty() || others.isEmpty() || !Collections.disjoint(some, others);
  }

  /** The variable of a pattern whose element a value is, or is a list of. */
  private Variable elementIn(Expr value) {
    return switch (value) {
      case Variable variable -> aliases.getOrDefault(variable, variable);
      case Expr.Collect collect -> elementIn(collect.body().columns().getFirst());
      default -> ANY;
    };
  }

  private void clause(Clause clause) {
    switch (clause) {
      case Clause.Match match -> {
        match.nodes().forEach(node -> node(node, match));
        match.hops().forEach(this::hop);
        match.conditions().forEach(this::expr);
      }
      case Clause.Filter filter -> filter.conditions().forEach(this::expr);
      case Clause.Let let -> let.bindings().forEach(each -> bind(each.variable(), each.value()));
      case Clause.Unwind unwind -> bind(unwind.element(), unwind.list());
      case Clause.Apply apply -> apply.body().clauses().forEach(this::clause);
      case Clause.Union union ->
          union.branches().forEach(branch -> branch.clauses().forEach(this::clause));
      case Clause.Aggregate aggregate ->
          aggregate.aggregations().forEach(each -> expr(each.argument()));
      case Clause.Slice _ -> {}
    }
  }

  private void node(PatternVertex node, Clause.Match match) {
    Variable vertex = elementIn(node.variable());
    List<String> given = new ArrayList<>();
    match.conditions().forEach(condition -> given.addAll(labelsIn(condition, vertex)));
    if (node.label() != null) {
      given.add(node.label());
      reads.add(new Access(vertex, Aspect.LABEL, node.label()));
    }
    labels.putIfAbsent(vertex, given);
    // A vertex at the end of an edge can only come or go with that edge.
    boolean hasEdge =
        match.hops().stream()
            .anyMatch(hop -> hop.length() == null && hop.variables().contains(node.variable()));
    reads.add(new Access(vertex, hasEdge ? Aspect.EDGES : Aspect.EXISTENCE, null));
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

  private void hop(Hop hop) {
    boolean isDirected = hop.direction() != Hop.Direction.EITHER;
    Variable left = hop.length() == null ? elementIn(hop.left()) : ANY;
    Variable right = hop.length() == null ? elementIn(hop.right()) : ANY;
    edges.putIfAbsent(
        hop.edge(),
        hop.direction() == Hop.Direction.RIGHT_TO_LEFT
            ? new Edge(hop.types(), right, left, isDirected)
            : new Edge(hop.types(), left, right, isDirected));
    reads.add(new Access(hop.edge(), Aspect.EXISTENCE, null));
    if (hop.length() != null) {
      reads.add(new Access(ANY, Aspect.EDGES, null));
    }
    if (hop.search() != null) {
      hop.search().expressions().forEach(this::expr);
    }
  }

  private void bind(Variable variable, Expr value) {
    expr(value);
    aliases.put(variable, elementIn(value));
  }

  private void expr(@Nullable Expr expr) {
    switch (expr) {
      case null -> {
        return;
      }
      case Expr.Subquery subquery -> subquery.body().clauses().forEach(this::clause);
      case Expr.Property(var subject, var name) -> read(subject, Aspect.PROPERTY, name);
      case Expr.HasLabel(var subject, var name) -> read(subject, Aspect.LABEL, name);
      case Expr.Call(var function, var arguments) -> {
        switch (function) {
          case KEYS, PROPERTIES, INDEX -> read(arguments.getFirst(), Aspect.PROPERTY, null);
          case LABELS -> read(arguments.getFirst(), Aspect.LABEL, null);
          default -> {}
        }
      }
      default -> {}
    }
    expr.children().forEach(this::expr);
  }

  /** Neither a property nor a parameter holds an element, and a vertex's id never changes. */
  private void read(Expr subject, Aspect aspect, @Nullable String name) {
    Variable element = elementIn(subject);
    boolean isId =
        aspect == Aspect.PROPERTY && Entities.ID.equals(name) && labels.containsKey(element);
    if (!(isId || subject instanceof Expr.Property || subject instanceof Expr.Parameter)) {
      reads.add(new Access(element, aspect, name));
    }
  }

  private void write(Write write) {
    switch (write) {
      case Write.Create create -> create.elements().forEach(this::create);
      case Write.Merge merge ->
          List.of(merge.create(), merge.onCreate(), merge.onMatch()).forEach(this::write);
      case Write.Assign assign -> assign.assignments().forEach(this::assign);
      case Write.ForEach(var loop, var body) -> {
        clause(loop);
        body.forEach(this::write);
      }
      case Write.Delete delete -> {
        for (Expr target : delete.targets()) {
          change(target, Aspect.EXISTENCE, null);
          if (delete.detach()) {
            change(target, Aspect.EDGES, null);
          }
        }
      }
    }
  }

  private void create(Write.Element element) {
    switch (element) {
      case Write.NewVertex vertex ->
          labels.put(
              vertex.variable(),
              Stream.concat(Stream.of(vertex.label()), vertex.otherLabels().stream()).toList());
      case Write.NewEdge edge ->
          edges.put(
              edge.variable(),
              new Edge(List.of(edge.type()), elementIn(edge.from()), elementIn(edge.to()), true));
    }
    change(element.variable(), Aspect.EXISTENCE, null);
  }

  private void assign(Write.Assignment assignment) {
    Expr subject = assignment.subject();
    if (!assignment.labels().isEmpty()) {
      assignment.labels().keySet().forEach(label -> change(subject, Aspect.LABEL, label));
    } else if (assignment.name() instanceof Expr.Literal(String name)) {
      change(subject, Aspect.PROPERTY, name);
    } else if (assignment.name() == null
        && !assignment.replaces()
        && assignment.value() instanceof Expr.MapOf map) {
      map.keys().forEach(name -> change(subject, Aspect.PROPERTY, name));
    } else {
      change(subject, Aspect.PROPERTY, null);
    }
  }

  private void change(Expr subject, Aspect aspect, @Nullable String name) {
    writes.add(new Access(elementIn(subject), aspect, name));
  }
}

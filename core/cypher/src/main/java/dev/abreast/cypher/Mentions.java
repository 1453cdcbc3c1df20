package dev.abreast.cypher;

import dev.abreast.cypher.ast.Aggregation;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.Entities;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The labels, edge types and properties that a statement names. A name after a dot counts only
 * where its subject is surely a vertex or an edge, since maps, times and points have fields too.
 */
public final class Mentions {
  /** What a name stands for. */
  public enum Kind {
    LABEL,
    TYPE,
    PROPERTY
  }

  /**
   * One name that is looked for.
   *
   * @param owner for a property of a vertex, the label that its pattern gives it, if any
   */
  public record Mention(Kind kind, String name, @Nullable String owner) {}

  /** What a value is, or is a list of. */
  private record Entity(boolean isEdge, @Nullable String label) {
    static final Entity VERTEX = new Entity(false, null);
    static final Entity EDGE = new Entity(true, null);
  }

  private final Map<Variable, Entity> entities = new HashMap<>();
  private final Set<Mention> read = new LinkedHashSet<>();
  private final Set<String> written = new HashSet<>();

  private boolean matchesAnyVertex;

  private Mentions() {}

  public static Mentions in(Query query) {
    var mentions = new Mentions();
    mentions.block(query.shape());
    return mentions;
  }

  public static Mentions in(WritingQuery statement) {
    Mentions mentions = in(statement.reads());
    statement.writes().forEach(step -> mentions.write(step.write()));
    return mentions;
  }

  /** The names that it looks for, about in the order of its text. */
  public Set<Mention> read() {
    return read;
  }

  /** The names, of any kind, that it may bring into the graph. */
  public Set<String> written() {
    return written;
  }

  /** Whether it may match a vertex that has no edge, and a label that it doesn't name. */
  public boolean matchesAnyVertex() {
    return matchesAnyVertex;
  }

  private void block(Block block) {
    block.clauses().forEach(this::clause);
  }

  private void clause(Clause clause) {
    switch (clause) {
      case Clause.Match match -> {
        match.nodes().forEach(this::node);
        matchesAnyVertex |= match.nodes().stream().anyMatch(node -> isLoose(node, match));
        match.hops().forEach(this::hop);
        match.conditions().forEach(this::expr);
      }
      case Clause.Filter filter -> filter.conditions().forEach(this::expr);
      case Clause.Let let -> let.bindings().forEach(each -> bind(each.variable(), each.value()));
      case Clause.Unwind unwind -> bind(unwind.element(), unwind.list());
      case Clause.Aggregate aggregate -> {
        for (Aggregation each : aggregate.aggregations()) {
          if (each.kind() == Aggregation.Kind.COLLECT && each.argument() != null) {
            bind(each.result(), each.argument());
          }
        }
      }
      case Clause.Apply apply -> block(apply.body());
      case Clause.Union union -> union.branches().forEach(this::block);
      case Clause.Slice _ -> {}
    }
  }

  private static boolean isLoose(PatternVertex node, Clause.Match match) {
    return node.label() == null
        && !node.bound()
        && match.hops().stream()
            .filter(hop -> hop.length() == null || hop.length().min() > 0)
            .flatMap(hop -> Stream.of(hop.left(), hop.right()))
            .noneMatch(node.variable()::equals);
  }

  private void node(PatternVertex node) {
    if (node.label() == null) {
      entities.putIfAbsent(node.variable(), Entity.VERTEX);
    } else {
      entities.put(node.variable(), new Entity(false, node.label()));
      read.add(new Mention(Kind.LABEL, node.label(), null));
    }
  }

  private void hop(Hop hop) {
    entities.put(hop.edge(), Entity.EDGE);
    hop.types().forEach(type -> read.add(new Mention(Kind.TYPE, type, null)));
    Search search = hop.search();
    if (search != null) {
      search
          .roles()
          .forEach((variable, role) ->
              entities.put(variable, role == Search.Role.EDGE ? Entity.EDGE : Entity.VERTEX));
      search.expressions().forEach(this::expr);
    }
  }

  private void bind(Variable variable, Expr value) {
    expr(value);
    Entity entity = entityIn(value);
    if (entity != null) {
      entities.put(variable, entity);
    }
  }

  private void expr(Expr expr) {
    switch (expr) {
      case Expr.Comprehension over ->
          loop(over.element(), over.list(), over.filter(), over.result());
      case Expr.Quantified over -> loop(over.element(), over.list(), over.test());
      case Expr.Reduce over -> loop(over.element(), over.list(), over.initial(), over.step());
      case Expr.Subquery subquery -> block(subquery.body());
      default -> expr.children().forEach(this::expr);
    }
    if (expr instanceof Expr.Property(Expr subject, String name)) {
      Entity owner = entityIn(subject);
      if (owner != null && (owner.isEdge() || !name.equals(Entities.ID))) {
        read.add(new Mention(Kind.PROPERTY, name, owner.label()));
      }
    } else if (expr instanceof Expr.HasLabel(Expr subject, String name)) {
      Entity owner = entityIn(subject);
      if (owner != null) {
        read.add(new Mention(owner.isEdge() ? Kind.TYPE : Kind.LABEL, name, null));
      }
    }
  }

  private void loop(Variable element, Expr list, Expr... body) {
    bind(element, list);
    List.of(body).forEach(this::expr);
  }

  private @Nullable Entity entityIn(Expr value) {
    return switch (value) {
      case Variable variable -> entities.get(variable);
      case Expr.Collect collect -> entities.get(collect.body().columns().getFirst());
      case Expr.Call call ->
          switch (call.function()) {
            case START_NODE, END_NODE, NODES -> Entity.VERTEX;
            case RELATIONSHIPS -> Entity.EDGE;
            case HEAD, LAST, TAIL, REVERSE, SLICE -> entityIn(call.arguments().getFirst());
            default -> null;
          };
      default -> null;
    };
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
      case Write.Call call ->
          call.branches()
              .forEach(branch -> {
                block(branch.reads());
                branch.writes().forEach(step -> write(step.write()));
              });
      case Write.Delete delete -> delete.targets().forEach(this::expr);
    }
  }

  private void create(Write.Element element) {
    switch (element) {
      case Write.NewVertex vertex -> {
        written.add(vertex.label());
        written.addAll(vertex.otherLabels());
      }
      case Write.NewEdge edge -> written.add(edge.type());
    }
    store(element.properties());
  }

  private void assign(Write.Assignment assignment) {
    written.addAll(assignment.labels().keySet());
    if (assignment.name() instanceof Expr.Literal(String name)) {
      written.add(name);
    }
    store(assignment.value());
  }

  private void store(Expr value) {
    if (value instanceof Expr.MapOf map) {
      written.addAll(map.keys());
    }
    expr(value);
  }
}

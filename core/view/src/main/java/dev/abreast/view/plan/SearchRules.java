package dev.abreast.view.plan;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.check.Reachability;
import dev.abreast.cypher.value.Entities;
import dev.abreast.graph.Name;
import dev.abreast.view.eval.Code;
import dev.abreast.view.eval.Scalar;
import dev.abreast.view.eval.Scalars;
import dev.abreast.view.operator.Edges;
import dev.abreast.view.operator.SearchStep;
import dev.abreast.view.watch.Load;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/** Plans a {@link Search}. */
public final class SearchRules {
  /**
   * A bounded chain is searched if it may be this many edges longer than it must. The paths of a
   * shorter one are few enough to keep, and a change then costs only those that it is on.
   */
  private static final int LONG_CHAIN = 4;

  private final Flow flow;
  private final List<Expr> parts;
  private final List<SearchStep.Read> reads = new ArrayList<>();

  private SearchRules(Search search, Flow flow) {
    this.flow = flow;
    this.parts = search.expressions().stream().flatMap(flow.draft::within).toList();
  }

  /** The query with a search for each long chain of which only the ends matter. */
  public static Block withSearches(Block query) {
    return Reachability.rewrite(
        query,
        (hop, search) -> {
          Hop.Length length = requireNonNull(hop.length());
          // A search would miss the errors of the paths that it doesn't choose.
          return length.max() - length.min() >= LONG_CHAIN
              && search.tests().stream()
                  .allMatch(test ->
                      Syntax.isBoolean(test) && CutVertices.isSafe(test, search.roles().keySet()));
        });
  }

  /** The variables of the row that a hop's search reads. */
  static Set<Variable> needs(Hop hop, Draft draft) {
    Search search = hop.search();
    if (search == null) {
      return Set.of();
    }
    return Syntax.variables(
        search.expressions().stream()
            .flatMap(draft::within)
            .filter(each -> !search.roles().containsKey(each)));
  }

  static SearchStep step(Move.Follow move, Search search, Edges edges, Flow flow) {
    SearchStep.Rules rules = of(search, edges, move.fromLeft(), flow);
    var expressions = new Expressions(flow);
    return new SearchStep(
        expressions.handle(move.near().variable(), Kind.VERTEX),
        move.closes() ? expressions.handle(move.far().variable(), Kind.VERTEX) : null,
        rules,
        new SearchStep.Wanted(
            requireNonNull(move.hop().length()),
            Clauses.argument(search.count(), 1),
            search.goal() == Search.Goal.ALL_BEST,
            move.fromLeft()),
        new SearchStep.Slots(flow.newSlot(), flow.newSlot(), flow.newSlot()));
  }

  /** A condition that fails with the error of a step's path, and is true if that has none. */
  static Code hasNoError(SearchStep step) {
    Scalar error = Scalars.outcome(step.slots.error());
    return Code.pure(frame -> error.eval(frame) == null, step.slots.error()).failingIf(true);
  }

  private static SearchStep.Rules of(Search search, Edges edges, boolean fromLeft, Flow flow) {
    var rules = new SearchRules(search, flow);
    search
        .roles()
        .forEach((variable, role) ->
            rules.declare(
                variable, role == Search.Role.EDGE, (role == Search.Role.LEFT) == fromLeft));
    var expressions = new Expressions(flow);
    List<Code> tests =
        search.tests().stream()
            .map(test -> expressions.compile(test).code().failingIf(!Syntax.isBoolean(test)))
            .toList();
    Code cost = search.cost() == null ? null : expressions.compile(search.cost()).code();
    List<Code> all = Stream.concat(tests.stream(), Stream.ofNullable(cost)).toList();
    if (!rules.hasSubquery()) {
      rules.reads.removeIf(read -> all.stream().noneMatch(code -> code.reads().get(read.slot())));
    }
    return new SearchStep.Rules(edges, List.copyOf(rules.reads), tests, cost);
  }

  /**
   * Has the search read the properties that the rules name, which is cheaper than tracking them.
   */
  private void declare(Variable variable, boolean isEdge, boolean isNear) {
    Kind kind = isEdge ? Kind.EDGE : Kind.VERTEX;
    int value = read(new Load(isEdge ? Load.Kind.EDGE : Load.Kind.VERTEX, null), isNear);
    if (hasSubquery()) {
      flow.bind(variable, new Binding.Local(value, kind));
      return;
    }
    Map<String, Integer> properties = new HashMap<>();
    for (Expr part : parts) {
      if (part instanceof Expr.Property(var subject, String name) && subject.equals(variable)) {
        Load load =
            !isEdge && name.equals(Entities.ID)
                ? new Load(Load.Kind.VERTEX_ID, null)
                : new Load(
                    isEdge ? Load.Kind.EDGE_PROPERTY : Load.Kind.VERTEX_PROPERTY, Name.of(name));
        properties.computeIfAbsent(name, _ -> read(load, isNear));
      }
    }
    flow.bind(variable, new Binding.Stored(value, kind, properties));
  }

  private boolean hasSubquery() {
    return parts.stream().anyMatch(Expr.Subquery.class::isInstance);
  }

  private int read(Load load, boolean ofNear) {
    reads.add(new SearchStep.Read(flow.draft.newSlot(), load, ofNear));
    return reads.getLast().slot();
  }
}

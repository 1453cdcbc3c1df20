package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Permission;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.Edition;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How each pattern and filter of one query is to run. That follows from its text alone. */
final class Plans {
  private final Edition edition;
  private final Query query;
  private final List<WritingQuery.Step> writes;
  private final IdentityHashMap<Clause.Match, List<List<Move>>> plans = new IdentityHashMap<>();
  private final IdentityHashMap<Clause.Filter, List<Move.Test>> tests = new IdentityHashMap<>();
  private final IdentityHashMap<Clause, Limit> limits = new IdentityHashMap<>();
  private final IdentityHashMap<Block, Clause> decidingMatches = new IdentityHashMap<>();
  private final Set<Expr.Variable> tested = new HashSet<>();
  private final Set<Data.Index> indexes = new LinkedHashSet<>();
  private final Set<Data.Index> rivalIndexes = new LinkedHashSet<>();

  Plans(WritingQuery checked, Edition edition) {
    this.edition = edition;
    query = checked.reads();
    writes = checked.writes();
    plan(query.shape(), writes);
    writes.forEach(step -> plan(step.write()));
  }

  /** The indexes that it would use. */
  Set<Data.Index> indexes() {
    return indexes;
  }

  /** Those that only a {@link PlanRace} would try, and asks for once it needs them. */
  Set<Data.Index> rivalIndexes() {
    return rivalIndexes;
  }

  /** The plan that follows the text, and then any rivals. */
  List<List<Move>> plansOf(Clause.Match match) {
    return requireNonNull(plans.get(match));
  }

  /** Its conditions, in the order to test them. */
  List<Move.Test> testsOf(Clause.Filter filter) {
    return requireNonNull(tests.get(filter));
  }

  /** The limit at which a clause stops, if it is a match that does. */
  @Nullable Limit limitOf(Clause clause) {
    return limits.isEmpty() ? null : limits.get(clause);
  }

  /** The match whose first row tells that a block has rows, and any error of theirs, or null. */
  @Nullable Clause decidingMatchOf(Block block) {
    return decidingMatches.get(block);
  }

  private void plan(Block block) {
    plan(block, List.of());
  }

  private void plan(Block block, List<WritingQuery.Step> steps) {
    List<Clause> clauses = block.clauses();
    for (int i = 0; i < clauses.size(); i++) {
      int next = i + 1;
      if (clauses.get(i) instanceof Clause.Match match && edition.atLeast(Edition.SIXTH)) {
        int end =
            steps.stream()
                .mapToInt(WritingQuery.Step::position)
                .filter(at -> at >= next)
                .min()
                .orElse(clauses.size());
        List<Clause> later = clauses.subList(next, end);
        planMatch(match, Limit.after(match, later, !writes.isEmpty(), readsClaims()));
        if (later.stream().allMatch(Plans::keepsSomeRow)
            && new RowErrors(match, later).areAlike()) {
          decidingMatches.put(block, match);
        }
      } else {
        plan(clauses.get(i));
      }
    }
  }

  private boolean readsClaims() {
    return query.parameterNames().stream().anyMatch(Query::isClaim);
  }

  /** Whether it gives rows for one row just if it does for many. */
  private static boolean keepsSomeRow(Clause clause) {
    return clause instanceof Clause.Let
        || (clause instanceof Clause.Slice slice && slice.skip() == null);
  }

  private void planMatch(Clause.Match match, @Nullable Limit limit) {
    if (plans.containsKey(match)) {
      return;
    }
    plans.put(match, MoveOrder.plansOf(match, limit, edition));
    plansOf(match).stream().skip(1).map(Move::indexesOf).forEach(rivalIndexes::addAll);
    for (Move move : plansOf(match).getFirst()) {
      indexes.addAll(Move.indexesOf(List.of(move)));
      if (move instanceof Move.Walk walk) {
        indexes.add(walk.usually() == null ? walk.index() : walk.usually().index());
        if (walk.stops()) {
          limits.put(match, requireNonNull(limit));
        }
      }
    }
    match.conditions().forEach(this::planTest);
    match.hops().stream()
        .flatMap(hop -> Stream.ofNullable(hop.search()))
        .forEach(search -> search.tests().forEach(this::planTest));
  }

  private void planTest(Expr condition) {
    plan(condition);
    tested.addAll(Parts.freeVariables(condition));
  }

  /** Whether the condition of any match reads a hop's edges. */
  boolean isTested(Hop hop) {
    return tested.contains(hop.edge());
  }

  private void plan(Clause clause) {
    switch (clause) {
      case Clause.Match match -> planMatch(match, null);
      case Clause.Filter filter -> {
        tests.put(
            filter,
            Permission.of(filter.conditions(), filter.trusted(), edition).ordered().stream()
                .sorted(
                    Comparator.comparingInt(
                        each -> MoveOrder.rank(each, filter.barrier(), edition)))
                .map(each -> new Move.Test(each, filter.barrier()))
                .toList());
        filter.conditions().forEach(this::plan);
      }
      case Clause.Let let -> let.bindings().forEach(binding -> plan(binding.value()));
      case Clause.Unwind unwind -> plan(unwind.list());
      case Clause.Apply apply -> plan(apply.body());
      case Clause.Union union -> union.branches().forEach(this::plan);
      case Clause.Aggregate _, Clause.Slice _ -> {}
    }
  }

  private void plan(Write write) {
    switch (write) {
      case Write.Create create -> create.elements().forEach(element -> plan(element.properties()));
      case Write.Merge merge -> {
        plan(merge.match());
        plan(merge.create());
        plan(merge.onCreate());
        plan(merge.onMatch());
      }
      case Write.Assign assign ->
          assign.assignments().stream()
              .flatMap(each -> Stream.of(each.subject(), each.name(), each.value()))
              .forEach(this::plan);
      case Write.ForEach(var loop, var body) -> {
        plan(loop);
        body.forEach(this::plan);
      }
      case Write.Delete(var targets, _, var sight) -> {
        targets.forEach(this::plan);
        plan(sight == null ? null : sight.test());
      }
    }
  }

  private void plan(@Nullable Expr expr) {
    if (expr instanceof Expr.Subquery subquery) {
      plan(subquery.body());
    } else if (expr != null) {
      expr.children().forEach(this::plan);
    }
  }
}

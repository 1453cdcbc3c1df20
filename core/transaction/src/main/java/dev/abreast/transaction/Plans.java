package dev.abreast.transaction;

import static java.util.Objects.requireNonNull;

import dev.abreast.cypher.Permission;
import dev.abreast.cypher.Query;
import dev.abreast.cypher.WritingQuery;
import dev.abreast.cypher.ast.Barrier;
import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.Parts;
import dev.abreast.cypher.ast.Write;
import dev.abreast.cypher.value.Edition;
import java.util.ArrayList;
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
  final Counting counting = new Counting();

  private final Edition edition;
  private final Query query;

  private final IdentityHashMap<Clause.Match, List<List<Move>>> plans = new IdentityHashMap<>();
  private final IdentityHashMap<Clause.Filter, List<Move.Test>> tests = new IdentityHashMap<>();
  private final IdentityHashMap<Clause, Limit> limits = new IdentityHashMap<>();
  private final IdentityHashMap<Block, Clause> decidingMatches = new IdentityHashMap<>();
  private final IdentityHashMap<Clause, Clause> replacements = new IdentityHashMap<>();
  private final Set<Expr.Variable> tested = new HashSet<>();
  private final Set<Data.Index> indexes = new LinkedHashSet<>();
  private final Set<Data.Index> rivalIndexes = new LinkedHashSet<>();

  Plans(WritingQuery checked, Edition edition) {
    this.edition = edition;
    query = checked.reads();

    plan(query.shape(), checked.writes());
  }

  /** The indexes that it would use. */
  Set<Data.Index> indexes() {
    return indexes;
  }

  /**
   * Those that only a {@link PlanRace} or a {@link Move.Choice} may try, and asks for once it needs
   * them.
   */
  Set<Data.Index> rivalIndexes() {
    return rivalIndexes;
  }

  /** The plan that follows the text, and then any rivals. */
  List<List<Move>> plansOf(Clause.Match match) {
    return requireNonNull(plans.get(match));
  }

  /** Some clauses, with those that a {@link Narrowing} puts in their places. */
  List<Clause> asRun(List<Clause> written) {
    return written.stream().map(each -> replacements.getOrDefault(each, each)).toList();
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

  private void plan(Block block, List<WritingQuery.Step> writes) {
    plan(block, writes, false);
    writes.forEach(step -> plan(step.write()));
  }

  private void plan(Block block) {
    plan(block, List.of(), false);
  }

  private void plan(Block block, List<WritingQuery.Step> steps, boolean isCounted) {
    if (!edition.atLeast(Edition.SIXTH)) {
      block.clauses().forEach(this::plan);
      return;
    }
    List<Clause> clauses = new ArrayList<>(asRun(block.clauses()));
    for (int i = 0; i < clauses.size(); i++) {
      int next = i + 1;
      int end =
          steps.stream()
              .mapToInt(WritingQuery.Step::position)
              .filter(at -> at >= next)
              .min()
              .orElse(clauses.size());
      if (clauses.get(i) instanceof Clause.Match) {
        planFirst(clauses.subList(i, end));
      } else {
        plan(clauses.get(i));
      }
      List<Clause> later = clauses.subList(next, end);

      counting.add(clauses.get(i), later, isCounted);
      if (clauses.get(i) instanceof Clause.Match match
          && later.stream().allMatch(Plans::keepsSomeRow)
          && new RowErrors(match, later).areAlike()) {
        decidingMatches.put(block, match);
      }
    }
  }

  /** Whether it gives rows for one row just if it does for many. */
  private static boolean keepsSomeRow(Clause clause) {
    return clause instanceof Clause.Let
        || (clause instanceof Clause.Slice slice && slice.skip() == null);
  }

  private void planMatch(Clause.Match match) {
    if (!plans.containsKey(match)) {
      adopt(match, MoveOrder.plansOf(match, null, edition), null);
    }
  }

  /** Plans the match that some clauses start with, and may replace the first few of them. */
  private void planFirst(List<Clause> clauses) {
    var match = (Clause.Match) clauses.getFirst();
    if (plans.containsKey(match)) {
      return;
    }
    List<Clause> later = clauses.subList(1, clauses.size());
    Limit limit = Limit.after(match, later);
    List<List<Move>> written = MoveOrder.plansOf(match, limit, edition);
    Narrowing narrow = Narrowing.of(match, written.getFirst(), later, edition);
    if (narrow == null) {
      adopt(match, written, limit);
      return;
    }
    Clause nothing = new Clause.Filter(match.stage(), List.of(), Barrier.NONE);
    plan(nothing);
    adopt(narrow.match(), narrow.plans(), null);
    for (int i = 0; i <= narrow.taken(); i++) {
      Clause replacement = i < narrow.taken() ? nothing : narrow.match();
      replacements.put(clauses.set(i, replacement), replacement);
    }
  }

  private void adopt(Clause.Match match, List<List<Move>> ways, @Nullable Limit limit) {
    plans.put(match, ways);
    ways.stream()
        .flatMap(List::stream)
        .flatMap(Move::ways)
        .forEach(move -> rivalIndexes.addAll(move.indexes()));
    for (Move move : plansOf(match).getFirst()) {
      indexes.addAll(move.indexes());
      if (move.ways().anyMatch(Move::stops)) {
        limits.put(match, requireNonNull(limit));
      }
    }
    rivalIndexes.removeAll(indexes);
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
      case Clause.Match match -> planMatch(match);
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
      case Write.Call call ->
          call.branches().forEach(branch -> plan(branch.reads(), branch.writes()));
      case Write.Delete(var targets, _, var sight) -> {
        targets.forEach(this::plan);
        plan(sight == null ? null : sight.test());
      }
    }
  }

  private void plan(@Nullable Expr expr) {
    if (expr instanceof Expr.Subquery subquery) {
      plan(subquery.body(), List.of(), subquery instanceof Expr.Count);
    } else if (expr != null) {
      expr.children().forEach(this::plan);
    }
  }
}

package dev.abreast.view.rewrite;

import dev.abreast.cypher.ast.Block;
import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.ast.Expr;
import dev.abreast.cypher.ast.Expr.Variable;
import dev.abreast.cypher.ast.Hop;
import dev.abreast.cypher.ast.PatternVertex;
import dev.abreast.cypher.ast.Search;
import dev.abreast.cypher.value.Types;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Starts a ranking from the pattern of an EXISTS that accepts few of its vertices. Taken best
 * first, each rejected vertex would keep a subquery. As a match, the pattern keeps only its best
 * rows.
 *
 * <pre>{@code
 * MATCH (d:Doc) WHERE EXISTS { (me)-->()<--(d) } RETURN d ORDER BY d.at LIMIT 9
 *
 * MATCH (me)-->()<--(d:Doc) WITH DISTINCT me, d RETURN d ORDER BY d.at LIMIT 9
 * }</pre>
 *
 * @param start the pattern, which finds the vertices that it has in common with the match
 * @param common those vertices
 * @param rest the match, which is now given them
 */
record Joining(Clause.Match start, List<Variable> common, Clause.Match rest) {
  /** The guesses are rough, so the pattern has to look this many times cheaper as a start. */
  private static final double LEAST_GAIN = 1.5;

  /**
   * Guesses: the rows that a ranking keeps, and how much dearer a visit is that has to be watched.
   */
  private static final double PAGE = 50;

  private static final double WATCHED = 8;

  static Block apply(Block block, Context context) {
    List<Clause> clauses = block.clauses();
    int end = Trees.endOfRun(clauses, -1);
    Variable ranked = rankedVertex(block);
    if (ranked == null || !block.imports().isEmpty() || context.isGuarded()) {
      return block;
    }
    for (int i = 0; i < end; i++) {
      if (clauses.get(i) instanceof Clause.Match match && Trees.binds(match).contains(ranked)) {
        Set<Variable> earlier = Trees.binds(clauses.subList(0, i));
        Joining best = best(match, ranked, context);
        if (best != null
            && earlier.stream().allMatch(each -> context.facts().is(each, Types.ENTITY))
            && Dependence.before(block, i, context).hasOneRowFor(earlier)) {
          Clause distinct =
              new Clause.Aggregate(
                  match.stage(), Trees.concat(earlier, best.common), List.of(), List.of());
          return Trees.replace(block, i, i + 1, List.of(best.start, distinct, best.rest));
        }
      }
    }
    return block;
  }

  /** The owner of the property that the block first ranks by, if there is one. */
  private static @Nullable Variable rankedVertex(Block block) {
    int index =
        (int) block.clauses().stream().takeWhile(each -> !(each instanceof Clause.Slice)).count();
    if (index < block.clauses().size()
        && block.clauses().get(index) instanceof Clause.Slice ranking
        && ranking.limit() != null
        && !ranking.order().isEmpty()) {
      for (Clause.Binding key : Trees.bindings(block.clauses().subList(0, index))) {
        if (key.variable().equals(ranking.order().getFirst().variable())
            && key.value() instanceof Expr.Property(Variable owner, _)) {
          return owner;
        }
      }
    }
    return null;
  }

  private static @Nullable Joining best(Clause.Match match, Variable ranked, Context context) {
    Estimates estimates = context.estimates();
    return match.conditions().stream()
        .flatMap(each -> {
          Clause.Match others =
              Trees.withConditions(match, Trees.without(match.conditions(), List.of(each)));
          return Stream.ofNullable(of(each, others, context.facts()))
              .filter(way ->
                  way.common.contains(ranked)
                      && way.pays(others, (Expr.Exists) each, ranked, context));
        })
        .min(Comparator.comparingDouble(way -> estimates.visits(way.start)))
        .orElse(null);
  }

  /**
   * Whichever side is walked, the other tests its rows until a page has passed. A match with no
   * start of its own may walk an index, and then stops there too.
   */
  private boolean pays(Clause.Match match, Expr.Exists test, Variable ranked, Context context) {
    Estimates estimates = context.estimates();
    if (!Anchoring.isAnchored(start)) {
      return false;
    }
    double own = estimates.visits(start);
    double whole = estimates.visits(match);
    double pages = PAGE * estimates.vertices(new Sizes(context).label(ranked));
    double ofTest = estimates.visits((Clause.Match) test.body().clauses().getFirst());
    double before =
        (Anchoring.isAnchored(match) ? whole : 0) + WATCHED * ofTest * Math.min(whole, pages / own);
    double after = own + WATCHED * estimates.visits(rest) * Math.min(own, pages / whole);
    return estimates.manyRows() == 0
        || (whole >= estimates.manyRows() && LEAST_GAIN * after < before);
  }

  /** Takes a condition, and its match without it. */
  private static @Nullable Joining of(Expr condition, Clause.Match match, Facts facts) {
    if (!(condition instanceof Expr.Exists(Block body))
        || body.clauses().size() != 1
        || !(body.clauses().getFirst() instanceof Clause.Match pattern)
        || facts.canFail(pattern)
        || !Trees.concat(pattern.hops(), match.hops()).stream().allMatch(Joining::isPlain)) {
      return null;
    }
    List<PatternVertex> ofStart = new ArrayList<>();
    List<PatternVertex> ofRest = new ArrayList<>(match.nodes());
    List<Variable> common = new ArrayList<>();
    for (PatternVertex node : pattern.nodes()) {
      Variable vertex = node.variable();
      PatternVertex outer =
          match.nodes().stream()
              .filter(n -> n.variable().equals(vertex) && !n.bound())
              .findAny()
              .orElse(null);
      if (outer == null) {
        ofStart.add(node);
        continue;
      }
      var found =
          node.label() == null
              ? outer
              : new PatternVertex(vertex, false, node.label(), node.isFirstLabel());
      ofStart.add(found);
      ofRest.set(
          ofRest.indexOf(outer),
          found.equals(outer)
              ? new PatternVertex(vertex, true, null)
              : new PatternVertex(vertex, true, outer.label(), outer.isFirstLabel()));
      common.add(vertex);
    }
    List<Variable> later = Trees.without(Trees.binds(match), common);
    if (!Collections.disjoint(body.imports(), later)) {
      return null;
    }
    List<Expr> early =
        match.conditions().stream()
            .filter(each ->
                !Trees.readsAny(each, later)
                    && !Trees.hasSubquery(each)
                    && !facts.canFailAsTest(each))
            .toList();
    return new Joining(
        new Clause.Match(
            match.stage(),
            List.copyOf(ofStart),
            pattern.hops(),
            Trees.concat(pattern.conditions(), early)),
        common,
        match.with(List.copyOf(ofRest), match.hops(), Trees.without(match.conditions(), early)));
  }

  private static boolean isPlain(Hop hop) {
    Search search = hop.search();
    return search == null || (!search.goal().chooses() && search.expressions().isEmpty());
  }
}

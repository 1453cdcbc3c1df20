package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Cypher;
import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.rewrite.Rewriter;
import dev.abreast.view.rewrite.Rule;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Finds the spellings of a query that cost far more than others. It draws a meaning for each seed,
 * and several ways to write that. All must give the naive evaluator's rows on a small {@link
 * Forum}, and the same rows on a large one, where their costs are counted. See {@code
 * scripts/spellings}.
 */
final class Spellings implements AutoCloseable {
  private static final Grammar GRAMMAR = new Grammar("/rewrites/spellings.txt");
  private static final int DRAWS = 6;
  private static final int COMMITS = 32;

  /** What is added to both sides of a ratio, so that two trifles don't make a large one. */
  private static final Cost TRIFLE = new Cost("", 1000, 16 << 10, 50 * COMMITS);

  /** The steps to open a view, its bytes, and its steps for all the commits, with its parts'. */
  record Cost(String query, long open, long bytes, long writes) {
    /** By how much this is dearer than the cheapest, in the respect in which it is most. */
    double over(List<Cost> others) {
      return Math.max(
          ratio(others, Cost::open),
          Math.max(ratio(others, Cost::bytes), ratio(others, Cost::writes)));
    }

    private double ratio(List<Cost> others, ToLongFunction<Cost> count) {
      double trifle = (double) count.applyAsLong(TRIFLE);
      return (trifle + count.applyAsLong(this))
          / (trifle + others.stream().mapToLong(count).min().orElseThrow());
    }

    @Override
    public String toString() {
      return "open %d, %d KB, %d a commit: %s"
          .formatted(open, bytes >> 10, writes / COMMITS, query);
    }
  }

  private final Forum forum;
  private final Graph graph = new Graph();
  private final @Nullable NaiveStore naive;

  /** On a forum of so many users. The naive evaluator is fit only for a few. */
  Spellings(int users, boolean asksOracle) {
    forum = new Forum(users);
    naive = asksOracle ? new NaiveStore() : null;
    forum.population().forEach(this::apply);
  }

  /** Takes the first seed, how many, and {@code none} to go without the rewriter. */
  public static void main(String[] arguments) {
    long first = Long.parseLong(arguments[0]);
    Set<Rule> rules = arguments.length > 2 ? Set.of() : EnumSet.allOf(Rule.class);
    record Found(long seed, double ratio, Cost dearest, Cost cheapest) {}
    List<Found> all = new ArrayList<>();
    try (var large = new Spellings(1500, false)) {
      for (long seed = first; seed < first + Long.parseLong(arguments[1]); seed++) {
        try (var small = new Spellings(5, true)) {
          var _ = small.costs(of(seed), rules);
        }
        List<Cost> costs = large.costs(of(seed), rules);
        List<Cost> others = List.copyOf(costs);
        costs.sort(Comparator.comparingDouble(each -> each.over(others)));
        all.add(new Found(seed, costs.getLast().over(costs), costs.getLast(), costs.getFirst()));
      }
    }
    all.sort(Comparator.comparingDouble(Found::ratio).reversed());
    List<Found> cliffs = all.stream().filter(each -> each.ratio > 5).toList();
    for (Found each : cliffs) {
      System.out.printf(
          "%.1f times, seed %d%n  %s%n  %s%n", each.ratio, each.seed, each.dearest, each.cheapest);
    }
    System.out.printf(
        "%d of %d queries have a spelling that costs over 5 times another; the median is %.1f%n",
        cliffs.size(), all.size(), all.get(all.size() / 2).ratio);
  }

  /** Some spellings of one query. The sections with names in capitals decide its meaning. */
  static List<String> of(long seed) {
    var spelling = new Random(seed * 7919);
    Set<String> texts = new LinkedHashSet<>();
    for (int i = 0; i < DRAWS; i++) {
      texts.add(
          GRAMMAR
              .draw(
                  "QUERY",
                  name ->
                      Character.isUpperCase(name.charAt(0))
                          ? new Random(new Random(seed ^ name.hashCode()).nextLong())
                          : spelling)
              .replaceAll(" +", " "));
    }
    return List.copyOf(texts);
  }

  /** Watches some queries under the same commits, and checks that they give the same rows. */
  List<Cost> costs(List<String> queries, Set<Rule> rules) {
    List<Watched> views = new ArrayList<>();
    List<Long> opening = new ArrayList<>();
    List<Cost> costs = new ArrayList<>();
    for (String query : queries) {
      var planner =
          new Planner(ViewLimits.DEFAULT, Tuning.DEFAULT, new Interest(), new Rewriter(rules));
      views.add(new Watched(planner, planner.key(member(query)), graph));
      views.getLast().buildIndexes();
    }
    Set<Watched> ended = new LinkedHashSet<>();
    for (int step = 0; step <= COMMITS; step++) {
      MemberResult expected = null;
      for (int i = 0; i < views.size(); i++) {
        MemberResult rows = ended.contains(views.get(i)) ? null : advance(views.get(i));
        if (rows == null) {
          ended.add(views.get(i));
        } else if (step % (COMMITS / 2) == 0) {
          if (naive != null) {
            assertThat(rows)
                .as(queries.get(i))
                .isEqualTo(NaiveEvaluator.evaluate(member(queries.get(i)), naive.newest()));
          }
          expected = expected == null ? rows : expected;
          assertThat(rows).as("%s%n%s", queries.getFirst(), queries.get(i)).isEqualTo(expected);
        }
        if (step == 0) {
          opening.add(views.get(i).workWithParts());
        }
      }
      apply(forum.next());
    }
    for (int i = 0; i < views.size(); i++) {
      Watched view = views.get(i);
      long open = opening.get(i);
      costs.add(new Cost(queries.get(i), open, view.bytesWithParts(), view.workWithParts() - open));
      view.close();
    }
    return costs;
  }

  @Override
  public void close() {
    graph.close();
  }

  /** Null if it is too expensive, which its counts then show. */
  private static @Nullable MemberResult advance(Watched view) {
    try {
      return view.catchUp().toMemberResult();
    } catch (AbreastException failure) {
      assertThat(failure.failure().code()).isEqualTo(ErrorCode.TOO_EXPENSIVE);
      return null;
    }
  }

  private static Member member(String query) {
    Map<String, @Nullable Object> all =
        new HashMap<>(
            Map.of("me", 0L, "board", 1L, "topic", 1L, "ids", List.of(0L, 1L), "at", 40L));
    all.put("none", null);
    all.put("blank", "");
    all.put("empty", List.of());
    try {
      all.keySet().retainAll(Cypher.parse(query).parameterNames());
    } catch (AbreastException refusal) {
      throw new AssertionError(query, refusal);
    }
    return new Member(query, all);
  }

  private void apply(Commit commit) {
    graph.apply(0, commit);
    if (naive != null) {
      naive.apply(0, commit);
    }
  }
}

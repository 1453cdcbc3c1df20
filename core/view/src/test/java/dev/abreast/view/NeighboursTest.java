package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.cypher.Policies;
import dev.abreast.model.Edge;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.model.Vertex;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewKey;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Queries that differ in one place run side by side, and share all that they would on a node. Three
 * seeds in four have a node's settings, and a graph that passes its thresholds.
 */
final class NeighboursTest {
  private static final int LARGE = 2200;
  private static final int SMALL = 120;

  /** Enough for a view to look for leeway. */
  private static final int SMALL_WRITES = 150;

  static LongStream seeds() {
    return Seeds.of(4);
  }

  static LongStream moreSeeds() {
    return Seeds.of(12);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rankingsByTextsWithALongCommonStart(long seed) {
    check(seed, draw(seed, 2, OfficeQueries::rankingByText), Policies.NONE, 0);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void totalsThatShareAPart(long seed) {
    check(seed, draw(seed, 3, OfficeQueries::totals), Policies.NONE, SMALL_WRITES);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void stagesThatComputeWithTheClock(long seed) {
    check(seed, draw(seed, 2, OfficeQueries::stagesWithTheClock), Policies.NONE, 0);
  }

  @ParameterizedTest
  @MethodSource("moreSeeds")
  void queriesUnderPolicies(long seed) {
    var random = new OfficeQueries(seed);
    var policies = new Policies(random.policiesOfLabels(), random.policiesOfTypes());
    check(seed, draw(seed, 6, OfficeQueries::underPolicies), policies.whereMixed(Set.of()), 0);
  }

  private static List<Member> draw(long seed, int count, Function<OfficeQueries, String> kind) {
    return LongStream.range(0, count)
        .boxed()
        .flatMap(i -> OfficeQueries.withTwins(count * seed + i, kind).stream())
        .distinct()
        .map(text -> new Member(text, OfficeQueries.PARAMETERS))
        .toList();
  }

  private static void check(long seed, List<Member> queries, Policies policies, int smallWrites) {
    boolean isSmall = seed % 4 == 3;
    Tuning tuning = isSmall ? Tuning.small(seed) : Tuning.DEFAULT;
    var planner = new Planner(ViewLimits.DEFAULT, tuning, new Interest());
    try (var office = new Office(seed, isSmall ? SMALL : LARGE)) {
      Map<ViewKey, Dependents<Watched>> dependents = new HashMap<>();
      List<Watched> views = new ArrayList<>();
      for (Member query : queries) {
        Member asked = policies.isEmpty() ? query : policies.applyTo(query, Policies.Use.NAMED);
        views.add(new Watched(planner, planner.key(asked), office.graph));
        views.getLast().dependents = dependents;
        views.getLast().buildIndexes();
      }
      List<Runnable> changes = List.of(office::addUnplayed, office::changeAtRandom, () -> {});
      for (Runnable change : changes) {
        NaiveGraph visible = visiblePart(office, policies);
        for (int i = 0; i < views.size(); i++) {
          Member query = queries.get(i);
          ViewKey key = views.get(i).view.key();
          MemberResult expected = NaiveEvaluator.evaluate(query, visible);
          Supplier<String> text =
              () ->
                  "%s under %s %s%n%s"
                      .formatted(
                          query.query(),
                          policies.labels(),
                          policies.types(),
                          planner.explain(key, office.graph.pinNewest()));
          assertThat(views.get(i).catchUp().toMemberResult()).as(text).isEqualTo(expected);
          assertThat(Watched.read(planner, key, office.graph.pinNewest()).toMemberResult())
              .as(text)
              .isEqualTo(expected);
        }
        for (int i = 0; i < smallWrites; i++) {
          office.play();
          views.forEach(Watched::catchUp);
        }
        change.run();
      }
      views.forEach(Watched::close);
    }
  }

  /** The oracle would take minutes, so a plain read asks each condition, under no policy. */
  private static NaiveGraph visiblePart(Office office, Policies policies) {
    NaiveGraph all = office.naive.newest();
    var vertices = new LinkedHashMap<>(all.vertices());
    var edges = new LinkedHashMap<>(all.edges());
    policies
        .labels()
        .forEach((label, condition) ->
            failing("(this:" + label + ")", condition, office)
                .forEach(row -> vertices.remove(((Vertex) row.getFirst()).id())));
    policies
        .types()
        .forEach((type, condition) ->
            failing("()-[this:" + type + "]->()", condition, office)
                .forEach(row -> edges.remove(((Edge) row.getFirst()).id())));
    edges
        .keySet()
        .removeIf(edge -> !vertices.containsKey(edge.from()) || !vertices.containsKey(edge.to()));
    return new NaiveGraph(all.revision(), all.timeMillis(), vertices, edges, all.otherLabels());
  }

  private static List<List<Object>> failing(String pattern, String condition, Office office) {
    var planner = new Planner(ViewLimits.DEFAULT);
    String text =
        "MATCH %s WHERE CASE WHEN %s THEN false ELSE true END RETURN this"
            .formatted(pattern, condition);
    ViewKey key = planner.key(new Member(text, OfficeQueries.PARAMETERS));
    return ((Rows) Watched.read(planner, key, office.graph.pinNewest()).toMemberResult()).rows();
  }
}

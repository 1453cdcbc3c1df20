package dev.abreast.view;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.view.terms.ViewLimits;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random searches and pages agree with the naive evaluator while the names and keys change. */
final class ListingsTest {
  private static final int PEOPLE = 120;

  private final Random random = new Random();

  static LongStream seeds() {
    return AgreementTest.seeds();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void liveViewFreshReadAndNaiveEvaluatorAgree(long seed) {
    random.setSeed(seed);
    var planner = new Planner(ViewLimits.DEFAULT);
    var naive = new NaiveStore();
    Map<Member, Watched> views = new LinkedHashMap<>();
    try (Graph graph = new Graph()) {
      for (int step = 0; step < 16; step++) {
        for (int i = 0; i < (step == 1 ? PEOPLE : 8); i++) {
          Commit commit = Commit.of(change(), change(), change());
          naive.apply(step, commit);
          graph.apply(step, commit);
        }
        views.computeIfAbsent(query(), member -> watch(planner, member, graph));
        views.forEach((member, watched) -> {
          MemberResult expected = NaiveEvaluator.evaluate(member, naive.newest());
          assertThat(watched.catchUp().toMemberResult())
              .as("a view of %s", member)
              .isEqualTo(expected);
          assertThat(Watched.read(planner, planner.key(member), graph.pinNewest()).toMemberResult())
              .as("a read of %s", member)
              .isEqualTo(expected);
        });
      }
      views.values().forEach(Watched::close);
    }
  }

  private Watched watch(Planner planner, Member member, Graph graph) {
    var watched = new Watched(planner, planner.key(member), graph);
    watched.copies = pick(1, 40);
    watched.budget = pick(1L, Long.MAX_VALUE);
    if (random.nextInt(3) > 0) {
      watched.buildIndexes();
    }
    return watched;
  }

  private Change change() {
    var person = new VertexId("P", random.nextInt(PEOPLE));
    return switch (random.nextInt(10)) {
      case 0 -> new Change.Delete(person);
      case 1 -> Warehouse.link(person, "R", new VertexId("P", random.nextInt(PEOPLE)));
      case 2, 3, 4 ->
          Warehouse.put(person, Map.of("n", pick(0L, 1L, 2L, 2.0, 3L, 4.5, "a", Double.NaN)));
      case 5 -> Warehouse.put(person, Map.of("mail", pick(text(), text(), 7L)));
      default -> Warehouse.put(person, Map.of("name", text()));
    };
  }

  private Member query() {
    boolean hasUser = random.nextInt(3) == 0;
    return new Member(
        (hasUser ? "MATCH (u:P {id: 1}) MATCH " : "MATCH ")
            + pick("(p:P)", "(p:P)", "(p:P)-[:R]->()")
            + " WHERE ("
            + condition(hasUser)
            + ")"
            + pick("", " AND (" + condition(false) + ")")
            + pick(
                " RETURN p.id, p.name",
                " RETURN count(*)",
                " RETURN p.id ORDER BY p.name LIMIT 2",
                " RETURN p.id ORDER BY p.n, p.id LIMIT 3",
                " RETURN p.name ORDER BY p.n DESC, p.id DESC LIMIT 1"));
  }

  private String condition(boolean hasUser) {
    String typed = hasUser ? pick("u.name", "u.mail") : "'" + text() + "'";
    String key = hasUser ? pick("u.n", "6 / u.n") : pick("1", "2", "2.0", "3", "'a'", "null");
    String order = pick("<", ">", "<=", ">=");
    return switch (random.nextInt(8)) {
      case 0 ->
          "toLower(p." + pick("name", "name", "mail") + ") STARTS WITH toLower(" + typed + ")";
      case 1 -> "search(p.name, %s) OR search(p.mail, %<s)".formatted(typed);
      case 2 ->
          "[p.n, p.id] " + order + pick("[" + key + ", 60]", "[" + key + "]", "[]", " " + key);
      case 3 ->
          "p.n %s %s OR (p.n = %s AND %s)"
              .formatted(
                  order,
                  key,
                  pick(key, key, key, "1"),
                  pick("p.id > 60", "p.id > 1 / 0", "p.mail < 'b'", "6 / (p.id % 9) > 1"));
      default -> "search(p." + pick("name", "name", "mail") + ", " + typed + ")";
    };
  }

  private String text() {
    return Stream.generate(() ->
            pick("a", "An", "ann", "Änne", "ANNA", "b", "Bø", "bob", "ß", "1", "12", "-", "京"))
        .limit(pick(0, 1, 1, 2, 2, 2, 3))
        .collect(joining(" "));
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }
}

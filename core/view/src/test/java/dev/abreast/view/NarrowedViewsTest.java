package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Row views that keep only the drivers near the top of their ranking. */
final class NarrowedViewsTest {
  private static final String AT_BAY = "MATCH (:Bay {id: 0})<-[:AT]-(l:Load) ";
  private static final String MAY_SEE = "EXISTS { (l)-[:BY]->(:Firm)<-[:FOR]-(:User {id: 1}) }";

  /** Its permission is written so that no plan can start from it. */
  private static final String BOARD =
      AT_BAY
          + "WHERE NOT EXISTS { (l)-[:BY]->(f:Firm) WHERE NOT (f)<-[:FOR]-(:User {id: 1}) } "
          + "RETURN l.id, l.n ORDER BY l.n DESC LIMIT 10";

  private final Graph graph = new Graph();
  private final List<Watched> views = new ArrayList<>();
  private Planner planner = new Planner(ViewLimits.DEFAULT, Tuning.DEFAULT, new Interest());
  private Random random = new Random(0);
  private long timeMillis;

  @AfterEach
  void close() {
    views.forEach(Watched::close);
    graph.close();
  }

  static LongStream seeds() {
    return Seeds.of(30);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void theyAgreeWithFreshReadsByTheOperators(long seed) {
    random = new Random(seed * 7919);
    planner = new Planner(ViewLimits.DEFAULT, randomTuning(), new Interest());
    write(
        """
        UNWIND range(0, 3) AS i CREATE (b:Bay {id: i}), (f:Firm {id: i, open: true, name: 'f' + i}),
          (u:User {id: i})-[:FOR]->(f), (u)-[:SEES]->(b)
        """);
    for (int id = 0; id < 90; id++) {
      write(newLoad(id));
    }
    var texts = new ArrayList<String>();
    for (int i = 0; i < 16; i++) {
      texts.add(randomQuery());
      Watched watched = open(texts.getLast());
      watched.copies = pick(1, 10);
      watched.budget = pick(1L, 20L, Long.MAX_VALUE);
    }
    assertThat(texts.stream().filter(this::isRanked)).hasSizeGreaterThan(4);
    for (int step = 0; step < 60; step++) {
      Snapshot earlier = graph.pinNewest();
      do {
        write(randomWrite());
      } while (random.nextBoolean());
      // Some views are behind the copies of hubs that others have made.
      for (int i = 0; i < views.size(); i++) {
        if (random.nextInt(40) == 0) {
          views.get(i).forget();
        }
        check(views.get(i), i % 3 == 2 ? earlier : graph.pinNewest(), texts.get(i));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 5000, 20_000})
  void aViewKeepsLittleHoweverManyDriversThereAre(int loads) {
    load(loads);
    Watched watched = watch(BOARD);
    assertThat(isHandedOver(watched)).isFalse();
    assertThat(watched.view.memoryBytes()).isLessThan(2000);
  }

  @Test
  void aLaterViewOfAHubReadsOnlyItsBestDrivers() {
    load(5000);
    watch(BOARD);
    watch(BOARD);
    assertThat(watch(BOARD).view.work()).isLessThan(2000);
  }

  @Test
  void neitherWritesBeyondTheBoundNorRowsThatItsUserMayNotSeeWakeIt() {
    load(5000);
    Watched watched = watch(BOARD);
    for (int i = 0; i < 400; i++) {
      write("MATCH (l:Load {id: 5}) SET l.n = " + i % 2);
      write("MATCH (l:Load {id: 6}) SET l.n = " + (9000 + i));
      var _ = watched.catchUp();
    }
    assertThat(watched.advances).isOne();
    write("MATCH (l:Load {id: 5}) SET l.n = 9000");
    assertThat(check(watched, graph.pinNewest(), BOARD).rows().getFirst())
        .containsExactly(5L, 9000L);
    assertThat(isHandedOver(watched)).isFalse();
  }

  @Test
  void itsBoundFollowsTheRowsThatComeAndGo() {
    load(5000);
    Watched watched = watch(BOARD);
    for (int i = 0; i < 100; i++) {
      write("MATCH (l:Load {id: %d}) DETACH DELETE l".formatted(4997 - 4 * i));
      check(watched, graph.pinNewest(), BOARD);
    }
    for (int i = 0; i < 500; i++) {
      write("MATCH (l:Load {id: %d}) SET l.n = %d".formatted(1 + 4 * i, 9000 + i));
      var _ = watched.catchUp();
    }
    check(watched, graph.pinNewest(), BOARD);
    assertThat(isHandedOver(watched)).isFalse();
    assertThat(watched.view.memoryBytes()).isLessThan(3000);
  }

  @Test
  void theOperatorsKeepAQueryThatHasABetterStart() {
    load(5000);
    assertThat(isRanked(AT_BAY + "WHERE " + MAY_SEE + " RETURN l.id ORDER BY l.n LIMIT 10"))
        .isFalse();
  }

  @Test
  void aRowBeyondTheBoundStillFailsTheQuery() {
    load(400);
    String lower = AT_BAY + "WHERE toLower(l.s) <> 'x' RETURN l.id ORDER BY l.n DESC LIMIT 3";
    String share = AT_BAY + "RETURN 6 / (l.n + 1) ORDER BY l.n DESC LIMIT 3";
    assertThat(isRanked(lower)).isTrue();
    assertThat(isRanked(share)).isFalse();
    List<Watched> both = List.of(watch(lower), watch(share));
    write("MATCH (l:Load {id: 5}) SET l.s = 1, l.n = -1");
    assertThat(both).allMatch(each -> each.catchUp().failure() != null);
  }

  private Tuning randomTuning() {
    return new Tuning(
        pick(1, 1, 3),
        2,
        8,
        1,
        pick(1, 20, 1024),
        1000,
        1000,
        1000,
        0,
        1000,
        3,
        0,
        pick(1000, 1000, 64, 12),
        3);
  }

  private String randomQuery() {
    String start =
        pick(
            AT_BAY,
            "MATCH (:Bay {id: 1})-[:AT]-(l:Load) ",
            "MATCH (:User {id: 1})-[:SEES]->(b:Bay) WITH DISTINCT b MATCH (b)<-[:AT]-(l:Load) ",
            "MATCH (:User {id: 2})-[:SEES]->(:Bay)<-[e:AT]-(l:Load) ");
    String own =
        pick(
            "true",
            "l.ok",
            "l.n > 10",
            "20 >= l.n AND l.ok = true",
            "l.s IN ['a', 'b', 3]",
            "(l.s STARTS WITH 'long' OR l.m = 1)",
            "l.m IS NOT NULL",
            "l.m IS NULL",
            "toLower(l.s) CONTAINS 'a'");
    String further =
        pick(
            "",
            " AND " + MAY_SEE,
            " AND NOT (l)-[:BY]->(:Firm {id: 1})",
            " MATCH (l)-[:BY]->(f:Firm) WHERE f.open",
            " OPTIONAL MATCH (l)-[:BY]->(f:Firm)",
            " MATCH (l)-[:BY]->(f:Firm) WITH l, max(f.name) AS last");
    String column = further.contains("last") ? "last" : further.contains("(f:") ? "f.name" : "l.s";
    return "%sWHERE %s%s RETURN l.id, %s AS c ORDER BY %s%s %s"
        .formatted(
            start,
            own,
            further,
            column,
            pick("l.n", "l.n", "l.m", "l.s"),
            pick("", " DESC", ", c DESC"),
            pick("LIMIT 1", "LIMIT 3", "SKIP 2 LIMIT 2", "LIMIT 8", "LIMIT 0"));
  }

  private String randomWrite() {
    int id = random.nextInt(100);
    String load = "MATCH (l:Load {id: " + id + "}) ";
    int few = random.nextInt(4);
    return switch (random.nextInt(14)) {
      case 0 -> load + "DETACH DELETE l";
      case 1, 2 -> newLoad(id);
      case 3 -> load + "MATCH (l)-[e:AT]-() DELETE e";
      case 4 ->
          load + "MATCH (b:Bay {id: " + few + "}) MERGE (l)" + pick("-[:AT]->", "<-[:AT]-") + "(b)";
      case 5 -> load + "MATCH (l)-[e:BY]->() DELETE e";
      case 6 -> load + "MATCH (f:Firm {id: " + few + "}) MERGE (l)-[:BY]->(f)";
      case 7 ->
          "MATCH (f:Firm {id: %d}) SET f.open = NOT f.open, f.name = 'f%d'".formatted(few, id);
      case 8 ->
          "MATCH (u:User {id: %d}), (b:Bay {id: %d}), (f:Firm {id: %d}) %s"
              .formatted(
                  pick(1, 2),
                  few,
                  few,
                  pick(
                      "MERGE (u)-[:SEES]->(b)",
                      "MERGE (u)-[:FOR]->(f)",
                      "MATCH (u)-[e]->(b) DELETE e",
                      "MATCH (u)-[e]->(f) DELETE e"));
      case 9 -> "MATCH (l:Load) WHERE l.n + 0 %s SET l.n = 15".formatted(pick("> 26", "< 4"));
      default -> load + "SET l += " + randomValues(pick("n", "n", "m", "s", "ok"));
    };
  }

  private String newLoad(int id) {
    return ("MATCH (b:Bay {id: %d}), (f:Firm {id: %d}) MERGE (l:Load {id: %d}) SET l += %s "
            + "MERGE (l)-[:AT]->(b) MERGE (l)-[:BY]->(f)")
        .formatted(pick(0, 0, 1, 1, 2), random.nextInt(4), id, randomValues("n", "m", "s", "ok"));
  }

  private String randomValues(String... names) {
    List<String> entries = new ArrayList<>();
    for (String name : names) {
      String value =
          switch (name) {
            case "n" -> String.valueOf(random.nextInt(30));
            case "m" -> pick("null", "1", "1.0", "2.5", "'x'", "true", "[1]", "date('2020-01-01')");
            case "s" -> pick("null", "'a'", "'b'", "'long text 1'", "'long text 2'", "'A'");
            default -> pick("true", "true", "false", "null");
          };
      entries.add(name + ": " + value);
    }
    return "{" + String.join(", ", entries) + "}";
  }

  @SafeVarargs
  private <T> T pick(T... choices) {
    return choices[random.nextInt(choices.length)];
  }

  /** User 1 may see every fourth load, from the second on. */
  private void load(int loads) {
    write("UNWIND range(0, 3) AS i CREATE (:Bay {id: i}), (:User {id: i})-[:FOR]->(:Firm {id: i})");
    for (int first = 0; first < loads; first += 200) {
      write(
          """
          MATCH (b:Bay {id: 0}) UNWIND range(%d, %d) AS i MATCH (f:Firm {id: i %% 4})
          CREATE (b)<-[:AT]-(:Load {id: i, n: i, s: 's'})-[:BY]->(f)
          """
              .formatted(first, first + 199));
    }
  }

  private void write(String statement) {
    timeMillis += 100;
    assertThat(graph.apply(timeMillis, Commit.of(new Change.Cypher(new Member(statement)))))
        .as(statement)
        .isInstanceOf(Committed.class);
  }

  private Watched open(String query) {
    views.add(new Watched(planner, planner.key(new Member(query)), graph));
    return views.getLast();
  }

  private Watched watch(String query) {
    check(open(query), graph.pinNewest(), query);
    return views.getLast();
  }

  private Result check(Watched watched, Snapshot at, String query) {
    Result live = watched.advanceTo(at);
    assertThat(live.toMemberResult())
        .as("%s at %d", query, at.revision())
        .isEqualTo(Watched.read(planner, watched.view.key(), at).toMemberResult());
    return live;
  }

  private boolean isRanked(String query) {
    return planner
        .explain(planner.key(new Member(query)), graph.pinNewest())
        .contains("while its first rows");
  }

  private static boolean isHandedOver(Watched watched) {
    return ((RowView) watched.view).isHandedOver();
  }
}

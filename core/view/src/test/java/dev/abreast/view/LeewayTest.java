package dev.abreast.view;

import static dev.abreast.view.Warehouse.link;
import static dev.abreast.view.Warehouse.put;
import static dev.abreast.view.Warehouse.unlink;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views of busy shared totals, which change far more often than the views' rows do. */
final class LeewayTest {
  private static final int BANDS = 3;
  private static final int SONGS = 12;
  private static final VertexId FAN = new VertexId("Fan", 0);
  private static final String MINE = "MATCH (me:Fan {id: 0})-[:FOLLOWS]->(b:Band)<-[:BY]-(s) ";
  private static final String EACH = MINE + "WITH b, sum(s.plays) AS n ";
  private static final String ALL = MINE + "WITH me, sum(s.plays) AS n ";
  private static final String WORLD =
      "MATCH (s:Song) WITH sum(s.plays) AS n MATCH (me:Fan {id: 0}) ";

  static final List<String> CALM =
      List.of(
          EACH + "ORDER BY n DESC LIMIT 2 RETURN b.name, n / 1000",
          EACH + "ORDER BY n SKIP 1 RETURN collect(b.name)",
          EACH + "WHERE n > b.goal RETURN b.name",
          EACH + "RETURN b.name ORDER BY toFloat(n) / b.goal DESC",
          EACH + "RETURN max(n) / min(n), count(n), round(avg(n), -3)",
          MINE + "WITH b.name AS name, max(s.plays) AS n ORDER BY n RETURN name",
          MINE + "WITH b, sum(s.plays * 0.1) AS n ORDER BY -n LIMIT 1 RETURN b.id",
          MINE + "RETURN s.id ORDER BY s.plays DESC LIMIT 3",
          ALL + "RETURN round(100.0 * me.plays / n, 1)",
          ALL + "RETURN CASE WHEN n = 0 THEN null ELSE 100 * me.plays / n END",
          ALL + "WITH n, me.plays / 10 AS own RETURN sign(coalesce(own - n, 0))",
          WORLD + "RETURN toInteger(sqrt(abs(me.plays - n))) / 10",
          WORLD + "RETURN n >= 50 * me.plays");

  private static final List<String> OTHERS =
      List.of(
          EACH + "ORDER BY n DESC LIMIT 1 RETURN b.name, n",
          EACH + "ORDER BY n DESC LIMIT 2 RETURN sum(n) / 1000",
          EACH + "RETURN b.id ORDER BY b.name, n / 3000 DESC, n % 2 LIMIT 2",
          EACH + "RETURN DISTINCT b.name ORDER BY b.name LIMIT 2",
          EACH + "RETURN n / b.goal, count(*)",
          EACH + "WHERE b.name = 'a' RETURN b.id ORDER BY n DESC LIMIT 1",
          EACH + "RETURN b.id, COUNT { (b)<-[:BY]-(o) WHERE o.plays * 4 > n }",
          EACH + "MATCH (b)<-[:BY]-(o) WHERE o.plays * 3 > n RETURN o.id",
          EACH + "MATCH (b)<-[:BY]-(o) RETURN o.id ORDER BY n, o.plays LIMIT 5",
          EACH + "UNWIND [n, b.goal] AS x RETURN x / 5000",
          MINE + "WITH b, avg(s.plays) AS n, count(*) AS k ORDER BY k, n RETURN b.id",
          ALL + "RETURN 1000 / (n / 1000 - me.plays / 20) > 0",
          ALL + "RETURN n * me.plays * 90000000000 > 0",
          ALL + "RETURN (n - 50 * me.plays) * 0.0, ceil((n - 50 * me.plays) / 1e6)",
          ALL + "RETURN CASE WHEN me.plays > 1300 THEN n / 100 ELSE 0 END",
          "MATCH (b:Band)<-[:BY]-(s) WITH b, sum(s.plays) AS n MATCH (me:Fan {id: 0})"
              + " RETURN b.goal / me.plays, n > b.goal + me.plays");

  private static final List<Object> ODD =
      Arrays.asList(
          null, "many", 0L, -0.0, 1e300, 5000.5, -40_000L, Double.NaN, Long.MAX_VALUE, 1L << 53);

  @AutoClose private final Graph graph = new Graph();
  private final NaiveStore naive = new NaiveStore();
  private final long[] plays = LongStream.range(0, SONGS).map(i -> 1000 * i + 30).toArray();

  static LongStream seeds() {
    return BusyKeysTest.seeds();
  }

  @BeforeEach
  void populate() {
    apply(put(FAN, Map.of("plays", 1325L)));
    for (int i = 0; i < BANDS; i++) {
      apply(put(band(i), Map.of("name", "b" + i, "goal", 20_000L)), link(FAN, "FOLLOWS", band(i)));
    }
    for (int i = 0; i < SONGS; i++) {
      raise(i, 0);
      apply(link(song(i), "BY", band(i % BANDS)));
    }
  }

  @ParameterizedTest
  @FieldSource("CALM")
  void smallMovesOfATotalSoonStopWakingTheView(String query) {
    assertComesToRest(watch(planner(4), query), query);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        EACH + "WHERE n > b.goal RETURN b.name",
        EACH + "RETURN b.name ORDER BY n",
        MINE + "RETURN sum(s.plays) / 1000",
        "MATCH (:Fan {id: 0})-[:FOLLOWS]->(b:Band) CALL (b) { MATCH (b)<-[:BY]-(s)"
            + " RETURN sum(s.plays) AS n } RETURN b.name ORDER BY n LIMIT 2"
      })
  void aPopularVertexWithFewEdgesHasItsTotalShared(String query) {
    addFans();
    assertComesToRest(watch(new Planner(ViewLimits.DEFAULT), query), query);
  }

  @Test
  void butNotIfTheViewReadsTheBusyPropertyItself() {
    addFans();
    String query = ALL + "RETURN me.plays / n";
    Watched view = watch(new Planner(ViewLimits.DEFAULT), query);
    check(view, query);
    assertThat(view.view.parts()).isEmpty();
  }

  @Test
  void aPageMayEndWhereAMapOfArgumentsSays() {
    var member =
        new Member(
            "MATCH (b:Band)<-[:BY]-(s) WITH b, sum(s.plays) AS n MATCH (:Fan {id: 0})-->(b)"
                + " WITH b ORDER BY n - b.goal RETURN collect(b.id)[0..$page.size]",
            Map.of("page", Map.of("size", 2L)));
    Planner planner = planner(0);
    var view = new Watched(planner, planner.key(member), graph);
    for (int song = 0; song < SONGS; song++) {
      raise(song, 1);
      assertThat(view.catchUp().toMemberResult())
          .isEqualTo(NaiveEvaluator.evaluate(member, naive.newest()));
    }
    assertThat(view.view.leeway()).isNotNull();
  }

  private void addFans() {
    for (int i = SONGS; i < 100; i++) {
      VertexId fan = new VertexId("Fan", i);
      apply(put(fan, Map.of()), put(song(i), Map.of()), link(song(i), "BY", band(i % BANDS)));
      for (int band = 0; band < BANDS; band++) {
        apply(link(fan, "FOLLOWS", band(band)));
      }
    }
  }

  private void assertComesToRest(Watched view, String query) {
    countUp(view, query);
    int advances = view.advances;
    countUp(view, query);
    assertThat(view.view.parts()).isNotEmpty();
    assertThat(view.advances - advances).isLessThan(3);
    raise(0, 100_000);
    check(view, query);
    view.close();
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void rowsAndErrorsStayExact(long seed) {
    var random = new Random(seed);
    Planner planner = planner(seed);
    List<String> queries = Stream.concat(CALM.stream(), OTHERS.stream()).toList();
    List<Watched> views = new ArrayList<>();
    for (String query : queries) {
      views.add(watch(planner, query));
      views.getLast().budget = 1L + random.nextInt(100);
    }
    for (int round = 0; round < 400; round++) {
      int song = random.nextInt(SONGS);
      changeAtRandom(song, random);
      for (int i = 0; i < views.size(); i++) {
        check(views.get(i), queries.get(i));
      }
      if (random.nextInt(8) > 0) {
        raise(song, 0);
      }
    }
    views.forEach(Watched::close);
  }

  private void changeAtRandom(int song, Random random) {
    VertexId band = band(random.nextInt(BANDS));
    Map<String, Object> odd =
        Collections.singletonMap("plays", ODD.get(random.nextInt(ODD.size())));
    switch (random.nextInt(48)) {
      case 0, 1, 2 -> apply(put(song(song), odd));
      case 3 -> apply(put(song(song), Map.of("plays", (double) plays[song])));
      case 4 -> apply(put(FAN, odd));
      case 5, 6, 7 -> apply(put(FAN, Map.of("plays", random.nextLong(1200, 1500))));
      case 8 -> apply(put(band, Map.of("goal", random.nextLong(15_000, 30_000))));
      case 9 -> apply(put(band, Map.of("name", random.nextBoolean() ? "a" : "b")));
      case 10 -> apply(unlink(FAN, "FOLLOWS", band));
      case 11, 12, 13 -> apply(link(FAN, "FOLLOWS", band));
      case 14 ->
          apply(
              new Change.Delete(song(song)),
              put(song(song), Map.of("plays", plays[song])),
              link(song(song), "BY", band));
      case 15 -> raise(song, plays[random.nextInt(SONGS)] - plays[song]);
      default -> raise(song, random.nextLong(-8000, 8000) >> random.nextInt(12));
    }
  }

  private void countUp(Watched view, String query) {
    for (int i = 0; i < 24; i++) {
      raise(SONGS - 1 - i % BANDS, 1);
      check(view, query);
    }
  }

  private static Planner planner(long seed) {
    return new Planner(ViewLimits.DEFAULT, Tuning.small(seed), new Interest());
  }

  private Watched watch(Planner planner, String query) {
    return new Watched(planner, planner.key(new Member(query)), graph);
  }

  private void check(Watched view, String query) {
    assertThat(view.catchUp().toMemberResult())
        .as(query)
        .isEqualTo(NaiveEvaluator.evaluate(new Member(query), naive.newest()));
  }

  private void raise(int song, long amount) {
    plays[song] += amount;
    apply(put(song(song), Map.of("plays", plays[song])));
  }

  private void apply(Change... changes) {
    graph.apply(0, Commit.of(changes));
    naive.apply(0, Commit.of(changes));
  }

  private static VertexId song(int id) {
    return new VertexId("Song", id);
  }

  private static VertexId band(int id) {
    return new VertexId("Band", id);
  }
}

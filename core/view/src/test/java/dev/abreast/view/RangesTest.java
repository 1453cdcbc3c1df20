package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.Point;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.view.terms.ViewLimits;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A view of a small part of a label is right, and costs what that part holds. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class RangesTest {
  private static final int TRUCKS = 10_000;
  private static final long MICROS = 1_800_000_000_000_000L;
  private static final String STEM = "https://fleet.example/Грузовики/\uD83D\uDE9A/";
  private static final String MADE = "point({latitude: t.lat, longitude: t.lon})";

  private final Graph graph = new Graph();
  private final NaiveStore naive = new NaiveStore();
  private final Planner planner = new Planner(ViewLimits.DEFAULT);
  private final Random random = new Random(1);
  private long timeMillis = MICROS / 1000;

  @BeforeAll
  void load() {
    apply(IntStream.range(0, TRUCKS).mapToObj(this::put).toList());
  }

  @AfterAll
  void close() {
    graph.close();
  }

  static Stream<String> queries() {
    List<String> queries =
        new ArrayList<>(
            List.of(
                "WHERE t.seen >= %d AND t.seen < %d RETURN t.id"
                    .formatted(MICROS + 500, MICROS + 550),
                "WHERE t.day > date('2020-03-01') AND t.day <= date('2020-04-01') RETURN t.id",
                "WHERE t.url STARTS WITH '" + STEM + "3/truck-0000001' RETURN t.id",
                "WHERE t.url > '%1$s3/truck-00000020' AND t.url < '%1$s3/truck-000000203' RETURN t.id"
                    .formatted(STEM),
                "WHERE t.url STARTS WITH '" + STEM + "4' RETURN t.url ORDER BY t.url LIMIT 5",
                "WHERE t.url < '" + STEM + "4' RETURN t.url ORDER BY t.url DESC LIMIT 5",
                "WHERE t.id > 'fleet-truck-00005000' RETURN t.id ORDER BY t.id LIMIT 20",
                "RETURN t.id ORDER BY t.id DESC LIMIT 20",
                "WHERE t.serial > 4611686018427390000 RETURN t.serial ORDER BY t.serial LIMIT 5",
                "WHERE t.due > timestamp() AND t.due < timestamp() + 2000 RETURN t.id",
                "WHERE t.due < timestamp() - 60000 RETURN count(*)",
                "WHERE t.day >= date() AND t.day < date() + duration('P7D') RETURN t.id",
                "RETURN t.id, t.seen ORDER BY t.seen DESC LIMIT 5",
                "WHERE t.lat < 80 RETURN t.id, t.seen ORDER BY t.seen LIMIT 5",
                "WHERE t.lat < -89 RETURN t.id, t.seen ORDER BY t.seen LIMIT 5",
                "WHERE t.lat >= 10 AND t.lat < 20 AND t.lon > 5 AND t.lon <= 25 RETURN t.id"));
    for (String position : List.of("t.at", MADE)) {
      for (String centre :
          List.of(
              place(0, 179.5), place(-40, -180), place(89.5, 10), place(-90, 0), place(50, 0))) {
        String distance = "point.distance(%s, %s)".formatted(position, centre);
        queries.add("WHERE " + distance + " < 200000 RETURN t.id");
        queries.add("RETURN t.id, " + distance + " AS d ORDER BY d LIMIT 3");
      }
      queries.add(
          "WHERE point.withinBBox(%s, %s, %s) RETURN t.id"
              .formatted(position, place(0, 170), place(10, -170)));
    }
    return queries.stream().map(rest -> "MATCH (t:Truck) " + rest);
  }

  @ParameterizedTest
  @MethodSource("queries")
  void aViewStartsFromAnIndexAndFollowsWrites(String query) {
    var member = new Member(query);
    Watched watched = watch(member);
    check(member, watched);
    // A distance takes about fifteen units for each vertex, and the others two.
    assertThat(watched.view.work()).isLessThan(query.contains("point") ? 2 * TRUCKS : TRUCKS / 3);
    for (int round = 0; round < 3; round++) {
      apply(
          random
              .ints(300, 0, TRUCKS)
              .mapToObj(i -> i % 9 == 0 ? new Change.Delete(truck(i)) : put(i))
              .toList());
      check(member, watched);
    }
    watched.close();
  }

  @Test
  void aPositionThatIsNoneFailsTheQueryWhereverTheVertexIs() {
    String within = "MATCH (t:Truck) WHERE point.distance(%s, " + place(0, 0) + ") < 9 RETURN t.id";
    String nearest =
        "MATCH (t:Truck) RETURN t.id ORDER BY point.distance(%s, " + place(0, 0) + ") LIMIT 1";
    for (String query :
        List.of(within.formatted(MADE), within.formatted("t.at"), nearest.formatted(MADE))) {
      var member = new Member(query);
      Watched watched = watch(member);
      check(member, watched);
      apply(
          List.of(
              new Change.Put(
                  truck(1), Update.setting(Map.of("lat", 91L, "lon", 99L, "at", "depot")))));
      assertThat(check(member, watched).failure()).isNotNull();
      apply(List.of(put(1)));
      assertThat(check(member, watched).failure()).isNull();
      watched.close();
    }
  }

  private Watched watch(Member member) {
    var watched = new Watched(planner, planner.key(member), graph);
    watched.buildIndexes();
    return watched;
  }

  private Result check(Member member, Watched watched) {
    var expected = NaiveEvaluator.evaluate(member, naive.newest(), ViewLimits.DEFAULT.rows());
    Result live = watched.catchUp();
    assertThat(live.toMemberResult()).isEqualTo(expected);
    assertThat(Watched.read(planner, planner.key(member), graph.pinNewest()).toMemberResult())
        .isEqualTo(expected);
    return live;
  }

  /** Some longitudes are given from 0 to 360. */
  private Change put(int number) {
    double latitude = random.nextDouble(-90, 90);
    double longitude = random.nextDouble(-180, number % 2 == 0 ? 180 : 360);
    Map<String, Object> values = new HashMap<>();
    values.put("seen", MICROS + random.nextInt(TRUCKS));
    values.put("due", MICROS / 1000 + random.nextInt(3_600_000));
    values.put("serial", (1L << 62) + random.nextInt(TRUCKS));
    values.put("day", LocalDate.of(2010, 1, 1).plusDays(random.nextInt(TRUCKS)));
    values.put("url", STEM + "%d/truck-%010d".formatted(random.nextInt(9), random.nextInt(TRUCKS)));
    values.put("lat", number % 50 == 0 ? null : latitude);
    values.put("lon", longitude);
    values.put("at", number % 50 == 0 ? null : Point.geographic(latitude, longitude));
    return new Change.Put(truck(number), Update.setting(values));
  }

  private static VertexId truck(int number) {
    return new VertexId("Truck", "fleet-truck-%08d".formatted(number));
  }

  private static String place(double latitude, double longitude) {
    return "point({latitude: %s, longitude: %s})".formatted(latitude, longitude);
  }

  private void apply(List<Change> changes) {
    timeMillis += 700;
    graph.apply(timeMillis, new Commit(List.of(), changes));
    naive.apply(timeMillis, new Commit(List.of(), changes));
  }
}

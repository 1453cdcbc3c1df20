package dev.abreast.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.DateTime;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveGraph;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.oracle.RandomCommits;
import dev.abreast.oracle.RandomQueries;
import dev.abreast.oracle.Seeds;
import dev.abreast.view.terms.ViewLimits;
import java.time.Instant;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views of dates and times follow the clock with no write, and wake only when they must. */
class CalendarTest {
  private static final Commit NOTHING = new Commit(List.of(), List.of());
  private static final long MINUTE = 60_000;

  /** Changes of offset in each of the random queries' zones, and the end of a long month. */
  private static final List<String> EVENTS =
      List.of(
          "2027-03-28T01:00:00Z",
          "2027-10-31T01:00:00Z",
          "2010-11-07T02:31:00Z",
          "2027-04-03T15:00:00Z",
          "2027-10-02T15:30:00Z",
          "2027-01-30T23:00:00Z",
          "2027-02-28T01:00:00Z");

  private final Planner planner = new Planner(ViewLimits.DEFAULT);

  static LongStream seeds() {
    return Seeds.of(28);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void randomQueriesAgreeAsDaysPass(long seed) {
    passDays(seed, new RandomQueries(seed)::nextOfTimes, 27 * 60 * MINUTE);
  }

  /** Its views start days before the event, since they may sleep that long. */
  @ParameterizedTest
  @MethodSource("seeds")
  void everyFunctionOfTheClockAgreesAsDaysPass(long seed) {
    passDays(seed, new RandomQueries(seed)::nextOfClockCalls, 60 * 60 * MINUTE);
  }

  private void passDays(long seed, Supplier<Member> queries, long reachMillis) {
    long event = Instant.parse(EVENTS.get((int) (seed % EVENTS.size()))).toEpochMilli();
    Random random = new Random(seed);
    NaiveStore naive = new NaiveStore();
    Commit data = new RandomCommits(seed, true).population(event - random.nextInt(90) * MINUTE);
    try (Graph graph = new Graph()) {
      graph.apply(0, data);
      naive.apply(0, data);
      Map<Member, Watched> views = new LinkedHashMap<>();
      Stream.generate(queries)
          .limit(25)
          .forEach(member -> views.put(member, new Watched(planner, planner.key(member), graph)));

      for (long now = event - reachMillis; now < event + reachMillis; now = next(now, random)) {
        graph.apply(now, NOTHING);
        NaiveGraph then = naive.newest().atTime(now);
        views.forEach((member, view) -> {
          MemberResult expected = NaiveEvaluator.evaluate(member, then);
          String where = member.query() + " at " + Instant.ofEpochMilli(then.timeMillis());
          assertThat(view.catchUp().toMemberResult()).as(where).isEqualTo(expected);
          assertThat(Watched.read(planner, planner.key(member), graph.pinNewest()).toMemberResult())
              .as(where)
              .isEqualTo(expected);
        });
      }
    }
  }

  /** Often the very start of a quarter of an hour, or the millisecond before it. */
  private static long next(long now, Random random) {
    long quarter = (now + 1) / (15 * MINUTE) * (15 * MINUTE) + 15 * MINUTE;
    return switch (random.nextInt(3)) {
      case 0 -> quarter;
      case 1 -> quarter - 1;
      default -> now + 1 + random.nextLong(20 * MINUTE);
    };
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "RETURN localtime('00:00') + duration('PT0.001S') * timestamp() < localtime('12:00')",
        "WITH timestamp() / 1000 * duration('PT1S') AS d RETURN time('01:00Z') - d > time('12:00Z')"
      })
  void aTimeThatAGrowingDurationTakesPastMidnightIsFollowed(String query) {
    try (Graph graph = new Graph()) {
      Watched watched = new Watched(planner, planner.key(new Member(query)), graph);
      for (long now = 0; now < 3 * 24 * 60 * MINUTE; now += 170 * MINUTE) {
        graph.apply(now, NOTHING);
        assertThat(watched.catchUp().toMemberResult())
            .isEqualTo(
                NaiveEvaluator.evaluate(new Member(query), new NaiveStore().newest().atTime(now)));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "duration.inMonths(datetime(), datetime('2027-03-01T12:00Z')).months",
        "duration.inMonths(localdatetime(), localdatetime('2026-11-30T12:00'))",
        "localtime.truncate('minute', localtime(), {hour: 0})",
        "(timestamp() - 1800900000000) * 20000000000 + head([]) < 0"
      })
  void aValueThatComesBackOrFailsLaterIsFollowed(String value) {
    var member = new Member("RETURN " + value);
    long start = Instant.parse("2027-01-27T00:59:00Z").toEpochMilli();
    try (Graph graph = new Graph()) {
      Watched watched = new Watched(planner, planner.key(member), graph);
      for (long now = start; now < start + 7 * 24 * 60 * MINUTE; now += 170 * MINUTE) {
        graph.apply(now, NOTHING);
        assertThat(watched.catchUp().toMemberResult())
            .isEqualTo(NaiveEvaluator.evaluate(member, new NaiveStore().newest().atTime(now)));
      }
    }
  }

  /** The clock starts at 22:00 UTC, on the evening before Berlin's clocks go forward. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '@',
      quoteCharacter = '~',
      textBlock =
          """
          RETURN date()                                                           @ 2027-03-28T00:00:00Z
          MATCH (l:Load) WHERE l.day = date({timezone: l.zone}) RETURN l          @ 2027-03-27T23:00:00Z
          WITH date() AS today MATCH (l:Load {day: today}) RETURN l               @ 2027-03-28T00:00:00Z
          MATCH (l:Load) WHERE l.due < datetime() - duration('PT1H') RETURN l     @ 2027-04-02T11:00:00.001Z
          WITH datetime() AS now MATCH (l:Load) WHERE l.due <= now RETURN l       @ 2027-04-02T10:00:00Z
          MATCH (l:Load) WHERE duration.inSeconds(datetime(), l.due).hours < 2 RETURN l @ 2027-04-02T08:00:00.001Z
          MATCH (l:Load) RETURN duration.inDays(datetime(), l.due).days           @ 2027-03-28T10:00:00.001Z
          RETURN localtime() > localtime('22:30')                                 @ 2027-03-27T22:30:00.001Z
          RETURN datetime({timezone: 'Europe/Berlin'}).hour                       @ 2027-03-27T23:00:00Z
          """)
  void aViewSleepsUntilItsAnswerChanges(String query, Instant change) {
    Map<String, Object> load =
        Map.of(
            "zone",
            "Europe/Berlin",
            "day",
            LocalDate.of(2027, 3, 28),
            "due",
            DateTime.parse("2027-04-02T10:00Z"));
    try (Graph graph = new Graph()) {
      graph.apply(
          Instant.parse("2027-03-27T22:00:00Z").toEpochMilli(),
          new Commit(
              List.of(), List.of(new Change.Put(new VertexId("Load", 1), Update.setting(load)))));
      Watched watched = new Watched(planner, planner.key(new Member(query)), graph);
      Result before = watched.catchUp();
      assertThat(Instant.ofEpochMilli(watched.view.nextThresholdMillis())).isEqualTo(change);

      graph.apply(change.toEpochMilli(), NOTHING);
      assertThat(watched.catchUp().rows()).isNotEqualTo(before.rows());
    }
  }
}

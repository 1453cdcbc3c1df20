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
import dev.abreast.view.leeway.Leeway;
import dev.abreast.view.operator.Tuning;
import dev.abreast.view.terms.ViewLimits;
import dev.abreast.view.watch.Interest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;

/** Bands and their busy songs, the queries of them, and the random run that checks their views. */
abstract class LeewayTestBase {
  static final int BANDS = 3;
  static final int SONGS = 12;
  private static final VertexId FAN = new VertexId("Fan", 0);
  static final String MINE = "MATCH (me:Fan {id: 0})-[:FOLLOWS]->(b:Band)<-[:BY]-(s) ";
  static final String EACH = MINE + "WITH b, sum(s.plays) AS n ";
  static final String ALL = MINE + "WITH me, sum(s.plays) AS n ";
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

  static final List<String> OTHERS =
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

  private static final String SONG = "MATCH (s:Song) ";
  private static final String SHARES =
      " WITH collect({name: b.name, n: n}) AS rows, sum(n) AS total UNWIND rows AS row ";

  /** These compute with counters of their own rows, or pass totals through a list. */
  static final List<String> CALM_TOO =
      List.of(
          SONG + "RETURN round(avg(s.plays) / 500), count(*)",
          SONG + "RETURN s.id % 3, round(sum(s.plays * s.plays) / sum(s.plays), -3)",
          SONG + "WITH s.id % 2 AS k, max(s.plays) AS n WHERE n > 10500 RETURN k",
          SONG + "MATCH (me:Fan {id: 0}) RETURN s.id, s.plays / me.plays",
          SONG
              + "WITH collect(s) AS all, sum(s.plays) AS n UNWIND all AS s"
              + " RETURN s.id, 20 * s.plays / n AS share ORDER BY share DESC, s.id LIMIT 4",
          EACH + SHARES + "RETURN row.name AS name, 10 * row.n / total ORDER BY name",
          EACH
              + "WITH collect([b.id, n]) AS rows, max(n) AS most UNWIND rows AS row"
              + " RETURN row[0] AS id, round(3.0 * row[1] / most) ORDER BY id");

  static final List<String> OTHERS_TOO =
      List.of(
          SONG + "RETURN sum(s.plays) / 3000, max(s.plays)",
          SONG + "WHERE s.plays > 4000 RETURN avg(s.plays) > 8000, count(*)",
          SONG + "RETURN count(DISTINCT s.plays / 4000), toInteger(stDev(s.plays) / 500)",
          SONG + "WITH s ORDER BY s.plays DESC LIMIT 4 RETURN sum(s.plays) / 5000",
          SONG
              + "WITH s ORDER BY s.id LIMIT 1 MATCH (s)-->(b)<--(o:Song)"
              + " RETURN o.id, o.plays / s.plays / 50",
          SONG + "MATCH (me:Fan {id: 0}) RETURN s.id ORDER BY s.plays % 5000 - me.plays LIMIT 3",
          SONG + "MATCH (me:Fan {id: 0}) RETURN s.id, s.plays > me.plays ORDER BY s.id LIMIT 3",
          SONG
              + "MATCH (me:Fan {id: 0}) WITH s, s.plays - me.plays AS gap"
              + " WHERE EXISTS { (s)-->(b) WHERE b.goal > 3 * gap } RETURN s.id",
          SONG + "WITH s, s.plays AS n RETURN sum(n + timestamp()) / 4000",
          SONG + "MATCH (me:Fan {id: 0}) RETURN s.id, [x IN [1, 2] WHERE x * s.plays > me.plays]",
          "MATCH (b:Band) OPTIONAL MATCH (b)<-[:BY]-(s) WHERE s.id < 2"
              + " RETURN b.id, sum(coalesce(s.plays, b.goal)) / 1000",
          "MATCH (b:Band) OPTIONAL MATCH (b)<-[:BY]-(s) WHERE s.id < 2 WITH s.plays AS n, b"
              + " RETURN sum(coalesce(n, b.goal)) / 1000",
          MINE + "RETURN b.name, sum(s.plays * b.goal) / sum(b.goal) / 1000",
          EACH + "MATCH (b)<-[:BY]-(o) WITH o, n WHERE o.id > 8 RETURN o.id, 7 * o.plays / n",
          ALL + "MATCH (s:Song) RETURN s.id, 30 * s.plays / n",
          EACH + SHARES + "RETURN row.name, 10 * row.n / total",
          EACH + SHARES + "RETURN row.name, 4 * row.n / total AS k ORDER BY k LIMIT 2",
          EACH + SHARES + "RETURN row.missing, row.n / 9000 AS k, size(keys(row)) ORDER BY k",
          EACH + "WITH collect(n) AS all, min(n) AS least UNWIND all AS n RETURN sum(n / least)",
          EACH + "ORDER BY n WITH collect(b.name) AS names, sum(n) AS n RETURN names, n / 9000",
          EACH + "WITH collect([n, b.name]) AS rows, sum(n) AS n RETURN rows[0][1], n / 9000");

  private static final String PEERS = "MATCH (s:Song {id: 0})-[:BY]->(b)<-[:BY]-(o) ";
  private static final String ALL_PEERS = MINE + "MATCH (s)-[:BY]->(k)<-[:BY]-(o:Song) ";

  /** Means of several parts, and totals from which each view takes its own share. */
  static final List<String> CALM_MEANS =
      List.of(
          MINE + "RETURN round(avg(s.plays) / 300)",
          MINE + "RETURN s.id % 2, round(avg(s.plays * 0.1) / 30), count(s)",
          PEERS + "RETURN sum(o.plays) / 1000, count(o)",
          PEERS + "WITH s, avg(o.plays * 0.1) AS mean RETURN round(mean / s.plays)");

  static final List<String> OTHER_MEANS =
      List.of(
          PEERS + "RETURN sum(o.plays), avg(o.plays), count(o.plays)",
          PEERS + "WHERE o <> s AND o.plays <> 0 RETURN b.name, toInteger(avg(o.plays)) / 700",
          PEERS + "WHERE o.plays > 7000 RETURN b.id, sum(o.plays) / 2000",
          PEERS + "RETURN sum(100000 / o.plays) / 4",
          PEERS + "RETURN sum(s.plays), count(s), count(b)",
          "MATCH (s:Song {id: 0})-[:BY]-(b)-[:BY]-(o:Song) RETURN sum(o.plays) / 1000",
          "MATCH (s:Song)-[:BY]->(b)<-[:BY]-(o) WHERE s.id IN [0, 1, 3]"
              + " WITH s, sum(o.plays) AS n RETURN s.id, 10 * s.plays / (n + s.plays)",
          "MATCH (me:Fan {id: 0})-[:FOLLOWS]->(a:Band {id: 0})<-[:BY]-(s)-[:BY]->(b)<-[:BY]-(o)"
              + " RETURN sum(o.plays) / 5000",
          ALL_PEERS + "WITH s, avg(o.plays) AS mean WHERE s.plays > mean RETURN s.id");

  private static final String BEST_FIRST = "WITH b, s ORDER BY s.plays DESC ";
  private static final String UNHEARD =
      "MATCH (me:Fan {id: 0})-[:FOLLOWS]->(b:Band) CALL (me, b) { MATCH (b)<-[:BY]-(s)"
          + " WHERE s.id <> me.id RETURN s ORDER BY s.plays DESC LIMIT 2 } ";

  /** The first rows of groups that span several bands, or that leave some songs out. */
  static final List<String> CALM_LEADERS =
      List.of(
          MINE + BEST_FIRST + "RETURN abs(s.id) % 2, collect(s.id)[..2]",
          MINE + BEST_FIRST + "RETURN abs(s.id) % 2, head(collect([s.id, b.name])), count(*)",
          MINE + "WHERE NOT (me)-[:HEARD]->(s) " + BEST_FIRST + "RETURN b.name, collect(s.id)[..2]",
          UNHEARD + "RETURN b.name, collect(s.id)",
          PEERS + "RETURN max(o.plays) / 1000");

  static final List<String> OTHER_LEADERS =
      List.of(
          MINE + BEST_FIRST + "RETURN abs(s.id) % 2, collect(s.plays / 3000)[1..3]",
          MINE
              + BEST_FIRST
              + "RETURN abs(s.id) % 2, collect(CASE WHEN s.id < 9 THEN b.name END)[..2]",
          MINE
              + BEST_FIRST
              + "RETURN abs(s.id) % 4, head(collect([s.id])), sum(s.plays) / 9000 LIMIT 2",
          MINE + "WHERE s.id <> me.id WITH b, s ORDER BY s.plays RETURN b.name, collect(s.id)[0]",
          MINE + "WHERE s.id <> me.id WITH s ORDER BY s.plays RETURN head(collect([s.id]))",
          EACH + "ORDER BY n RETURN collect(CASE WHEN b.name <> 'a' THEN b.id END)[..1]",
          EACH + "WHERE b.name <> 'a' WITH b, n ORDER BY n RETURN b.id % 2, head(collect([b.id]))",
          EACH + "WHERE b.name <> 'a' RETURN b.id % 2, sum(n) / 5000",
          UNHEARD + "RETURN s.id LIMIT 3",
          UNHEARD + "RETURN b.id, sum(s.plays) / 4000",
          MINE + "WHERE s.id <> me.id RETURN s.id ORDER BY s.plays SKIP 1 LIMIT 1",
          EACH + "ORDER BY n RETURN DISTINCT b.name");

  private static final String AGAIN = "MATCH (me)-[:FOLLOWS]->(k:Band)<-[:BY]-(o) ";

  /** These take one part after another. */
  static final List<String> CALM_CHAINS =
      List.of(
          ALL + AGAIN + "WITH k, n, sum(o.plays) AS m RETURN k.name, 10 * m / n",
          ALL + AGAIN + "WHERE o.id > 5 WITH n, sum(o.plays) AS m RETURN round(10.0 * m / n)",
          ALL + AGAIN + "WITH o.id % 2 AS odd, n, avg(o.plays) AS m RETURN odd, round(20 * m / n)",
          EACH + "MATCH (b)<-[:BY]-(o) WITH b, n, max(o.plays) AS m RETURN b.id, 10 * m / n",
          MINE
              + "WITH me, b, sum(s.plays) AS n "
              + AGAIN
              + "WITH b, n, sum(o.plays) AS m RETURN b.id, 10 * n / m",
          ALL
              + AGAIN
              + "WITH me, n, max(o.plays) AS m MATCH (me)-[:FOLLOWS]->(c)<-[:BY]-(p)"
              + " WITH c, n, m, sum(p.plays) AS l RETURN c.id, 5 * (l - m) / n");

  static final List<String> OTHER_CHAINS =
      List.of(
          ALL + AGAIN + "RETURN k.name, n, sum(o.plays), count(o)",
          ALL + AGAIN + "WITH k, n, sum(100000 / o.plays) AS m RETURN k.id ORDER BY m - n LIMIT 1",
          ALL + "WHERE n > 66000 " + AGAIN + "RETURN sum(o.plays) / 3000",
          ALL + AGAIN + "WHERE k.goal * 3 > n WITH k, sum(o.plays) AS m RETURN k.id, m / 3000",
          ALL + "WITH me, n / me.plays AS n " + AGAIN + "RETURN n / 9, sum(o.plays) / 4000",
          MINE
              + "WITH me, b, max(s.plays) AS n "
              + AGAIN
              + "WITH n, sum(o.plays) AS m RETURN m / 9000",
          MINE
              + "WITH me, s.id % 2 AS odd, sum(s.plays) AS n "
              + AGAIN
              + "WITH odd, n, sum(o.plays) AS m RETURN odd, 10 * n / m",
          EACH
              + "WHERE n > 90000 WITH count(*) AS n MATCH (me:Fan {id: 0}) "
              + AGAIN
              + "RETURN n, sum(o.plays) / 2000",
          EACH + "ORDER BY n DESC LIMIT 2 MATCH (b)<-[:BY]-(o) RETURN b.name, min(o.plays) / 900",
          EACH
              + "CALL (b) { MATCH (b)<-[:BY]-(o) RETURN avg(o.plays) AS m } RETURN b.id, n > 4 * m");

  private static final String ME = "MATCH (me:Fan {id: 0}) ";
  private static final String CALL_ALL =
      "CALL (me) { MATCH (me)-[:FOLLOWS]->(:Band)<-[:BY]-(s) RETURN sum(s.plays) AS n } ";

  /** The hubs of these lie inside a subquery or an optional match, or are counted themselves. */
  static final List<String> CALM_NESTS =
      List.of(
          ME + CALL_ALL + "RETURN n / me.plays",
          ME + CALL_ALL + AGAIN + "WITH k, n, sum(o.plays) AS m RETURN k.id, 10 * m / n",
          ME + CALL_ALL + "CALL (me) { " + AGAIN + "RETURN avg(o.plays) AS m } RETURN n > 5 * m",
          ME + "OPTIONAL " + AGAIN + "RETURN me.plays, count(o), sum(o.plays) / 1000",
          MINE + "RETURN count(DISTINCT b), count(DISTINCT b.name), sum(s.plays) / 1000");

  static final List<String> OTHER_NESTS =
      List.of(
          ME
              + "CALL (me) { "
              + AGAIN
              + "WHERE k.name = 'a' RETURN count(*) AS c, avg(o.plays) AS m,"
              + " sum(o.plays) AS n, min(o.plays) AS l } RETURN c, m, n, l",
          ME
              + "WITH me, me.plays AS p CALL (me, p) { "
              + AGAIN
              + "WITH count(o) AS c RETURN c + p AS n } RETURN n",
          ME + "MATCH (x:Band) " + CALL_ALL + "RETURN x.name, n > 3 * x.goal",
          ME + "WHERE me.plays > 1350 " + CALL_ALL + "RETURN n / 2000",
          ME + "UNWIND [1, 1] AS x " + CALL_ALL + "RETURN x, n / 2000",
          ME
              + "OPTIONAL "
              + AGAIN
              + "WHERE k.name = 'a' AND o.plays > 9000 RETURN me.id, count(o), max(o.plays)",
          ME + "OPTIONAL " + AGAIN + "WHERE k.name = 'a' RETURN count(*), sum(o.plays)",
          ME + "OPTIONAL " + AGAIN + "WHERE o.plays > 10000 RETURN k.name, count(o)",
          ME + "MATCH (x:Band) OPTIONAL " + AGAIN + "RETURN x.name, avg(o.plays / o.id) > 900",
          ME
              + "MATCH (me)-->(k:Band) OPTIONAL MATCH (k)<-[:BY]-(o) WHERE o.plays > 10000"
              + " RETURN count(DISTINCT k), sum(o.plays) / 3000",
          MINE + "WHERE s.plays > 10000 RETURN s.id % 2, count(DISTINCT b.name), count(*)");

  private static final List<Object> ODD =
      Arrays.asList(
          null, "many", 0L, -0.0, 1e300, 5000.5, -40_000L, Double.NaN, Long.MAX_VALUE, 1L << 53);

  @AutoClose final Graph graph = new Graph();
  final NaiveStore naive = new NaiveStore();
  private final long[] plays = LongStream.range(0, SONGS).map(i -> 1000 * i + 30).toArray();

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

  /** Returns the queries that have had leeway for a number that they hold. */
  Set<String> run(long seed, Planner planner, List<String> queries) {
    var random = new Random(seed);
    Set<String> holding = new HashSet<>();
    List<Watched> views = new ArrayList<>();
    for (String query : queries) {
      views.add(watch(planner, query));
      views.getLast().budget = 1L + random.nextInt(100);
      views.getLast().copies = seed % 2 == 0 ? 1 : 10;
    }
    for (int round = 0; round < 400; round++) {
      int song = random.nextInt(SONGS);
      changeAtRandom(song, random);
      for (int i = 0; i < views.size(); i++) {
        check(views.get(i), queries.get(i));
        Leeway leeway = views.get(i).view.leeway();
        if (leeway != null && leeway.hasHeldRanges()) {
          holding.add(queries.get(i));
        }
      }
      if (random.nextInt(8) > 0) {
        raise(song, 0);
      }
    }
    views.forEach(Watched::close);
    return holding;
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

  static Planner planner(long seed) {
    return new Planner(ViewLimits.DEFAULT, Tuning.small(seed).withRows(0, 0), new Interest());
  }

  Watched watch(Planner planner, String query) {
    return new Watched(planner, planner.key(new Member(query)), graph);
  }

  void check(Watched view, String query) {
    assertThat(view.catchUp().toMemberResult())
        .as(query)
        .isEqualTo(NaiveEvaluator.evaluate(new Member(query), naive.newest()));
  }

  void raise(int song, long amount) {
    plays[song] += amount;
    apply(put(song(song), Map.of("plays", plays[song])));
  }

  void apply(Change... changes) {
    graph.apply(0, Commit.of(changes));
    naive.apply(0, Commit.of(changes));
  }

  static VertexId song(int id) {
    return new VertexId("Song", id);
  }

  static VertexId band(int id) {
    return new VertexId("Band", id);
  }
}

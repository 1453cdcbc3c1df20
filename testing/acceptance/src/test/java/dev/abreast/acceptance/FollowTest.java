package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.model.DateTime;
import dev.abreast.model.Freshness;
import dev.abreast.model.IsoDuration;
import dev.abreast.model.Member;
import java.nio.file.Files;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetTime;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What {@code abreast follow} makes of tables, values and changes. */
class FollowTest extends WithDatabase {
  private static final String FLEET =
      """
      CREATE TABLE depots (code text PRIMARY KEY, name text);
      CREATE TABLE trucks (id int PRIMARY KEY, manual text, km int,
        depot_id text REFERENCES depots ON UPDATE CASCADE DEFERRABLE INITIALLY DEFERRED);
      ALTER TABLE trucks ALTER manual SET STORAGE EXTERNAL;
      CREATE TABLE drivers (region text, id int, PRIMARY KEY (region, id));
      CREATE TABLE drives (region text, driver int, truck_id int REFERENCES trucks ON UPDATE CASCADE,
        hours int, PRIMARY KEY (region, driver, truck_id), FOREIGN KEY (driver, region) REFERENCES drivers (id, region));
      CREATE TABLE visits (note text);
      INSERT INTO visits VALUES ('kept');
      INSERT INTO depots VALUES ('a', 'Aachen'), ('b', 'Bonn');
      INSERT INTO trucks VALUES (1, repeat('m', 50000), 0, 'a'), (2, NULL, 0, NULL);
      INSERT INTO drivers VALUES ('n:w', 7);
      INSERT INTO drives VALUES ('n:w', 7, 1, 40);
      """;
  private static final String TRUCKS =
      "MATCH (t:trucks) OPTIONAL MATCH (t)-[:DEPOT]->(d:depots)"
          + " RETURN t.id, size(t.manual), t.km, d.name ORDER BY t.id";
  private static final String DRIVES =
      "MATCH (d:drivers)-[e:DRIVES]->(t) RETURN d.id, e.hours, t.id";

  @BeforeEach
  void startNode() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
  }

  @Test
  void keysBecomeIdsAndEdgesAndEveryKindOfChangeArrives() throws Exception {
    database.execute(FLEET);
    Program follower = follow().awaitOutput("Following");
    assertThat(follower.err()).contains("public.visits has no primary key", "Copied 6 rows of 4");
    awaitRows(follower, TRUCKS, "[[1, 50000, 0, Aachen], [2, null, 0, null]]");
    awaitRows(follower, DRIVES, "[[n\\:w:7, 40, 1]]");

    // Publishing a table that has no key would make this fail.
    database.execute("UPDATE visits SET note = 'changed'");
    database.execute("UPDATE trucks SET km = NULL, depot_id = 'b'");
    awaitRows(follower, TRUCKS, "[[1, 50000, null, Bonn], [2, null, null, Bonn]]");

    database.execute("UPDATE trucks SET id = 3 WHERE id = 1");
    awaitRows(follower, TRUCKS, "[[2, null, null, Bonn], [3, 50000, null, Bonn]]");
    awaitRows(follower, DRIVES, "[[n\\:w:7, 40, 3]]");

    database.execute(
        """
        DELETE FROM depots WHERE code = 'b'; INSERT INTO depots VALUES ('b', 'Bremen');
        INSERT INTO trucks VALUES (4, NULL, 4, 'c'); INSERT INTO depots VALUES ('c', 'Celle');
        SAVEPOINT s; DELETE FROM trucks WHERE id = 2; ROLLBACK TO s\
        """
            .transform(sql -> "BEGIN; " + sql + "; COMMIT"));
    awaitRows(
        follower,
        TRUCKS,
        "[[2, null, null, Bremen], [3, 50000, null, Bremen], [4, null, 4, Celle]]");

    database.execute("TRUNCATE drives; INSERT INTO drives VALUES ('n:w', 7, 2, 5)");
    awaitRows(follower, DRIVES, "[[n\\:w:7, 5, 2]]");
    database.execute("TRUNCATE trucks CASCADE; INSERT INTO trucks VALUES (3, NULL, 9, 'a')");
    awaitRows(follower, TRUCKS, "[[3, null, 9, Aachen]]");
    awaitRows(follower, DRIVES, "[]");
  }

  @Test
  void valuesAreTheSameFromTheCopyAndFromTheStream() throws Exception {
    database.execute(
        """
        CREATE DOMAIN money2 AS numeric(10, 2);
        CREATE TABLE things (id int PRIMARY KEY, b bool, big int8, f float8, price money2,
          whole numeric(18), wide numeric, doc jsonb, tags text[], prices money2[], holes int[],
          none int[], d date, endless date, ts timestamp, tz timestamptz, t time, tt timetz, i interval,
          raw bytea, slots int2vector, twice int GENERATED ALWAYS AS (id * 2) STORED);
        INSERT INTO things VALUES (1, true, 9007199254740993, 0.1, 19.99, 999999999999999999, 1.0 / 3,
          '{"a": [1]}', ARRAY['x, "y"', 'NULL', 'ü\\', ''], '{1.50}', '{1,NULL}', '{}', '2027-01-05',
          'infinity', '2027-01-05 14:30:00.5', '2027-01-05 14:30+01', '14:30', '14:30+02',
          '1 month -2 days 03:00:00.25', '\\x01ff', '')\
        """);
    Program follower = follow().awaitOutput("Following");
    database.execute("UPDATE things SET id = 2");
    Object copied =
        client
            .query(
                Map.of("t", new Member("MATCH (t:things) RETURN properties(t)")),
                new Freshness.Exactly(2))
            .join()
            .rows("t")
            .getFirst()
            .getFirst();
    awaitRows(follower, "MATCH (t:things) RETURN t.id", "[[2]]");
    Object streamed = rows("MATCH (t:things) RETURN properties(t)").getFirst().getFirst();

    for (Object properties : List.of(copied, streamed)) {
      assertThat(Map.<Object, Object>copyOf((Map<?, ?>) properties))
          .hasSize(21)
          .containsEntry("b", true)
          .containsEntry("big", 9007199254740993L)
          .containsEntry("f", 0.1)
          .containsEntry("price", 19.99)
          .containsEntry("whole", 999999999999999999L)
          .containsEntry("wide", "0.33333333333333333333")
          .containsEntry("doc", "{\"a\": [1]}")
          .containsEntry("tags", List.of("x, \"y\"", "NULL", "ü\\", ""))
          .containsEntry("prices", List.of(1.5))
          .containsEntry("holes", "{1,NULL}")
          .containsEntry("none", List.of())
          .containsEntry("d", LocalDate.parse("2027-01-05"))
          .containsEntry("endless", LocalDate.parse("+99999-12-31"))
          .containsEntry("ts", LocalDateTime.parse("2027-01-05T14:30:00.5"))
          .containsEntry("tz", DateTime.parse("2027-01-05T13:30Z"))
          .containsEntry("t", LocalTime.parse("14:30"))
          .containsEntry("tt", OffsetTime.parse("14:30+02:00"))
          .containsEntry("i", new IsoDuration(1, -2, 10_800, 250_000_000))
          .containsEntry("slots", "")
          .containsEntry("raw", "\\x01ff");
    }
    assertThat(follower.err())
        .contains("things.twice is generated", "as text: public.things.wide", "things.holes");
  }

  @Test
  void anEditedMappingIsKeptAndAChangedColumnStopsTheFollower() throws Exception {
    database.execute(FLEET);
    String printed = follow("--print-mapping").result();
    Files.writeString(shell.folder.resolve("bad.json"), printed.replace("\"km\" :", "\"miles\" :"));
    expectStop(follow("--mapping=bad.json"), "public.trucks has no column miles");
    Files.writeString(shell.folder.resolve("m.json"), printed.replace("\"trucks\"", "\"Truck\""));
    Program follower = follow("--mapping=m.json").awaitOutput("Following");
    String truck = "MATCH (t:Truck {id: 1}) RETURN t.km, t.axles";

    database.execute("ALTER TABLE trucks ADD axles int DEFAULT 2; UPDATE trucks SET km = 5");
    awaitRows(follower, truck, "[[5, null]]");
    assertThat(follower.err()).contains("public.trucks.axles is new");

    database.execute("ALTER TABLE trucks ALTER km TYPE text; UPDATE trucks SET km = 'far'");
    expectStop(follower, "the column public.trucks.km has been dropped or changed");
    expectStop(follow(), "public.trucks.km");
    expectStop(follow("--recopy"), "--mapping");
    assertThat(rows(truck).toString()).isEqualTo("[[5, null]]");

    database.execute("DELETE FROM trucks WHERE id = 2");
    follower = follow("--recopy", "--mapping=m.json").awaitOutput("Following");
    awaitRows(follower, "MATCH (t:Truck) RETURN t.km", "[[far]]");

    database.execute("DROP TABLE drives");
    expectStop(follower, "public.drives has been dropped");
    Files.writeString(
        shell.folder.resolve("m.json"),
        """
        {"tables": {"public.depots": {"label": "D"},
                    "public.trucks": {"label": "T", "edges": {"depot_id": "AT"}}}}\
        """);
    follower = follow("--recopy", "--in-steps", "--mapping=m.json").awaitOutput("Following");
    awaitRows(follower, "MATCH (a)-[e]->(b) RETURN labels(a), type(e), b.id", "[[[T], AT, a]]");
    database.execute("ALTER TABLE trucks DROP CONSTRAINT trucks_depot_id_fkey");
    expectStop(follower, "the foreign key on public.trucks.depot_id");
    follow("--drop").result();
    assertThat(database.value("SELECT count(*) FROM pg_replication_slots")).isEqualTo("0");
  }

  @Test
  void partitionsAreOneLabelAndOtherTablesDoNotHoldTheLog() throws Exception {
    database.execute(
        """
        CREATE TABLE trips (id int PRIMARY KEY, km int) PARTITION BY RANGE (id);
        CREATE TABLE early PARTITION OF trips FOR VALUES FROM (0) TO (10);
        CREATE TABLE late (km int, id int NOT NULL);
        ALTER TABLE trips ATTACH PARTITION late FOR VALUES FROM (10) TO (20);
        CREATE TABLE noise (n text);
        INSERT INTO trips VALUES (1, 100), (2, 200)\
        """);
    String trips = "MATCH (t:trips) RETURN t.id, t.km ORDER BY t.id";
    Program follower = follow().awaitOutput("Following");
    database.execute("UPDATE trips SET id = 12 WHERE id = 2");
    awaitRows(follower, trips, "[[1, 100], [12, 200]]");

    database.execute("INSERT INTO noise SELECT repeat('n', 1000) FROM generate_series(1, 20000)");
    String held =
        "SELECT pg_current_wal_lsn() - confirmed_flush_lsn < 1e7 FROM pg_replication_slots";
    Shell.await(() -> database.value(held).equals("t"));

    database.execute("TRUNCATE trips; INSERT INTO trips VALUES (3, 300)");
    awaitRows(follower, trips, "[[3, 300]]");
    database.execute("TRUNCATE early");
    expectStop(follower, "only some partitions of public.trips");
  }

  @Test
  void aGraphThatMissedTransactionsIsNotFollowedOn() throws Exception {
    database.execute(FLEET);
    Program follower = follow().awaitOutput("Following");
    follower.process().destroyForcibly().waitFor();
    expectStop(follow("--name=other"), "the follower abreast has the label");

    database.execute("UPDATE trucks SET km = 1");
    Shell.await(() -> database.value("SELECT active FROM pg_replication_slots").equals("f"));
    database.execute("SELECT pg_replication_slot_advance('abreast', pg_current_wal_lsn())");
    expectStop(follow(), "the slot is past the graph");
  }

  @Test
  void unusualKeysAndValuesAreFollowed() throws Exception {
    database.execute(
        """
        CREATE DOMAIN cents AS numeric(18, 0);
        CREATE TABLE codes (id varchar(5) PRIMARY KEY); INSERT INTO codes VALUES ('ab');
        CREATE TABLE pages (site int, path text, PRIMARY KEY (site, path));
        INSERT INTO pages VALUES (1, repeat('p:', 1500)), (2, repeat('p:', 1500)), (1, repeat('p:', 1501));
        CREATE TABLE hits (id int PRIMARY KEY, fee cents, code char(5) REFERENCES codes, site int, path text,
          other int, FOREIGN KEY (site, path) REFERENCES pages);
        ALTER TABLE hits ALTER path SET STORAGE EXTERNAL, ADD FOREIGN KEY (other) REFERENCES hits NOT VALID\
        """);
    Program follower = follow().awaitOutput("Following");
    assertThat(follower.err()).contains("public.hits (other) is NOT VALID");
    String hits = "MATCH (c:codes)<--(h:hits)-->(p:pages) RETURN h.fee, c.id, p.site, size(p.path)";

    database.execute(
        "INSERT INTO hits VALUES (1, 123456789012345678, 'ab', 1, repeat('p:', 1500))");
    awaitRows(follower, hits, "[[123456789012345678, ab, 1, 3000]]");
    database.execute("UPDATE hits SET site = 2");
    awaitRows(follower, hits, "[[123456789012345678, ab, 2, 3000]]");
  }

  @Test
  void onlyTheSpacesAtAKeysEndArePadding() throws Exception {
    database.execute(
        "CREATE TABLE codes (id char(4) PRIMARY KEY); INSERT INTO codes VALUES (E'ab \\n'), (E'ab\\n')");
    follow().awaitOutput("Following");
    assertThat(rows("MATCH (c:codes) RETURN count(c)")).hasToString("[[2]]");
  }

  @Test
  void theNameOfAnObjectIsLeftOut() throws Exception {
    database.execute(
        "CREATE TABLE jobs (id int PRIMARY KEY, target regclass); INSERT INTO jobs VALUES (1, 'jobs')");
    assertThat(follow().awaitOutput("Following").err()).contains("Left out: public.jobs.target");
    assertThat(rows("MATCH (j:jobs) RETURN j.target")).hasToString("[[null]]");
  }

  @Test
  void theNameOfAnObjectIsNeverCopied() throws Exception {
    database.execute(
        """
        CREATE TYPE step AS (n int, target regclass);
        CREATE TABLE jobs (id int PRIMARY KEY, target regclass, steps step[]);
        CREATE TABLE sizes (id regclass PRIMARY KEY)\
        """);
    Files.writeString(
        shell.folder.resolve("named.json"),
        "{\"tables\":{\"public.jobs\":{\"label\":\"jobs\",\"properties\":{\"target\":\"t\"}}}}");
    Program refused = follow("--mapping", "named.json");
    expectStop(refused, "public.jobs.target names an object");
    assertThat(follow().awaitOutput("Following").err())
        .contains("Left out: public.jobs.steps", "Left out: public.sizes");
  }

  @Test
  void aValueThatFitsNoVertexStopsIt() throws Exception {
    database.execute(
        """
        CREATE TABLE files (id int PRIMARY KEY, a text, b text, raw bytea);
        INSERT INTO files VALUES (1, repeat('x', 9000000), NULL, repeat('x', 9000000)::bytea)\
        """);
    String sizes = "MATCH (f:files) RETURN size(f.a), size(f.b), size(f.raw)";
    expectStop(follow(), "in public.files.raw, a value takes over 16 MiB");
    assertThat(rows(sizes)).isEmpty();

    Map<String, String> causes =
        Map.of("repeat('\"', 9000000)", "in public.files.b", "repeat('x', 8000000)", "one vertex");
    for (var cause : causes.entrySet()) {
      database.execute("UPDATE files SET raw = NULL, b = NULL");
      Program follower = follow("--recopy").awaitOutput("Following");
      database.execute("UPDATE files SET b = " + cause.getKey());
      expectStop(follower, cause.getValue());
      assertThat(rows(sizes)).hasToString("[[9000000, null, null]]");
    }
  }

  @Test
  void anArrayOfDoublesCountsByItsStoredSize() throws Exception {
    database.execute(
        """
        CREATE TABLE traces (id int PRIMARY KEY, samples float8[]);
        INSERT INTO traces VALUES (1, array_fill(0.5, ARRAY[1860000]))\
        """);
    Program follower = follow();
    awaitRows(follower, "MATCH (t:traces) RETURN size(t.samples)", "[[1860000]]");
    database.execute("INSERT INTO traces VALUES (2, array_fill(0.5, ARRAY[1870000]))");
    expectStop(follower, "in public.traces.samples, a value takes over 16 MiB");
  }

  @Test
  void listsOfListsOfBooleansStayText() throws Exception {
    database.execute(
        """
        CREATE DOMAIN week AS boolean[]; CREATE TABLE rotas (id int PRIMARY KEY, weeks week[]);
        INSERT INTO rotas VALUES (1, '{"{t,t}","{t}"}')\
        """);
    follow().awaitOutput("Following");
    assertThat(rows("MATCH (r:rotas) RETURN r.weeks"))
        .containsExactly(List.of(database.value("SELECT weeks::text FROM rotas")));
  }

  @Test
  void aDecimalIsNeverRoundedUnasked() throws Exception {
    database.execute(
        "CREATE TABLE fees (id int PRIMARY KEY, fee numeric(30, 10)); INSERT INTO fees VALUES (1, 19.99)");
    String fees = "MATCH (f:fees) RETURN f.fee ORDER BY f.id";
    Program follower = follow().awaitOutput("Following");
    database.execute("INSERT INTO fees VALUES (2, 12345678.0123456789)");
    expectStop(follower, "in public.fees.fee, 12345678.0123456789 has more digits");
    assertThat(rows(fees)).containsExactly(List.of(19.99));

    String mapping = follow("--print-mapping").result().replace("\"text\"", "\"rounded\"");
    Files.writeString(shell.folder.resolve("m.json"), mapping);
    follow("--recopy", "--mapping=m.json").awaitOutput("Following");
    assertThat(rows(fees))
        .containsExactly(List.of(19.99), List.of(Double.valueOf("12345678.0123456789")));
  }

  @Test
  void anOptionThatWouldBeIgnoredOrOverrideItsOwnIsRefused() throws Exception {
    Map<String, String> causes =
        Map.of(
            "?sslmode=prefer&channel_binding=require", "write it as channelBinding",
            "?sslcrl=revoked.pem", "the option sslcrl",
            "?binaryTransfer=true", "the option binaryTransfer",
            "?ApplicationName=mine", "the option ApplicationName",
            "?channelBinding=require", "Channel binding is required");
    for (var each : causes.entrySet()) {
      expectStop(
          shell.abreast("follow", database.url + each.getKey(), "--print-mapping"),
          each.getValue());
    }
  }

  @Test
  void anOwnerWhoIsNoSuperuserFollowsWithAPasswordOverTls() throws Exception {
    database.execute(
        """
        CREATE ROLE owner LOGIN REPLICATION PASSWORD 'p@ss:w/rd+%';
        GRANT CREATE ON DATABASE postgres TO owner; GRANT CREATE ON SCHEMA public TO owner;
        SET ROLE owner; CREATE TABLE notes (id int PRIMARY KEY, body text);
        INSERT INTO notes VALUES (1, 'copied')\
        """);
    String tls = "?sslmode=verify-full&sslrootcert=" + database.requireTlsAndPasswordOf("owner");
    String plain = database.url.replace("app@", "owner@");
    String right = database.url.replace("app@", "owner:p%40ss%3Aw%2Frd+%25@");
    String wrong = database.url.replace("app@", "owner:guess@");
    expectStop(shell.abreast("follow", wrong + tls, url), "password authentication failed");
    expectStop(shell.abreast("follow", plain + tls, url), "no password was provided");
    expectStop(shell.abreast("follow", right + "?sslmode=disable", url), "no encryption");
    expectStop(
        shell.abreast("follow", right.replace("127.0.0.1", "localhost") + tls, url),
        "could not be verified");

    Program follower = shell.abreast("follow", right + tls, url).awaitOutput("Following");
    database.execute("INSERT INTO notes VALUES (2, repeat('streamed', 10000))");
    String notes = "MATCH (n:notes) RETURN size(n.body) ORDER BY n.id";
    awaitRows(follower, notes, "[[6], [80000]]");
    follower.process().destroyForcibly().waitFor();

    follower =
        shell.start("env", "PGPASSWORD=p@ss:w/rd+%", Shell.LAUNCHER, "follow", plain + tls, url);
    database.execute("DELETE FROM notes WHERE id = 1");
    awaitRows(follower, notes, "[[80000]]");
  }
}

package dev.abreast.graph;

import static dev.abreast.graph.Graphs.link;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Constraint;
import dev.abreast.model.DateTime;
import dev.abreast.model.Definition;
import dev.abreast.model.EdgeId;
import dev.abreast.model.EdgePattern;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Stage;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Logs that aim at what random ones miss: the commit behind each rule that a feature level has
 * changed. Add to them whenever a level changes another.
 */
final class PointedLogs {
  private static final VertexId SCANS = new VertexId("Scans", 1L);
  private static final Change BOOK = relabel("Booked", true);
  private static final Change MISSING = link(truck(1), "ON", truck(-1));

  private PointedLogs() {}

  static Map<String, Consumer<RecordedLog>> all() {
    var all =
        new TreeMap<String, Consumer<RecordedLog>>(
            Map.of(
                "statements",
                PointedLogs::statements,
                "reused names",
                PointedLogs::reusedNames,
                "reserved names",
                PointedLogs::reservedNames,
                "small heap",
                PointedLogs::smallHeap,
                "long work",
                PointedLogs::longWork,
                "order and stages",
                PointedLogs::orderAndStages,
                "definitions",
                PointedLogs::definitions,
                "permissions",
                TenantLogs::permissions,
                "refusals",
                TenantLogs::refusals,
                "shares",
                TenantLogs::shares));
    all.put("many labels", PointedLogs::manyLabels);
    all.put("constraints", PointedLogs::constraints);
    all.put("conditions", PointedLogs::conditions);
    return all;
  }

  private static void conditions(RecordedLog log) {
    var random = new SplittableRandom(0);
    var vertex = new VertexId("A", 1L);
    Consumer<ConstraintCommand> send = command -> log.entry(List.of(command.asCommit(Commit.of())));
    for (int i = 0; i < 200; i++) {
      Constraint constraint = RandomConditions.constraintOf(RandomConditions.next(random));
      send.accept(new ConstraintCommand.Try(constraint));
      send.accept(new ConstraintCommand.Add("c", constraint, false, log.graph.revision(), ""));
      for (int put = 0; put < 6; put++) {
        log.commit(new Change.Put(vertex, Update.setting(RandomConditions.properties(random))));
      }
      log.commit(new Change.Delete(vertex));
      send.accept(new ConstraintCommand.Drop("c", false));
    }
  }

  /** Each is on trial a few times, and is then adopted on no data beside the one before it. */
  private static void constraints(RecordedLog log) {
    ConstrainedCommits commits = new ConstrainedCommits(0);
    Consumer<ConstraintCommand> send = command -> log.entry(List.of(command.asCommit(Commit.of())));
    for (int i = 0; i < ConstrainedCommits.CASES.size(); i++) {
      Constraint constraint = ConstrainedCommits.CASES.get(i).constraint();
      for (int inTrial : List.of(30, 3, 0)) {
        log.run("MATCH (x) DETACH DELETE x");
        send.accept(new ConstraintCommand.Build(constraint));
        send.accept(new ConstraintCommand.Try(constraint));
        long since = log.graph.revision();
        Stream.generate(commits::next).limit(inTrial).forEach(log::commit);
        send.accept(new ConstraintCommand.Add("c" + i, constraint, i % 2 == 0, since, ""));
      }
      Stream.generate(commits::next).limit(150).forEach(log::commit);
      send.accept(new ConstraintCommand.Drop("c" + (i - 1), false));
    }
  }

  private static void manyLabels(RecordedLog log) {
    List<String> tags = IntStream.range(0, 2304).mapToObj(i -> "Tag" + i).toList();
    log.commit(new Change.Put(truck(1), Update.NONE.addingLabels(tags)));
    Change replace = new Change.Put(truck(1), new Update(Map.of(), Map.of(), true, false));
    for (int count : List.of(1900, 2200)) {
      log.commit(new Commit(List.of(), Collections.nCopies(count, replace)));
    }
  }

  private static void statements(RecordedLog log) {
    Map<String, @Nullable Object> params =
        Map.of(
            "blank",
            Map.of("", 1L, "named", 2L),
            "times",
            List.of(
                DateTime.parse("2027-01-15T09:00-08:00[America/Vancouver]"),
                DateTime.parse("2027-07-05T14:30Z[Europe/Berlin]")));
    try {
      for (String line :
          Files.readAllLines(RecordedEntry.FOLDER.resolveSibling("statements.cypher"))) {
        if (!line.startsWith("//")) {
          log.guard(new Guard.None(new Member(line, params)));
          log.run(line, params);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A refused commit frees a label's name, and then uses the label. */
  private static void reusedNames(RecordedLog log) {
    log.commit(keys(new VertexId("Scans", 0L), "m", 1100));
    log.commit(BOOK);
    log.commit(relabel("Booked", false));
    log.commit(keys(SCANS, "t", 16_500));
    log.commit(new Change.Delete(SCANS));
    log.commit(keys(SCANS, "w", 1), BOOK, MISSING);
    bookTwice(log);
    for (int i = 0; i < 6; i++) {
      log.commit(keys(SCANS, "x" + i, 30), relabel("Late" + i, true));
      log.run("MATCH (t:Late" + i + ") RETURN t");
      log.pass(i * 3_600_000L);
    }
  }

  private static void reservedNames(RecordedLog log) {
    VertexId hidden = new VertexId(OtherLabels.property("Truck", "Booked"), 1L);
    log.commit(BOOK);
    log.commit(BOOK, put(hidden), MISSING);
    bookTwice(log);
    log.commit(BOOK, link(truck(1), hidden.label(), truck(1)));
    bookTwice(log);
    log.commit(cypher("RETURN 1"), BOOK, put(hidden));
    log.commit(BOOK, put(hidden), cypher("RETURN 1"));
    log.commit(put(new VertexId("", 1L), "", 1L), cypher("RETURN 1"), link(truck(1), "", truck(1)));
    log.run("MATCH (n) RETURN n");
  }

  private static void bookTwice(RecordedLog log) {
    Guard free = new Guard.None(new Member("MATCH (t:Booked {id: 1}) RETURN t"));
    log.commit(relabel("Booked", false));
    log.commit(new Commit(List.of(free), List.of(BOOK)));
    log.commit(new Commit(List.of(free), List.of(BOOK)));
    log.run("MATCH (t:Truck) RETURN labels(t)");
  }

  /** Each of these would fill a heap of this size, which no real voter has. */
  private static void smallHeap(RecordedLog log) {
    log.heapBytes = 2 << 20;
    log.run("UNWIND range(1, 200) AS a WITH [b IN range(1, 200) | {peer: b}] AS c RETURN count(c)");
    log.run("UNWIND range(1, 300) AS a UNWIND range(1, 300) AS b RETURN count(*)");
    log.run(
        "UNWIND $rows AS r RETURN count(r.id)", Map.of("rows", times(20_000, Map.of("id", 1L))));
    List<Change> bulk = new ArrayList<>(times(20_000, put(truck(1), "km", 1L)));
    bulk.add(cypher("MERGE (m:Meta {id: 1}) SET m.loaded = timestamp()"));
    log.commit(new Commit(List.of(), bulk));
    log.commit(new Commit(List.of(), bulk.reversed()));
    for (int i = 0; i < 50; i++) {
      VertexId page = new VertexId("Page", "€".repeat(300) + i);
      log.commit(
          put(page),
          new Change.Link(new EdgeId(truck(1), "SAW", page, "k".repeat(999)), Update.NONE));
    }
    log.run("UNWIND range(1, 300) AS i MATCH (:Truck {id: 1})-[e:SAW]->(p) RETURN count(*)");
    for (int i = 0; i < 3; i++) {
      log.commit(keys(new VertexId("Visits", (long) i), "x".repeat(200) + i, 1000));
    }
    Map<String, Boolean> labels = new HashMap<>();
    IntStream.range(0, 2000).forEach(i -> labels.put("L" + i, false));
    log.commit(
        new Change.Put(
            new VertexId("L".repeat(250), 1L),
            new Update(Map.of(), Map.of(), false, false, labels)));
  }

  private static void longWork(RecordedLog log) {
    log.commit(put(new VertexId("A", 1L), "note", "fine"));
    log.run("MATCH " + "(:A), ".repeat(200) + "(z:A) WHERE z.note =~ '.{0,100}' SET z.seen = true");
    log.commit(put(new VertexId("Doc", 1L), "body", "é".repeat(2_000_000)));
    log.commit(put(new VertexId("Doc", 2L), "body", times(2000, "é".repeat(1000))));
    log.commit(put(new VertexId("Doc", 3L), "body", "lorem ipsum ".repeat(500)));
    for (int i = 0; i < 9; i++) {
      log.entry(
          RecordedLog.encoded(
              Commit.of(cypher("MATCH (d:Doc {id: " + (1 + i % 3) + "}) RETURN size(d.body)"))));
    }
    log.pass(10_000);
    log.run("UNWIND range(1, 10) AS i MATCH (d:Doc {id: 3}) RETURN count(d.body =~ '.*.{999}')");
    log.run(
        "UNWIND range(1, 3) AS i RETURN count(any(rule IN $rules WHERE '' =~ rule))",
        Map.of("rules", list(30, i -> "a" + i + "b".repeat(900))));
    for (int i = 0; i < 9; i++) {
      log.pass(5000);
      log.run(
          "MERGE (s:Sensor {id: 1}) SET s.text = coalesce(s.text, '') + $more",
          Map.of("more", "\1".repeat(360_000)));
    }
    log.commit();
    log.commit();
    log.run(
        "CREATE (h:Hub {id: 1}) WITH h UNWIND range(1, 5000) AS i CREATE (:Item {id: i})-[:AT {slot: i}]->(h)");
    VertexId hub = new VertexId("Hub", 1L);
    Guard search = new Guard.Exists(new EdgePattern(null, "AT", hub), Map.of("slot", 5000L));
    for (int i = 0; i < 5; i++) {
      log.entry(RecordedLog.encoded(new Commit(List.of(search), List.of())));
      log.entry(RecordedLog.encoded(Commit.of(new Change.Delete(hub), MISSING)));
    }
  }

  private static void orderAndStages(RecordedLog log) {
    Commit commit = Commit.of(Graphs.add(truck(1), "n", 1L));
    log.commit(commit.withRetryKey(new RetryKey("a", 1)));
    log.commit(commit.withRetryKey(new RetryKey("a", 2, 1)));
    log.commit(commit.withRetryKey(new RetryKey("b", 2)));
    log.commit(commit.withRetryKey(new RetryKey("b", 1, 0)));
    log.commit(commit.withRetryKey(new RetryKey("c", 1)).asPart(new Stage("s", 0, false)));
    log.pass(80_000);
    log.commit(commit.withRetryKey(new RetryKey("c", 2)).asPart(new Stage("s", 1, true)));
    log.commit(commit.asPart(new Stage("t", 0, false)));
    IntStream.range(0, 70).forEach(_ -> log.commit());
    log.commit(commit.asPart(new Stage("t", 1, true)));
    log.commit(commit.withRetryKey(new RetryKey("a", 1)));
    log.pass(25 * 3_600_000L);
    log.commit(commit.withRetryKey(new RetryKey("a", 1)));
  }

  /** Retries of commits that used names, across a change of the definitions. */
  private static void definitions(RecordedLog log) {
    ClaimHashes claims = ClaimHashes.of(Map.of("auth.carrier", "bolt"));
    for (int round = 0; round < 2; round++) {
      Member query = new Member("MATCH (t:Truck) WHERE t.n > " + (5 + round) + " RETURN t");
      Definitions old = log.graph.definitions();
      log.entry(
          List.of(CommitCodec.defining(Map.of("q", new Definition.Query(query, false)), false)));
      for (Definitions used : List.of(old, log.graph.definitions())) {
        for (int seq = 1; seq <= 2; seq++) {
          CommitCodec codec = new CommitCodec();
          codec.expandedAt(used.revision(), seq == 1 ? "the request".getBytes(UTF_8) : null);
          if (seq == 2 && used.revision() != 0) {
            codec.madeFrom(
                used.equals(old)
                    ? NamedRequest.lookUp(1, claims)
                    : new NamedRequest(1, claims, claims, false));
          }
          Commit commit =
              new Commit(List.of(new Guard.None(query)), List.of(Graphs.add(truck(1), "n", 1L)));
          log.entry(List.of(codec.finish(commit.withRetryKey(new RetryKey("w", seq)))));
        }
      }
    }
  }

  private static Change cypher(String statement) {
    return new Change.Cypher(new Member(statement));
  }

  private static Change relabel(String label, boolean isAdded) {
    return new Change.Put(
        truck(1), new Update(Map.of(), Map.of(), false, false, Map.of(label, isAdded)));
  }

  private static Change keys(VertexId vertex, String prefix, int count) {
    Map<String, @Nullable Object> set = new HashMap<>();
    IntStream.range(0, count).forEach(i -> set.put(prefix + i, true));
    return new Change.Put(vertex, Update.setting(set));
  }

  private static <T> List<T> times(int count, T element) {
    return Collections.nCopies(count, element);
  }

  private static <T> List<T> list(int count, IntFunction<T> element) {
    return IntStream.range(0, count).mapToObj(element).toList();
  }
}

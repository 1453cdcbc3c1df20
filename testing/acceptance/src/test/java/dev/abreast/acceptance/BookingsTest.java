package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.client.GroupState;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.Rows;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/**
 * Dispatchers race to book two trucks while each voter in turn is killed. What they were told must
 * be what the naive evaluator gives for their commits one at a time, in an order that real time
 * allows.
 */
@Serial
final class BookingsTest extends InShell {
  private static final int DISPATCHERS = 12;
  private static final int ATTEMPTS_BETWEEN_FAULTS = 400;
  private static final String SHIFTS = "MATCH (:Truck {id: $truck})<-[:ON]-(s:Shift)";
  private static final String OVERLAP = " WHERE s.start < $end AND $start < s.end";
  private static final String BY_EDGE = SHIFTS + OVERLAP + " RETURN s.id";
  private static final String BY_PROPERTY =
      "MATCH (s:Shift {truck: $truck})" + OVERLAP + " RETURN s.id";

  /** Too long for the log, so the leader's views decide it. */
  private static final String LONG =
      "WITH size(range(1, 250000)) AS padding " + BY_EDGE + ", padding";

  private static final String IF_FREE =
      "MATCH (t:Truck {id: $truck}) WHERE NOT EXISTS { (t)<-[:ON]-(s:Shift)" + OVERLAP + " } ";
  private static final String BOOK =
      IF_FREE
          + "CREATE (:Shift {id: $id, truck: $truck, start: $start, end: $end})-[:ON]->(t) RETURN t.id";
  private static final String CLEAR =
      SHIFTS + OVERLAP + " WITH s, s.id AS id DETACH DELETE s RETURN id";

  /** {@code sent} and {@code answered} count the events of all dispatchers. */
  private record Attempt(Commit commit, Outcome outcome, long sent, long answered) {
    /** A refusal comes after the revision whose data refused it. */
    long place() {
      return outcome instanceof Committed done
          ? 2 * done.revision()
          : 2 * ((Failure) outcome).revision() + 1;
    }
  }

  private final Queue<Attempt> history = new ConcurrentLinkedQueue<>();
  private final AtomicLong events = new AtomicLong();
  private final AtomicBoolean isOver = new AtomicBoolean();

  @Test
  void contendedBookingsReplaySeriallyWithTheSameOutcomes() throws Exception {
    List<Program> voters = new ArrayList<>(List.of(voter(0), voter(1), voter(2)));
    try (Client client = client(0);
        var threads = Executors.newFixedThreadPool(DISPATCHERS)) {
      CommitBuilder fleet = new CommitBuilder().put(truck(0)).put(truck(1));
      // Enough other shifts that a lookup by property needs an index.
      for (int id = 0; id < 100; id++) {
        fleet.put(new VertexId("Shift", id), shift -> shift.set("truck", 2));
      }
      Shell.await(() ->
          attempt(client, new CommitBuilder().ifSome("RETURN 1", Map.of()).build())
              instanceof Committed);
      history.removeIf(early -> early.outcome() instanceof Failure);
      attempt(client, fleet.build());

      List<Future<?>> dispatchers = new ArrayList<>();
      for (int i = 0; i < DISPATCHERS; i++) {
        int number = i;
        dispatchers.add(threads.submit(() -> dispatch(number)));
      }
      try {
        for (int victim = 0; victim < voters.size(); victim++) {
          awaitAttempts();
          voters.get(victim).process().destroyForcibly().waitFor();
          awaitAttempts();
          voters.set(victim, voter(victim).awaitOutput("serves clients"));
          try (Client back =
              Client.builder(List.of(at(victim)))
                  .followHints(false)
                  .timeout(Duration.ofSeconds(Shell.TIMEOUT_SECONDS))
                  .connect()) {
            back.query(Map.of("m", new Member("RETURN 1"))).join();
          }
        }
        awaitAttempts();
      } finally {
        isOver.set(true);
      }
      for (Future<?> dispatcher : dispatchers) {
        dispatcher.get();
      }

      NaiveStore model = replay();
      Member all = new Member("MATCH (n) OPTIONAL MATCH (n)-[e]->() RETURN n, e");
      Member doubled =
          new Member(
              "MATCH (a)-[:ON]->(:Truck)<-[:ON]-(b) WHERE a.start < b.end AND b.start < a.end RETURN a");
      GroupState last = client.query(Map.of("all", all, "doubled", doubled)).join();
      assertThat(last.members().get("all")).isEqualTo(NaiveEvaluator.evaluate(all, model.newest()));
      assertThat(last.rows("doubled")).isEmpty();
    }
  }

  @Test
  void theCommandAndTheJavaScriptClientWriteWithCypherAndGuardTheirScreens() throws Exception {
    shell.cluster(port);
    String replica = "127.0.0.1:" + (port + 3);
    Shell.await(() -> shell.abreast("commit", url, "--cypher", "RETURN 1").exitCode() == 0);
    assertThat(
            shell
                .abreast(
                    "commit",
                    "--url",
                    replica,
                    "-p",
                    "id=17",
                    "--cypher",
                    "MERGE (t:Truck {id: $id}) SET t.km = 40 + 2 RETURN t.km AS km")
                .result())
        .contains("committed at revision", "1 row", "km", "42");
    InstalledTest.requireJavaScriptTools();
    shell
        .start("node", Shell.ROOT.resolve("clients/js/test/bookings-on-a-node.js"), replica)
        .result();
  }

  private void dispatch(int number) {
    Random random = new Random(number);
    try (Client client = client(number)) {
      for (int n = 0; !isOver.get(); n++) {
        long start = random.nextLong(24);
        Map<String, Object> slot =
            Map.of(
                "id",
                number + "-" + n,
                "truck",
                random.nextLong(2),
                "start",
                start,
                "end",
                start + random.nextLong(1, 4));
        CommitBuilder commit = new CommitBuilder();
        switch (random.nextInt(7)) {
          case 0 -> book(commit.ifNone(BY_EDGE, slot), slot);
          case 1 -> book(commit.ifNone(BY_PROPERTY, slot), slot);
          case 2 -> commit.cypher(BOOK, slot);
          case 3 -> commit.ifSome(BY_EDGE, slot).cypher(CLEAR, slot);
          case 4 -> book(commit.ifNone(LONG, slot), slot);
          default -> {
            GroupState screen =
                client
                    .query(Map.of("clashes", new Member(n % 2 == 0 ? BY_EDGE : LONG, slot)))
                    .join();
            commit.ifUnchanged(screen);
            screen
                .rows("clashes")
                .forEach(row -> commit.delete(new VertexId("Shift", row.getFirst())));
            book(commit, slot);
          }
        }
        attempt(client, commit.build());
      }
    }
  }

  private static void book(CommitBuilder commit, Map<String, Object> slot) {
    VertexId shift = new VertexId("Shift", slot.get("id"));
    commit
        .put(
            shift,
            s ->
                s.set("truck", slot.get("truck"))
                    .set("start", slot.get("start"))
                    .set("end", slot.get("end")))
        .link(shift, "ON", truck(slot.get("truck")));
  }

  private Outcome attempt(Client client, Commit commit) {
    long sent = events.incrementAndGet();
    Outcome outcome;
    try {
      outcome = client.commit(commit).join();
    } catch (CompletionException refused) {
      outcome = AbreastException.find(refused).orElseThrow();
    }
    history.add(new Attempt(commit, outcome, sent, events.incrementAndGet()));
    return outcome;
  }

  private NaiveStore replay() {
    NaiveStore model = new NaiveStore();
    long lastSent = 0;
    int refused = 0;
    for (Attempt attempt :
        history.stream()
            .sorted(Comparator.comparingLong(Attempt::place).thenComparingLong(Attempt::sent))
            .toList()) {
      assertThat(attempt.answered())
          .as("no attempt ends before an earlier one starts: %s", attempt)
          .isGreaterThan(lastSent);
      lastSent = Math.max(lastSent, attempt.sent());
      // A new leader may make an empty revision of its own.
      while (model.newest().revision() < (attempt.place() - 1) / 2) {
        model.apply(0, Commit.of());
      }
      List<Rows> returned = new ArrayList<>();
      Outcome expected = model.apply(0, plain(attempt.commit(), model, returned));
      if (attempt.outcome() instanceof Committed done) {
        assertThat(expected).as("%s", attempt).isEqualTo(new Committed(done.revision(), 0));
        assertThat(done.results().stream().map(Rows::rows).toList())
            .as("%s", attempt)
            .isEqualTo(returned.stream().map(Rows::rows).toList());
      } else {
        assertThat(attempt.outcome())
            .as("%s", attempt)
            .usingRecursiveComparison()
            .ignoringFields("message")
            .isEqualTo(expected);
        refused++;
      }
    }
    assertThat(refused).isBetween(history.size() / 10, history.size() * 9 / 10);
    return model;
  }

  /** A commit with its Cypher change spelled out, from what the naive evaluator finds. */
  private static Commit plain(Commit commit, NaiveStore model, List<Rows> returned) {
    if (commit.changes().isEmpty()
        || !(commit.changes().getFirst() instanceof Change.Cypher(Member write))) {
      return commit;
    }
    boolean books = write.query().equals(BOOK);
    Rows found =
        (Rows)
            NaiveEvaluator.evaluate(
                new Member(books ? IF_FREE + "RETURN t.id" : BY_EDGE, write.params()),
                model.newest());
    returned.add(found);
    CommitBuilder changes = new CommitBuilder();
    for (List<Object> row : found.rows()) {
      if (books) {
        book(changes, write.params());
      } else {
        changes.delete(new VertexId("Shift", row.getFirst()));
      }
    }
    return new Commit(commit.guards(), changes.build().changes());
  }

  private void awaitAttempts() throws Exception {
    long enough = events.get() + 2 * ATTEMPTS_BETWEEN_FAULTS;
    Shell.await(() -> events.get() >= enough);
  }

  private Program voter(int number) throws Exception {
    return shell.node(number, port(number), List.of(port(0), port(1), port(2)));
  }

  private Client client(int number) {
    return Client.builder(List.of(at(number % 3), at((number + 1) % 3), at((number + 2) % 3)))
        .timeout(Duration.ofSeconds(Shell.TIMEOUT_SECONDS))
        .connect();
  }

  private static VertexId truck(Object id) {
    return new VertexId("Truck", id);
  }
}

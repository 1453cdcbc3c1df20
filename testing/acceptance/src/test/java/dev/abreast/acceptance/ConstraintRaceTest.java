package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.VertexId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/**
 * Writers race for plates and loads, and an admin keeps adding and dropping a constraint, while
 * each voter in turn is killed. Every answer must fit the commits taken in order of revision.
 */
final class ConstraintRaceTest extends InShell {
  private static final int WRITERS = 8;
  private static final int TRUCKS = 3;
  private static final int PLATES = 40;

  /** {@code replay} checks whether it should have applied, and applies it to the model. */
  private record Attempt(Outcome outcome, Consumer<Boolean> replay) {
    long place() {
      return outcome instanceof Committed done
          ? 2 * done.revision()
          : 2 * ((Failure) outcome).revision() + 1;
    }
  }

  private final Queue<Attempt> history = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isOver = new AtomicBoolean();
  private final AtomicInteger attempts = new AtomicInteger();
  private final AtomicInteger adoptions = new AtomicInteger();

  private final Map<Long, Long> plates = new HashMap<>();
  private final Map<Long, Long> truckOfLoad = new HashMap<>();
  private final Set<String> refusers = new HashSet<>();
  private boolean arePlatesUnique;

  @Test
  void noCommitBreaksAConstraintAndNoneIsRefusedWithoutCause() throws Exception {
    List<Program> voters = new ArrayList<>(List.of(node(0), node(1), node(2)));
    node(3);
    try (Client client = client(0);
        var threads = Executors.newCachedThreadPool()) {
      Shell.await(() ->
          run(
              client,
              "CREATE CONSTRAINT FOR (l:Load) REQUIRE COUNT { (l)-[:ON]->() } <= 1",
              _ -> {}));
      run(client, "UNWIND range(0, 2) AS id CREATE (:Truck {id: id}), (:Load {id: id})", _ -> {});
      List<Future<?>> racers = new ArrayList<>(List.of(threads.submit(this::addAndDrop)));
      for (int i = 0; i < WRITERS; i++) {
        int number = i;
        racers.add(threads.submit(() -> write(number)));
      }
      try {
        for (int victim = 0; victim < voters.size(); victim++) {
          awaitAdoptions();
          voters.get(victim).process().destroyForcibly().waitFor();
          awaitAdoptions();
          voters.set(victim, node(victim).awaitOutput("serves clients"));
          int back = port(victim);
          Shell.await(() -> Wire.http(back, "/readyz", null).statusCode() == 200);
        }
        awaitAdoptions();
      } finally {
        isOver.set(true);
      }
      for (Future<?> racer : racers) {
        racer.get();
      }

      history.stream()
          .sorted(Comparator.comparingLong(Attempt::place))
          .forEachOrdered(attempt -> attempt.replay.accept(attempt.outcome instanceof Committed));
      assertThat(refusers).containsExactlyInAnyOrder("plate", "load");
      Member stored = new Member("MATCH (t:Truck) RETURN t.plate ORDER BY t.id");
      assertThat(client.query(Map.of("m", stored)).join().rows("m").stream().map(List::getFirst))
          .containsExactly(plates.get(0L), plates.get(1L), plates.get(2L));
    }
  }

  private Void addAndDrop() throws Exception {
    for (int round = 0; !isOver.get(); round++) {
      try (Client client = client(round)) {
        if (run(
            client,
            "CREATE CONSTRAINT plate FOR (t:Truck) REQUIRE t.plate IS UNIQUE",
            this::adopt)) {
          adoptions.incrementAndGet();
          int enough = attempts.get() + 200;
          Shell.await(() -> isOver.get() || attempts.get() > enough);
          assertThat(run(client, "DROP CONSTRAINT plate", _ -> arePlatesUnique = false)).isTrue();
        }
      }
    }
    return null;
  }

  private void adopt(boolean hasApplied) {
    arePlatesUnique = hasApplied;
    if (hasApplied) {
      assertThat(plates.values()).doesNotHaveDuplicates();
    }
  }

  private void write(int number) {
    Random random = new Random(number);
    try (Client client = client(number)) {
      while (!isOver.get()) {
        long truck = random.nextLong(TRUCKS);
        long load = random.nextLong(TRUCKS);
        long plate = random.nextLong(PLATES);
        String both = "MATCH (t:Truck {id: %d}), (l:Load {id: %d}) ".formatted(truck, load);
        switch (random.nextInt(4)) {
          case 0 ->
              run(client, both + "SET t.plate = " + plate, done -> setPlate(truck, plate, done));
          case 1 ->
              send(
                  client,
                  new CommitBuilder().put(new VertexId("Truck", truck), t -> t.set("plate", plate)),
                  done -> setPlate(truck, plate, done));
          case 2 -> run(client, both + "MERGE (l)-[:ON]->(t)", done -> assign(load, truck, done));
          default ->
              run(
                  client,
                  both + "MATCH (l)-[o:ON]->(t) DELETE o",
                  _ -> truckOfLoad.remove(load, truck));
        }
      }
    }
  }

  private void setPlate(long truck, long plate, boolean hasApplied) {
    boolean isTaken = plates.containsValue(plate) && plates.getOrDefault(truck, -1L) != plate;
    assertThat(hasApplied).isEqualTo(!(arePlatesUnique && isTaken));
    if (hasApplied) {
      plates.put(truck, plate);
    } else {
      refusers.add("plate");
    }
  }

  private void assign(long load, long truck, boolean hasApplied) {
    assertThat(hasApplied).isEqualTo(truckOfLoad.getOrDefault(load, truck) == truck);
    if (hasApplied) {
      truckOfLoad.put(load, truck);
    } else {
      refusers.add("load");
    }
  }

  private boolean run(Client client, String statement, Consumer<Boolean> replay) {
    return send(client, new CommitBuilder().cypher(statement, Map.of()), replay);
  }

  private boolean send(Client client, CommitBuilder commit, Consumer<Boolean> replay) {
    Outcome outcome;
    try {
      outcome = client.commit(commit.build()).join();
    } catch (CompletionException e) {
      Failure failure = ((AbreastException) e.getCause()).failure();
      // A new cluster may have yet to raise its feature level.
      assertThat(failure.code())
          .as(failure.message())
          .isIn(ErrorCode.BAD_VALUE, ErrorCode.UNSUPPORTED);
      outcome = failure;
    }
    history.add(new Attempt(outcome, replay));
    attempts.incrementAndGet();
    return outcome instanceof Committed;
  }

  private void awaitAdoptions() throws Exception {
    int enough = adoptions.get() + 3;
    Shell.await(() -> adoptions.get() >= enough);
  }

  private Program node(int number) throws Exception {
    return shell.node(number, port(number), List.of(port(0), port(1), port(2)));
  }

  private Client client(int number) {
    return Client.builder(List.of(at(number % 4), at((number + 1) % 4)))
        .followHints(false)
        .timeout(Duration.ofSeconds(Shell.TIMEOUT_SECONDS))
        .connect();
  }
}

package dev.abreast.graph;

import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.constraint.ConstraintCommand;
import dev.abreast.graph.constraint.ConstraintCommand.Add;
import dev.abreast.graph.constraint.ConstraintCommand.Drop;
import dev.abreast.graph.constraint.ConstraintCommand.Try;
import dev.abreast.graph.constraint.ConstraintScan;
import dev.abreast.graph.index.Indexes;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Constraint;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.FieldSource;

final class ConstraintsTest {
  private static final Constraint PLATE =
      ConstrainedCommits.parse("(t:Truck) REQUIRE t.plate IS UNIQUE");
  private static final Add ADD = new Add("plate", PLATE, false, 0, "");
  private static final long VANS = 200_000;

  private Graph graph = new Graph();
  private long nowMillis;

  @Test
  void aRefusalNamesTheConstraintTheOffenderAndTheChange() {
    adopt(ADD);
    commit(put(truck(1), "plate", "AB"));
    assertThat(commit(put(truck(3)), put(truck(2), "plate", "AB"), put(truck(4))))
        .isEqualTo(
            new Failure(
                ErrorCode.BAD_VALUE,
                "the constraint \"plate\" does not hold: [\"Truck\",2] has plate = \"AB\", as another Truck does",
                1,
                graph.revision(),
                Failure.NONE));
    assertThat(graph.stats().vertices()).isEqualTo(1);
  }

  @Test
  void aListIsHeldToTheTypeOfItsElements() {
    adopt(
        new Add(
            "axles",
            ConstrainedCommits.parse("(t:Truck) REQUIRE t.axles :: LIST<INTEGER NOT NULL>"),
            false,
            0,
            ""));
    assertThat(commit(put(truck(1), "axles", List.of(1L, 2L)))).isInstanceOf(Committed.class);
    assertThat(commit(put(truck(1), "axles", List.of()))).isInstanceOf(Committed.class);
    assertThat(messageOf(commit(put(truck(1), "axles", List.of(1L, "2")))))
        .endsWith("has axles = [1,\"2\"], which is not LIST<INTEGER>");
  }

  @Test
  void aScanNamesAFewOffenders() {
    for (int id = 0; id < 20; id++) {
      commit(put(truck(id), "plate", id / 2L));
    }
    assertThat(messageOf(adopt(ADD)))
        .contains("[\"Truck\",0] has plate = 0", "[\"Truck\",1]")
        .endsWith("; and there are more");
    assertThat(commit(put(truck(20), "plate", 0L))).isInstanceOf(Committed.class);
  }

  @Test
  void aScanFromBeforeTheTrialBeganAgainCountsForNothing() {
    long first = startTrial();
    commit(put(truck(1), "plate", 1L), put(truck(2), "plate", 1L));
    startTrial();
    assertThat(send(ADD.after(first, ""))).isEqualTo(ConstraintCommand.UNTRIED);
  }

  @Test
  void anAbandonedTrialEndsAndNoBackupHasIt() throws IOException {
    long since = startTrial();
    Graph backup = Graphs.load(Graphs.bytes(graph.checkpoint(false)), GraphOptions.DEFAULT);
    for (int second = 0; second < 700; second++) {
      nowMillis += 1000;
      commit();
    }
    assertThat(send(ADD.after(since, ""))).isEqualTo(ConstraintCommand.UNTRIED);
    graph = backup;
    assertThat(send(ADD.after(since, ""))).isEqualTo(ConstraintCommand.UNTRIED);
  }

  @Test
  void aRetryGetsItsFirstOutcomeWhateverItsOwnScanFinds() {
    Commit keyed = Commit.of().withRetryKey(new RetryKey("w", 1));
    Outcome first = log(ADD.after(startTrial(), "an offender").asCommit(keyed));
    assertThat(log(ADD.asCommit(keyed))).isEqualTo(first);
    assertThat(log(ADD.after(startTrial(), "").asCommit(keyed))).isEqualTo(first);
    assertThat(graph.definitions().constraints()).isEmpty();
  }

  @Test
  void aNameStandsForOneConstraint() {
    adopt(ADD);
    Constraint other = ConstrainedCommits.parse("(t:Truck) REQUIRE t.plate IS NOT NULL");
    assertThat(messageOf(send(ADD))).contains("exists already");
    assertThat(messageOf(send(new Add("plate", other, true, 0, ""))))
        .contains("another constraint is named");
    assertThat(send(new Add("again", PLATE, true, 0, ""))).isInstanceOf(Committed.class);
    assertThat(messageOf(send(new Drop("again", false)))).contains("no constraint");
    assertThat(send(new Drop("again", true))).isInstanceOf(Committed.class);
    log(CommitCodec.defining(Map.of(), true));
    assertThat(graph.definitions().constraints()).containsOnlyKeys("plate");
  }

  @Test
  void anIndexLastsAsLongAsItsConstraint() {
    adopt(ADD);
    assertThat(indexesAfterIdling()).isEqualTo(1);
    send(new Drop("plate", false));
    commit();
    assertThat(indexesAfterIdling()).isZero();
  }

  @Test
  void verticesWithoutTheLabelTakeNoRoomInItsIndex() {
    adopt(ADD);
    long before = memoryWithVans();
    commit(new Change.Put(van(0), Update.NONE.addingLabels(List.of("Truck"))));
    assertThat(messageOf(commit(put(truck(1), "plate", 0L)))).contains("as another Truck does");
    assertThat(memory() - before).isLessThan(VANS);
  }

  @Test
  void aKeyOfSeveralPropertiesTakesAboutTheRoomThatItIsAdmittedFor() {
    long before = memoryWithVans();
    Constraint pair = ConstrainedCommits.parse("(v:Van) REQUIRE (v.country, v.plate) IS UNIQUE");
    assertThat(adopt(new Add("pair", pair, false, 0, ""))).isInstanceOf(Committed.class);
    assertThat(memory() - before).isBetween(VANS, 2 * VANS * Indexes.BYTES_PER_VERTEX);
  }

  @Test
  void noCommitTakesTheIndexesPastTheirLimit() {
    adopt(ADD);
    for (int kind = 1; kind < 128; kind++) {
      assertThat(commit(truckOfKind(kind))).isInstanceOf(Committed.class);
    }
    assertThat(messageOf(commit(truckOfKind(128)))).contains("at most 128 indexes");
    assertThat(commit(truckOfKind(127), put(truck(1)))).isInstanceOf(Committed.class);
    assertThat(indexesAfterIdling()).isEqualTo(128);
  }

  @Test
  void atLevelEightATrialThatComesToNeedTooManyIndexesRefusesNothingAndFails() {
    graph.close();
    graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.EIGHT);
    long since = startTrial();
    for (int kind = 1; kind <= 128; kind++) {
      assertThat(commit(truckOfKind(kind))).isInstanceOf(Committed.class);
    }
    assertThat(messageOf(send(ADD.after(since, "")))).contains("at most 128 indexes");
  }

  @Test
  void theOldestTrialGivesWayToANewConstraint() {
    long since = startTrial();
    for (int i = 0; i < 127; i++) {
      nowMillis++;
      send(new Try(ConstrainedCommits.parse("(t:Truck) REQUIRE t.p" + i + " IS UNIQUE")));
    }
    Constraint serial = ConstrainedCommits.parse("(t:Truck) REQUIRE t.serial IS UNIQUE");
    Constraint younger = ConstrainedCommits.parse("(t:Truck) REQUIRE t.p0 IS UNIQUE");
    assertThat(adopt(new Add("serial", serial, false, 0, ""))).isInstanceOf(Committed.class);
    assertThat(send(ADD.after(since, ""))).isEqualTo(ConstraintCommand.UNTRIED);
    assertThat(send(new Add("p0", younger, false, since + 1, ""))).isInstanceOf(Committed.class);
  }

  @Test
  void theyWaitForTheirFeatureLevel() {
    graph = new Graph(GraphOptions.DEFAULT, FeatureLevel.SEVEN);
    assertThat(send(ADD)).isEqualTo(OutcomeCodec.LEVEL_TOO_LOW);
  }

  @ParameterizedTest
  @FieldSource("dev.abreast.graph.ConstrainedCommits#CASES")
  void aLeaderForeseesRefusalsAfterTheFirstAndSoPlansNothingInVain(ConstrainedCommits.Case one) {
    try (PlayedLeader leader = new PlayedLeader(1, FeatureLevel.NEWEST)) {
      graph = leader.graph;
      adopt(new Add("one", one.constraint(), false, 0, ""));
      ConstrainedCommits commits = new ConstrainedCommits(1);
      while (graph.standing().refusing().isEmpty()) {
        leader.submit(commits.next());
        leader.finish();
      }
      List<List<Outcome>> outcomes = new ArrayList<>();
      while (outcomes.size() < 3000) {
        outcomes.add(leader.submit(commits.next()));
        if (outcomes.size() % 30 == 0) {
          leader.finish();
        }
      }
      assertThat(outcomes.toString()).contains("the constraint \"one\"");
      assertThat(leader.sequencer.counts.voids.sum()).isLessThan(30);
    }
  }

  private static VertexId van(long number) {
    return new VertexId("Van", new UUID(number, number).toString());
  }

  private long memoryWithVans() {
    for (long number = 0; number < VANS; number++) {
      commit(new Change.Put(van(number), Update.setting(Map.of("country", "D", "plate", number))));
    }
    return memory();
  }

  private long memory() {
    return graph.stats().memoryBytes() - graph.stats().historyBytes();
  }

  private static Change truckOfKind(int kind) {
    return new Change.Put(
        new VertexId("Kind" + kind, 1L), Update.NONE.addingLabels(List.of("Truck")));
  }

  private long indexesAfterIdling() {
    for (int i = 0; i < 3; i++) {
      nowMillis += Indexes.IDLE_MILLIS;
      graph.tidyIndexes(nowMillis);
    }
    return graph.builtIndexes(0).size();
  }

  private Outcome adopt(Add add) {
    long since = ((Committed) send(new Try(add.constraint()))).revision();
    ConstraintScan scan = new ConstraintScan(graph, add.constraint());
    while (!scan.proceed()) {}
    return send(add.after(since, scan.offences()));
  }

  private long startTrial() {
    return ((Committed) send(new Try(PLATE))).revision();
  }

  private Outcome commit(Change... changes) {
    return log(CommitCodec.encode(Commit.of(changes)));
  }

  private Outcome send(ConstraintCommand command) {
    return log(command.asCommit(Commit.of()));
  }

  private Outcome log(byte[] commit) {
    return graph.apply(nowMillis, List.of(commit)).outcomes().getFirst();
  }

  private static String messageOf(Outcome outcome) {
    return ((Failure) outcome).message();
  }
}

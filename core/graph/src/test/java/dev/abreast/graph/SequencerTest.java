package dev.abreast.graph;

import static dev.abreast.graph.Graphs.liveBytes;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.decide.Counts;
import dev.abreast.graph.memory.Scale;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Definition;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import dev.abreast.transaction.Data;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a leader's decisions cost in round trips to the log, and what they leave in it. */
final class SequencerTest {
  private static final int COMMITS = Scale.of(100, 6);
  private static final String COUNT = "MATCH (t:Truck {id: 1}) SET t.km = t.km + 1 RETURN t.km";

  private final PlayedLeader leader = new PlayedLeader(1, FeatureLevel.NEWEST);
  private final Counts counts = leader.sequencer.counts;

  @BeforeEach
  void addTruck() {
    leader.submit(Commit.of(put(truck(1), "km", 0L)));
    leader.finish();
  }

  @AfterEach
  void close() {
    leader.close();
  }

  @Test
  void commitsOnOneCounterShareARoundTripWithPlainOnesAndTheirRefusals() {
    List<Outcome> last = List.of();
    for (int i = 0; i < COMMITS; i++) {
      leader.submit(Commit.of(Graphs.add(truck(1), "km", 1L)));
      leader.submit(
          new Commit(List.of(new Guard.Absent(truck(1))), List.of(put(truck(1), "km", 0L))));
      last = leader.submit(cypher(COUNT));
    }

    assertThat(leader.finish()).isEqualTo(1);
    assertThat(returned(last)).isEqualTo(2L * COMMITS);
    assertThat(counts.voids.sum()).isZero();
  }

  @Test
  void commitsThatARedefinitionHasOutdatedVoidNoOthers() {
    long old = define("RETURN 1");
    long current = define("RETURN 2");
    List<List<Outcome>> outdated = new ArrayList<>();
    List<Outcome> last = List.of();
    for (int i = 0; i < COMMITS; i++) {
      outdated.add(leader.submit(countByName(old), 0));
      last = leader.submit(countByName(current), 0);
    }

    assertThat(leader.finish()).isEqualTo(1);
    assertThat(outdated).containsOnly(List.of(Definitions.OUTDATED));
    assertThat(returned(last)).isEqualTo((long) COMMITS);
    assertThat(counts.voids.sum()).isZero();
  }

  private long define(String text) {
    Definition query = new Definition.Query(new Member(text), true);
    leader.submit(CommitCodec.defining(Map.of("a", query), false), 0);
    leader.finish();
    return leader.graph.definitions().revision();
  }

  private static byte[] countByName(long definitionsRevision) {
    var codec = new CommitCodec();
    codec.expandedAt(definitionsRevision, null);
    return codec.finish(cypher(COUNT));
  }

  @Test
  void additionsToOneCounterRunOnlyOnce() {
    for (int i = 0; i < COMMITS; i++) {
      leader.submit(cypher("MATCH (t:Truck {id: 1}) SET t.km = t.km + 3"));
      leader.submit(cypher("MATCH (t:Truck {id: 1}) SET t.km = t.km - 0.5"));
    }
    leader.finish();
    List<Outcome> last = leader.submit(cypher(COUNT));
    leader.finish();

    assertThat(returned(last)).isEqualTo(2.5 * COMMITS + 1);
    assertThat(counts.secondRuns.sum()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"null", "'text'", "9223372036854775807", "t.km + 9223372036854775807"})
  void anAdditionSeesThatItsCounterHasCeasedToBeOne(String value) {
    List<Commit> commits =
        List.of(
            Commit.of(put(truck(2), "km", 0L)),
            cypher("MATCH (t:Truck {id: 1}) SET t.km = " + value),
            cypher("MATCH (t:Truck {id: 1}) SET t.km = t.km + 1"),
            Commit.of(Graphs.add(truck(2), "km", Long.MAX_VALUE)),
            cypher("MATCH (t:Truck {id: 2}) SET t.km = t.km + 1"),
            cypher("MATCH (t:Truck) RETURN t.km"));
    List<List<Outcome>> answers = new ArrayList<>(List.of(leader.submit(commits.getFirst())));
    leader.finish();
    commits.stream().skip(1).forEach(commit -> answers.add(leader.submit(commit)));
    leader.finish();

    try (Graph alone = new Graph(GraphOptions.DEFAULT, FeatureLevel.SIX)) {
      Stamp old = new Stamp(FeatureLevel.SIX, leader.nowMillis, 0, Stamp.NO_LIMIT);
      alone.apply(old, List.of(CommitCodec.encode(Commit.of(put(truck(1), "km", 0L)))), () -> {});
      assertThat(answers.stream().map(List::getFirst).toList())
          .isEqualTo(
              alone
                  .apply(old, commits.stream().map(CommitCodec::encode).toList(), () -> {})
                  .outcomes());
    }
  }

  @Test
  void commitsOnOtherPropertiesRunOnlyOnce() {
    for (int i = 0; i < COMMITS; i++) {
      leader.submit(Commit.of(put(truck(1), "lat", (long) i)));
      leader.submit(cypher("MATCH (t:Truck {id: 1}) SET t.p" + i + " = t.km"));
    }

    assertThat(leader.finish()).isEqualTo(1);
    assertThat(counts.secondRuns.sum()).isZero();
  }

  @Test
  void aGuardOnABusyCounterIsCheckedWithoutRunningItsStatementAgain() {
    Guard hasRoom =
        new Guard.Some(new Member("MATCH (t:Truck {id: 1}) WHERE t.km < " + COMMITS + " RETURN t"));
    List<List<Outcome>> answers = new ArrayList<>();
    for (int i = 0; i < COMMITS; i++) {
      leader.submit(Commit.of(Graphs.add(truck(1), "km", 1L)));
      answers.add(leader.submit(new Commit(List.of(hasRoom), cypher("CREATE (:Load)").changes())));
    }

    assertThat(leader.finish()).isEqualTo(1);
    assertThat(((Failure) answers.removeLast().getFirst()).code())
        .isEqualTo(ErrorCode.GUARD_FAILED);
    assertThat(answers).allMatch(answer -> answer.getFirst() instanceof Committed);
    assertThat(counts.secondRuns.sum()).isEqualTo(1);
  }

  @Test
  void aGuardThatHoldsOnlyThroughACommitWhichTheLogSkipsFails() {
    Commit back = Commit.of(Graphs.add(truck(1), "km", -1L)).withRetryKey(new RetryKey("w", 1));
    leader.submit(back);
    leader.finish();
    Guard isBelow = new Guard.Some(new Member("MATCH (t:Truck {id: 1}) WHERE t.km < 0 RETURN t"));
    leader.submit(Commit.of(Graphs.add(truck(1), "km", 1L)));
    leader.submit(back);
    List<Outcome> guarded =
        leader.submit(new Commit(List.of(isBelow), cypher("CREATE (:Load)").changes()));
    leader.finish();

    assertThat(((Failure) guarded.getFirst()).code()).isEqualTo(ErrorCode.GUARD_FAILED);
  }

  @Test
  void aStatementSeesWhatAnIndexHasGainedSinceItsGuardAskedIt() {
    leader.submit(
        cypher("UNWIND range(1, " + Scale.of(100, 10) + ") AS i CREATE (:Load {code: i})"));
    leader.finish();
    Commit count = cypher("MATCH (l:Load {code: 7}) RETURN count(l)");
    leader.submit(count);
    leader.finish();
    leader.submit(cypher("CREATE (:Load {code: 7})"));
    Guard isUsed = new Guard.Some(new Member("MATCH (l:Load {code: 7}) RETURN l"));
    List<Outcome> counted = leader.submit(new Commit(List.of(isUsed), count.changes()));
    leader.finish();

    assertThat(returned(counted)).isEqualTo(2L);
  }

  @Test
  void aSlowWorkerLeavesNoQueueOfTimesForCommitsThatReadTheClock() {
    Commit timed = cypher("RETURN timestamp()");
    IntStream.range(0, 6).forEach(_ -> leader.submit(timed));
    for (int i = 0; i < 5; i++) {
      leader.tasks.removeFirst().run();
      leader.logSettled();
      leader.nowMillis += 2;
      leader.submit(timed);
    }
    leader.runTasks();

    assertThat(leader.logSettled()).isEqualTo(2);
  }

  @Test
  void oneRoundTripClearsAllResendsOutOfThePlan() {
    IntFunction<Commit> keyed = seq -> cypher(COUNT).withRetryKey(new RetryKey("w", seq, seq - 1));
    IntStream.rangeClosed(1, COMMITS).forEach(seq -> leader.submit(keyed.apply(seq)));
    leader.finish();
    List<List<Outcome>> answers = new ArrayList<>();
    for (int seq = 1; seq <= COMMITS; seq++) {
      answers.add(leader.submit(keyed.apply(seq)));
      answers.add(leader.submit(keyed.apply(COMMITS + seq)));
    }

    assertThat(leader.finish()).isEqualTo(2);
    for (int i = 0; i < COMMITS; i++) {
      assertThat(returned(answers.get(2 * i))).isEqualTo(i + 1L);
      assertThat(returned(answers.get(2 * i + 1))).isEqualTo(COMMITS + i + 1L);
    }
  }

  @Test
  void aRefusalThatRestsOnACommitWhichTheLogRefusesIsNotRemembered() {
    Guard isFree = new Guard.None(new Member("MATCH (:Truck {id: 1})<-[:ON]-(s) RETURN s"));
    Change book =
        new Change.Cypher(
            new Member(
                "MATCH (t:Truck {id: 1}) CREATE (:Shift {id: 1, note: $note})-[:ON]->(t)",
                Map.of("note", "x".repeat(Scale.of(1000, 300)))));
    List<Outcome> first = leader.submit(new Commit(List.of(isFree), List.of(book)));
    List<Outcome> second =
        leader.submit(new Commit(List.of(isFree), List.of()).withRetryKey(new RetryKey("w", 1)));
    leader.limitBytes = leader.graph.stats().sizeBytes() + 300;
    leader.finish();

    assertThat(((Failure) first.getFirst()).code()).isEqualTo(ErrorCode.GRAPH_FULL);
    assertThat(second.getFirst()).isInstanceOf(Committed.class);
  }

  @Test
  void nothingIsAnsweredBeforeItsEntryAppliesAndTheEntryHoldsNoQuery() {
    List<Outcome> refused =
        leader.submit(
            new Commit(List.of(new Guard.None(new Member("MATCH (t:Truck) RETURN t"))), List.of()));
    leader.submit(cypher(COUNT));
    leader.runTasks();

    assertThat(refused).isEmpty();
    assertThat(leader.sequencer.take(1 << 20).commits())
        .hasSize(2)
        .noneMatch(commit -> new String(commit, UTF_8).contains("MATCH"));
    assertThat(leader.graph.revision()).isEqualTo(1);
  }

  @Test
  void aStatementThatReadsTheClockGetsItsCommitsTime() {
    List<List<Outcome>> answers = new ArrayList<>();
    for (int i = 0; i < COMMITS; i++, leader.nowMillis += 7) {
      answers.add(leader.submit(cypher("RETURN timestamp()")));
      leader.submit(Commit.of());
    }
    leader.finish();

    for (List<Outcome> answer : answers) {
      assertThat(returned(answer)).isEqualTo(((Committed) answer.getFirst()).timeMillis());
    }
    assertThat(counts.voids.sum()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aCommitThatComesPastItsDeadlineDoesNotShareAnOlderTime(boolean isOfVerdicts) {
    long deadlineMillis = leader.nowMillis + 100;
    Guard timed = new Guard.Some(new Member("RETURN timestamp()"));
    byte[] sent = CommitCodec.encode(new Commit(List.of(timed), List.of()));
    if (isOfVerdicts) {
      leader.nowMillis += 300;
      sent = new Verdicts(1, Collections.singletonList(null), true).addTo(sent);
    }
    List<Outcome> first = new ArrayList<>();
    leader.sequencer.submit(List.of(sent), first::addAll);
    leader.nowMillis = deadlineMillis + 200;
    List<Outcome> late = leader.submit(new Commit(List.of(), List.of(), null, deadlineMillis));
    leader.finish();

    assertThat(first.getFirst()).isInstanceOf(Committed.class);
    assertThat(late.getFirst())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.EXPIRED));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "RETURN 1", "RETURN timestamp()"})
  void aCommitThatComesJustPastItsDeadlineExpiresBetweenTwoThatReadTheClock(String statement) {
    Commit timed = Statements.commitOf("RETURN timestamp()");
    List<Change> changes =
        statement.isEmpty() ? List.of() : Statements.commitOf(statement).changes();
    List<Outcome> before = leader.submit(timed);
    long deadlineMillis = leader.nowMillis++;
    List<Outcome> late = leader.submit(new Commit(List.of(), changes, null, deadlineMillis));
    List<Outcome> after = leader.submit(timed);
    leader.finish();

    assertThat(List.of(before.getFirst(), after.getFirst())).hasOnlyElementsOfType(Committed.class);
    assertThat(late.getFirst())
        .isInstanceOfSatisfying(
            Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.EXPIRED));
    assertThat(counts.voids.sum()).isZero();
  }

  @Test
  void anotherLeaderOfTheSameHistoryMakesUpOtherIds() {
    try (PlayedLeader restored = new PlayedLeader(2, FeatureLevel.NEWEST)) {
      restored.submit(Commit.of(put(truck(1), "km", 0L)));
      Set<Object> ids = new HashSet<>();
      for (PlayedLeader each : List.of(leader, restored, leader)) {
        List<Outcome> answer = each.submit(cypher("CREATE (l:Load) RETURN l.id"));
        each.finish();
        ids.add(returned(answer));
      }
      assertThat(ids).hasSize(3).allMatch(id -> ((String) id).matches("#\\d+\\.0"));
    }
  }

  @Test
  void anIndexThatAStatementNeedsIsBuiltByEveryVoter() {
    leader.submit(
        cypher("UNWIND range(1, " + Scale.of(100, 10) + ") AS i CREATE (:Load {code: i})"));
    leader.finish();
    List<Outcome> found = leader.submit(cypher("MATCH (l:Load {code: 7}) RETURN l.code"));
    leader.finish();

    assertThat(returned(found)).isEqualTo(7L);
    assertThat(leader.graph.queryIndexes().isReady(new Data.Index("Load", "code"))).isTrue();
  }

  @Test
  void runawaysAreRefusedAndThenMustWaitWhileShortCommitsPass() {
    Commit runaway = cypher("UNWIND range(1, 3000) AS a UNWIND range(1, 3000) AS b RETURN a");
    List<Outcome> answers = new ArrayList<>();
    for (Commit commit : List.of(runaway, runaway, cypher(COUNT))) {
      List<Outcome> answer = leader.submit(commit);
      leader.finish();
      answers.addAll(answer);
    }

    assertThat(((Failure) answers.get(0)).code()).isEqualTo(ErrorCode.TOO_EXPENSIVE);
    assertThat(((Failure) answers.get(1)).code()).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(answers.get(2)).isInstanceOf(Committed.class);
  }

  @Test
  void aLongStatementHoldsUpOnlyItsOwnOrigin() {
    List<Outcome> slow = leader.submit(cypher("UNWIND range(1, 30000) AS a RETURN count(a)"), 1);
    List<Outcome> behind = leader.submit(cypher(COUNT), 1);
    leader.tasks.removeFirst().run();
    leader.tasks.removeFirst().run();
    Runnable longRun = leader.tasks.removeFirst();
    List<Outcome> other = leader.submit(cypher(COUNT), 2);
    leader.finish();
    assertThat(returned(other)).isEqualTo(1L);
    assertThat(behind).isEmpty();

    longRun.run();
    leader.finish();
    assertThat(((Committed) slow.getFirst()).revision()).isEqualTo(3);
    assertThat(returned(behind)).isEqualTo(2L);
  }

  @Test
  void aLongStatementThatReadsTheClockNeverRunsWhileOthersWait() {
    List<Outcome> slow =
        leader.submit(
            cypher("UNWIND range(1, 20000) AS a WITH count(a) AS n RETURN timestamp()"), 1);
    List<Outcome> behind = leader.submit(cypher("RETURN timestamp()"), 1);
    while (!leader.tasks.isEmpty()) {
      leader.tasks.removeFirst().run();
      leader.nowMillis += 2;
      leader.submit(Commit.of(), 2);
      leader.logSettled();
    }

    for (List<Outcome> answer : List.of(slow, behind)) {
      long timeMillis = ((Committed) answer.getFirst()).timeMillis();
      assertThat(timeMillis).isEqualTo(returned(answer)).isLessThanOrEqualTo(leader.nowMillis);
    }
    assertThat(counts.secondRuns.sum() + counts.voids.sum()).isZero();
  }

  @Test
  void aPauseInALongStatementThatReadsTheClockIsNotWaitedOutAgain() {
    List<Outcome> slow =
        leader.submit(
            cypher("UNWIND range(1, 20000) AS a WITH count(a) AS n RETURN timestamp()"), 1);
    leader.tasks.removeFirst().run();
    leader.nowMillis += 2;
    leader.submit(Commit.of(), 2);
    leader.logSettled();
    leader.pauseMillis = 8_000;
    long resumedMillis = leader.nowMillis + leader.pauseMillis;
    leader.finish();

    assertThat(((Committed) slow.getFirst()).timeMillis())
        .isEqualTo(returned(slow))
        .isBetween(resumedMillis, leader.nowMillis);
    assertThat(leader.nowMillis).isLessThan(resumedMillis + 1_000);
  }

  @Test
  void commitsThatHaveWaitedForALargeOneGoBackToTheWorkers() {
    leader.submit(Commit.of(put(truck(1), "note", "x".repeat(100_000))));
    List<List<Outcome>> answers = new ArrayList<>();
    for (int i = 0; i < COMMITS; i++) {
      answers.add(leader.submit(cypher("MATCH (t:Truck {id: 1}) RETURN t.km")));
    }
    leader.finish();

    assertThat(answers).allMatch(answer -> returned(answer).equals(0L));
    assertThat(counts.secondRuns.sum()).isEqualTo(1);
  }

  @Test
  void aLongStatementThatConflictsIsNotHeldBackByItsOwnFirstRun() {
    Commit slow = cypher("UNWIND range(1, 60000) AS a WITH count(a) AS n " + COUNT);
    leader.submit(slow, 1);
    leader.finish();
    List<Outcome> second = leader.submit(slow, 1);
    leader.tasks.removeFirst().run();
    leader.submit(Commit.of(Graphs.add(truck(1), "km", 10L)), 2);
    leader.finish();

    assertThat(returned(second)).isEqualTo(12L);
  }

  @Test
  void aLongStatementThatConflictsHoldsUpOnlyTheOriginsThatWriteWhatItReads() {
    Commit addTen = Commit.of(Graphs.add(truck(1), "km", 10L));
    List<Outcome> slow =
        leader.submit(cypher("UNWIND range(1, 60000) AS a WITH count(a) AS n " + COUNT), 1);
    leader.tasks.removeFirst().run();
    leader.submit(addTen, 2);
    leader.runTasks();
    leader.logSettled();
    Runnable secondRun = leader.tasks.removeFirst();
    List<Outcome> rival = leader.submit(cypher(COUNT), 2);
    List<Outcome> behindRival = leader.submit(Commit.of(), 2);
    List<Outcome> other = leader.submit(cypher("MATCH (t:Truck {id: 1}) SET t.seen = t.km"), 3);
    leader.finish();
    assertThat(other.getFirst()).isInstanceOf(Committed.class);
    assertThat(List.of(slow, rival, behindRival)).allMatch(List::isEmpty);

    leader.submit(cypher("RETURN 1"), 3);
    secondRun.run();
    List<Outcome> lastOfRival = leader.submit(Commit.of(), 2);
    leader.finish();
    assertThat(returned(slow)).isEqualTo(11L);
    assertThat(returned(rival)).isEqualTo(12L);
    assertThat(((Committed) behindRival.getFirst()).revision()).isEqualTo(7);
    assertThat(((Committed) lastOfRival.getFirst()).revision()).isEqualTo(8);
  }

  @Test
  void aStatementThatAPendingCommitMakesLongRunsAside() {
    leader.submit(Commit.of(put(truck(1), "km", 60_000L)), 2);
    List<Outcome> slow =
        leader.submit(cypher("MATCH (t:Truck) UNWIND range(1, t.km) AS a RETURN count(a)"), 1);
    leader.finish();

    assertThat(returned(slow)).isEqualTo(60_000L);
    assertThat(counts.secondRuns.sum()).isZero();
  }

  @Test
  void aLongStatementGetsThroughThoughEachRunReadsSomethingElseThatIsThenWritten() {
    leader.submit(cypher("UNWIND range(2, 30) AS i CREATE (:Truck {id: i, km: 0})"));
    leader.finish();
    String firstIdle =
        "UNWIND range(1, 60000) AS a WITH count(a) AS n UNWIND range(1, 30) AS i"
            + " MATCH (t:Truck {id: i}) WHERE t.km = 0 WITH t LIMIT 1 RETURN t.id";
    List<Outcome> slow = leader.submit(cypher(firstIdle), 1);
    leader.tasks.removeFirst().run();
    for (long id = 1; id < 20 && slow.isEmpty(); id++) {
      leader.submit(Commit.of(put(truck(id), "km", 1L)), 100 + id);
      leader.runTasks();
      leader.logSettled();
    }

    // Each revision between the second and its own has taken one truck.
    assertThat(returned(slow)).isEqualTo(((Committed) slow.getFirst()).revision() - 2);
  }

  @Test
  void nothingPassesALongStatementWhoseGuardsTheViewsHaveDecided() {
    Guard isFree =
        new Guard.None(new Member("UNWIND range(1, 30000) AS a WITH a WHERE a < 0 RETURN a"));
    Commit slow = cypher("UNWIND range(1, 30000) AS a RETURN count(a)");
    byte[] sent = CommitCodec.encode(new Commit(List.of(isFree), slow.changes()));
    var verdicts = new Verdicts(1, Collections.singletonList(null));
    List<Outcome> answer = new ArrayList<>();
    leader.sequencer.submit(List.of(verdicts.addTo(sent)), answer::addAll);
    leader.submit(Commit.of(put(truck(2), "km", 0L)), 1);
    leader.finish();

    assertThat(answer.getFirst()).isInstanceOf(Committed.class);
  }

  @Test
  void statementsOfMiddlingLengthPassAtAnyRateAmongEnoughShortOnes() {
    List<List<Outcome>> answers = new ArrayList<>();
    for (int i = 0; i < 20_000; i++) {
      int last = i % 50 == 49 ? 3000 : 300;
      answers.add(leader.submit(cypher("UNWIND range(1, " + last + ") AS a RETURN count(a)")));
      leader.finish();
    }
    assertThat(answers).allMatch(answer -> answer.getFirst() instanceof Committed);
  }

  @Test
  void overloadIsRefusedAtOnceWithAllThatFollowsItAndThenTheWriterGoesOn() {
    IntFunction<Commit> keyed = seq -> cypher(COUNT).withRetryKey(new RetryKey("w", seq, seq - 1));
    int refused = 5001;
    IntStream.range(1, refused).forEach(seq -> leader.submit(keyed.apply(seq)));
    leader.nowMillis += 800;
    assertThat(((Failure) leader.submit(keyed.apply(refused)).getFirst()).code())
        .isEqualTo(ErrorCode.OVERLOADED);
    leader.finish();
    assertThat(((Failure) leader.submit(keyed.apply(refused + 1)).getFirst()).code())
        .isEqualTo(ErrorCode.OVERLOADED);

    leader.submit(keyed.apply(refused));
    List<Outcome> next = leader.submit(keyed.apply(refused + 1));
    leader.finish();
    assertThat(returned(next)).isEqualTo(refused + 1L);
  }

  @Test
  void anIdleLeaderDecidesOnTheGraphThatHasReplacedItsOwn() throws IOException {
    Graph old = leader.graph;
    leader.graph = Graphs.load(Graphs.bytes(old.checkpoint(true)), GraphOptions.DEFAULT);
    old.close();
    List<Outcome> answer = leader.submit(cypher(COUNT));

    assertThat(leader.finish()).isEqualTo(1);
    assertThat(returned(answer)).isEqualTo(1L);
  }

  @Test
  void workersResolveShortChainsOfConflictsByThemselves() {
    int pairs = 400;
    leader.submit(cypher("UNWIND range(2, 401) AS i CREATE (:Truck {id: i, km: 0})"));
    leader.finish();
    long before = counts.secondRuns.sum();
    List<List<Outcome>> seconds = new ArrayList<>();
    for (long id = 2; id < 2 + pairs; id++) {
      Commit count = cypher(COUNT.replace("id: 1", "id: " + id));
      leader.submit(count);
      seconds.add(leader.submit(count));
      leader.runTasks();
    }

    assertThat(leader.finish()).isEqualTo(1);
    assertThat(seconds).allMatch(answer -> returned(answer).equals(2L));
    assertThat(counts.secondRuns.sum() - before).isLessThan(pairs / 4);
  }

  @Test
  void aLeaderUnderConflictsLetsGoOfTheChangesThatHaveApplied() {
    var noted =
        new Member(COUNT.replace("SET", "SET t.note = $note,"), Map.of("note", "x".repeat(20_000)));
    long before = liveBytes();
    for (int round = 0; round < 2500; round++, leader.nowMillis += 1000) {
      IntStream.range(0, 2).forEach(_ -> leader.submit(Commit.of(new Change.Cypher(noted))));
      leader.finish();
    }

    assertThat(leader.graph.revision()).isEqualTo(5001);
    assertThat(liveBytes() - before).isLessThan(30 << 20);
  }

  @Test
  void aCommitMayDependOnALinkToAVertexThatIsStillPending() {
    IntStream.range(0, COMMITS).forEach(_ -> leader.submit(cypher(COUNT)));
    leader.finish();
    leader.submit(cypher("CREATE (:Load {id: 1})"));
    leader.runTasks();
    leader.submit(cypher("MATCH (t:Truck {id: 1}), (l:Load {id: 1}) CREATE (t)-[:HAS]->(l)"));
    leader.runTasks();
    List<Outcome> loads =
        leader.submit(cypher("MATCH (:Truck {id: 1})-[r:HAS]->() RETURN count(r)"));
    leader.finish();

    assertThat(returned(loads)).isEqualTo(1L);
  }

  @Test
  void anIndexFindsWhatAPendingAdditionMakesOfAPendingAssignment() {
    String look = "MATCH (t:Truck {km: %d}) RETURN count(t)";
    leader.submit(cypher("UNWIND range(2, 401) AS i CREATE (:Truck {id: i, km: 0})"));
    leader.finish();
    // This one has the index built.
    leader.submit(cypher(look.formatted(1)));
    leader.finish();

    for (int id = 2; id <= 401; id++) {
      String set = "MATCH (t:Truck {id: " + id + "}) SET t.km = ";
      leader.submit(cypher(set + (10 * id - 1)));
      leader.submit(cypher(set + "t.km + 1"));
      List<Outcome> found = leader.submit(cypher(look.formatted(10 * id)));
      leader.finish();

      assertThat(returned(found)).isEqualTo(1L);
    }
  }

  @Test
  void aRangeHasBothAPendingVertexAndANewOneThatTiesWithIt() {
    leader.submit(cypher("CREATE (:Load {id: 1})"));
    String tie = "MATCH (l:Load {id: 1}) SET l.kg = 5 CREATE (:Load {id: 2, kg: 5}) WITH l ";
    List<Outcome> loads =
        leader.submit(cypher(tie + "MATCH (m:Load) WHERE m.kg > 0 RETURN count(m)"));
    leader.finish();

    assertThat(returned(loads)).isEqualTo(2L);
  }

  private static Object returned(List<Outcome> answer) {
    return ((Committed) answer.getFirst()).results().getFirst().rows().getFirst().getFirst();
  }

  private static Commit cypher(String statement) {
    return Commit.of(new Change.Cypher(new Member(statement)));
  }
}

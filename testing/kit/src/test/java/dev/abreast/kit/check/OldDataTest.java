package dev.abreast.kit.check;

import static dev.abreast.protocol.Protocol.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.client.CommitBuilder;
import dev.abreast.kit.bank.Bank;
import dev.abreast.kit.history.Event;
import dev.abreast.model.Commit;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.RetryKey;
import dev.abreast.model.VertexId;
import dev.abreast.oracle.NaiveEvaluator;
import dev.abreast.oracle.NaiveStore;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A console gets a snapshot of some counters, no push after it, and in the end an alive. */
class OldDataTest {
  private static final int WRITER = 0;
  private static final int CONSOLE = 1;
  private static final int LEFT = 0;
  private static final int RIGHT = 1;
  private static final int UNWATCHED = 99;

  private final Checker checker = CheckerTest.checker(new Verdict(_ -> {}));
  private final NaiveStore store = new NaiveStore();
  private long millis;
  private long lastId;

  @BeforeEach
  void subscribe() {
    add(LEFT, 10);
    add(RIGHT, 10);
    Map<String, Member> members = new Bank(0, 1).counters();
    var results = new HashMap<String, MemberResult>();
    members.forEach((name, it) -> results.put(name, NaiveEvaluator.evaluate(it, store.newest())));
    send(CONSOLE, new Request.Subscribe(1, members));
    receive(CONSOLE, new Response.Subscribed(1));
    long revision = store.newest().revision();
    receive(CONSOLE, new Response.Snapshot(1, revision, millis, NONE, NONE, "f", results));
  }

  @Test
  void aYoungChangeMayWait() {
    at(1500).add(LEFT, 1);
    at(4200).assertAliveIsAllowed();
  }

  @Test
  void anUndoneChangeNeedsNoPush() {
    at(1000).add(LEFT, 1);
    at(1500).add(LEFT, -1);
    at(4200).assertAliveIsAllowed();
  }

  @Test
  void anUndoneChangeDoesNotAgeTheNextOne() {
    at(1000).add(LEFT, 1);
    at(1500).add(LEFT, -1);
    at(3600).add(LEFT, 2);
    at(4200).assertAliveIsAllowed();
  }

  @Test
  void oneRevisionIsEnoughToUndoAChange() {
    at(1000).add(LEFT, 1);
    at(2000).add(LEFT, -1);
    add(LEFT, 2);
    at(4200).assertAliveIsAllowed();
  }

  @Test
  void anOldChangeIsABreach() {
    at(1000).add(LEFT, 1);
    at(4200).assertAliveIsABreach();
  }

  @Test
  void laterChangesDoNotHideAnOldOne() {
    at(1000).add(LEFT, 1);
    at(2000).add(LEFT, 1);
    at(4000).add(LEFT, 1);
    at(4200).assertAliveIsABreach();
  }

  @Test
  void undoingALaterChangeDoesNotHideAnOldOne() {
    at(1000).add(LEFT, 1);
    at(2000).add(LEFT, 5);
    at(3000).add(LEFT, -5);
    at(4200).assertAliveIsABreach();
  }

  @Test
  void aChangeAfterAnUndoneOneGrowsOldToo() {
    at(500).add(LEFT, 1);
    at(800).add(LEFT, -1);
    at(1000).add(LEFT, 2);
    at(4200).assertAliveIsABreach();
  }

  @Test
  void undoingOneMemberDoesNotExcuseAnother() {
    at(1000).add(LEFT, 1);
    add(RIGHT, 1);
    at(2000).add(LEFT, -1);
    at(4200).assertAliveIsABreach();
  }

  @Test
  void membersThatWereTrueOnlyInTurnAreABreach() {
    at(1000).add(LEFT, 1);
    add(RIGHT, 1);
    at(1500).add(LEFT, -1);
    at(2000).add(LEFT, 1);
    at(2500).add(RIGHT, -1);
    at(3000).add(RIGHT, 1);
    at(4200).assertAliveIsABreach();
  }

  @Test
  void overlappingChangesOfTwoMembersAddUp() {
    at(1000).add(LEFT, 1);
    at(2000).add(RIGHT, 1);
    at(3000).add(LEFT, -1);
    at(4200).assertAliveIsABreach();
  }

  @Test
  void undoneChangesDoNotExcuseAMissingHeartbeat() {
    for (int second = 1; second <= 8; second++) {
      at(second * 1000L).add(LEFT, second % 2 == 1 ? 1 : -1);
    }
    at(8500).assertAliveIsABreach();
  }

  @Test
  void aNoticeExcusesAnOldChange() {
    at(1000).add(LEFT, 1);
    at(3500).receive(CONSOLE, new Response.Lagging(1, 2500));
    at(4200).assertAliveIsAllowed();
  }

  /** Lets time pass, with a commit that the console doesn't see every 100 ms. */
  private OldDataTest at(long wantedMillis) {
    while (millis < wantedMillis) {
      millis += 100;
      add(UNWATCHED, 1);
    }
    return this;
  }

  private void add(long counter, int amount) {
    long id = ++lastId;
    var vertex = new VertexId(Bank.COUNTER, counter);
    Commit commit = new CommitBuilder().put(vertex, it -> it.add("count", amount)).build();
    send(WRITER, new Request.Commit(id, commit.withRetryKey(new RetryKey("w", id))));
    receive(WRITER, Response.of(id, store.apply(millis, commit)));
  }

  private void assertAliveIsAllowed() {
    assertThat(brokenByAlive()).containsExactly(Promise.EVERYTHING_SETTLES);
  }

  private void assertAliveIsABreach() {
    assertThat(brokenByAlive())
        .containsExactly(Promise.OLD_DATA_NEVER_LOOKS_LIVE, Promise.EVERYTHING_SETTLES);
  }

  /** The record ends here, so it never settles. */
  private Set<Promise> brokenByAlive() {
    receive(CONSOLE, new Response.Alive());
    return CheckerTest.broken(checker);
  }

  private void send(int client, Request request) {
    checker.accept(new Event(Event.Kind.SENT, client, millis, RequestJson.encode(request)));
  }

  private void receive(int client, Response response) {
    checker.accept(new Event(Event.Kind.RECEIVED, client, millis, ResponseJson.encode(response)));
  }
}

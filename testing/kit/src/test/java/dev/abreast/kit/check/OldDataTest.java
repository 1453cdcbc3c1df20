package dev.abreast.kit.check;

import static dev.abreast.protocol.Protocol.NONE;
import static java.nio.charset.StandardCharsets.UTF_8;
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
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A console gets a snapshot of some counters, no change after it, and in the end an alive. */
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
    receive(CONSOLE, new Response.Snapshot(1, revision, millis, NONE, NONE, NONE, "f", results));
  }

  /** {@code 1500L+1} adds 1 to the left counter at 1500 ms. */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      textBlock =
          """
          a young change may wait,                       true,  1500L+1
          an undone change needs no push,                true,  1000L+1 1500L-1
          an undone change does not age the next one,    true,  1000L+1 1500L-1 3600L+2
          one revision is enough to undo a change,       true,  1000L+1 2000L-1 2000L+2
          an old change is a breach,                     false, 1000L+1
          later changes do not hide an old one,          false, 1000L+1 2000L+1 4000L+1
          nor does undoing a later change,               false, 1000L+1 2000L+5 3000L-5
          a change after an undone one grows old too,    false, 0500L+1 0800L-1 1000L+2
          undoing one member does not excuse another,    false, 1000L+1 1000R+1 2000L-1
          members were true only in turn,                false, 1000L+1 1000R+1 1500L-1 2000L+1 2500R-1 3000R+1
          overlapping changes of two members add up,     false, 1000L+1 2000R+1 3000L-1
          """)
  void anAliveAt4200Millis(String story, boolean isAllowed, String changes) {
    for (String change : changes.split(" ", -1)) {
      at(Long.parseLong(change.substring(0, 4)))
          .add(change.charAt(4) == 'L' ? LEFT : RIGHT, Integer.parseInt(change.substring(5)));
    }
    at(4200).assertAliveIsAllowed(isAllowed);
  }

  @Test
  void undoneChangesDoNotExcuseAMissingHeartbeat() {
    for (int second = 1; second <= 8; second++) {
      at(second * 1000L).add(LEFT, second % 2 == 1 ? 1 : -1);
    }
    at(8500).assertAliveIsAllowed(false);
  }

  @Test
  void aNoticeExcusesAnOldChange() {
    at(1000).add(LEFT, 1);
    at(3500).receive(CONSOLE, new Response.Lagging(1, 2500));
    at(4200).assertAliveIsAllowed(true);
  }

  /** The node says that it lags, and pushes the revision of 100 ms, at which nothing changed. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "the heartbeat counts from a push under a notice, true,  5000, 5000, 12900",
    "and is due 8 s after it,                         false, 5000, 5000, 13000",
    "a push that looks live excuses nothing,          false, 3500, 5000, 8500",
  })
  void anOldPush(String story, boolean isAllowed, long notice, long push, long alive) {
    long base = store.newest().revision();
    at(notice).receive(CONSOLE, new Response.Lagging(1, notice));
    at(push)
        .receive(
            CONSOLE, new Response.Delta(1, base + 1, base, 100, NONE, NONE, NONE, null, Map.of()));
    at(alive).assertAliveIsAllowed(isAllowed);
  }

  /** A change comes at 3000 ms. The alive may have waited for the client's thread too. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a pause of the recorder does not age a change, true,  3500, 5500, 7900, 0",
    "but the time around it does,                   false, 3500, 5500, 8200, 0",
    "a pause before the change excuses nothing,     false, 500,  2500, 6200, 0",
    "a backlog before a pause counts beside it,     true,  6200, 8200, 8200, 2300",
    "one within a pause does not count twice,       false, 6200, 8200, 8200, 2000",
  })
  void aPause(String story, boolean isAllowed, long from, long to, long alive, long backlog) {
    if (from < 3000) {
      at(from).pauseUntil(to);
    }
    at(3000).add(LEFT, 1);
    if (from >= 3000) {
      at(from).pauseUntil(to);
    }
    at(alive).note(Event.Kind.BACKLOG, CONSOLE, backlog);
    assertAliveIsAllowed(isAllowed);
  }

  /** A node may send a console elsewhere at any time, also just before the record ends. */
  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a handover may have just begun,  true,  100001, 1000",
    "but may not hang,                false, 100001, 2001",
    "a console itself has no excuse,  false, 2,      1000",
  })
  void aGroupWithNoPushAtTheEnd(String story, boolean isAllowed, int client, long endMillis) {
    send(client, new Request.Subscribe(1, new Bank(0, 1).counters()));
    millis = endMillis;
    note(Event.Kind.SETTLED, Event.NOBODY, 0);

    assertThat(CheckerTest.broken(checker))
        .isEqualTo(isAllowed ? Set.of() : Set.of(Promise.EVERYTHING_SETTLES));
  }

  private void pauseUntil(long endMillis) {
    long length = endMillis - millis;
    millis = endMillis;
    note(Event.Kind.PAUSED, Event.NOBODY, length);
  }

  private void note(Event.Kind kind, int client, long number) {
    checker.accept(new Event(kind, client, millis, Long.toString(number).getBytes(UTF_8)));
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

  /** The record ends here, so it never settles. */
  private void assertAliveIsAllowed(boolean isAllowed) {
    receive(CONSOLE, new Response.Alive());
    assertThat(CheckerTest.broken(checker))
        .isEqualTo(
            isAllowed
                ? Set.of(Promise.EVERYTHING_SETTLES)
                : Set.of(Promise.OLD_DATA_NEVER_LOOKS_LIVE, Promise.EVERYTHING_SETTLES));
  }

  private void send(int client, Request request) {
    checker.accept(new Event(Event.Kind.SENT, client, millis, RequestJson.encode(request)));
  }

  private void receive(int client, Response response) {
    checker.accept(new Event(Event.Kind.RECEIVED, client, millis, ResponseJson.encode(response)));
  }
}

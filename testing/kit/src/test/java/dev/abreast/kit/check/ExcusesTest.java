package dev.abreast.kit.check;

import static dev.abreast.protocol.Protocol.NONE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.kit.bank.Bank;
import dev.abreast.kit.history.Event;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.RetryKey;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What the checker lets pass goes no further than its reason. */
class ExcusesTest {
  private final Verdict verdict = new Verdict(_ -> {});
  private final Checker checker = CheckerTest.checker(verdict);

  @Test
  void anEndedGroupGetsOneBadRequestForEachRequestThatCrossedItsEnd() {
    send(new Request.Subscribe(1, new Bank(0, 1).counters()));
    send(new Request.Sync(1, 5));
    refuse(ErrorCode.OVERLOADED);
    refuse(ErrorCode.BAD_REQUEST);
    assertThat(verdict.breaches()).isEmpty();

    refuse(ErrorCode.BAD_REQUEST);
    assertThat(verdict.breaches()).containsOnlyKeys(Promise.ANSWERS_FIT_REQUESTS);
  }

  @Test
  void aLibraryThatSendsALowMinimumDoesNotExcuseAnOldFirstSnapshot() {
    send(new Request.Commit(2, Commit.of().withRetryKey(new RetryKey("w", 1))));
    receive(new Response.Committed(2, 5, 0));
    send(new Request.Subscribe(1, new Bank(0, 1).counters(), 0, NONE, null, 0));
    receive(new Response.Snapshot(1, 4, 0, NONE, NONE, NONE, "f", Map.of()));

    assertThat(verdict.breaches()).containsKey(Promise.READS_FRESH);
  }

  private void refuse(ErrorCode code) {
    receive(new Response.Refused(1, new Failure(code, "no")));
  }

  private void send(Request request) {
    checker.accept(new Event(Event.Kind.SENT, 0, 0, RequestJson.encode(request)));
  }

  private void receive(Response response) {
    checker.accept(new Event(Event.Kind.RECEIVED, 0, 0, ResponseJson.encode(response)));
  }
}

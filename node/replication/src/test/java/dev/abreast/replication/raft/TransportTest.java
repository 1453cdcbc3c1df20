package dev.abreast.replication.raft;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import dev.abreast.replication.peer.Address;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TransportTest extends PlayedVotersTestBase {
  /** Only a new link looks the name up again. */
  @Test
  void aLinkThatHasReachedAVoterOfAnotherNameIsNotKept() throws Exception {
    Transport links = play(2).transport;
    start();
    Address otherName =
        new Address(self.host().equals("localhost") ? "127.0.0.1" : "localhost", self.port());
    CompletableFuture<Object> answer = new CompletableFuture<>();

    links.call(
        otherName,
        Transport.Channel.CONTROL,
        RaftMessages.Ask.STATUS,
        SECONDS.toMillis(TIMEOUT_SECONDS),
        answer::complete);

    assertThat(((ErrorResponse) answer.join()).getErrorMsg()).isEqualTo("it calls itself " + self);
    assertThat(links.isOpen(otherName, Transport.Channel.CONTROL)).isFalse();
  }
}

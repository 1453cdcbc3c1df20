package dev.abreast.replication.peer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class NamesTest {
  private static final Address NODE = new Address("voter.test", 1);
  private static final InetSocketAddress FIRST =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), 1);
  private static final InetSocketAddress MOVED =
      new InetSocketAddress(InetAddress.ofLiteral("127.0.0.2"), 1);

  private volatile CompletableFuture<InetSocketAddress> answer =
      CompletableFuture.completedFuture(FIRST);
  private final Names names = new Names(_ -> answer.join());

  @Test
  void theLastAnswerStandsInForASlowOneWhichThenReplacesIt() throws Exception {
    assertThat(find()).isEqualTo(FIRST);

    answer = new CompletableFuture<>();
    assertThat(find()).isEqualTo(FIRST);
    assertThat(names.find(new Address(NODE.host(), 2)).get(30, SECONDS))
        .isEqualTo(new InetSocketAddress(FIRST.getAddress(), 2));

    answer.complete(MOVED);
    for (int tries = 0; !find().equals(MOVED); tries++) {
      assertThat(tries).isLessThan(100);
    }
  }

  private InetSocketAddress find() throws Exception {
    return names.find(NODE).get(30, SECONDS);
  }
}

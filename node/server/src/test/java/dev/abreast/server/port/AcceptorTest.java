package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcceptorTest {
  @Test
  void aPortAcceptsNoMoreUntilAConnectionHasGivenItsDescriptorBack() {
    var port = new EmbeddedChannel(new Acceptor(2));
    var accepted = List.of(new EmbeddedChannel(), new EmbeddedChannel());

    port.pipeline().fireChannelRead(accepted.getFirst());
    assertThat(port.config().isAutoRead()).isTrue();
    port.pipeline().fireChannelRead(accepted.getLast());
    assertThat(port.config().isAutoRead()).isFalse();

    var _ = accepted.getFirst().close();
    port.runPendingTasks();
    assertThat(port.config().isAutoRead()).isTrue();
  }
}

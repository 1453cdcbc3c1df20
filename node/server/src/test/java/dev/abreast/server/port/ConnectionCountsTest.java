package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.live.budget.Account;
import dev.abreast.live.terms.Caller;
import dev.abreast.server.access.Grant;
import dev.abreast.server.access.Role;
import io.netty.channel.Channel;
import io.netty.channel.DefaultChannelId;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class ConnectionCountsTest {
  private final ConnectionCounts counts = new ConnectionCounts(100, 2);

  @Test
  void aConsolesConnectionsShareOneAccountAndOneLimit() {
    Channel first = connect();
    Account ann = counts.admit(first, grant(Role.CONSOLE, "ann"));
    assertThat(counts.admit(first, grant(Role.CONSOLE, "ann")))
        .as("after a renewal")
        .isNotNull()
        .isSameAs(ann);
    assertThat(counts.admit(connect(), grant(Role.CONSOLE, "ann"))).isSameAs(ann);
    assertThatThrownBy(() -> counts.admit(connect(), grant(Role.CONSOLE, "ann")))
        .hasMessageContaining("limit of 2");
    assertThat(counts.admit(connect(), grant(Role.READ, "ann"))).isNull();

    assertThat(counts.admit(first, grant(Role.CONSOLE, "bob"))).isNotNull().isNotSameAs(ann);
    assertThat(counts.admit(connect(), grant(Role.CONSOLE, "ann"))).isSameAs(ann);
  }

  private Channel connect() {
    Channel channel = new EmbeddedChannel(DefaultChannelId.newInstance());
    counts.add(channel, 0);
    return channel;
  }

  private static Grant grant(Role role, String subject) {
    return new Grant(role, subject, Caller.ANONYMOUS, Long.MAX_VALUE);
  }
}

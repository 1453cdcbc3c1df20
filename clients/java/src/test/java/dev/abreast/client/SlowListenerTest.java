package dev.abreast.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Member;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SlowListenerTest {
  @Test
  void pushesThatWaitedForTheClientAreStaleUntilItCatchesUp() {
    var world = new FakeEnvironment(1);
    var live = new ArrayList<Boolean>();
    Client client = Client.builder(List.of("a:1")).environment(world).connect();
    client.watch(Map.<String, Member>of(), state -> live.add(state.isLive()));
    Environment.SocketListener socket = world.accept().listener;
    socket.onMessage(ResponseJson.encode(new Response.Hello(1, "c", "n", 0, List.of())));
    socket.onMessage(
        ResponseJson.encode(new Response.Snapshot(1, 1, 0, -1, -1, -1, "f", Map.of())));

    socket.onBacklog(1600);
    socket.onMessage(
        ResponseJson.encode(new Response.Delta(1, 2, 1, 0, -1, -1, -1, null, Map.of())));
    socket.onMessage(ResponseJson.encode(new Response.Unsubscribed(2)));

    assertThat(live).containsExactly(true, false, false, true);
  }
}

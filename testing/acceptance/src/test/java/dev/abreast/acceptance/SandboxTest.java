package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.client.Client;
import dev.abreast.client.CommitBuilder;
import dev.abreast.client.Group;
import dev.abreast.client.GroupState;
import dev.abreast.model.Member;
import dev.abreast.model.RetryKey;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SandboxTest extends InShell {
  private static final Instant START = Instant.parse("2020-01-01T00:00:00Z");
  private static final long DUE = START.toEpochMilli() + 86_400_000;

  @Test
  void commandsReachAHostWhoseNameHasAnUnderscore() throws Exception {
    shell.abreast("sandbox", "--port", port).awaitOutput("http://");
    Files.writeString(shell.folder.resolve("hosts"), "127.0.0.1 app_graph_1\n");
    Files.writeString(shell.folder.resolve("depots.csv"), "id\n7\n");
    String run =
        "ABREAST_JAVA_OPTS=-Djdk.net.hosts.file=hosts ABREAST_URL=app_graph_1:" + port + " $0 ";
    // The first uses the Java client, and the second plain HTTP.
    shell.start("sh", "-c", run + "import --nodes Depot=depots.csv", Shell.LAUNCHER).result();
    var status = shell.start("sh", "-c", run + "status --json", Shell.LAUNCHER);
    assertThat(Wire.json(status.result()).path("vertices").asLong()).isOne();
  }

  @Test
  void aTestDecidesWhatTimeItIsAndLeavesNothingBehind() throws Exception {
    Shell.Program sandbox = shell.abreast("sandbox", "--time", START);
    Shell.await(() -> !sandbox.process().isAlive() || sandbox.out().endsWith("\n"));
    assertThat(sandbox.out()).as(sandbox.err()).matches("http://127.0.0.1:\\d+\n");
    String node = sandbox.out().strip();
    Path data = Path.of(sandbox.err().replaceFirst("(?s).*with its data in (\\S+).*", "$1"));

    try (Client client = Client.connect(node)) {
      var put = new CommitBuilder().put(new VertexId("Load", 5), load -> load.set("due", DUE));
      assertThat(client.commit(put.build()).join().timeMillis()).isEqualTo(START.toEpochMilli());
      var late = new Member("MATCH (l:Load) WHERE l.due < timestamp() RETURN l.id");
      Group group = client.watch(Map.of("late", late), _ -> {});

      GroupState onTime = group.sync(((Response.Committed) setClock(node, DUE)).revision()).join();
      assertThat(onTime.timeMillis()).isEqualTo(DUE);
      assertThat(onTime.rows("late")).isEmpty();
      GroupState after =
          group.sync(((Response.Committed) setClock(node, DUE + 1)).revision()).join();
      assertThat(after.rows("late")).containsExactly(List.of(5L));
      // The client's idea of the time is now a year old, and so is the deadline that it sends.
      group.close();
      var _ = setClock(node, DUE + 365 * 86_400_000L);
      var keyed = client.commit(put.build().withRetryKey(new RetryKey("till", 1)));
      assertThat(client.commit(put.build()).join().timeMillis())
          .isEqualTo(keyed.join().timeMillis());
      assertThat(((Response.Refused) setClock(node, DUE)).failure().message()).contains("go back");
    }

    assertThat(data).isNotEmptyDirectory();
    sandbox.process().destroy();
    sandbox.exitCode();
    assertThat(data).doesNotExist();
  }

  private Response setClock(String node, long millis) throws Exception {
    var request =
        HttpRequest.newBuilder(URI.create(node + "/v1/clock"))
            .POST(BodyPublishers.ofString("{\"time\":" + millis + "}"));
    try (var http = HttpClient.newHttpClient()) {
      return ResponseJson.decodeBody(http.send(request.build(), BodyHandlers.ofByteArray()).body());
    }
  }
}

package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;

import dev.abreast.acceptance.Shell.Program;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Voters that go by name, with a file in the place of the name service. */
class NameServiceTest extends InShell {
  @Test
  void aFailoverNeedsNoNameService(@TempDir Path folder) throws Exception {
    Path hosts = Files.writeString(folder.resolve("hosts"), "127.0.0.1 voters.test localhost\n");
    List<String> names = IntStream.range(0, 3).mapToObj(i -> "voters.test:" + port(i)).toList();
    List<Program> nodes = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      nodes.add(
          shell.start(
              "env",
              "ABREAST_JAVA_OPTS=-Xmx1g -Djdk.net.hosts.file=" + hosts,
              Shell.LAUNCHER,
              "node",
              "--data=" + i,
              "--listen=" + at(i),
              "--advertise=" + names.get(i),
              "--voters=" + String.join(",", names)));
    }
    // Any voter will do for the test to pass, and only the leader makes it a test of a failover.
    int leader = 0;
    for (int i = 0; i < 3; i++) {
      nodes.get(i).awaitOutput("serves clients");
      awaitCommit(i);
      if (Wire.json(http(port(i), "/v1/status", null).body())
          .path("role")
          .asString()
          .equals("leader")) {
        leader = i;
      }
    }

    Files.writeString(hosts, "");
    // Answers are kept for a second.
    Thread.sleep(2_000);
    nodes.get(leader).process().destroyForcibly();

    awaitCommit((leader + 1) % 3);
    awaitCommit((leader + 2) % 3);
  }

  private void awaitCommit(int node) throws Exception {
    Shell.await(() -> http(port(node), "/v1/commit", "{\"do\":[]}").statusCode() == 200);
  }
}

package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.io.IOException;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** Nodes that an operator handles one by one, and what they say of slips. */
class OperatorTest extends InShell {
  @Test
  void aFounderPutBackToWhenItWasAloneRejoinsWithNobodysHelp() throws Exception {
    Program founder = node(0, 0);
    put("First");
    terminate(founder);
    shell.start("cp", "-a", "0", "snapshot").result();
    founder = node(0, 0);
    Program second = node(1, 0, 1);
    Shell.await(() -> shell.abreast("voters", url, "add", at(1)).exitCode() == 0);
    Program third = node(2, 0, 1, 2);
    Shell.await(() -> shell.abreast("voters", url, "add", at(2)).exitCode() == 0);
    put("Real");
    for (Program node : new Program[] {founder, second, third}) {
      terminate(node);
    }

    shell.start("sh", "-c", "rm -r 0 && mv snapshot 0").result();
    founder = node(0, 0);
    put("Phantom");
    node(1, 0, 1, 2);
    node(2, 0, 1, 2);

    founder.awaitOutput("set-aside-1");
    Shell.await(() -> shell.abreast("status", url).exitCode() == 0);
    assertThat(shell.abreast("query", url, "MATCH (v) RETURN labels(v)").result())
        .contains("Real")
        .doesNotContain("Phantom");
  }

  @Test
  void nodesThatWaitSayWhyAndShowNoSize() throws Exception {
    node(0, 0, 1);
    node(2, 1).awaitOutput("not ready. Waiting for a parent in the feed (" + at(1));

    assertThat(json(http(port, "/v1/status", null).body()).path("vertices").isNumber()).isFalse();
    assertThat(shell.abreast("status", url).awaitOutput("size is unknown").out())
        .doesNotContain("vertices");
  }

  @Test
  void removingAStrangerIsRefused() throws Exception {
    node(0, 0);
    put("Any");

    Program removal = shell.abreast("voters", url, "remove", "localhost:" + port);

    assertThat(removal.awaitOutput("is not a voter").exitCode()).isEqualTo(2);
  }

  /** Two threads that initialize Netty's headers at once can deadlock. */
  @Test
  void theHttpHeadersAreInitializedBeforeAClientOrTheWarmUpCanRace() throws Exception {
    Program node =
        shell.start(
            "env",
            "ABREAST_JAVA_OPTS=-Xmx1g -Xlog:class+init",
            Shell.LAUNCHER,
            "node",
            "--data=0",
            "--listen=" + at(0),
            "--voters=" + at(0) + "," + at(1));

    node.awaitOutput("Initializing 'io/netty/handler/codec/http/EmptyHttpHeaders'");

    assertThat(node.out().lines())
        .filteredOn(line -> line.matches(".*Initializing 'io/netty/.*/(Empty)?HttpHeaders'.*"))
        .isNotEmpty()
        .allMatch(line -> line.contains("by thread \"main\""));
  }

  private Program node(int number, int... voters) throws Exception {
    return shell
        .node(number, port(number), Arrays.stream(voters).mapToObj(this::port).toList())
        .awaitOutput("serves clients");
  }

  private void put(String label) throws Exception {
    String commit = "{\"do\":[{\"put\":[\"%s\",1]}]}".formatted(label);
    Shell.await(() -> http(port, "/v1/commit", commit).statusCode() == 200);
  }

  private static void terminate(Program node) throws IOException, InterruptedException {
    node.process().destroy();
    node.exitCode();
  }
}

package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Nodes that an operator handles one by one, and what they say of slips. */
@Serial
class OperatorTest extends InShell {
  /** A voter's folder knows its own address. */
  private static final List<String> GROWN =
      List.of("127.0.76.1:7400", "127.0.76.1:7403", "127.0.76.1:7406");

  /** Release 0.7.0 grew this cluster from one voter, in {@code scripts/keep-grown-data}. */
  @Test
  void aFounderPutBackToWhenItWasAloneRejoinsEvenIfItIsCalledCurrent() throws Exception {
    Path archive = Shell.ROOT.resolve("testing/acceptance/src/test/resources/grown.tar.gz");
    shell.start("tar", "xzf", archive).result();
    String first = "--url=" + GROWN.getFirst();
    shell.start("touch", "1/is-current").result();
    List<Program> grown = List.of(grownNode(0, 1), grownNode(1, 2), grownNode(2, 3));
    put(first, "Real");
    for (Program node : grown) {
      terminate(node);
    }

    shell.start("sh", "-c", "rm -r 0 && mv alone 0").result();
    Program founder = grownNode(0, 1);
    founder.awaitOutput("is-current");
    String early = "{\"do\":[{\"put\":[\"Early\",1]}]}";
    assertThat(Wire.http(GROWN.getFirst(), "/v1/commit", early).body()).contains("\"unavailable\"");
    shell.start("touch", "0/is-current").result();
    put(first, "Phantom");
    assertThat(shell.abreast("query", first, "MATCH (v) RETURN labels(v)").result())
        .contains("Phantom")
        .doesNotContain("Early");
    grownNode(1, 3);
    grownNode(2, 3);

    founder.awaitOutput("set-aside-1");
    Shell.await(() -> shell.abreast("status", first).exitCode() == 0);
    assertThat(shell.abreast("query", first, "MATCH (v) RETURN labels(v)").result())
        .contains("First", "Real")
        .doesNotContain("Phantom");
  }

  @Test
  void addingToAnOnlyVoterIsRefusedWithWhatToDoInstead() throws Exception {
    node(0, 0);
    put(url, "Any");
    node(1, 0, 1);

    Program addition = shell.abreast("voters", url, "add", at(1));

    assertThat(addition.awaitOutput("abreast grow").exitCode()).isNotZero();
  }

  @Test
  void nodesThatWaitSayWhyAndShowNoSize() throws Exception {
    node(0, 0, 1);
    node(2, 1).awaitOutput("not ready. Waiting for a parent in the feed (" + at(1));

    assertThat(json(http(port, "/v1/status", null).body()).path("vertices").isNumber()).isFalse();
    assertThat(shell.abreast("status", url).awaitOutput("size is unknown").out())
        .doesNotContain("vertices")
        .containsPattern(" NO +- +- ");
  }

  @Test
  void aNodeWhoseJvmCannotStartSaysWhy() throws Exception {
    Program node =
        shell.start("bash", "-c", "ulimit -v 500000; exec \"$0\" node --data d", Shell.LAUNCHER);

    assertThat(node.exitCode()).isEqualTo(1);
    assertThat(node.err()).contains("initialization of VM", "java could not start");
  }

  @Test
  void removingAStrangerIsRefused() throws Exception {
    node(0, 0);
    put(url, "Any");

    Program removal = shell.abreast("voters", url, "remove", "localhost:" + port);

    assertThat(removal.awaitOutput("is not a voter").exitCode()).isEqualTo(2);
  }

  /** That URL may be a load balancer's, and lead to any cluster or to none. */
  @Test
  void aChangeOfVotersGoesThroughTheGivenNodeAndNotTheLeadersClientUrl() throws Exception {
    List<Integer> voters = List.of(port(0), port(1), port(2));
    for (int i = 0; i < 3; i++) {
      shell
          .node(i, port(i), voters, "--client-url", "http://" + at(3))
          .awaitOutput("serves clients");
    }
    for (int voter : voters) {
      Shell.await(() -> http(voter, "/readyz", null).statusCode() == 200);
      Shell.await(() -> http(voter, "/v1/status", null).body().contains("\"leader\""));
    }
    boolean firstLeads =
        json(http(port, "/v1/status", null).body()).path("role").asString().equals("leader");
    String follower = at(firstLeads ? 1 : 0);

    Program removal = shell.abreast("voters", "--url", at(4) + "," + follower, "remove", follower);

    assertThat(removal.result()).contains("Done", at(2)).doesNotContain(follower);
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

  private Program grownNode(int number, int listed) throws Exception {
    String voters = String.join(",", GROWN.subList(0, listed));
    return shell
        .abreast("node", "--data", number, "--listen", GROWN.get(number), "--voters", voters)
        .awaitOutput("serves clients");
  }

  private void put(String node, String label) throws Exception {
    String commit = "{\"do\":[{\"put\":[\"%s\",1]}]}".formatted(label);
    Shell.await(() -> shell.abreast("commit", node, commit).exitCode() == 0);
  }

  private static void terminate(Program node) throws IOException, InterruptedException {
    node.process().destroy();
    node.exitCode();
  }
}

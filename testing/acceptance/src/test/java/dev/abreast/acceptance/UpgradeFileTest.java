package dev.abreast.acceptance;

import static dev.abreast.acceptance.Upgrades.OPTION;
import static dev.abreast.acceptance.Wire.json;
import static dev.abreast.acceptance.WithTenants.assertFails;
import static dev.abreast.acceptance.WithTenants.code;
import static dev.abreast.acceptance.WithTenants.post;
import static dev.abreast.acceptance.WithTenants.rows;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.acceptance.Shell.Program;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** One upgrade file, with each command that opens the data of release 0.9.3. */
class UpgradeFileTest extends InShell {
  private static final Path RELEASE =
      Shell.ROOT.resolve("testing/acceptance/released/0.9.3/cluster");
  private static final Path BACKUP = RELEASE.resolve("backup.abreast");
  private static final String SECRET = "--secret-file=" + RELEASE.resolve("secret");
  private static final String NEXT_COMMAND = "abreast define --check --from ";

  private JsonNode upgraded;
  private String admin;
  private String console;

  @BeforeEach
  void writeFile() throws Exception {
    upgraded = Upgrades.writeFile(shell, RELEASE, BACKUP);
    admin = shell.abreast("token", SECRET, "--role=admin").result().strip();
    Stream<String> claims = Files.readAllLines(RELEASE.resolve("claims.txt")).stream();
    Stream<String> command = Stream.concat(Stream.of("token", SECRET, "--role=console"), claims);
    console = shell.abreast(command.toArray()).result().strip();
  }

  @Test
  void aRecoveredClusterTakesItAndThenStartsWithoutIt() throws Exception {
    shell.start("tar", "xf", RELEASE.resolve("data.tar.xz")).result();
    Program recovery = shell.abreast("recover", "--data", "voter-2");
    recovery.result();
    assertThat(recovery.err()).contains(NEXT_COMMAND + "voter-2");

    Program voter = shell.loneVoter("voter-2", port, SECRET, OPTION);
    voter.awaitOutput("Committed the upgrade file").process().destroyForcibly().waitFor();
    shell.loneVoter("voter-2", port, SECRET).awaitOutput("serves clients");
    assertUpgraded(port);
  }

  @Test
  void aGrownClusterTakesIt() throws Exception {
    shell.abreast("restore", BACKUP, "--data", "lone").result();
    startWithoutCommitting("lone").process().destroyForcibly().waitFor();
    String voters = String.join(",", at(0), at(1), at(2));
    Program growth = shell.abreast("grow", "--data=lone", "--to=data/voter-1", "--voters", voters);
    growth.result();
    assertThat(growth.err()).contains(NEXT_COMMAND + "data/voter-1");

    Files.delete(shell.folder.resolve("data/voter-1/new-secret"));
    shell.cluster(port, "--", SECRET, OPTION);
    assertUpgraded(port(2));
  }

  @Test
  void aSandboxTakesIt() throws Exception {
    shell.abreast("sandbox", "--from", BACKUP, "--port", port, OPTION).awaitOutput("http://");
    Shell.await(() -> json(shell.abreast("define", "--json", url).result()).equals(upgraded));
  }

  @Test
  void anArchiveIsRestoredIntoARunningClusterOnlyWithIt() throws Exception {
    assertFails(shell.abreast("restore", BACKUP, "--data", "old", OPTION), 2, "to the nodes");
    shell.abreast("restore", BACKUP, "--data", "old").result();
    startWithoutCommitting("old");
    Program archiver = shell.abreast("archive", "past", url, "--token", admin);
    shell.loneVoter("new", port(1), SECRET).awaitOutput("serves clients");
    Shell.await(() -> shell.abreast("define", "--json", "--from", "past").exitCode() == 0);
    archiver.process().destroy();

    String target = "--url=" + at(1);
    Shell.await(() -> Wire.probe(port(1), "GET") == 200);
    assertFails(
        shell.abreast("restore", "past", target, "--token", admin), 1, NEXT_COMMAND + "past");
    assertThat(definitionsAt(port(1))).isEmpty();
    shell.abreast("restore", "past", target, "--token", admin, OPTION).result();
    assertUpgraded(port(1));
  }

  @Test
  void aNodeWithNoFileForbidsWhatItCopiesUntilAReplicaBringsOne() throws Exception {
    shell.abreast("restore", BACKUP, "--data", "old").result();
    startWithoutCommitting("old");
    shell.node("empty", port(1), List.of(port), SECRET).awaitOutput("Consoles get forbidden for");
    Shell.await(() -> Wire.probe(port(1), "GET") == 200);
    assertThat(code(mine(port(1)))).isEqualTo("forbidden");

    shell.node("other", port(2), List.of(port), SECRET, OPTION);
    assertUpgraded(port(1));
  }

  /** Another cluster's file lets a node start, and leaves the definitions awaiting their own. */
  private Program startWithoutCommitting(String folder) throws Exception {
    String foreign = "{'version':1,'definitions':{'theirs':{'stored':{'query':'RETURN 1'}}}}";
    Files.writeString(shell.folder.resolve("foreign.json"), WithTenants.quoted(foreign));
    Program voter = shell.loneVoter(folder, port, SECRET, "--upgrade=foreign.json");
    return voter.awaitOutput("Consoles get forbidden for");
  }

  private void assertUpgraded(int node) throws Exception {
    Shell.await(() -> Wire.probe(node, "GET") == 200 && definitionsAt(node).equals(upgraded));
    assertThat(rows(mine(node))).isEqualTo("[[8,\"ann\"],[12,\"ann\"]]");
  }

  private JsonNode definitionsAt(int node) throws Exception {
    return json(
        Wire.http(node, "/v1/definitions", null, "Authorization", "Bearer " + admin).body());
  }

  private JsonNode mine(int node) throws Exception {
    return post(node, console, "/v1/query", "{" + WithTenants.MINE + "}");
  }
}

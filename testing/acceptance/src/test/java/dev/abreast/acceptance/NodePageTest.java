package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;

/** The page that every node serves, and the notices that it shares with the commands. */
@Serial
class NodePageTest extends WithTenants {
  private static final Path BROWSER = Shell.ROOT.resolve("clients/js/browser");
  private static final String NOTICE = "no vertex has the label `Lod`; the nearest is `Load`";

  @Test
  void eachRoleSeesWhatItMayInABrowser() throws Exception {
    InstalledTest.requireJavaScriptTools();
    start(1);
    Map<String, String> tokens = new TreeMap<>(Map.of("admin", admin));
    for (String role : List.of("read", "console", "metrics")) {
      tokens.put(role, token(role, "ann", "carrier=bolt"));
    }
    var brief = shell.abreast("token", "--secret-file", "secret", "--role", "read", "--seconds", 8);
    tokens.put("brief", brief.result().strip());
    String json = JsonMapper.shared().writeValueAsString(tokens);
    shell
        .start("node", BROWSER.resolve("node-page.js"), "http://127.0.0.1:" + port, json)
        .resultOfScenes();
  }

  @Test
  void aVoterThatIsDownIsShown() throws Exception {
    InstalledTest.requireJavaScriptTools();
    shell.cluster(port);
    String page = "http://127.0.0.1:" + port + "/#nodes";
    var opened =
        shell.start("node", BROWSER.resolve("shows.js"), page, "voter-3", "not heard", "voter-3");
    opened.awaitOutput("done: voter-3");
    shell.killClusterNode(2);
    opened.result();
    shell.start("node", BROWSER.resolve("shows.js"), page, "leader, ready", "not heard").result();
  }

  @Test
  void aReplicaThatDiesIsShown() throws Exception {
    InstalledTest.requireJavaScriptTools();
    shell.cluster(port, "--voters", 1, "--replicas", 1);
    String page = "http://127.0.0.1:" + port + "/#nodes";
    var browser =
        shell.start("node", BROWSER.resolve("shows.js"), page, "replica, ready", "no longer heard");
    browser.awaitOutput("done: replica, ready");
    shell.killClusterNode(1);
    browser.result();
    // A page that is opened only now has never seen it alive.
    shell.start("node", BROWSER.resolve("shows.js"), page, "no longer heard").result();
  }

  @Test
  void aReplicaThatDiedIsStillShownAfterARestart() throws Exception {
    InstalledTest.requireJavaScriptTools();
    var voter = shell.loneVoter("voter", port);
    var replica = shell.node("replica", port + 3, List.of(port));
    Shell.await(() -> Files.exists(shell.folder.resolve("voter/replicas.json")));
    replica.process().destroyForcibly().waitFor();
    voter.process().destroyForcibly().waitFor();

    shell.loneVoter("voter", port);
    shell.abreast("query", url, "--timeout", Shell.TIMEOUT_SECONDS, "RETURN 1").result();
    String page = "http://127.0.0.1:" + port + "/#nodes";
    shell.start("node", BROWSER.resolve("shows.js"), page, "no longer heard").result();
  }

  @Test
  void onlyThePagesOwnFilesAreServed() throws Exception {
    shell.cluster(port, "--voters", 1);
    assertThat(Wire.http(port, "/", null).headers().firstValue("content-security-policy"))
        .hasValueSatisfying(policy -> assertThat(policy).contains("default-src 'self'"));
    for (String path : List.of("none.js", "", "../control-room/main.js", "%2e%2e/logback.xml")) {
      assertThat(Wire.http(port, "/page/" + path, null).statusCode()).as(path).isEqualTo(404);
    }
  }

  @Test
  void commandsTellOfNamesThatTheGraphLacks() throws Exception {
    start(0);
    String query = "MATCH (l:Lod) RETURN l.id";
    Files.writeString(
        shell.folder.resolve("more.json"),
        quoted("{'odd':{'sees':'all','query':'" + query + "'}}"));
    var programs =
        List.of(
            run(admin, "query", "--json", query),
            run(admin, "explain", query),
            run(admin, "watch", "--count", "1", query),
            run(admin, "commit", "--cypher", "MATCH (l:Lod) SET l.kg = 1"),
            run(admin, "commit", quoted("{'if':[{'none':'" + query + "'}],'do':[]}")),
            run(admin, "define", "more.json"));
    for (Shell.Program program : programs) {
      assertThat(program.result()).doesNotContain("notice");
      assertThat(program.err()).startsWith("abreast: notice: ").endsWith(NOTICE + "\n");
    }

    assertThat(errorsOf(run(admin, "query", "@odd"))).contains(NOTICE);
    assertThat(errorsOf(run(token("console", "ann"), "query", "@odd"))).isEmpty();
    assertThat(errorsOf(run(admin, "query", "MATCH (l:Load) RETURN l.carrier"))).isEmpty();
  }

  private Shell.Program run(String token, String command, String... rest) throws Exception {
    var start = Stream.of(command, url, "--token", token);
    return shell.abreast(Stream.concat(start, Stream.of(rest)).toArray());
  }

  private static String errorsOf(Shell.Program program) throws Exception {
    program.result();
    return program.err();
  }
}

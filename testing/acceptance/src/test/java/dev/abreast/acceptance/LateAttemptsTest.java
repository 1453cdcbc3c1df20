package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** Requests that come after their time, or to another cluster than they were meant for. */
class LateAttemptsTest extends InShell {
  private static final String PAY = "\"do\":[{\"put\":[\"Account\",1],\"add\":{\"paid\":1}}]";
  private static final String PAID =
      "{\"members\":{\"m\":{\"query\":\"MATCH (a:Account) RETURN sum(a.paid)\"}}}";

  @Test
  void aRepeatedConstraintIsInDoubtThoughNoNodeAnswers() throws Exception {
    String repeat =
        """
        {"writer":"w","seq":1,"cluster":"0123456789abcdef",
         "do":[{"cypher":"CREATE CONSTRAINT u FOR (a:A) REQUIRE a.n IS UNIQUE"}]}
        """;
    assertThat(shell.abreast("commit", url, "--timeout", 1, repeat).exitCode()).isEqualTo(6);
  }

  @Test
  void aRecoveredClusterOnlyLooksUpWhatWasFirstSentToTheOldOne() throws Exception {
    Shell.Program voter = shell.smallVoter(port);
    String old = status().path("cluster").asString();
    JsonNode first = post("/cluster/" + old + "/v1/commit", payment(old, 1));
    voter.process().destroy();
    voter.exitCode();
    shell.abreast("recover", "--data", "d").result();
    shell.smallVoter(port);

    assertThat(post("/v1/commit", payment(old, 1))).isEqualTo(first);
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(code("/v1/commit", payment(old, 2))).isEqualTo("outcome_forgotten");
    }
    Shell.Program command = shell.abreast("commit", url, payment(old, 3));
    assertThat(command.exitCode()).isNotZero();
    assertThat(command.err()).contains("outcome_forgotten");
    assertThat(code("/v1/commit", payment("0123456789abcdef", 4))).isEqualTo("wrong_cluster");
    assertThat(code("/v1/commit", "{\"cluster\":\"" + old + "\"," + PAY + "}"))
        .isEqualTo("wrong_cluster");
    assertThat(code("/cluster/" + old + "/v1/query", PAID)).isEqualTo("wrong_cluster");
    Files.writeString(shell.folder.resolve("names.json"), "{\"one\":{\"query\":\"RETURN 1\"}}");
    for (var words : List.of(List.of("commit", "{" + PAY + "}"), List.of("define", "names.json"))) {
      command = shell.abreast(words.get(0), words.get(1), url + "/cluster/" + old);
      assertThat(command.exitCode()).isNotZero();
      assertThat(command.err()).contains("wrong_cluster");
    }

    String current = status().path("cluster").asString();
    assertThat(shell.abreast("status", url).result()).contains("/cluster/" + current);
    assertThat(Wire.http(port, "/cluster/" + current, null).headers().firstValue("location"))
        .contains(current + "/");
    assertThat(Wire.http(port, "/cluster/" + current + "/page/main.js", null).statusCode())
        .isEqualTo(200);
    shell.abreast("commit", url + "/cluster/" + current, payment(current, 5)).result();
    shell.abreast("define", url + "/cluster/" + current, "names.json").result();
    assertThat(post("/v1/query", PAID).at("/members/m/rows/0/0").asLong()).isEqualTo(2);
  }

  @Test
  void aDeadlineStopsALateAttemptButAWrongOneUsesUpNoFirstKey() throws Exception {
    shell.smallVoter(port);
    String timed = "{\"writer\":\"till\",\"seq\":1,\"first\":true,\"deadline\":%d," + PAY + "}";

    JsonNode refusal = post("/v1/commit", timed.formatted(5));
    assertThat(refusal.path("code").asString()).isEqualTo("behind");
    long deadline = refusal.path("cluster_time").asLong() + 72_000_000;
    assertThat(post("/v1/commit", timed.formatted(deadline)).path("revision").asLong()).isOne();

    for (String path : List.of("/v1/commit", "/v1/definitions")) {
      String late = Wire.http(port, path, "{" + PAY + "}", "Abreast-Deadline", "5").body();
      assertThat(late).contains("outcome_forgotten");
    }
    assertThat(status().path("revision").asLong()).isOne();
  }

  @Test
  void aConsoleMayUseUpItsOwnKeyAndDoNothingElse() throws Exception {
    Files.writeString(shell.folder.resolve("secret"), "0123456789abcdef0123456789abcdef");
    shell.smallVoter(port, "--secret-file", "secret");
    String[] admin = bearer("admin");
    String[] console = bearer("console");
    assertThat(
            Wire.http(
                    port,
                    "/v1/definitions",
                    "{\"pay\":{\"console\":true,\"do\":[{\"cypher\":\"RETURN 1\"}]}}",
                    admin)
                .statusCode())
        .isEqualTo(200);
    String key = "\"writer\":\"till\",\"seq\":1";

    assertThat(code("/v1/commit", "{" + key + ",\"deadline\":0,\"do\":[]}", console))
        .isEqualTo("expired");

    assertThat(code("/v1/commit", "{" + key + ",\"name\":\"pay\"}", console))
        .isEqualTo("seq_reused");
    assertThat(code("/v1/commit", "{" + key + "," + PAY + "}", admin)).isEmpty();
    for (String other :
        List.of(
            "\"do\":[]",
            key + "," + PAY,
            key + ",\"if\":[{\"absent\":[\"Account\",1]}]",
            key + ",\"do\":[],\"stage\":{\"name\":\"s\",\"part\":0}")) {
      assertThat(code("/v1/commit", "{" + other + "}", console)).as(other).isEqualTo("forbidden");
    }
  }

  private String[] bearer(String role) throws Exception {
    String token = shell.abreast("token", "--secret-file", "secret", "--role", role).result();
    return new String[] {"Authorization", "Bearer " + token.strip()};
  }

  private static String payment(String cluster, int seq) {
    return "{\"cluster\":\"%s\",\"writer\":\"till\",\"seq\":%d,%s}".formatted(cluster, seq, PAY);
  }

  private JsonNode status() throws Exception {
    return post("/v1/status", null);
  }

  private String code(String path, String body, String... headers) throws Exception {
    return post(path, body, headers).path("code").asString("");
  }

  private JsonNode post(String path, String body, String... headers) throws Exception {
    return Wire.json(Wire.http(port, path, body, headers).body());
  }
}

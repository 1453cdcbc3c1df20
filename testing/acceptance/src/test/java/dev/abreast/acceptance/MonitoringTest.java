package dev.abreast.acceptance;

import static dev.abreast.acceptance.Wire.http;
import static dev.abreast.acceptance.Wire.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import tools.jackson.databind.JsonNode;

/** The alert rules and the dashboard that ship in {@code deploy/}, in a real Prometheus. */
@EnabledIfEnvironmentVariable(named = "PROMETHEUS", matches = ".+")
class MonitoringTest extends InShell {
  private static final Path ALERTS = Shell.ROOT.resolve("deploy/alerts.yaml");
  private static final Path DASHBOARD = Shell.ROOT.resolve("deploy/grafana.json");
  private static final Pattern METRIC = Pattern.compile("\\b(abreast|process|jvm)_\\w+");

  private final int prometheus = port(4);

  @Test
  void everyQueryHasItsMetricsAndAlertsFollowTheLossOfVoters() throws Exception {
    shell.cluster(port, "--voters", 3);
    http(port, "/v1/commit", "{\"if\":[{\"exists\":[\"Truck\",1]}],\"do\":[]}");
    startPrometheus();
    Shell.await(() -> query("abreast_ready == 1").size() == 3);

    String dashboard = Files.readString(DASHBOARD);
    var names = METRIC.matcher(dashboard + Files.readString(ALERTS)).results();
    for (String name : names.map(MatchResult::group).distinct().toList()) {
      assertThat(query(name)).as(name).isNotEmpty();
    }
    for (JsonNode panel : json(dashboard).findValues("expr")) {
      String text = panel.asString().replace("$job", "abreast").replace("$__rate_interval", "1m");
      Shell.await(() -> !query(text).isEmpty());
    }
    Shell.await(() -> alerts("").isEmpty());

    shell.killClusterNode(1);
    Shell.await(() -> alerts("").contains("AbreastNodeIsDown"));

    shell.killClusterNode(2);
    Shell.await(() -> alerts("alertstate='firing'").contains("AbreastHasNoLeader"));
    Shell.await(() -> alerts("").contains("AbreastNodeIsNotReady"));
    assertThat(json(http(prometheus, "/api/v1/rules", null).body()).findValuesAsString("health"))
        .containsOnly("ok");
  }

  private void startPrometheus() throws Exception {
    Files.writeString(
        shell.folder.resolve("prometheus.yml"),
        """
        global: {scrape_interval: 2s, evaluation_interval: 1s}
        rule_files: ['%s']
        scrape_configs: [{job_name: abreast, static_configs: [{targets: ['%s', '%s', '%s']}]}]
        """
            .formatted(ALERTS, at(0), at(1), at(2)));
    shell
        .start(System.getenv("PROMETHEUS"), "--web.listen-address", Shell.address(prometheus))
        .awaitOutput("Server is ready");
  }

  /** The names of the pending and firing alerts that have these labels. */
  private List<String> alerts(String labels) throws Exception {
    return query("ALERTS{" + labels + "}").findValuesAsString("alertname");
  }

  private JsonNode query(String text) throws Exception {
    var answer = http(prometheus, "/api/v1/query?query=" + URLEncoder.encode(text, UTF_8), null);
    assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
    return json(answer.body()).at("/data/result");
  }
}

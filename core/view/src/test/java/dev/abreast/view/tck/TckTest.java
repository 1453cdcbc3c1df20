package dev.abreast.view.tck;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.abreast.cypher.Cypher;
import dev.abreast.model.AbreastException;
import dev.abreast.model.BrokenInvariant;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import dev.abreast.view.ThreeWays;
import java.io.IOException;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs every scenario of the openCypher TCK. The counts here are those in docs/queries.md. */
final class TckTest {
  private static final String PASSED = "passed";
  static final Pattern WRITES = Pattern.compile("\\b(CREATE|MERGE|SET|REMOVE|DELETE)\\b");

  /** A named path, or an edge with a length. */
  private static final Pattern HAS_PATH =
      Pattern.compile("(MATCH|,|\\[)\\s*\\w+\\s*=\\s*\\(|-\\[[\\w:|]*\\*");

  /** They expect {@code a.id} to be null, or {@code keys(n)} to be without it. */
  private static final Pattern NEEDS_NO_ID =
      Pattern.compile("Return3.feature \\[1\\]|Graph8.feature \\[[1-4]\\]");

  @Test
  void everyScenarioPassesOrIsRefusedByName() throws IOException, URISyntaxException {
    Map<String, Integer> counts = new TreeMap<>();
    Map<String, Integer> bySubject = new TreeMap<>();
    List<String> failures = new ArrayList<>();
    for (Scenario scenario : Scenario.all()) {
      try {
        String outcome = run(scenario);
        counts.merge(outcome, 1, Integer::sum);
        if (!outcome.equals("writes")) {
          subjectOf(scenario)
              .map(subject -> subject + (outcome.equals(PASSED) ? " pass" : " do not pass"))
              .ifPresent(key -> bySubject.merge(key, 1, Integer::sum));
        }
      } catch (AssertionError | RuntimeException | BrokenInvariant e) {
        failures.add(
            (scenario.name() + ": " + scenario.member().query() + ": " + e).replaceAll("\\s+", " ")
                + "\n");
      }
    }
    assertThat(failures).isEmpty();
    assertThat(counts)
        .isEqualTo(
            Map.ofEntries(
                entry(PASSED, 3441),
                entry("the size of a pattern", 8),
                entry("its setup aggregates", 1),
                entry("writes", 318),
                entry("a comparison that never holds", 5),
                entry("local mean time", 1),
                entry("rand()", 65),
                entry("procedures", 52),
                entry("a vertex with no id", 5)));
    assertThat(bySubject)
        .isEqualTo(
            Map.of(
                "paths pass",
                129,
                "errors in paths pass",
                182,
                "errors in paths do not pass",
                1,
                "paths do not pass",
                1,
                "times pass",
                1005,
                "times do not pass",
                6));
  }

  private static Optional<String> subjectOf(Scenario scenario) {
    if (scenario.name().startsWith("Temporal") || scenario.member().query().contains("duration(")) {
      return Optional.of("times");
    }
    return Optional.of(scenario.expectsError() ? "errors in paths" : "paths")
        .filter(_ ->
            scenario.name().startsWith("Path")
                || HAS_PATH.matcher(scenario.member().query()).find());
  }

  /** Says that it passed, or why it does not apply. Throws if it fails. */
  private static String run(Scenario scenario) {
    Member member = scenario.member();
    if (WRITES.matcher(member.query()).find()) {
      assertThatThrownBy(() -> Cypher.parse(member.query())).isInstanceOf(AbreastException.class);
      return "writes";
    }
    if (NEEDS_NO_ID.matcher(scenario.name()).lookingAt()) {
      return "a vertex with no id";
    }
    if (scenario.name().contains("Fail for `size()` on pattern predicates")) {
      assertThatCode(() -> Cypher.parse(member.query())).doesNotThrowAnyException();
      return "the size of a pattern";
    }
    try {
      Cypher.parse(member.query()).arguments(member.params());
      Setup setup = new Setup(scenario.setup());
      ThreeWays.results(member, setup.commits()).forEach(scenario::check);
      return PASSED;
    } catch (Setup.Misfit e) {
      return e.getMessage();
    } catch (AbreastException e) {
      return refused(scenario, e);
    }
  }

  private static String refused(Scenario scenario, AbreastException refusal) {
    if (refusal.code() == ErrorCode.BAD_QUERY && scenario.expectsError()) {
      return PASSED;
    }
    if (refusal.getMessage().contains("cannot compare a duration with")) {
      return "a comparison that never holds";
    }
    if (refusal.getMessage().contains("had no standard time in 1818")) {
      return "local mean time";
    }
    return Stream.of("rand()", "procedures")
        .filter(reason ->
            refusal.code() == ErrorCode.UNSUPPORTED && refusal.getMessage().contains(reason))
        .findFirst()
        .orElseThrow(() -> refusal);
  }
}

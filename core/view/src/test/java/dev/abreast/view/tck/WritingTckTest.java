package dev.abreast.view.tck;

import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Edge;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import dev.abreast.model.Vertex;
import dev.abreast.view.Planner;
import dev.abreast.view.View;
import dev.abreast.view.terms.ViewLimits;
import java.io.IOException;
import java.net.URISyntaxException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Runs the scenarios of the openCypher TCK that write, each as a commit, and checks their rows and
 * their side effects. The counts here are those in docs/transactions.md.
 */
final class WritingTckTest {
  private static final String PASSED = "passed";
  private static final Pattern LACKS_LABEL =
      Pattern.compile("line (\\d+), column (\\d+): a new vertex needs a label.*");

  /** The refusals that a scenario may meet, by words of their messages. */
  private static final List<String> LEFT_OUT =
      List.of("cannot be removed", "COLLECT only read", "1000 variables", "exists; MERGE");

  /** Each needs {@code MERGE ()} to find a vertex that has a label, which a stand-in rules out. */
  private static final Pattern MERGES_ANY_LABEL = Pattern.compile("Match8.feature \\[2\\]");

  /** They count or copy a vertex's properties, of which {@code id} is one. */
  private static final Pattern NEEDS_NO_ID =
      Pattern.compile("Remove1.feature \\[[27]\\]|Merge6.feature \\[6\\]|Merge7.feature \\[4\\]");

  /** It creates an edge with the id of one that it deletes, which two graphs can't tell apart. */
  private static final Pattern REPLACES_AN_EDGE = Pattern.compile("Merge5.feature \\[21\\]");

  private long now;

  @Test
  void everyScenarioPassesOrIsRefusedByName() throws IOException, URISyntaxException {
    Map<String, Integer> counts = new TreeMap<>();
    List<String> failures = new ArrayList<>();
    for (Scenario scenario : Scenario.all()) {
      if (TckTest.WRITES.matcher(scenario.member().query()).find()) {
        try (Graph graph = new Graph()) {
          counts.merge(run(scenario, graph), 1, Integer::sum);
        } catch (AssertionError | RuntimeException e) {
          failures.add(
              (scenario.name() + ": " + scenario.member().query() + ": " + e)
                      .replaceAll("\\s+", " ")
                  + "\n");
        }
      }
    }
    assertThat(failures).as("%s", counts).isEmpty();
    assertThat(counts)
        .isEqualTo(
            Map.ofEntries(
                entry(PASSED, 300),
                entry("cannot be removed", 10),
                entry("MERGE with no label", 1),
                entry("1000 variables", 1),
                entry("COLLECT only read", 1),
                entry("its setup: exists; MERGE", 1),
                entry("a vertex with no id", 4)));
  }

  private String run(Scenario scenario, Graph graph) {
    if (MERGES_ANY_LABEL.matcher(scenario.name()).lookingAt()) {
      return "MERGE with no label";
    }
    if (NEEDS_NO_ID.matcher(scenario.name()).lookingAt()) {
      return "a vertex with no id";
    }
    for (String statement : scenario.setup()) {
      if (commit(new Member(statement), graph) instanceof Failure failure) {
        return "its setup: " + reason(failure);
      }
    }
    Contents before = Contents.of(graph);
    MemberResult result = commit(scenario.member(), graph);
    if (result instanceof Failure failure) {
      assertThat(Contents.of(graph)).isEqualTo(before);
      if (failure.code() == ErrorCode.UNSUPPORTED || !scenario.expectsError()) {
        return reason(failure);
      }
      assertThat(failure.code())
          .isIn(
              scenario.expectation().contains("compile time")
                  ? List.of(ErrorCode.BAD_QUERY)
                  : List.of(ErrorCode.BAD_QUERY, ErrorCode.QUERY_FAILED, ErrorCode.BAD_VALUE));
      return PASSED;
    }
    scenario.check(result);
    Map<String, Integer> effects = Contents.of(graph).effectsSince(before);
    if (REPLACES_AN_EDGE.matcher(scenario.name()).lookingAt()) {
      effects.merge("+relationships", 1, Integer::sum);
      effects.merge("-relationships", 1, Integer::sum);
    }
    for (Iterator<Scenario.Step> steps = scenario.later().iterator(); steps.hasNext(); ) {
      Scenario.Step step = steps.next();
      if (step.text().contains("side effects")) {
        Map<String, Integer> expected = new TreeMap<>();
        step.table().forEach(row -> expected.put(row.getFirst(), Integer.valueOf(row.getLast())));
        expected.values().removeIf(count -> count == 0);
        assertThat(effects).isEqualTo(expected);
      } else {
        Member control = new Member(step.quoted());
        Scenario.Step then = steps.next();
        new Scenario("", List.of(), control, then.text(), then.table()).check(read(control, graph));
      }
    }
    return PASSED;
  }

  private static String reason(Failure failure) {
    return LEFT_OUT.stream()
        .filter(failure.message()::contains)
        .findFirst()
        .orElseThrow(() -> new AbreastException(failure));
  }

  /** Commits a statement, once each new vertex that has no label has been given a stand-in. */
  private MemberResult commit(Member statement, Graph graph) {
    try {
      return switch (graph.apply(now += 1000, Commit.of(new Change.Cypher(statement)))) {
        case Committed done ->
            done.results().isEmpty() ? new Rows(List.of(), List.of()) : done.results().getFirst();
        case Failure failure -> failure;
      };
    } catch (AbreastException refusal) {
      Matcher lack = LACKS_LABEL.matcher(refusal.getMessage());
      if (!lack.matches()) {
        return refusal.failure();
      }
      String[] lines = statement.query().split("\n", -1);
      int line = Integer.parseInt(lack.group(1)) - 1;
      int column = Integer.parseInt(lack.group(2)) - 1;
      lines[line] =
          lines[line].substring(0, column)
              + lines[line].substring(column).replaceFirst("^\\w*", "$0:`" + Setup.NO_LABEL + "`");
      return commit(new Member(String.join("\n", lines), statement.params()), graph);
    }
  }

  /** Reads through a view, which shares no evaluator with the commits. */
  private static MemberResult read(Member query, Graph graph) {
    Planner planner = new Planner(ViewLimits.DEFAULT);
    View view = planner.read(planner.key(query), graph.pinNewest());
    view.begin(null, graph.pinNewest(), 0, Map.of());
    while (!view.proceed(1000)) {}
    return view.result().toMemberResult();
  }

  /** The sets whose differences the TCK calls side effects. */
  private record Contents(Map<String, Set<Object>> sets) {
    static Contents of(Graph graph) {
      Contents contents = new Contents(new TreeMap<>());
      Stream.of("nodes", "relationships", "labels", "properties")
          .forEach(name -> contents.sets.put(name, new HashSet<>()));
      for (List<Object> row : ((Rows) read(new Member("MATCH (n) RETURN n"), graph)).rows()) {
        Vertex vertex = (Vertex) row.getFirst();
        Notation.Node node = (Notation.Node) Notation.of(vertex);
        contents.add("nodes", vertex.id(), (Map<?, ?>) node.properties());
        contents.sets.get("labels").addAll(node.labels());
      }
      for (List<Object> row :
          ((Rows) read(new Member("MATCH ()-[e]->() RETURN e"), graph)).rows()) {
        Edge edge = (Edge) row.getFirst();
        contents.add("relationships", edge.id(), edge.properties());
      }
      return contents;
    }

    private void add(String kind, Object id, Map<?, ?> properties) {
      sets.get(kind).add(id);
      properties.forEach((name, value) -> sets.get("properties").add(List.of(id, name, value)));
    }

    Map<String, Integer> effectsSince(Contents before) {
      Map<String, Integer> effects = new TreeMap<>();
      sets.forEach((kind, after) -> {
        Set<Object> earlier = before.sets.get(kind);
        after.stream()
            .filter(each -> !earlier.contains(each))
            .forEach(_ -> effects.merge("+" + kind, 1, Integer::sum));
        earlier.stream()
            .filter(each -> !after.contains(each))
            .forEach(_ -> effects.merge("-" + kind, 1, Integer::sum));
      });
      return effects;
    }
  }
}

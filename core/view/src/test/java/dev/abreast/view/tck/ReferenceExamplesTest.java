package dev.abreast.view.tck;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Member;
import dev.abreast.view.ThreeWays;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;

/** Runs each example of the query reference on that page's graph, and checks the table below it. */
final class ReferenceExamplesTest {
  private static final Pattern GRAPH = Pattern.compile("(?s)```text\n(.*?)```");
  private static final Pattern EXAMPLE = Pattern.compile("```cypher\n([^`]*)```\n\n((?:\\|.*\n)+)");

  @TestFactory
  List<DynamicTest> everyExampleGivesItsTable() throws IOException {
    String page = Files.readString(Path.of("../../docs/queries.md"));
    String graph = GRAPH.matcher(page).results().findFirst().orElseThrow().group(1);
    Setup setup = new Setup(List.of("CREATE " + graph));
    List<DynamicTest> tests =
        EXAMPLE
            .matcher(page)
            .results()
            .map(each ->
                DynamicTest.dynamicTest(
                    each.group(1), () -> check(each.group(1), each.group(2), setup)))
            .toList();
    assertThat(tests).hasSize(page.split("```cypher", -1).length - 1);
    return tests;
  }

  private static void check(String query, String table, Setup setup) {
    List<List<String>> cells =
        table
            .lines()
            .filter(line -> !line.contains("---"))
            .map(line -> List.of(line.substring(2, line.length() - 2).split(" \\| ", -1)))
            .toList();
    Member member = new Member(query, Map.of("me", 7L));
    Scenario example = new Scenario(query, List.of(), member, "in order", cells);
    ThreeWays.results(member, setup.commits()).forEach(example::check);
  }
}

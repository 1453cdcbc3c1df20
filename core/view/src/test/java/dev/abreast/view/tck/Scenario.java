package dev.abreast.view.tck;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.MemberResult;
import dev.abreast.model.Rows;
import io.cucumber.gherkin.GherkinParser;
import io.cucumber.messages.types.Pickle;
import io.cucumber.messages.types.PickleStep;
import io.cucumber.messages.types.PickleStepArgument;
import io.cucumber.messages.types.PickleTableCell;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * One scenario of the openCypher TCK. An outline gives one for each of its examples.
 *
 * @param expectation the text of the step that says what happens
 * @param table the expected column names, and then the expected rows
 * @param later the steps after that: the side effects, and any query that checks them
 */
record Scenario(
    String name,
    List<String> setup,
    Member member,
    String expectation,
    List<List<String>> table,
    List<Step> later) {
  Scenario(
      String name,
      List<String> setup,
      Member member,
      String expectation,
      List<List<String>> table) {
    this(name, setup, member, expectation, table, List.of());
  }

  /** A step, with its text in quotes or its table. */
  record Step(String text, String quoted, List<List<String>> table) {}

  /** Every scenario in the TCK's jar, but for one that the TCK itself marks as ignored. */
  static List<Scenario> all() throws IOException, URISyntaxException {
    GherkinParser parser = GherkinParser.builder().build();
    List<Scenario> scenarios = new ArrayList<>();
    try (FileSystem jar =
            FileSystems.newFileSystem(Scenario.class.getResource("/features").toURI(), Map.of());
        Stream<Path> files = Files.walk(jar.getPath("/features"))) {
      for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
        for (Pickle pickle :
            parser.parse(file).flatMap(each -> each.getPickle().stream()).toList()) {
          if (pickle.getTags().stream().noneMatch(tag -> tag.getName().equals("@ignore"))) {
            scenarios.add(of(file, pickle));
          }
        }
      }
    }
    return scenarios;
  }

  private static Scenario of(Path file, Pickle pickle) throws IOException {
    List<String> setup = new ArrayList<>();
    Map<String, Object> parameters = new HashMap<>();
    Iterator<PickleStep> steps = pickle.getSteps().iterator();
    PickleStep step = steps.next();
    for (; !step.getText().equals("executing query:"); step = steps.next()) {
      if (step.getText().equals("having executed:")) {
        setup.add(text(step));
      } else if (step.getText().equals("parameters are:")) {
        table(step).forEach(row -> parameters.put(row.getFirst(), Notation.parse(row.getLast())));
      } else if (step.getText().matches("the .* graph")) {
        String graph = step.getText().split(" ", -1)[1];
        setup.add(Files.readString(file.resolve("/graphs/" + graph + "/" + graph + ".cypher")));
      }
    }
    PickleStep outcome = steps.next();
    String name = file.getFileName() + " " + pickle.getName();
    List<Step> later = new ArrayList<>();
    steps.forEachRemaining(each ->
        later.add(
            new Step(
                each.getText(), each.getText().endsWith("query:") ? text(each) : "", table(each))));
    return new Scenario(
        name, setup, new Member(text(step), parameters), outcome.getText(), table(outcome), later);
  }

  Scenario withQuery(String query) {
    return new Scenario(name, setup, new Member(query, member.params()), expectation, table, later);
  }

  boolean expectsError() {
    return expectation.contains("should be raised");
  }

  /** Asserts that a result is the expected one. */
  void check(MemberResult result) {
    if (expectsError()) {
      assertThat(result).isInstanceOf(Failure.class);
      assertThat(expectation).doesNotContain("compile time");
      return;
    }
    assertThat(result).isInstanceOf(Rows.class);
    Rows rows = (Rows) result;
    if (table.isEmpty()) {
      assertThat(rows.rows()).isEmpty();
      return;
    }
    assertThat(rows.columns()).isEqualTo(table.getFirst());
    boolean sortsLists = expectation.contains("ignoring element order");
    List<List<Object>> actual = cells(rows.rows(), Notation::of, sortsLists);
    List<List<Object>> expected =
        cells(table.subList(1, table.size()), Notation::parse, sortsLists);
    if (expectation.contains("in order")) {
      assertThat(actual).isEqualTo(expected);
    } else {
      assertThat(actual).containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  private static <T> List<List<Object>> cells(
      List<List<T>> rows, Function<T, Object> convert, boolean sortsLists) {
    return rows.stream()
        .map(
            row -> row.stream().map(convert).map(cell -> sortsLists ? sorted(cell) : cell).toList())
        .toList();
  }

  private static Object sorted(Object cell) {
    return cell instanceof List<?> list
        ? list.stream().sorted(Comparator.comparing(element -> Objects.toString(element))).toList()
        : cell;
  }

  private static String text(PickleStep step) {
    return step.getArgument().flatMap(PickleStepArgument::getDocString).orElseThrow().getContent();
  }

  private static List<List<String>> table(PickleStep step) {
    return step.getArgument().flatMap(PickleStepArgument::getDataTable).stream()
        .flatMap(table -> table.getRows().stream())
        .map(row -> row.getCells().stream().map(PickleTableCell::getValue).toList())
        .toList();
  }
}

package dev.abreast.live.console;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.graph.Snapshot;
import dev.abreast.live.terms.Roster;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Rows;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.ValueJson;
import dev.abreast.view.Planner;
import dev.abreast.view.View;
import dev.abreast.view.terms.ViewLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.Test;

/**
 * A console resumes on another release only if {@link Roster#SEMANTICS} is the same, so under one
 * number every query must keep its answer. Each number has a file with a checksum of the answer to
 * each line of the corpus. {@code -DrecordAnswers} adds those that are missing, and changes none.
 */
final class SemanticsTest {
  private static final Path CORPUS = Path.of("src/test/resources/answers");
  private static final Pattern VERSION = Pattern.compile("<version>(.+)</version>");
  private static final long TIME_MILLIS = Instant.parse("2027-10-31T00:59:56Z").toEpochMilli();

  private final Planner planner = new Planner(ViewLimits.DEFAULT);

  @Test
  void noAnswerChangesWhileTheNumberStays() throws IOException {
    List<String> queries = Files.readAllLines(CORPUS.resolve("queries.txt"));
    List<String> answers = answers(queries);
    Path file = CORPUS.resolve("semantics-" + Roster.SEMANTICS + ".txt");
    var recorded = new ArrayList<>(Files.exists(file) ? Files.readAllLines(file) : List.of());
    if (Boolean.getBoolean("recordAnswers")) {
      answers.stream().skip(recorded.size()).map(SemanticsTest::checksum).forEach(recorded::add);
      Files.write(file, recorded);
    }

    assertThat(recorded.size())
        .as("the answers in %s; add those that are missing with -DrecordAnswers", file)
        .isEqualTo(queries.size());
    assertThat(
            IntStream.range(0, queries.size())
                .filter(i -> !checksum(answers.get(i)).equals(recorded.get(i)))
                .mapToObj(i -> queries.get(i) + " now gives " + answers.get(i)))
        .as("changed answers; see \"Changing an answer\" in docs/testing.md")
        .isEmpty();
  }

  /** No corpus can show that a release has fixed no live view, so none may keep the number. */
  @Test
  void eachReleaseHasANumberOfItsOwn() throws IOException {
    var numbers = new Properties();
    try (var file = Files.newBufferedReader(CORPUS.resolve("releases.properties"))) {
      numbers.load(file);
    }
    String version =
        VERSION
            .matcher(Files.readString(Path.of("pom.xml")))
            .results()
            .findFirst()
            .orElseThrow()
            .group(1);

    assertThat(numbers).as("see \"Changing an answer\" in docs/testing.md").containsKey(version);
    assertThat(numbers.values())
        .doesNotHaveDuplicates()
        .allMatch(number -> Long.parseLong(number.toString()) <= Roster.SEMANTICS);
  }

  private List<String> answers(List<String> queries) throws IOException {
    try (Graph graph = new Graph()) {
      for (String line : Files.readAllLines(CORPUS.resolve("commits.jsonl"))) {
        byte[] json = line.getBytes(UTF_8);
        assertThat(graph.apply(TIME_MILLIS, RequestJson.decodeCommit(json, 0, json.length, null)))
            .isInstanceOf(Committed.class);
      }
      Snapshot snapshot = graph.pinNewest();
      return queries.stream().map(query -> answer(query, snapshot)).toList();
    }
  }

  /** What a console would hold. One whose query is refused holds nothing, whatever the words. */
  private String answer(String query, Snapshot snapshot) {
    try {
      View view = planner.read(planner.key(new Member(query)), snapshot);
      view.begin(null, snapshot, TIME_MILLIS, Map.of());
      while (!view.proceed(Long.MAX_VALUE)) {}
      return switch (view.result().toMemberResult()) {
        case Rows rows -> new String(ValueJson.encode(List.of(rows.columns(), rows.rows())), UTF_8);
        case Failure failure -> failure.code() + ": " + failure.message();
      };
    } catch (AbreastException refused) {
      return "a refusal";
    }
  }

  private static String checksum(String answer) {
    var sum = new CRC32();
    sum.update(answer.getBytes(UTF_8));
    return HexFormat.of().toHexDigits((int) sum.getValue());
  }
}

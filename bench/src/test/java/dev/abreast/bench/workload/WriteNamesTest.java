package dev.abreast.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

class WriteNamesTest {
  private static final String COMMITS =
      """
      {"if":[{"some":"G","params":{"a":1}}],"do":[{"cypher":"S","params":{"a":1,"b":2.0}}]}
      {"tag":"hot","if":[{"some":"G","params":{"a":3}}],"do":[{"cypher":"S","params":{"b":4}}]}
      {"if":[{"some":"G","params":{"a":1}}],"do":[{"cypher":"S","params":{"a":2}}]}
      {"do":[{"put":["V",1]}]}
      """;

  private Path source;
  private Path copy;

  @BeforeEach
  void writeWorkload(@TempDir Path folder) throws IOException {
    source = Files.createDirectory(folder.resolve("source"));
    copy = folder.resolve("copy");
    Files.writeString(source.resolve("graph.jsonl"), "{\"do\":[]}\n");
    Files.writeString(source.resolve("groups.jsonl"), "");
    Files.writeString(source.resolve("commits.jsonl"), COMMITS);
    Files.writeString(source.resolve("names.json"), "{\"own\":{\"query\":\"Q\"}}");
  }

  @Test
  void callsOneNameForCommitsOfOneShapeAndKeepsWhatTheOthersMean() throws IOException {
    var named = new WorkloadWriter(copy, false).writeByName(new WorkloadFolder(source));

    JsonNode definitions = JsonMapper.shared().readTree(named.file());
    List<String> names = List.copyOf(definitions.propertyNames());
    assertThat(definitions.values().stream().map(JsonNode::toString))
        .containsExactly(
            "{\"query\":\"Q\"}",
            "{\"if\":[{\"some\":\"G\"}],\"do\":[{\"cypher\":\"S\"}]}",
            "{\"console\":false,\"query\":\"G\"}");
    assertThat(copy.resolve("commits.jsonl"))
        .hasContent(
            """
            {"name":"%1$s","params":{"a":1,"b":2.0}}
            {"tag":"hot","name":"%1$s","params":{"a":3,"b":4}}
            {"if":[{"some":{"name":"%2$s"},"params":{"a":1}}],"do":[{"cypher":"S","params":{"a":2}}]}
            {"do":[{"put":["V",1]}]}
            """
                .formatted(names.get(1), names.get(2)));
    assertThat(named.calls()).isEqualTo(2);
    assertThat(copy.resolve("graph.jsonl")).hasSameTextualContentAs(source.resolve("graph.jsonl"));
  }

  @Test
  void neverWritesOverAWorkload() {
    assertThatThrownBy(
            () -> new WorkloadWriter(source, false).writeByName(new WorkloadFolder(source)))
        .hasMessageContaining("holds a workload already");
    assertThat(source.resolve("commits.jsonl")).hasContent(COMMITS);
  }
}

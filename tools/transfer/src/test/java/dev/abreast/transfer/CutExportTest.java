package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.RequestJson;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An import tells a whole export from one that is cut between two lines. */
class CutExportTest extends WithFiles {
  private static final int VERTICES = 2 * Batch.MAX_CHANGES + 1;

  private List<String> lines;

  @BeforeEach
  void export() throws IOException {
    try (Graph graph = new Graph()) {
      for (int id = 0; id < VERTICES; id++) {
        graph.apply(0, Commit.of(new Change.Put(new VertexId("A", id), Update.NONE)));
      }
      var out = new ByteArrayOutputStream();
      new Export(graph, _ -> {}).writeTo(out);
      lines = out.toString(UTF_8).lines().toList();
    }
  }

  @Test
  void everyCutIsRefusedAlsoBeforeAnotherExport() throws IOException {
    assertThat(lines).hasSizeGreaterThan(2);
    for (int kept = 1; kept < lines.size(); kept++) {
      for (String after : List.of("", text(0, lines.size()))) {
        commits.clear();
        commits.add(write(text(0, kept) + after));
        assertRefused("line 1", "cut short");
      }
    }
  }

  @Test
  void wholeOnesLoadAndMayBeLoadedAgain() throws IOException {
    commits.add(write(text(0, lines.size()).repeat(2).replace("\n", "\r\n")));
    assertThat(check().changes()).isEqualTo(2 * VERTICES);
    check().read(batch -> assertThat(CommitFile.isRepeatable(batch.commit())).isTrue());
  }

  @Test
  void oneMayComeInSeveralFiles() throws IOException {
    commits.addAll(List.of(write(text(0, 2)), write(text(2, lines.size()))));
    assertThat(check().changes()).isEqualTo(VERTICES);
  }

  @Test
  void aPartLoadsWithoutTheFirstLine() throws IOException {
    commits.add(write(text(1, 2)));
    assertThat(check().changes()).isEqualTo(Batch.MAX_CHANGES);
  }

  @Test
  void everyLineIsStillACommit() {
    try (Graph graph = new Graph()) {
      for (String line : lines) {
        byte[] json = line.getBytes(UTF_8);
        assertThat(graph.apply(0, RequestJson.decodeCommit(json, 0, json.length, null)))
            .isInstanceOf(Committed.class);
      }
      assertThat(graph.stats().vertices()).isEqualTo(VERTICES);
    }
  }

  private String text(int from, int to) {
    return lines.subList(from, to).stream().map(line -> line + "\n").collect(joining());
  }
}

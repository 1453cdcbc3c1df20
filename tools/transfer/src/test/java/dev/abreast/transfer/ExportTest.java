package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Limits;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** How an export cuts a graph into commits. */
class ExportTest {
  private final Graph graph = new Graph();

  @AfterEach
  void closeGraph() {
    graph.close();
  }

  @Test
  void everyLineFitsARequest() throws IOException {
    put(1000, Collections.nCopies(6000, ""));
    var out = new ByteArrayOutputStream();
    new Export(graph, _ -> {}).writeTo(out);
    String text = out.toString(UTF_8);
    assertThat(text.lines().map(String::length)).allMatch(bytes -> bytes <= Limits.REQUEST_BYTES);
    assertThat(text.split("\"put\"", -1).length).isEqualTo(1 + 1000);
  }

  @Test
  void largeValuesBecomeTextAFewCommitsAtATime() {
    put(20, "x".repeat(Batch.MAX_CHARS / 2));
    var made = new AtomicInteger();
    List<Integer> ahead = new ArrayList<>();
    new Export(graph, _ -> {})
        .forEachCommit((_, _) -> made.incrementAndGet(), number -> ahead.add(made.get() - number));
    assertThat(ahead).hasSize(20).allMatch(count -> count <= 2);
  }

  @Test
  void aVertexThatFitsARequestIsOneChange() throws IOException {
    var update = Update.setting(Map.of("title", "Terms", "body", "x".repeat(2 * Batch.MAX_CHARS)));
    assertThat(graph.apply(0, Commit.of(new Change.Put(new VertexId("Doc", 1), update))))
        .isInstanceOf(Committed.class);
    var out = new ByteArrayOutputStream();
    new Export(graph, _ -> {}).writeTo(out);
    assertThat(out.toString(UTF_8).split("\"put\"", -1).length).isEqualTo(1 + 1);
  }

  private void put(int vertices, Object value) {
    for (int id = 0; id < vertices; id++) {
      var put = new Change.Put(new VertexId("A", id), Update.setting(Map.of("value", value)));
      assertThat(graph.apply(0, Commit.of(put))).isInstanceOf(Committed.class);
    }
  }
}

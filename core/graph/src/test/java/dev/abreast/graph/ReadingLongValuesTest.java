package dev.abreast.graph;

import static dev.abreast.graph.Graphs.liveBytes;
import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Update;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Long values are read only where that is paid for, and leave nothing behind. */
final class ReadingLongValuesTest {
  @AutoClose private final Statements statements = new Statements();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "WHERE t.text STARTS WITH toString(i) RETURN t",
        "WHERE t.text < toString(i) RETURN t",
        "WHERE t.stops > i RETURN t",
        "WHERE t.stops IS NULL RETURN t ORDER BY t.id LIMIT 1",
        "WHERE t.text IS NULL RETURN t ORDER BY t.id LIMIT 1"
      })
  void aWalkDecodesNoLongValueThatItPassesOver(String search) {
    for (int id = 0; id < 4; id++) {
      statements.commit(
          Commit.of(
              put(truck(id), "text", "ж".repeat(500_000)),
              put(truck(id), "stops", Collections.nCopies(50_000, "stop"))));
    }
    String statement =
        "UNWIND range(1, 100) AS i CALL (i) { MATCH (t:Truck) %s } RETURN count(t)"
            .formatted(search);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = threads.getCurrentThreadAllocatedBytes();

    assertThat(statements.run(statement)).containsExactly(0L);

    assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(100 << 20);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "ж", "€", "😀", "a😀"})
  void aRangeFindsLongTextsThatDifferOnlyAfterTheirStarts(String letter) {
    for (int length : new int[] {42, 63, 64, 127, 128, 129, 171, 256, 512, 3000}) {
      String start = letter.repeat(length);
      statements.commit(
          Commit.of(
              put(truck(1), "text", start + "1".repeat(3000)),
              put(truck(2), "text", start + "2".repeat(3000)),
              put(truck(3), "text", start)));
      String search = "MATCH (t:Truck) WHERE t.text %s '%s' RETURN t.id ORDER BY t.id";

      assertThat(statements.run(search.formatted("STARTS WITH", start + "2"))).containsExactly(2L);
      assertThat(statements.run(search.formatted("<", start + "2"))).containsExactly(1L, 3L);
    }
  }

  @Test
  void neitherAThreadNorACursorKeepsRoomForWhatItHasRead() throws Exception {
    String text = "x".repeat(12 << 20);
    var edge = new EdgeId(truck(1), "TOWS", truck(1), "");
    statements.commit(Commit.of(put(truck(1), "text", text)));
    statements.commit(Commit.of(new Change.Link(edge, Update.setting(Map.of("text", text)))));
    Snapshot data = statements.leader.graph.standing().snapshot();
    Cursor cursor = new Cursor();
    Name name = Name.of("text");
    long before = liveBytes();

    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      thread
          .submit(() -> {
            int vertex = data.findVertex(Name.of("Truck"), 1L);
            assertThat(data.vertexProperties(vertex).get("text")).isEqualTo(text);
            assertThat(data.edges(vertex, Name.of("TOWS"), Direction.OUT, cursor).next()).isTrue();
            assertThat(cursor.edgeProperty(name)).isEqualTo(text);
            assertThat(data.edgeProperty(cursor.edge(), name)).isEqualTo(text);
          })
          .get();

      assertThat(liveBytes() - before).isLessThan(text.length() / 2);
    } finally {
      Reference.reachabilityFence(cursor);
    }
  }
}

package dev.abreast.graph;

import static dev.abreast.graph.Graphs.put;
import static dev.abreast.graph.Graphs.truck;
import static dev.abreast.graph.Heap.liveBytes;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import org.junit.jupiter.api.Test;

/** The graph is outside the heap, so a large commit should leave nothing in it. */
class LargeCommitTest {
  private static final int TEXT_BYTES = 15_000_000;

  @Test
  void aGraphKeepsNoCopyOfALongValueOnTheHeap() {
    try (var graph = new Graph()) {
      long before = liveBytes();

      assertThat(graph.apply(1, document("a"))).isInstanceOf(Committed.class);
      assertThat(graph.apply(2, document("b"))).isInstanceOf(Committed.class);

      assertThat(liveBytes() - before).isLessThan(TEXT_BYTES / 2);
    }
  }

  @Test
  void aCodecKeepsNoCopyOfTheCommitThatItHasFinished() {
    var codec = new CommitCodec();
    long before = liveBytes();

    assertThat(codec.finish(document("a")).length).isGreaterThan(TEXT_BYTES);

    assertThat(liveBytes() - before).isLessThan(TEXT_BYTES / 2);
    codec.reset();
    assertThat(codec.finish(document("b"))).isEqualTo(CommitCodec.encode(document("b")));
  }

  private static Commit document(String letter) {
    return Commit.of(put(truck(1), "text", letter.repeat(TEXT_BYTES)));
  }
}

package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.VertexId;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class LogStackTest {
  @Test
  void theDeepestStatementNeedsNoStackOfWhoeverAppliesTheLog() {
    try (Graph graph = new Graph()) {
      graph.apply(0, Commit.of(Graphs.put(new VertexId("A", 1L), "note", "fine")));
      String deep =
          "MATCH " + "(:A), ".repeat(990) + "(z:A) WHERE z.note =~ '.{0,1000}' SET z.seen = true";
      byte[] commit = CommitCodec.encode(Commit.of(new Change.Cypher(new Member(deep))));
      List<Outcome> outcomes =
          CompletableFuture.supplyAsync(
                  () -> graph.apply(0, List.of(commit)).outcomes(),
                  Thread.ofPlatform().stackSize(160 << 10)::start)
              .join();
      assertThat(outcomes).singleElement().isInstanceOf(Committed.class);
    }
  }
}

package dev.abreast.replication.voter;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.RetryKey;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.replication.voter.Voters.Node;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IncrementsTest extends VotersTestBase {
  @Test
  void aVoterLeftBehindGetsACheckpointOfSeveralFiles() throws IOException {
    voters.checkpointLogBytes = 1 << 20;
    voters.start(3);
    Node behind = voters.followers().getFirst();
    behind.stop();
    Update text = Update.setting(Map.of("text", "x".repeat(4 << 20)));
    Commit lasting =
        Commit.of(new Change.Put(new VertexId("Book", 1), text))
            .withRetryKey(new RetryKey("author", 1));
    Committed first = voters.commit(lasting);
    while (Voters.files(voters.leader().path, ".checkpoint").size() < 3) {
      voters.commit(1, 5_000);
    }
    long revision = voters.commit(1, 10);

    behind.start().awaitRevision(revision);

    assertThat(behind.graph.oldestRevision()).isGreaterThan(1);
    voters.stopAll();
    voters.startAll();
    voters.awaitAll(voters.commit(100, 10));
    assertThat(behind.graph.stats().vertices()).isEqualTo(101);
    assertThat(voters.commit(lasting)).isEqualTo(first);
  }
}

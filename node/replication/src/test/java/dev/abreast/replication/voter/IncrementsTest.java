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
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import org.junit.jupiter.api.Test;

class IncrementsTest extends VotersTestBase {
  @Test
  void anOnlyVoterWithADamagedIncrementLosesNothing() throws IOException {
    voters.checkpointLogBytes = 1 << 20;
    voters.start(1);
    Node only = voters.leader();
    Update text = Update.setting(Map.of("text", "x".repeat(4 << 20)));
    voters.commit(Commit.of(new Change.Put(new VertexId("Book", 1), text)));
    while (Voters.files(only.path, ".checkpoint").size() < 2) {
      voters.commit(1, 5_000);
    }
    long revision = voters.commit(1, 10);
    only.stop();
    Path newest = Collections.max(Voters.files(only.path, ".checkpoint"));
    byte[] bytes = Files.readAllBytes(newest);
    bytes[bytes.length / 2] ^= 1;
    Files.write(newest, bytes);

    only.start().awaitRevision(revision);

    assertThat(voters.commit(1, 10)).isEqualTo(revision + 1);
  }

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

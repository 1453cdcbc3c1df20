package dev.abreast.graph;

import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.RetryKey;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a replica knows of writers, for a cluster that is recovered from it. */
class ReplicaWritersTest {
  private final Graph voter = new Graph();
  private Graph replica = new Graph();
  private long now = 1_000_000;

  @Test
  void seqsOutlastACopyAndAnIncrement() throws IOException {
    commit(trip("copied", 4));
    byte[] whole = Graphs.bytes(voter.checkpointForReplica());
    replica = Graphs.load(whole, GraphOptions.DEFAULT);
    commit(trip("saved", 7), trip("saved", 2), trip("zero", 0));
    ByteArrayOutputStream files = new ByteArrayOutputStream();
    replica.checkpointForReplica().writeIncrementTo(Channels.newChannel(files));
    files.write(whole);
    replica = Graphs.load(files.toByteArray(), GraphOptions.DEFAULT);
    commit(trip("replayed", 1));

    replica.forgetMissingOutcomes();
    Graph recovered = Graphs.load(Graphs.bytes(replica.checkpoint(true)), GraphOptions.DEFAULT);

    for (Commit again :
        List.of(
            trip("copied", 4),
            trip("saved", 7),
            trip("saved", 2),
            trip("zero", 0),
            trip("replayed", 1))) {
      assertThat(((Failure) recovered.apply(now, again)).code())
          .isEqualTo(ErrorCode.OUTCOME_FORGOTTEN);
    }
    assertThat(recovered.apply(now, trip("saved", 8))).isInstanceOf(Committed.class);
    assertThat(recovered.apply(now, trip("new", 1))).isInstanceOf(Committed.class);
    assertThat(Graphs.property(recovered.pinNewest(), truck(1), "trips")).isEqualTo(7L);
  }

  @Test
  void namesLastForADayAndStayOutOfBackups() throws IOException {
    for (int hour = 0; hour < 100; hour++, now += 3_600_000) {
      commit(trip("w" + hour, 1));
    }

    assertThat(replica.stats().writers()).isEqualTo(25);
    Graph backup = Graphs.load(Graphs.bytes(replica.checkpoint(false)), GraphOptions.DEFAULT);
    assertThat(backup.stats().writers()).isZero();
  }

  @Test
  void aFormerVotersOutcomesAreNotGivenToLaterWriters() throws IOException {
    commit(trip("old", 2));
    replica = Graphs.load(Graphs.bytes(voter.checkpoint(true)), GraphOptions.DEFAULT);
    for (int hour = 0; hour < 29; hour++, now += 3_600_000) {
      commit(Commit.of());
    }
    replica.forgetMissingOutcomes();
    Graph recovered = Graphs.load(Graphs.bytes(replica.checkpoint(true)), GraphOptions.DEFAULT);

    assertThat(recovered.apply(now, trip("new", 2))).isInstanceOf(Committed.class);
    assertThat(Graphs.property(recovered.pinNewest(), truck(1), "trips")).isEqualTo(2L);
  }

  private static Commit trip(String writer, long seq) {
    return Commit.of(Graphs.add(truck(1), "trips", 1L)).withRetryKey(new RetryKey(writer, seq));
  }

  private void commit(Commit... commits) {
    replica.replay(voter.apply(now, Stream.of(commits).map(CommitCodec::encode).toList()).block());
  }
}

package dev.abreast.graph;

import static dev.abreast.graph.GraphOptions.DEFAULT;
import static dev.abreast.graph.Graphs.truck;
import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class OrderTest {
  private Graph graph = new Graph();

  @Test
  void aCommitWaitsForTheOneThatItFollows() {
    assertThat(code(save(2, 1))).isEqualTo(ErrorCode.OUT_OF_ORDER);
    assertThat(save(1, 0)).isEqualTo(new Committed(1, 5));
    assertThat(save(2, 1)).isEqualTo(new Committed(2, 5));
    assertThat(save(1, 0)).isEqualTo(new Committed(1, 5));
    assertThat(save(2, 0)).as("a retry that follows another").isEqualTo(new Committed(2, 5));
  }

  @Test
  void aRefusalOnTheDataLetsTheNextCommitThrough() {
    Commit link = Commit.of(Graphs.link(truck(8), "TOWS", truck(9)));
    assertThat(code(graph.apply(5, link.withRetryKey(new RetryKey("w", 1, 0)))))
        .isEqualTo(ErrorCode.MISSING_VERTEX);
    assertThat(save(2, 1)).isInstanceOf(Committed.class);
  }

  @Test
  void aCommitThatItsWriterGaveUpNeverLandsLate() throws IOException {
    save(2, 0);
    restart();
    assertThat(code(save(1, 0))).isEqualTo(ErrorCode.EXPIRED);
    assertThat(draft()).isEqualTo(2L);
  }

  @Test
  void seqsWithoutAnOrderMayArriveInAny() {
    save(2, 0);
    assertThat(save(1, RetryKey.UNORDERED)).isInstanceOf(Committed.class);
  }

  @Test
  void aCommitWithoutAnOrderCountsForThoseWithOne() {
    save(1, RetryKey.UNORDERED);
    assertThat(save(2, 1)).isInstanceOf(Committed.class);
    save(5, RetryKey.UNORDERED);
    save(3, RetryKey.UNORDERED);
    assertThat(code(save(4, 0))).isEqualTo(ErrorCode.EXPIRED);
  }

  @Test
  void aCommitThatItsNodeGaveUpNeverLandsLate() throws IOException {
    forward(77, 2);
    restart();
    assertThat(code(forward(77, 1))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(draft()).isEqualTo(2L);
    assertThat(forward(78, 1)).isInstanceOf(Committed.class);
  }

  @Test
  void theFirstLevelKnowsNoOrder() {
    graph = new Graph(DEFAULT, FeatureLevel.ONE);
    assertThat(List.of(save(3, 2), save(1, 0), forward(77, 2), forward(77, 1)))
        .hasOnlyElementsOfType(Committed.class);
  }

  private Outcome save(long seq, long follows) {
    Commit commit = setDraft(seq).withRetryKey(new RetryKey("w", seq, follows));
    return apply(CommitCodec.encode(commit));
  }

  private Outcome forward(long origin, long number) {
    Commit commit = setDraft(number).withRetryKey(new RetryKey("w" + origin + number, 1, 0));
    return apply(CommitFormat.withOrigin(CommitCodec.encode(commit), origin, number));
  }

  private static Commit setDraft(long draft) {
    return Commit.of(Graphs.put(truck(1), "draft", draft));
  }

  private Outcome apply(byte[] commit) {
    return graph.apply(5, List.of(commit)).outcomes().getFirst();
  }

  private Object draft() {
    return Graphs.property(graph.pinNewest(), truck(1), "draft");
  }

  private void restart() throws IOException {
    graph = Graphs.load(Graphs.bytes(graph.checkpoint(true)), DEFAULT);
  }

  private static ErrorCode code(Outcome outcome) {
    return ((Failure) outcome).code();
  }
}

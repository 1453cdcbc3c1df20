package dev.abreast.graph;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Failure;
import dev.abreast.model.Member;
import dev.abreast.model.Outcome;
import dev.abreast.model.RetryKey;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A query may choose the message of its refusal, which changes nothing else about it. */
final class ChosenMessagesTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  static Stream<String> messages() {
    return Stream.of(
        "",
        OutcomeCodec.LEVEL_TOO_LOW.message(),
        Definitions.OUTDATED.message(),
        Verdicts.NEEDED.message(),
        Turn.VOID.message(),
        "refused commits and long searches have had their share of the log's time, and this one is long too; nothing was applied");
  }

  @ParameterizedTest
  @MethodSource("messages")
  void aRefusalIsRememberedAsItWas(String message) {
    try (Graph graph = new Graph()) {
      Outcome first = graph.apply(NOW_MILLIS, failingWith(message));
      assertThat(first).isEqualTo(new Failure(ErrorCode.QUERY_FAILED, message, 0, 0, Failure.NONE));
      assertThat(OutcomeCodec.isLevelTooLow(first) || Definitions.isOutdated(first)).isFalse();
      assertThat(graph.apply(NOW_MILLIS, failingWith(message))).isEqualTo(first);
    }
  }

  @Test
  void anEmptyRefusalInACheckpointOfLevelTwelveIsNoSuccess() throws IOException {
    try (Graph older = new Graph(GraphOptions.DEFAULT, FeatureLevel.TWELVE)) {
      // The low half of this time is the number of the refusal's code.
      long likeARefusal = (NOW_MILLIS >> 32 << 32) + 7;
      Commit empty = Commit.of().withRetryKey(new RetryKey("w", 2));
      Outcome success = older.apply(likeARefusal, empty);
      Outcome refusal = older.apply(likeARefusal, failingWith(""));
      var saved = new ByteArrayOutputStream();
      older.checkpoint(true).writeTo(Channels.newChannel(saved));
      var in = new ByteArrayInputStream(saved.toByteArray());
      try (Graph graph = Graph.read(Channels.newChannel(in), GraphOptions.DEFAULT)) {
        graph.raiseLevel(FeatureLevel.THIRTEEN);
        assertThat(graph.apply(likeARefusal + 1000, failingWith(""))).isEqualTo(refusal);
        assertThat(graph.apply(likeARefusal + 1000, empty)).isEqualTo(success);
      }
    }
  }

  private static Commit failingWith(String message) {
    var statement = new Member("RETURN fail($message)", Map.of("message", message));
    return Commit.of(new Change.Cypher(statement)).withRetryKey(new RetryKey("w", 1));
  }
}

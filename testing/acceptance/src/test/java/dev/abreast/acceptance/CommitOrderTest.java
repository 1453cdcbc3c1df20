package dev.abreast.acceptance;

import static dev.abreast.acceptance.WithTenants.quoted;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The commits of one connection apply in the order sent. */
class CommitOrderTest extends InShell {
  @Test
  void aCommitWithALongGuardNeverAppliesAfterAnotherWritersLaterOne() throws Exception {
    shell.cluster(port, "--voters", 1, "--replicas", 0);
    String loads =
        IntStream.range(0, 30_000)
            .mapToObj("{'put':['Load',%d],'set':{'tons':1}}"::formatted)
            .collect(joining(","));
    Wire.http(port, "/v1/commit", quoted("{'do':[" + loads + "]}"));
    String commit = "{'op':'commit','id':%d,'writer':'%s','seq':1,'follows':0,'if':[%s],'do':[]}";
    String guard = "{'none':'MATCH (l:Load) WHERE l.tons > 40 RETURN l.id'}";
    try (Wire wire = new Wire(port)) {
      wire.expect("hello");
      wire.send(quoted(commit.formatted(1, "a", guard))).send(quoted(commit.formatted(2, "b", "")));

      JsonNode one = wire.next(message -> message.has("id"));
      JsonNode other = wire.next(message -> message.has("id"));

      boolean inOrder = one.path("id").asLong() == 1;
      JsonNode first = inOrder ? one : other;
      JsonNode second = inOrder ? other : one;
      assertThat(second.path("op").asString()).isEqualTo("committed");
      if (first.has("code")) {
        assertThat(first.path("code").asString()).isEqualTo("overloaded");
      } else {
        assertThat(first.path("revision").asLong()).isLessThan(second.path("revision").asLong());
      }
    }
  }
}

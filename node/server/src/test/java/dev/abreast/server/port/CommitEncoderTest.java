package dev.abreast.server.port;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.CommitCodec;
import dev.abreast.graph.Definitions;
import dev.abreast.model.Change;
import dev.abreast.model.Commit;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.server.access.Grant;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class CommitEncoderTest {
  private static final Definitions NAMES =
      new Definitions(
          1,
          new TreeMap<>(
              Map.of(
                  "write", new Definitions.Entry(new Definition.Write(Commit.of(), true), 1),
                  "query",
                      new Definitions.Entry(
                          new Definition.Query(new Member("RETURN 1"), true), 1))));

  @Test
  void aFinishedCommitKeepsOnlyTheBytesThatItIsCountedBy() {
    var encoder = new CommitEncoder(new CommitCodec(), Grant.UNRESTRICTED, NAMES);
    Reference<Object> unused = finishWithUnusedParameter(encoder);

    System.gc();

    assertThat(unused.refersTo(null)).isTrue();
    assertThat(encoder.bytes()).isNotEmpty();
  }

  private static Reference<Object> finishWithUnusedParameter(CommitEncoder encoder) {
    Object form = "x".repeat(1000);
    encoder.add(new Change.Cypher(Member.named("write", Map.of("form", form))));
    Guard guard =
        new Guard.Unchanged("m", Member.named("query", Map.of("form", form)), "0".repeat(64));
    encoder.finish(new Commit(List.of(guard), List.of()));
    return new WeakReference<>(form);
  }
}
